// Sends the input to the OpenAI routes over a simulated connection, split at random bytes.
#include "backends/fake/fake_text_model.h"
#include "fuzzer.h"
#include "http/openai_api.h"
#include "simulation/world/world.h"

namespace kvhandoff::fuzz {
namespace {

using std::chrono::milliseconds;

/// Delivers one token each millisecond.
class CountingGeneration final : public serving::Generation {
 public:
  CountingGeneration(Runtime& runtime, const serving::GenerationRequest& request,
                     serving::GenerationObserver& observer)
      : timer_(runtime.create_timer()), observer_(observer), token_count_(request.max_tokens) {
    require_invariant(request.first_token_index < request.max_tokens, "a token remains to be sent");
    timer_->start({}, [this, token_index = request.first_token_index] {
      schedule_token(token_index);
      observer_.on_start(true, "pod/0");
    });
  }

 private:
  void schedule_token(std::uint32_t token_index) {
    timer_->start(milliseconds(1), [this, token_index] {
      if (token_index + 1 < token_count_) schedule_token(token_index + 1);
      observer_.on_token(token_index, token_index);
    });
  }

  std::unique_ptr<Timer> timer_;
  serving::GenerationObserver& observer_;
  std::uint32_t token_count_;
};

class CountingGenerator final : public serving::Generator {
 public:
  explicit CountingGenerator(Runtime& runtime) : runtime_(runtime) {}

  std::unique_ptr<serving::Generation> start_generation(
      serving::GenerationRequest request, serving::GenerationObserver& observer) override {
    return std::make_unique<CountingGeneration>(runtime_, request, observer);
  }

 private:
  Runtime& runtime_;
};

}  // namespace

void fuzz_input(std::string_view input) {
  simulation::World world(input.size(), {.split_probability = 0.5});
  Runtime& runtime = world.start_process("gateway");
  CountingGenerator generator(runtime);
  http::ServerOptions options;
  options.max_header_bytes = 512;
  options.max_body_bytes = 1024;
  const auto server = http::start_server(runtime, options);
  http::add_openai_routes(*server, runtime, generator, model::kFakeTextModel);

  auto client = world.start_process("client").connect(server->get_address(), Traffic::kControl);
  ConstBytes unsent = std::as_bytes(std::span(input));
  for (int step = 0; step < 40; ++step) {
    world.run_for(milliseconds(1));
    if (unsent.empty()) continue;
    unsent = unsent.subspan(client->write_some({&unsent, 1}, WriteMode::kMessage).byte_count);
  }
  client.reset();
  world.run_for(options.idle_timeout * 2);
  const http::ServerStatistics& statistics = server->get_statistics();
  require_invariant(statistics.connection_count == 0 && statistics.open_request_count == 0,
                    "a disconnected client leaves no state");
}

}  // namespace kvhandoff::fuzz
