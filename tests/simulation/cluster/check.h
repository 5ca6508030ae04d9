// Checks of the promises. They share no decision code with the system.
#pragma once

#include <algorithm>
#include <deque>
#include <memory>

#include "simulation/cluster/client.h"
#include "simulation/cluster/scenario.h"

namespace kvhandoff::simulation {

/// The bound of the promises about dead pods and stalls.
inline constexpr Duration kPromisedBound = std::chrono::seconds(2);

/// Whether `event` is about the load or the offer of a history.
[[nodiscard]] inline bool is_history_event(const Event& event) {
  return event.attempt > agent::kHistoryAttemptOffset;
}

struct FailoverResult {
  /// The accepted requests whose decode worker had a fault, and whose client did not leave.
  std::size_t affected_count = 0;
  /// Of those, the ones that failed, avoidably or not.
  std::size_t failed_count = 0;
  /// Describes each accepted request that failed, although staying or restarting was in time.
  std::vector<std::string> avoidable_failures;
};

/// The ground truth that a check compares events with.
struct CheckContext {
  /// Returns null for a request that a test has sent without a `Client`.
  [[nodiscard]] const Client* find_client(const std::string& request_id) const {
    const auto client =
        std::ranges::find(clients.rbegin(), clients.rend(), request_id, &Client::get_request_id);
    return client == clients.rend() ? nullptr : &*client;
  }

  World& world;
  Fleet& fleet;
  const FaultInjector& faults;
  const std::deque<Client>& clients;
  FaultExtent fault_extent;
  ViolationSink on_violation;
};

class Check {
 public:
  virtual ~Check() = default;
  virtual void observe_event(const Member& member, const Event& event) = 0;
  /// `member` has a new process.
  virtual void observe_start(const Member& /*member*/) {}
  /// The process of `member` ends.
  virtual void observe_stop(const Member& /*member*/) {}
  /// Runs every few milliseconds, to find what should have happened and did not.
  virtual void check_timeouts() {}
  /// Describes work that a live process has started and not ended, if there is any.
  [[nodiscard]] virtual std::string find_unfinished_work() const { return ""; }
  /// Runs when every request has ended.
  virtual void check_outcomes(FailoverResult& /*result*/) const {}
};

/// Each request, admission, offer and load ends exactly once, and decode uses only complete loads.
[[nodiscard]] std::unique_ptr<Check> create_lifecycle_check(const CheckContext& context);
/// Nothing waits past its deadline, and a failure needs more than one lost host.
[[nodiscard]] std::unique_ptr<Check> create_deadline_check(const CheckContext& context);
/// An accepted request fails only if neither staying nor restarting would have been in time.
[[nodiscard]] std::unique_ptr<Check> create_failover_check(const CheckContext& context);
/// A history is used only if all of it is verified, and is then not computed. Without a fault,
/// nothing stalls.
[[nodiscard]] std::unique_ptr<Check> create_history_check(const CheckContext& context);
/// A client gets an engine's 500 only if no decode worker without a fault could have answered.
[[nodiscard]] std::unique_ptr<Check> create_internal_error_check(const CheckContext& context);
/// No load goes 2 s without payload from any one of its ranks.
[[nodiscard]] std::unique_ptr<Check> create_stall_check(const CheckContext& context);
/// No verdict is false or missing, and no transfer starts 2 s after a pod was declared dead.
[[nodiscard]] std::unique_ptr<Check> create_verdict_check(const CheckContext& context);

}  // namespace kvhandoff::simulation
