#pragma once

#include <vector>

#include "gateway/instance_pool.h"

namespace kvhandoff::gateway {

/// The failures of instances that one request may have caused. It bounds how many instances of both
/// roles together that request can crash or stall.
class FailureHistory {
 public:
  enum class Kind {
    /// A connection ended. That is a crash only if an outage of the instance follows.
    kConnectionLoss,
    /// A stream ended with the error for status 503. That too is a crash only if an outage follows.
    /// The engine may be paused, which its agent does not report.
    kUnavailable,
    /// The instance paused or was cut off. Only the number of attempts is bounded.
    kSilence,
    /// Its API server answered with status 500 before the engine had the request, as one that shuts
    /// down does. That too is a crash only if an outage follows.
    kApiError,
    /// The instance answered with status 500 later.
    kInternalError,
    kOther,
  };
  /// What the instance was doing for the request.
  enum class Phase {
    /// Nothing, or it had got further than in the previous attempt.
    kUnknown,
    /// `Failure::progress` is the time since the dispatch.
    kPrefill,
    /// `Failure::progress` counts its events.
    kStream,
    /// `Failure::progress` is the time since its first token.
    kResponse,
  };
  struct Failure {
    policy::InstanceId instance_id = 0;
    /// `Instance::get_outage_count` and `InstancePool::get_outage_count` at the dispatch.
    std::uint64_t outage_count = 0;
    std::uint64_t pool_outage_count = 0;
    Kind kind = Kind::kOther;
    Phase phase = Phase::kUnknown;
    std::int64_t progress = 0;
  };

  /// `pool` has the decode instances. `max_failure_count` is `GatewayOptions::max_failed_attempts`.
  FailureHistory(const InstancePool& pool, std::size_t max_failure_count)
      : pool_(pool), max_failure_count_(max_failure_count) {}

  /// Successive silences of one instance count once.
  void add_failure(const Failure& failure);
  void clear_failures() { failures_.clear(); }
  /// Records that a prefill instance may have crashed while it had the prompt to compute, unless it
  /// drains. Only its outage and a verdict of the trackers together confirm that, because either
  /// alone can come from the network. `pool` must outlive this object.
  void add_prefill_crash(const InstancePool& pool, policy::InstanceId instance_id,
                         std::uint64_t outage_count);
  /// Call it when an instance has computed the prompt.
  void clear_prefill_crashes() { prefill_crashes_.clear(); }

  /// False once only the last attempt of the budget is left, which local prefill needs.
  [[nodiscard]] bool allows_remote_prefill() const;
  [[nodiscard]] bool is_empty() const { return failures_.empty(); }
  [[nodiscard]] bool ends_with_silence() const {
    return !failures_.empty() && failures_.back().kind == Kind::kSilence;
  }
  [[nodiscard]] bool has_failure(policy::InstanceId instance_id) const;
  /// Whether the instance has failed the request by an error or a stall, and has not restarted
  /// since. `Kind::kUnavailable` counts only if `counts_unavailable`.
  [[nodiscard]] bool has_lasting_failure(policy::InstanceId instance_id,
                                         bool counts_unavailable) const;
  /// Whether the answers below can still change, until the outages of the latest failures show.
  [[nodiscard]] bool awaits_outages() const;
  /// Whether the request must get no further attempt.
  [[nodiscard]] bool is_exhausted() const;
  /// Whether one more failure of `kind` would exhaust it.
  [[nodiscard]] bool is_last_attempt(Kind kind) const;
  /// Whether every failure can stand for status 500, from an instance that has stayed up.
  [[nodiscard]] bool has_only_internal_errors() const;
  /// Whether the last two instances crashed at the same point of the request, and no other failed.
  [[nodiscard]] bool has_repeated_crash() const;
  /// Whether the request of `other` explains that repeated crash as well as this one.
  [[nodiscard]] bool shares_blame_with(const FailureHistory& other) const;

 private:
  struct PrefillCrash {
    const InstancePool* pool = nullptr;
    policy::InstanceId instance_id = 0;
    /// `Instance::get_outage_count` at the dispatch.
    std::uint64_t outage_count = 0;
    TimePoint time;

    [[nodiscard]] bool is_confirmed() const;
  };

  /// Counts those that are confirmed, or too recent for that.
  [[nodiscard]] std::size_t count_prefill_crashes() const;
  [[nodiscard]] bool has_outage(const Failure& failure) const;
  /// Omits silences, and the failures that need an outage and have none. An outage counts once.
  [[nodiscard]] std::size_t count_confirmed_failures() const;
  /// Counts the failures of both roles that are confirmed, or that an outage may confirm.
  [[nodiscard]] std::size_t count_possible_failures() const;
  [[nodiscard]] bool has_repeated_point() const;

  const InstancePool& pool_;
  const std::size_t max_failure_count_;
  std::vector<Failure> failures_;
  std::vector<PrefillCrash> prefill_crashes_;
};

}  // namespace kvhandoff::gateway
