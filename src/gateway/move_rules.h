#pragma once

#include <set>

#include "gateway/decode_attempt.h"

namespace kvhandoff::gateway {

/// Decides when one request leaves a decode instance that has not ended its attempt: for silence,
/// a stall, a due reconnection, a slow arrival, a late prefill or a drain. The request executes the
/// decisions.
class MoveRules {
 public:
  struct Decision {
    enum class Action {
      kWait,
      /// The attempt of a response that is no stream makes progress, although it has no output.
      kRecordProgress,
      /// Send the request to another instance, and keep its handoff.
      kRedirect,
      /// Start another attempt, and count this one as failed.
      kAbandon,
      /// Start another attempt, because the instance exits before the response would end.
      kLeaveDrain,
      /// End the request with an error.
      kFail,
    };

    Action action = Action::kWait;
    /// For `kAbandon` and `kFail`, as in `ResponseVerdict`.
    std::string detail{};
    bool may_be_cause = true;
  };

  /// The arguments must outlive the rules.
  MoveRules(const RequestScope& request, const RequestDeadline& deadline,
            const StreamHistory& history, const FailureHistory& failures)
      : request_(request), deadline_(deadline), history_(history), failures_(failures) {}

  /// Call it at each tick. `was_refused` says that an instance has refused the attempt's handoff.
  [[nodiscard]] Decision check_attempt(const DecodeAttempt& attempt, TimePoint now,
                                       Duration output_silence, bool was_refused);
  /// Returns true, once, if another instance would meet the deadline that `attempt` will miss.
  [[nodiscard]] bool try_leave_late_prefill(const DecodeAttempt& attempt);
  /// Keeps the agent's estimates, which stay valid for later attempts until their own arrival.
  void record_arrival(const proto::Report::Arrived& arrived);
  /// Records that a silence has made the request discard a partly generated response.
  void record_silent_loss() { has_moved_for_silence_ = true; }
  /// Call it when the request's failures are cleared.
  void clear_stall() { left_stall_run_time_.reset(); }

  [[nodiscard]] bool has_left_stall() const { return left_stall_run_time_.has_value(); }
  /// Whether an agent has stated a minimum response time that the request's timeout allowed.
  [[nodiscard]] bool has_min_response_time() const {
    return min_response_time_ != Duration::zero();
  }
  /// Whether an available instance other than that of `attempt` could continue the response. With
  /// `needs_room`, it must seem to have memory for the prompt and `output_tokens`.
  [[nodiscard]] bool can_move(const DecodeAttempt& attempt, bool needs_room = false,
                              std::size_t output_tokens = 0) const;
  /// Whether `instance` drains, and its drain timeout ends before `time`.
  [[nodiscard]] bool would_exit_before(const Instance& instance, TimePoint time) const;

 private:
  /// The fastest path that the estimate of a restart may assume.
  enum class RestartPath {
    kLocalPrefill,
    kHandoff,
    /// An urgent handoff that hits every prefix in the index, even that of a cancelled prefill.
    kBestHandoff,
  };

  /// Decides for an attempt that is hung, or whose stream lacks output.
  [[nodiscard]] Decision check_suspect_attempt(const DecodeAttempt& attempt, TimePoint now,
                                               bool is_silent, bool is_hung);
  /// Whether the request may move for a stall that it could have caused.
  [[nodiscard]] bool may_leave_stall() const;
  /// Whether an admitted local prefill can meet its timeout only if its silent instance resumes.
  [[nodiscard]] bool depends_on_silent_instance(const DecodeAttempt& attempt, TimePoint now) const;
  /// Returns whether to give up an instance that is slow to take the request in. That uses the
  /// budget of `policy::RescuePolicy`.
  [[nodiscard]] bool try_rescue_arrival(const DecodeAttempt& attempt);
  /// Returns whether to give up a draining instance that will exit before the response ends.
  [[nodiscard]] bool try_leave_draining_instance(const DecodeAttempt& attempt, TimePoint now);
  [[nodiscard]] TimePoint get_first_token_deadline(const DecodeAttempt& attempt) const;
  /// Whether a successor of `attempt` that starts at `now` would miss the client's timeout.
  [[nodiscard]] bool is_restart_too_late(const DecodeAttempt& attempt, TimePoint now,
                                         RestartPath path) const;
  /// Returns the choice for a successor of `attempt`, or nothing if no instance can take it.
  [[nodiscard]] std::optional<policy::Choice> select_restart_decode(
      const DecodeAttempt& attempt, std::size_t output_tokens = 0) const;

  const RequestScope& request_;
  const RequestDeadline& deadline_;
  const StreamHistory& history_;
  const FailureHistory& failures_;
  /// How long the attempt has been silent, stalled or absent.
  Duration hung_time_{};
  /// How long the attempt had generated tokens before it hung, approximately.
  Duration hang_run_time_{};
  /// `hang_run_time_` of the latest stall that the request has left.
  std::optional<Duration> left_stall_run_time_;
  /// How long an idle instance needs for the whole response with local prefill, at least.
  Duration min_response_time_{};
  /// How long the decode instance expects to need after the first token.
  Duration decode_time_{};
  /// See `proto::Report::Arrived::reserved_output_tokens`.
  std::size_t reserved_output_tokens_ = 0;
  /// The drains that the request has left, as the instance and the time of its report. A request
  /// that the other instances refuse returns to the draining one.
  std::set<std::pair<policy::InstanceId, TimePoint>> left_drains_;
  /// Whether `min_response_time_` relies on a prefix in the cache of the decode instance.
  bool has_decode_prefix_hit_ = false;
  bool has_moved_for_silence_ = false;
  bool has_left_slow_instance_ = false;
};

}  // namespace kvhandoff::gateway
