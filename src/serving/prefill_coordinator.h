#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>

#include "kvhandoff/policy/fallback_scheduler.h"
#include "kvhandoff/serving.pb.h"
#include "library/net/periodic_timer.h"
#include "serving/engine_roles.h"
#include "serving/handoff.h"
#include "serving/metered_engine.h"

namespace kvhandoff::serving {

enum class RefusalReason { kDraining, kStreams, kDevice, kMemory, kDeadline };

/// The `reason` of a `refuse` event.
[[nodiscard]] std::string_view to_string(RefusalReason reason);

/// How many second attempts a worker has open at once, and how many hosts one request tries. It
/// bounds the work of one event, and what a storm of fallbacks adds to the healthy ranks' queues.
inline constexpr long kMaxSecondAttemptCount = 4;

class PendingRequest;

/// The part of a decode worker that owns requests until their first token. It holds what they
/// share: the pool, the device's schedule and the connections to ranks. `PendingRequest` is the
/// state machine of each.
class PrefillCoordinator {
 public:
  /// Chosen by the caller, and never reused.
  using RequestIndex = policy::ReservationId;

  /// Any of them may run inside `start_request`, and none may call the coordinator's non-const
  /// members. A request gets either `on_refusal`, or `on_admission` and later `on_ready`.
  struct Callbacks {
    std::function<void(RequestIndex, RefusalReason)> on_refusal;
    std::function<void(RequestIndex)> on_admission;
    /// The assigned pod is given up or skipped. It runs at most once for a request.
    std::function<void(RequestIndex, const FallbackCause&)> on_fallback;
    /// The request's blocks are free.
    std::function<void(RequestIndex, std::shared_ptr<const Sequence>, bool used_transfer)> on_ready;
  };

  PrefillCoordinator(Runtime& runtime, MeteredEngine& engine, BlockPool& pool,
                     FleetWatcher& fleet_watcher, const DecodeWorkerOptions& options,
                     Callbacks callbacks);
  ~PrefillCoordinator();

  /// Throws std::invalid_argument, before any callback, if `dispatch` has a malformed address.
  void start_request(RequestIndex request_index, const proto::Dispatch& dispatch,
                     TimePoint first_token_deadline);
  /// Ignores a request that has left.
  void cancel_request(RequestIndex request_index);
  /// Submits chunks of local prefill while the engine has capacity.
  void run_local_prefill();

  /// The expected time until the queued local prefill and `nominal_time` more are done.
  [[nodiscard]] Duration estimate_local_time(Duration nominal_time) const;
  /// An upper bound on the wall time of local prefill over its nominal time.
  [[nodiscard]] double get_max_slowdown() const;
  /// The share of the device that decode steps leave to local prefill.
  [[nodiscard]] double get_prefill_share() const;

 private:
  friend class PendingRequest;

  [[nodiscard]] bool is_baseline() const;
  /// The time of the page faults in the last `block_count` blocks that were reserved.
  [[nodiscard]] Duration estimate_first_touch_time(std::size_t block_count) const;
  /// A healthy pod on none of `excluded_hosts`, if another second attempt may start.
  [[nodiscard]] std::optional<PodStatus> select_backup_pod(
      const std::vector<std::string>& excluded_hosts);
  void check_handoffs();
  void remove_request(RequestIndex request_index);

  Runtime& runtime_;
  MeteredEngine& engine_;
  BlockPool& pool_;
  FleetWatcher& fleet_watcher_;
  const DecodeWorkerOptions& options_;
  Callbacks callbacks_;
  PrefillClient prefill_client_;
  Loader loader_;
  PeerBaseline peer_baseline_;
  policy::ReservationSchedule schedule_;
  policy::FallbackScheduler scheduler_;
  std::minstd_rand random_;
  /// Each open second attempt holds a copy, so its use count is one more than their number.
  std::shared_ptr<void> second_attempt_token_ = std::make_shared<char>();
  /// No second attempt starts before this time.
  TimePoint next_second_attempt_time_;
  net::PeriodicTimer check_timer_;
  std::map<RequestIndex, std::unique_ptr<PendingRequest>> requests_;
};

}  // namespace kvhandoff::serving
