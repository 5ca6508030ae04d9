#pragma once

#include <map>
#include <memory>
#include <string>

#include "backends/vllm/engine.h"
#include "kvhandoff/fleet_watcher.h"
#include "kvhandoff/policy/rank_selector.h"
#include "kvhandoff/policy/reservation_schedule.h"
#include "kvhandoff/policy/worker_selector.h"

namespace kvhandoff::vllm {

struct PrefillEngine : Engine {
  using Engine::Engine;

  /// The pod as the trackers list it.
  PodStatus status;
  /// When it last finished a prefill for this gateway.
  TimePoint last_reply_time;
};

struct DecodeEngine : Engine {
  using Engine::Engine;

  /// vLLM has no deadlines, so the gateway keeps this schedule for it, of its own requests.
  policy::ReservationSchedule schedule;
};

/// The instances that the trackers list. It keeps the selectors up to date with those that are
/// available. It outlives every engine that it returns.
class EngineFleet {
 public:
  EngineFleet(Runtime& runtime, FleetWatcherOptions options);

  [[nodiscard]] const FleetWatcher& get_watcher() const { return watcher_; }
  /// It sees each prefill instance as one rank, because all its ranks work on the same requests.
  [[nodiscard]] policy::RankSelector& get_rank_selector() { return rank_selector_; }
  [[nodiscard]] const policy::RankSelector& get_rank_selector() const { return rank_selector_; }
  [[nodiscard]] policy::WorkerSelector& get_worker_selector() { return worker_selector_; }
  /// These require a name that a selector has just returned.
  [[nodiscard]] std::shared_ptr<PrefillEngine> get_prefill_engine(const std::string& pod) const;
  [[nodiscard]] std::shared_ptr<DecodeEngine> get_decode_engine(const std::string& name) const;
  [[nodiscard]] std::size_t get_available_decode_count() const {
    return worker_selector_.get_usable_count();
  }

 private:
  void handle_pod(const PodStatus& status);
  void handle_consumer(const ConsumerInfo& consumer, bool is_listed);
  void update_rank_selector(const std::string& pod);
  void update_worker_selector(const std::string& name);

  Runtime& runtime_;
  policy::RankSelector rank_selector_;
  policy::WorkerSelector worker_selector_;
  std::map<std::string, std::shared_ptr<PrefillEngine>> prefill_engines_;
  std::map<std::string, std::shared_ptr<DecodeEngine>> decode_engines_;
  /// Unlisted instances that still have requests. If one returns, those requests stay on it.
  std::map<std::string, std::weak_ptr<DecodeEngine>> unlisted_decode_engines_;
  FleetWatcher watcher_;
  FleetWatcher::Subscription subscription_;
};

}  // namespace kvhandoff::vllm
