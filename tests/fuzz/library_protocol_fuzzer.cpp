// Edits the frames between a tracker, a source, a watcher and a loader during one handoff.
#include "fuzzer.h"
#include "kvhandoff/loader.h"
#include "kvhandoff/source.h"
#include "kvhandoff/tracker.h"
#include "mutating_runtime.h"
#include "simulation/world/world.h"

namespace kvhandoff::fuzz {
namespace {

using std::chrono::milliseconds;

constexpr BlockLayout kLayout{.block_bytes = 64, .total_bytes = 200};

struct Outcome {
  int load_count = 0;
  int release_count = 0;
  bool is_loaded = false;
};

Outcome run_handoff(std::string_view edits, const std::string& secret) {
  std::vector<std::byte> state(kLayout.total_bytes);
  std::vector<std::byte> destination(kLayout.total_bytes);
  Outcome outcome;
  simulation::World world;
  EditScript script(edits);
  MutatingRuntime tracker_runtime(world.start_process("tracker"), script);
  MutatingRuntime source_runtime(world.start_process("source"), script);
  MutatingRuntime loader_runtime(world.start_process("loader"), script);

  const Tracker tracker(tracker_runtime, {.secret = secret});
  const std::vector trackers = {tracker.get_address()};
  Source source(source_runtime,
                {.domain = {"host", "pod"}, .trackers = trackers, .secret = secret});
  FleetWatcher watcher(loader_runtime, {.trackers = trackers,
                                        .secret = secret,
                                        .advertisement = ConsumerInfo{"decode/0", "service"},
                                        .is_router = true});
  Loader loader(loader_runtime, {.fleet_watcher = &watcher, .secret = secret});
  world.run_until([&] { return watcher.has_lease("pod"); }, milliseconds(1500));
  {
    Offer offer =
        source.create_offer("request", 1, kLayout,
                            {.on_released = [&](bool /*delivered*/) { ++outcome.release_count; }});
    offer.attach(BlockList(state, kLayout.block_bytes));
    loader.start_load(offer.get_ticket(), BlockList(destination, kLayout.block_bytes),
                      {.timeout = milliseconds(600)}, [&](const LoadResult& result) {
                        ++outcome.load_count;
                        outcome.is_loaded = !result.fallback_reason;
                      });
    for (const std::size_t byte_count : {30, 128, 200}) {
      offer.publish(byte_count);
      world.run_for(milliseconds(10));
    }
  }
  world.run_for(milliseconds(800));
  require_invariant(outcome.load_count == 1, "the load ends once, by its timeout");
  require_invariant(outcome.release_count <= 1, "the offer is released at most once");
  return outcome;
}

}  // namespace

void fuzz_input(std::string_view input) {
  const Outcome outcome =
      run_handoff(input, input.size() % 4 == 3 ? "the secret of this fuzzer" : "");
  require_invariant(input.size() > 1 || (outcome.is_loaded && outcome.release_count == 1),
                    "a run without edits succeeds");
}

}  // namespace kvhandoff::fuzz
