#pragma once

#include <map>
#include <set>

#include "gateway/body_reservation.h"
#include "gateway/client_response.h"
#include "gateway/move_rules.h"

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
  /// Call it while the client's connection is idle. It writes a comment if the request is a stream
  /// that can no longer be refused.
  void send_keep_alive(TimePoint now);
  /// Starts one of `Context::held_requests`, or refuses it.
  void release_hold();
  [[nodiscard]] Duration get_prefill_time() const { return prefill_time_; }
  [[nodiscard]] std::size_t get_device_limit() const {
    return deadline_.timeout
               ? context_.admission.get_device_limit(prefill_time_, *deadline_.timeout)
               : context_.admission.get_device_limit();
  }

 private:
  enum class State { kHeld, kDispatched, kRunning, kRetrying, kFinished };

  // Admission and placement.
  /// Asserts that the request holds exactly what `state` needs.
  void enter_state(State state);
  /// Keeps `Context::overdue_count` and `Context::overdue_prefill_count`.
  void set_overdue(bool is_overdue, bool has_overdue_prefill = false);
  [[nodiscard]] Duration get_max_hold_time() const { return (deadline_.time - arrival_time_) / 2; }
  [[nodiscard]] bool may_be_admitted() const {
    return is_accepted_ || (attempt_ && attempt_->is_assigned());
  }
  /// Null unless the state is kDispatched.
  [[nodiscard]] Handoff* get_handoff() const {
    return attempt_ ? attempt_->get_handoff() : nullptr;
  }
  void check_admission(std::optional<Route> route);
  [[nodiscard]] std::optional<Route> select_route();
  /// Returns a decode instance with room and another fingerprint than `decode`, as in an upgrade.
  [[nodiscard]] std::optional<policy::Choice> select_other_fingerprint(
      const Instance& decode) const;
  void start_attempt(const Route& route);
  /// Replaces the attempt with one at the instance of `choice`. The handoff goes on.
  void redirect_attempt(const policy::Choice& choice);
  void send_to_decode(const policy::Choice& choice, std::unique_ptr<Handoff> handoff);
  [[nodiscard]] bool needs_further_reservation() const;

  // The reports and the response of the decode instance.
  void handle_decode_report(const proto::Report* report);
  void handle_decode_arrival(const proto::Report& report);
  void handle_first_token(const proto::Report::FirstToken& report);
  /// Lowers `max_cached_tokens_` to `hit_count`.
  void record_prefix_hit(std::size_t hit_count);
  void handle_decode_refusal(Duration retry_delay, bool reserves_room = false);
  void handle_decode_response();
  void handle_verdict(const ResponseVerdict& verdict);
  /// These two send the attempt's new output to the client, and return what the rest means.
  [[nodiscard]] ResponseVerdict relay_stream();
  [[nodiscard]] ResponseVerdict relay_response();
  void handle_client_error(const ResponseVerdict& verdict);
  void handle_internal_error(const std::string& detail);
  /// Returns whether it has restarted a request whose status 500 may not recur.
  [[nodiscard]] bool try_resend_request();
  /// Handles status 413, which another instance with a larger pool may not give.
  void handle_size_rejection();
  /// Passes the engine's error on, once its agent has answered a poll.
  void relay_confirmed_error(std::string_view outcome);

  // Further attempts, the deadline and the end.
  /// Starts another attempt if that can give the client the rest of its response.
  /// `may_be_cause` is false if the request cannot have made the instance fail.
  void handle_decode_loss(const std::string& detail, bool may_be_cause = true);
  /// Whether this request is the only one that explains two crashes.
  [[nodiscard]] bool has_caused_crashes() const;
  /// Clears `failures_` if the running attempt shows that the request was not the cause.
  void clear_earlier_failures(bool has_new_output);
  void restart_request();
  /// The timeout for the first token, if the client has set no timeout.
  [[nodiscard]] Duration get_default_timeout() const;
  /// Replaces the client's timeout with the default one, from now on.
  void extend_deadline();
  void try_next_attempt();
  /// Returns false if it has ended the request.
  [[nodiscard]] bool check_deadline(TimePoint now);
  void execute_decision(const MoveRules::Decision& decision);
  void refuse_without_route();
  [[nodiscard]] bool is_timeout_too_short(Duration min_response_time) const;
  /// Handles an instance that would miss the timeout even if idle. Another one may have the prompt
  /// cached, which saves at most `prefill_time`.
  void handle_short_timeout(Duration min_response_time, Duration prefill_time);
  /// Answers with status 400.
  void reject_timeout(Duration min_response_time);
  void refuse_request(Duration retry_delay);
  /// Answers with status 503.
  void fail_request(const std::string& message, std::string_view detail = {});
  /// Status 503 becomes 424 if a retry could repeat a side effect. `outcome` and `detail` are for
  /// the `finish` event.
  void send_error(const http::RequestError& error, std::string_view outcome,
                  std::string_view detail = {});
  void finish_request(std::string_view outcome, std::string_view detail = {});
  void end_attempt();

  State state_ = State::kHeld;
  std::pmr::list<RequestEntry>::iterator entry_;
  Context& context_;
  const std::string request_id_;
  const BodyReservation body_reservation_;
  EngineRequest body_;
  /// See `StreamParser`. It is the same for all attempts.
  const bool tracks_tokens_;
  Placement placement_;
  AttemptSequence attempts_;
  const RequestScope scope_{context_, request_id_, body_, placement_, attempts_};
  ClientResponse response_;
  /// The output that the client has received.
  StreamHistory history_;
  /// Set in kDispatched and kRunning.
  std::optional<DecodeAttempt> attempt_;

  const TimePoint arrival_time_;
  RequestDeadline deadline_;
  /// The longest wait in an instance's queue that admission allows this request.
  Duration max_wait_{};
  /// The prefill time of the uncached prompt on an undisturbed device.
  Duration prefill_time_{};
  /// The request's position in `Context::held_requests`. Set in kHeld.
  std::optional<std::list<ClientRequest*>::iterator> held_position_;
  /// Until this time, a rescued or released request counts in `Context::overdue_prefill_count`, so
  /// that its new device can be measured.
  TimePoint overdue_prefill_expiry_;
  /// The smallest prefix hit of all attempts so far. A later attempt can hit what an earlier one
  /// computed, which was not cached when the request arrived.
  std::optional<std::size_t> max_cached_tokens_;

  /// The failures since an attempt last got further than its predecessors.
  FailureHistory failures_{context_.decode_pool};
  MoveRules move_rules_{scope_, deadline_, history_, failures_};
  /// Describes the latest loss of a decode instance.
  std::string failure_message_;
  /// The longest time from a first token to a failure that the request may have caused.
  Duration max_failed_run_time_{};
  /// `failures_` is judged at this time, and no attempt starts before it.
  std::optional<TimePoint> retry_time_;
  /// How many decode instances have refused the request since its handoff began.
  std::size_t refusal_count_ = 0;
  /// The time of the first refusal since the request last arrived at an engine.
  std::optional<TimePoint> first_refusal_time_;
  /// Instances that answered with an error which another one may not give, such as 404 or 500. It
  /// counts against them once an instance has found the request valid.
  std::vector<std::pair<policy::InstanceId, TimePoint>> unconfirmed_errors_;
  /// The instances that answered with status 413, and the lost ones that are no larger.
  std::set<policy::InstanceId> undersized_ids_;
  /// The minimum response times of the instances for which the timeout is too short.
  std::map<policy::InstanceId, Duration> late_response_times_;
  /// See `proto::Dispatch::is_short`.
  bool is_short_ = false;
  /// Whether the request counts in `Context::overdue_count` and `Context::overdue_prefill_count`.
  bool is_overdue_ = false;
  bool has_overdue_prefill_ = false;
  /// An attempt has had its first token, or was lost after its assignment. An accepted request is
  /// never refused.
  bool is_accepted_ = false;
  bool has_had_first_token_ = false;
  /// No instance could finish in time, so only the next token is still due by the deadline.
  bool is_late_ = false;
  bool has_resent_request_ = false;
};

}  // namespace kvhandoff::gateway
