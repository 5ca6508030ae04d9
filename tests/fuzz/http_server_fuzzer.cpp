// Sends the input to the OpenAI routes over a simulated connection, split at random bytes.
#include "backends/fake/completion_response.h"
#include "backends/fake/openai_api.h"
#include "fuzzer.h"
#include "simulation/world/world.h"

namespace kvhandoff::fuzz {
namespace {

using std::chrono::milliseconds;

/// Writes one token each millisecond.
class Generation final : public http::PendingResponse {
 public:
  Generation(Runtime& runtime, const model::CompletionRequest& request, http::Responder& responder)
      : response_(responder, request, runtime.get_wall_time()),
        decoders_(request.prompts.size(), model::Decoder(std::vector<model::Digest>(1))),
        timer_(runtime.create_timer()) {
    schedule_step();
  }

 private:
  void schedule_step() {
    timer_->start(milliseconds(1), [this] {
      if (!response_.write_step(decoders_)) schedule_step();
    });
  }

  model::CompletionResponse response_;
  std::vector<model::Decoder> decoders_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace

void fuzz_input(std::string_view input) {
  simulation::World world(input.size(), {.split_probability = 0.5});
  Runtime& runtime = world.start_process("engine");
  http::ServerOptions options;
  options.max_header_bytes = 512;
  options.max_body_bytes = 1024;
  const auto server = http::start_server(runtime, options);
  model::add_openai_routes(
      *server, runtime, {},
      [&](const model::CompletionRequest& request, http::Responder& responder) {
        return std::make_unique<Generation>(runtime, request, responder);
      });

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
