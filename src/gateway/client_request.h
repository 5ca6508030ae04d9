#pragma once

#include <map>
#include <set>

#include "gateway/attempt.h"
#include "gateway/body_reservation.h"
#include "gateway/failure_history.h"
#include "gateway/openai/output_filter.h"

namespace kvhandoff::gateway {

[[nodiscard]] http::RequestError create_overload_error(Duration retry_delay);

/// One client's request. It owns admission and exactly-once delivery, for every engine.
///
/// | State       | Waits for                 | Next                                               |
/// |-------------|---------------------------|----------------------------------------------------|
/// | kHeld       | the admission controller  | kDispatched                                        |
/// | kDispatched | the attempt's first token | kRunning; kDispatched at another decode instance   |
/// |             |                           | after a refusal; kRetrying if the instance is lost |
/// | kRunning    | the end of the output     | kRetrying if the instance is lost                  |
/// | kRetrying   | a decode instance         | kDispatched                                        |
///
/// Every state can become kFinished. A request is refused only while no agent can have admitted it.
class ClientRequest final : public http::PendingResponse {
 public:
  /// Throws `http::RequestError` if the request is malformed.
  ClientRequest(Context& context, const http::Request& request, std::string request_id,
                http::Responder& responder);
  ~ClientRequest() override;

  /// Call it at each tick, unless it is running and has recent output. `tick_index` counts ticks.
  void check_progress(TimePoint now, std::uint64_t tick_index);
  /// Starts one of `Context::held_requests`, or refuses it.
  void release_hold();
  [[nodiscard]] Duration get_prefill_time() const { return prefill_time_; }
  [[nodiscard]] std::size_t get_device_limit() const {
    return timeout_ ? context_.admission.get_device_limit(prefill_time_, *timeout_)
                    : context_.admission.get_device_limit();
  }

 private:
  enum class State { kHeld, kDispatched, kRunning, kRetrying, kFinished };

  /// The fastest path that the estimate of a restart may assume.
  enum class RestartPath {
    kLocalPrefill,
    kHandoff,
    /// It is urgent, and hits every prefix in the index, even that of a cancelled prefill.
    kBestHandoff,
  };

  struct Route {
    policy::Choice decode;
    /// Empty for local prefill.
    std::optional<policy::Choice> prefill;
  };

  // client_request.cpp: admission, attempts and the end.
  /// Asserts that the request holds exactly what `state` needs.
  void enter_state(State state);
  /// Keeps `Context::overdue_count` and `Context::overdue_prefill_count`.
  void set_overdue(bool is_overdue, bool has_overdue_prefill = false);
  [[nodiscard]] Duration get_max_hold_time() const { return (deadline_ - arrival_time_) / 2; }
  [[nodiscard]] bool may_be_admitted() const {
    return is_accepted_ || (attempt_ && attempt_->is_assigned());
  }
  void check_admission(std::optional<Route> route);
  [[nodiscard]] std::optional<Route> select_route();
  /// Returns a decode instance with room and another fingerprint than `decode`, as in an upgrade.
  [[nodiscard]] std::optional<policy::Choice> select_other_fingerprint(
      const Instance& decode) const;
  void start_attempt(const Route& route);
  void send_to_decode(const policy::Choice& choice);
  [[nodiscard]] bool needs_further_reservation() const;
  void handle_decode_report(const proto::Report* report);
  void handle_decode_arrival(const proto::Report& report);
  /// Moves the request, once, if another instance would meet the deadline that this one will miss.
  void rescue_late_prefill();
  void record_state_origin(const proto::Report::FirstToken& report);
  void handle_decode_refusal(Duration retry_delay, bool reserves_room = false);
  /// Starts another attempt if that can give the client the rest of its response.
  /// `may_be_cause` is false if the request cannot have made the instance fail.
  void handle_decode_loss(const std::string& detail, bool may_be_cause = true);
  [[nodiscard]] FailureHistory::Failure describe_failure() const;
  /// Whether this request is the only one that explains two crashes.
  [[nodiscard]] bool has_caused_crashes() const;
  /// Clears `failures_` if the running attempt shows that the request was not the cause.
  void clear_earlier_failures(bool has_new_output);
  void restart_request();
  /// For the first token, if the client has set no timeout.
  [[nodiscard]] Duration get_default_timeout() const;
  /// Replaces the client's timeout with the default one, from now on.
  void extend_deadline();
  void try_next_attempt();
  void refuse_without_route();
  [[nodiscard]] bool is_timeout_too_short(Duration min_response_time) const;
  /// Handles an instance that would miss the timeout even if idle. Another one may have the prompt
  /// cached, which saves at most `prefill_time`.
  void handle_short_timeout(Duration min_response_time, Duration prefill_time);
  /// Answers with status 400.
  void reject_timeout(Duration min_response_time);
  void refuse_request(Duration retry_delay);
  /// `outcome` and `detail` are for the `finish` event.
  void send_error(const http::RequestError& error, std::string_view outcome,
                  std::string_view detail = {});
  void finish_request(std::string_view outcome, std::string_view detail = {});
  void end_attempt();

  // client_output.cpp: what the decode instance sends, and its absence.
  void handle_decode_response();
  /// Sends the header and `Context::events`.
  void start_stream();
  void relay_stream();
  void relay_response();
  void relay_error();
  /// Returns whether it has restarted a request whose status 500 may not recur.
  [[nodiscard]] bool try_resend_request();
  /// Handles status 413, which another instance with a larger pool may not give.
  void handle_size_rejection();
  /// Passes the engine's error on, once its agent has answered a poll.
  void relay_confirmed_error(std::string_view outcome);
  /// Returns whether the attempt goes on.
  bool handle_output_status(const OutputStatus& status);
  void check_decode_instance(TimePoint now, std::uint64_t tick_index);
  /// Whether the request may move for a stall that it could have caused.
  [[nodiscard]] bool may_leave_stall() const;
  /// Whether an admitted local prefill can meet its timeout only if its silent instance resumes.
  [[nodiscard]] bool depends_on_silent_instance(TimePoint now) const;
  /// Returns whether it has given up a decode instance that is slow to take the request in.
  [[nodiscard]] bool try_rescue_arrival();
  /// Returns whether it has given up a draining instance that will exit before the response ends.
  [[nodiscard]] bool try_leave_draining_instance(TimePoint now);
  [[nodiscard]] TimePoint get_first_token_deadline() const;
  /// Whether an attempt that starts at `now` would miss the client's timeout.
  [[nodiscard]] bool is_restart_too_late(TimePoint now, RestartPath path) const;
  /// Returns the choice for a restart, or nothing if no instance can take the request.
  [[nodiscard]] std::optional<policy::Choice> select_restart_decode(
      std::size_t output_tokens = 0) const;
  /// Whether the decode instance drains, and its drain timeout ends before `time`.
  [[nodiscard]] bool would_exit_before(TimePoint time) const;
  /// Whether the agent lacks the request on a new connection. The instance can then take it again.
  [[nodiscard]] bool has_decode_restarted() const { return is_absent_ && !decode_->is_attached(); }
  /// How long the request itself may keep the API server busy. It is zero once the engine has it.
  [[nodiscard]] Duration estimate_tokenization_time() const;
  /// With `needs_room`, the other instance must seem to have memory for the prompt and
  /// `output_tokens`.
  [[nodiscard]] bool can_move(bool needs_room = false, std::size_t output_tokens = 0) const;
  void add_headers(http::Response& response) const;

  State state_ = State::kHeld;
  std::pmr::list<RequestEntry>::iterator entry_;
  /// Set in kDispatched.
  std::unique_ptr<Attempt> attempt_;

  Context& context_;
  http::Responder& responder_;
  const std::string request_id_;
  const BodyReservation body_reservation_;
  EngineRequest body_;
  StreamFilter filter_;
  Placement placement_;
  Attempt::Request shared_;
  const TimePoint arrival_time_;
  /// The client's own, for the whole response. Without it, only the next first token has a
  /// deadline.
  std::optional<Duration> timeout_;
  TimePoint deadline_;
  /// That of the uncached prompt on an undisturbed device.
  Duration prefill_time_{};
  /// See `proto::Dispatch::is_short`.
  bool is_short_ = false;
  std::optional<std::list<ClientRequest*>::iterator> held_position_;

  /// Set in kDispatched and kRunning.
  std::optional<Dispatch> decode_;
  /// Asks that instance whether its engine is alive, before its status 500 is relayed.
  std::unique_ptr<http::Exchange> health_probe_;
  /// Whether that instance seemed to have memory for the request.
  bool expects_room_ = true;
  /// How long its agent has been reporting that it does not have the request.
  Duration absent_time_{};
  bool is_absent_ = false;
  /// How long it has been silent, stalled or without the request.
  Duration hung_time_{};
  /// How long the attempt had generated tokens before that, approximately.
  Duration hang_run_time_{};
  TimePoint first_token_time_;
  /// How long an idle instance needs for the whole response with local prefill, at least.
  Duration min_response_time_{};
  /// Whether that time relies on a prefix in the cache of its decode instance.
  bool has_decode_prefix_hit_ = false;
  /// See `proto::Report::Arrived::reserved_output_tokens`.
  std::size_t reserved_output_tokens_ = 0;
  /// How long its decode instance expects to need after the first token.
  Duration decode_time_{};
  bool used_transfer_ = false;
  /// The smallest prefix hit of the attempts that have ended. A later attempt can hit
  /// what they computed, which was not cached when the request arrived.
  std::optional<std::size_t> max_cached_tokens_;
  bool is_overdue_ = false;
  bool has_overdue_prefill_ = false;
  /// A rescued or released request keeps counting until its new device has had time to be measured.
  TimePoint overdue_prefill_expiry_;
  /// An instance was lost that may have admitted the request, so it cannot be refused.
  bool is_accepted_ = false;
  /// No instance could finish in time, so only the next token is still due by the deadline.
  bool is_late_ = false;
  /// In this attempt.
  std::size_t refusal_count_ = 0;
  /// It is cleared once an attempt gets further.
  FailureHistory failures_{context_.decode_pool};
  /// Describes the latest loss of a decode instance.
  std::string failure_message_;
  /// Whether this attempt has added to the output of an earlier one.
  bool has_extended_output_ = false;
  /// `hang_run_time_` of the latest stall that it has left. It is cleared with `failures_`.
  std::optional<Duration> left_stall_run_time_;
  /// Whether a silence has already made it discard a partly generated response.
  bool has_moved_for_silence_ = false;
  /// A request that the others refuse returns to the draining instance.
  /// These are the drains that it has left: the instance and the time of its report.
  std::set<std::pair<policy::InstanceId, TimePoint>> left_drains_;
  /// When an instance first refused it since it was last admitted.
  std::optional<TimePoint> first_refusal_time_;
  /// The longest time from a first token to such a failure.
  Duration max_failed_run_time_{};
  /// `failures_` is judged at this time, and no attempt starts before it.
  std::optional<TimePoint> retry_time_;
  /// Instances that answered with an error which another one may not give, such as 404 or 500. It
  /// counts against them once an instance has found the request valid.
  std::vector<std::pair<policy::InstanceId, TimePoint>> unconfirmed_errors_;
  /// The instances that answered with status 413, and the lost ones that are no larger.
  std::set<policy::InstanceId> undersized_ids_;
  /// The minimum response times of the instances for which the timeout is too short.
  std::map<policy::InstanceId, Duration> late_response_times_;
  bool has_left_slow_instance_ = false;
  bool has_resent_request_ = false;
  bool has_sent_header_ = false;
};

}  // namespace kvhandoff::gateway
