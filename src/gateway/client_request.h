#pragma once

#include <set>

#include "gateway/body_claim.h"
#include "gateway/client_response.h"
#include "gateway/completion_input.h"
#include "gateway/decode_attempt.h"
#include "gateway/model_table.h"
#include "tools/telemetry/request_metrics.h"

namespace kvhandoff::gateway {

[[nodiscard]] http::RequestError create_overload_error(const serving::Cause& cause,
                                                       Duration retry_delay);

/// One client's request. It owns admission and exactly-once delivery, for every engine. It may be
/// held before its first attempt. From then on it executes the actions of `select_action`.
///
/// - An *attempt* is a `DecodeAttempt`. At most two are live, on different instances, and only one
///   if the request runs tools.
/// - An attempt that writes to the client ends the other one.
/// - Every attempt beside another one, or after an admission, passes the `RecoveryQueue`.
/// - A request is refused only while no agent can have admitted it.
class ClientRequest final : public http::PendingResponse, private DecodeAttempt::Listener {
 public:
  /// Throws `http::RequestError` if the request is malformed.
  ClientRequest(ModelTable& models, CompletionInput& input, http::Responder& responder);
  ~ClientRequest() override;

  /// Call it at each tick, unless `RequestEntry::is_flowing`. `tick_index` counts ticks.
  void check_progress(TimePoint now, std::uint64_t tick_index);
  /// Call it while the client's connection is idle. It writes a comment if the request is a stream
  /// that can no longer be refused.
  void send_keep_alive(TimePoint now);
  /// Starts one of `Context::held_requests`, or refuses it.
  void release_hold();
  /// The prefill time of the request's uncached tokens, on an undisturbed device.
  [[nodiscard]] Duration get_prefill_time() const { return uncached_time_; }
  [[nodiscard]] std::size_t get_device_limit() const {
    return timeout_ ? context_.admission.get_device_limit(uncached_time_, *timeout_)
                    : context_.admission.get_device_limit();
  }

 private:
  // Admission.
  void check_admission(std::optional<Route> route);
  /// Refuses the request, unless it can wait for one that computes the same prefix.
  void wait_for_prefix_or_refuse(const serving::Cause& cause, Duration retry_delay);
  /// Updates this request's share of `Context::overdue_count` and `overdue_prefill_count`.
  void set_overdue(bool is_overdue, bool has_overdue_prefill = false);
  void update_overdue(TimePoint now);
  [[nodiscard]] Duration get_max_hold_time() const { return (deadline_ - arrival_time_) / 2; }
  [[nodiscard]] bool may_be_admitted() const {
    return is_accepted_ || has_attempt(&DecodeAttempt::is_assigned);
  }
  [[nodiscard]] bool is_timeout_too_short(Duration min_response_time) const;
  /// Returns false if it has ended `attempt`, because the response could not end in time.
  [[nodiscard]] bool check_response_time(DecodeAttempt& attempt,
                                         const proto::Report::Arrived& arrived);

  // The set of attempts.
  void update_attempts() override;
  [[nodiscard]] RequestStatus get_status() const;
  [[nodiscard]] bool has_attempt(bool (DecodeAttempt::*predicate)() const) const;
  [[nodiscard]] DecodeAttempt* get_newest_attempt() const {
    return attempts_.empty() ? nullptr : attempts_.back().get();
  }
  /// Requires two live attempts.
  [[nodiscard]] DecodeAttempt& get_other_attempt(const DecodeAttempt& attempt) const {
    return *attempts_.at(static_cast<std::size_t>(attempts_[0].get() == &attempt));
  }
  /// Returns `placement_` without the instances of the live attempts.
  [[nodiscard]] Placement create_placement() const;
  /// Returns nothing if no instance can take another attempt, or no further attempt may start.
  [[nodiscard]] std::optional<Route> select_alternative(Alternative required);
  [[nodiscard]] Alternative rate_route(const std::optional<Route>& route) const;
  /// Whether a further attempt would follow one whose instance may be merely slow. The gateway ends
  /// an attempt without an admission when it replaces the connection to a silent instance.
  [[nodiscard]] bool is_start_speculative() const {
    return !attempts_.empty() || failures_.ends_with_silence();
  }
  /// Returns whether the request may search for a further attempt now.
  [[nodiscard]] bool try_acquire_turn();
  void start_attempt(const Route& route);
  void send_to_decode(DecodeAttempt& attempt, const policy::Choice& choice);
  /// Sends `attempt` to another instance, and keeps its handoff. No agent may have admitted it.
  [[nodiscard]] bool try_redirect(DecodeAttempt& attempt);
  /// `reason` is for the `hedge_end` event.
  void end_attempt(const DecodeAttempt& attempt, std::string_view reason);
  /// Ends an attempt that has neither failed nor been admitted, and starts the next one.
  void retry_attempt(const DecodeAttempt& attempt);
  /// Call it after each change of `attempts_`, or of the state of one.
  void update_entry();
  void update_body_claim() {
    body_claim_.set_byte_count(body_.count_bytes() + history_->count_token_bytes());
  }

  // The reports and the response of one attempt.
  void handle_arrival(DecodeAttempt& attempt, const proto::Report& report) override;
  void handle_refusal(DecodeAttempt& attempt, Duration retry_delay) override;
  void handle_overload(DecodeAttempt& attempt, Duration retry_delay) override;
  void handle_first_token(DecodeAttempt& attempt, const proto::Report::FirstToken& report) override;
  void handle_response(DecodeAttempt& attempt) override;
  void handle_verdict(DecodeAttempt& attempt, const ResponseVerdict& verdict);
  /// Both send the new output of `attempt` to the client, and return the verdict on its response.
  [[nodiscard]] ResponseVerdict relay_stream(DecodeAttempt& attempt);
  [[nodiscard]] ResponseVerdict relay_response(DecodeAttempt& attempt);
  /// Gives the stream to its relay thread, if a further event would only have to be written.
  void lend_stream();
  /// Takes the stream back. If the relay thread has parsed its end, it handles that and returns
  /// true. Call it before any decision: the client may have the last event, and nothing may follow
  /// that.
  bool handle_relayed_end();
  /// Lowers `max_cached_tokens_` to the prefix hit of an attempt that may have computed state.
  void record_prefix_hit(const DecodeAttempt& attempt);
  void handle_client_error(DecodeAttempt& attempt, const ResponseVerdict& verdict);
  void handle_internal_error(DecodeAttempt& attempt, const std::string& detail);
  /// Handles status 413, which another instance with a larger pool may not give.
  void handle_size_rejection(DecodeAttempt& attempt);
  /// Passes the engine's error on, once its agent has answered a poll.
  void relay_confirmed_error(DecodeAttempt& attempt, std::string_view outcome,
                             const serving::Cause& cause);

  // Failures, the deadline and the end.
  /// `may_be_cause` is false if the request cannot have made the instance fail.
  void handle_loss(DecodeAttempt& attempt, const std::string& detail, bool may_be_cause = true);
  /// `attempt` cannot continue the stream, but another instance may.
  void handle_divergence(DecodeAttempt& attempt, const std::string& detail);
  /// Counts a hang or a loss against the request's budget, and against the instance.
  void record_failure(DecodeAttempt& attempt, std::string_view detail, bool may_be_cause);
  /// Whether this request is the only one that explains two crashes.
  [[nodiscard]] bool has_caused_crashes() const;
  /// Clears `failures_` if `attempt` has generated for `min_run_time` beyond a stable time.
  void clear_earlier_failures(const DecodeAttempt& attempt, Duration min_run_time);
  /// See `RequestStatus::has_begun`.
  [[nodiscard]] bool has_begun() const {
    return timeout_ ? history_->has_output() : has_had_first_token_;
  }
  /// The timeout for the first token, if the client has set no timeout.
  [[nodiscard]] Duration get_default_timeout() const;
  /// When the first token of an attempt that starts now is due, if `decode_time` must follow it.
  [[nodiscard]] TimePoint get_first_token_deadline(Duration decode_time) const;
  void refuse_without_route();
  /// Answers with status 400.
  void reject_timeout(Duration min_response_time);
  /// Answers with status 429, or with 400 if the timeout is too short for `min_response_time`.
  void refuse_request(const serving::Cause& cause, Duration retry_delay,
                      Duration min_response_time = {});
  /// Answers with status 503.
  void fail_request(const serving::Cause& cause, const std::string& message);
  /// Status 503 becomes 424 if a retry could repeat a side effect. `outcome` and `cause` are for
  /// the `finish` event.
  void send_error(const http::RequestError& error, std::string_view outcome,
                  const serving::Cause& cause);
  void finish_request(std::string_view outcome, const serving::Cause& cause = {});
  [[nodiscard]] TimePoint get_time() const { return context_.runtime.get_time(); }

  std::pmr::list<RequestEntry>::iterator entry_;
  const std::string request_id_;
  BodyClaim body_claim_;
  EngineRequest body_;
  Context& context_;
  /// The `tracks_tokens` argument of every attempt's `StreamParser`.
  const bool tracks_tokens_;
  /// The failures since an attempt last got further than its predecessors.
  FailureHistory failures_{context_.decode_pool, context_.options.max_failed_attempts};
  /// Each handoff starts with a copy. Once the client has output, the placement has the fingerprint
  /// of its instance, so that no other model version continues the stream.
  Placement placement_;
  HandoffSequence handoff_sequence_;
  RequestRecorder recorder_{context_.runtime, context_.options, request_id_};
  const RequestScope scope_{context_, request_id_, body_, placement_, handoff_sequence_, recorder_};
  ClientResponse response_;
  StreamRelay relay_;
  Lendable<telemetry::TokenGapMeter> gap_meter_{relay_, context_.options.metrics};
  /// The output that the client has received.
  Lendable<StreamHistory> history_{relay_};
  /// The live attempts, oldest first.
  boost::container::static_vector<std::unique_ptr<DecodeAttempt>, kMaxLiveAttemptCount> attempts_;

  const TimePoint arrival_time_;
  /// The client's timeout, for the whole response.
  const std::optional<Duration> timeout_;
  const bool is_retry_;
  /// The end of `timeout_`, which counts from the request's first byte, or else of the default
  /// timeout for the first token. It never changes.
  TimePoint deadline_;
  /// `RequestStatus::idle_time`, which advances only at ticks.
  Duration idle_time_{};
  /// The longest wait in an instance's queue that admission allows this request.
  Duration max_wait_{};
  /// The prefill time on an undisturbed device: of the whole prompt, and of what its route lacks.
  Duration prefill_time_{};
  Duration uncached_time_{};
  /// Lets other requests wait for this prompt, from the gateway's admission until the first token.
  std::shared_ptr<PendingPrefixes::Prefix> computed_prefix_;
  /// Set once this request has waited for another request's prefix, which it does at most once.
  std::optional<std::weak_ptr<const PendingPrefixes::Prefix>> awaited_prefix_;
  /// An attempt that starts after this time cannot give the client any output within `timeout_`.
  TimePoint last_start_time_ = TimePoint::max();
  /// The least response time that an agent has stated. It is 0 once an agent has refused the
  /// request, because that instance might have been faster.
  std::optional<Duration> min_response_time_;
  /// The request's position in `Context::held_requests`, while it is held.
  std::optional<std::list<ClientRequest*>::iterator> held_position_;
  /// Until this time, a rescued or released request counts in `Context::overdue_prefill_count`, so
  /// that its new device can be measured.
  TimePoint overdue_prefill_expiry_;
  /// The smallest prefix hit of all attempts so far. A later attempt can hit what an earlier one
  /// computed, which was not cached when the request arrived.
  std::optional<std::size_t> max_cached_tokens_;

  /// Describes the latest failure of a decode instance.
  std::string failure_message_;
  /// The longest time from a first token to a failure that the request may have caused.
  Duration max_failed_run_time_{};
  /// `failures_` is judged at this time, and no attempt starts before it.
  std::optional<TimePoint> retry_time_;
  /// What the latest search for an alternative required, and when it may be repeated.
  std::pair<std::optional<Alternative>, TimePoint> last_search_;
  RecoveryQueue::Entry recovery_entry_{[this] { update_attempts(); }};
  /// No alternative is `kReady` before this time.
  TimePoint next_hedge_time_ = TimePoint::min();
  /// The `AttemptStatus::output_delay` of the last attempt that `select_action` cancelled. It
  /// is a lower bound for the estimate of the next one.
  Duration cancelled_delay_{};
  /// How many decode instances have refused the request since its latest attempt began.
  std::size_t refusal_count_ = 0;
  /// The refusals by slow instances since its last first token, which that count omits.
  std::size_t slow_refusal_count_ = 0;
  /// Instances that answered with an error which another one may not give, such as 404 or 500. The
  /// errors count against them once an instance has found the request valid.
  std::vector<std::pair<policy::InstanceId, TimePoint>> unconfirmed_errors_;
  /// The instances that answered with status 413, and those whose hello states no more memory.
  std::set<policy::InstanceId> undersized_ids_;
  /// Whether the request counts in `Context::dispatched_count`, `overdue_count` and
  /// `overdue_prefill_count`.
  bool is_dispatched_ = false;
  bool is_overdue_ = false;
  bool has_overdue_prefill_ = false;
  /// True once an attempt has had its first token, or was lost or hedged after its assignment. It
  /// never returns to false, and an accepted request is never refused.
  bool is_accepted_ = false;
  bool has_had_first_token_ = false;
  /// A request with media is sent again at most once, to repair an API server's media cache.
  bool has_resent_request_ = false;
  bool is_finished_ = false;
};

}  // namespace kvhandoff::gateway
