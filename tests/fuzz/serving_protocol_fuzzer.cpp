// Edits the frames between a gateway, a decode worker and a prefill rank during one request.
#include "backends/fake/fake_engine.h"
#include "fuzzer.h"
#include "kvhandoff/tracker.h"
#include "mutating_runtime.h"
#include "serving/engine_roles.h"
#include "simulation/world/virtual_device.h"
#include "simulation/world/world.h"

namespace kvhandoff::fuzz {
namespace {

using std::chrono::milliseconds;

constexpr std::uint32_t kMaxTokens = 3;

class CheckingObserver final : public serving::GenerationObserver {
 public:
  void on_start(bool used_transfer, const std::string& /*pod*/) override {
    is_transferred = used_transfer;
  }
  void on_token(std::uint32_t token_index, model::Token /*token*/) override {
    require_invariant(!has_ended() && token_index == token_count, "tokens come once, in order");
    ++token_count;
  }
  void on_error(const serving::GenerationError& /*error*/, const std::string& /*pod*/) override {
    require_invariant(!has_ended(), "a generation ends once");
    has_failed = true;
  }
  [[nodiscard]] bool has_ended() const { return has_failed || token_count == kMaxTokens; }

  std::uint32_t token_count = 0;
  bool is_transferred = false;
  bool has_failed = false;
};

}  // namespace

void fuzz_input(std::string_view input) {
  BlockPool rank_pool({.block_bytes = 4096, .capacity_bytes = 64 << 10});
  BlockPool worker_pool({.block_bytes = 4096, .capacity_bytes = 64 << 10});
  simulation::World world;
  EditScript script("");
  simulation::Process& rank_process = world.start_process("rank");
  MutatingRuntime rank_runtime(rank_process, script);
  simulation::Process& worker_process = world.start_process("decode");
  MutatingRuntime worker_runtime(worker_process, script);
  MutatingRuntime gateway_runtime(world.start_process("gateway"), script);
  const model::ModelOptions model{.kv_bytes_per_token = 1024, .block_bytes = 4096};
  const auto create_engine = [&](simulation::Process& process) {
    return model::create_fake_engine(
        process, std::make_unique<simulation::VirtualDevice>(world.get_network(), process), model);
  };

  const Tracker tracker(world.start_process("tracker"), {});
  const serving::FleetOptions fleet{.model = model.get_profile(),
                                    .trackers = {tracker.get_address()}};
  const auto rank = serving::create_prefill_rank(rank_runtime, create_engine(rank_process),
                                                 rank_pool, {fleet, {"host", "pod"}});
  const auto worker = serving::create_decode_worker(worker_runtime, create_engine(worker_process),
                                                    worker_pool, {fleet, "decode/0"});
  const auto dispatcher = serving::create_dispatcher(gateway_runtime, {fleet});
  world.run_for(milliseconds(500));

  // The library's fuzzer covers the start-up, so the edits begin with the request.
  script = EditScript(input);
  CheckingObserver observer;
  const auto generation = dispatcher->start_generation(
      {.request_id = "request", .prompt = std::vector<model::Token>(9), .max_tokens = kMaxTokens},
      observer);
  world.run_until([&] { return observer.has_ended(); }, milliseconds(3000));
  require_invariant(
      input.size() > 1 || (observer.is_transferred && observer.token_count == kMaxTokens),
      "a run without edits succeeds");
}

}  // namespace kvhandoff::fuzz
