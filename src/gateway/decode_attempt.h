#pragma once

#include "gateway/failure_history.h"
#include "gateway/handoff.h"
#include "gateway/select_action.h"
#include "gateway/stream_relay.h"

namespace kvhandoff::gateway {

/// One run of a request on a decode instance: its dispatch, its handoff and its stream parser. It
/// observes the instance and decides nothing for the request. Destroying it cancels the dispatch
/// and the handoff.
///
/// Each attempt has its own handoff, so none can read KV state that another one has loaded.
class DecodeAttempt {
 public:
  /// Each call may destroy the attempt.
  class Listener {
   public:
    virtual void handle_arrival(DecodeAttempt& attempt, const proto::Report& report) = 0;
    virtual void handle_refusal(DecodeAttempt& attempt, Duration retry_delay) = 0;
    /// See `Handoff::Options::on_overload`.
    virtual void handle_overload(DecodeAttempt& attempt, Duration retry_delay) = 0;
    virtual void handle_first_token(DecodeAttempt& attempt,
                                    const proto::Report::FirstToken& report) = 0;
    /// The result of `inspect_response` may have changed.
    virtual void handle_response(DecodeAttempt& attempt) = 0;
    /// The result of `get_status` may have changed.
    virtual void update_attempts() = 0;

   protected:
    ~Listener() = default;
  };

  /// The result of one call of `read_stream`.
  struct StreamProgress {
    ResponseVerdict verdict;
    /// Whether an event with data has arrived, even one that repeats delivered output.
    bool has_progress = false;
  };
  enum class ApiHealth { kUnknown, kHealthy, kFailed };

  /// The new attempt's handoff has no prefill yet. `send_request` must follow. `response_deadline`
  /// is the end of the client's timeout, or `TimePoint::max()`.
  DecodeAttempt(const RequestScope& request, Listener& listener, const Handoff::Options& options,
                StreamRelay& relay, StreamParser parser, TimePoint response_deadline);

  /// Starts the prefill of `route`, if any. If `suspect` has a prefill that no decode agent knows
  /// of, this attempt takes that prefill over instead. `suspect` may be null.
  void start_prefill(const Route& route, DecodeAttempt* suspect);
  /// Sends the request to the instance of `choice`, with its identity added to `message`. A further
  /// call leaves an instance that has not admitted the request, and keeps the handoff.
  void send_request(const policy::Choice& choice, proto::Dispatch message);
  /// Enters `kGenerating` and ends the handoff. `cache_usage` is as for `filter_response`.
  void start_generation(bool used_transfer, std::optional<CacheUsage> cache_usage);
  /// Call it at each tick. It polls the agent while the attempt has no output. `min_silence` covers
  /// the ticks that were skipped.
  void handle_tick(std::uint64_t tick_index, Duration min_silence);
  /// Returns true once each time that the attempt becomes hung.
  [[nodiscard]] bool detect_new_hang();
  /// Records that output has arrived.
  void record_progress() {
    silence_ = absent_time_ = {};
    is_detached_ = was_hung_ = false;
  }
  /// Takes a token of the `RecoveryBudget`, because it is speculative.
  void take_token();
  /// Counts the attempt against its instance in the outlier detector, at most once.
  void record_error();

  [[nodiscard]] ResponseVerdict inspect_response() const {
    return classify_response(get_response_state());
  }
  /// Returns `kLost` if the attempt cannot end, although its response may be open, or `kPending`.
  [[nodiscard]] ResponseVerdict inspect_instance() const;
  /// Parses a `kOutput` stream, and writes the events that the client lacks to `events`. It
  /// replaces a `kInternalErrorEvent` response with status 500.
  [[nodiscard]] StreamProgress read_stream(std::string& events);
  /// Parses a `kOutput` response that is no stream. With `kCompleted`, its body is the client's.
  [[nodiscard]] ResponseVerdict read_response();
  /// Requests /health from the instance at the first call. `handle_response` runs with the answer.
  [[nodiscard]] ApiHealth probe_api();
  /// Records that this attempt has added to the output of an attempt that failed.
  void set_extended_output(bool has_extended_output) { has_extended_output_ = has_extended_output; }
  [[nodiscard]] bool has_extended_output() const { return has_extended_output_; }

  [[nodiscard]] AttemptStatus get_status() const;
  [[nodiscard]] AttemptHealth get_health() const;
  [[nodiscard]] AttemptState get_state() const;
  [[nodiscard]] bool is_generating() const { return handoff_ == nullptr; }
  /// Whether the agent has reported the arrival, which for a queued request follows the wait.
  [[nodiscard]] bool has_arrived() const { return get_state() >= AttemptState::kArrived; }
  /// Whether the agent has confirmed the admission in the answer to a poll.
  [[nodiscard]] bool is_admitted() const { return is_admitted_; }
  /// Whether the engine has sent a comment while its stream waits for the first token.
  [[nodiscard]] bool has_keep_alive_comment() const {
    return get_response().status == 200 && get_response().body.starts_with(':');
  }
  [[nodiscard]] bool is_queued() const { return get_state() == AttemptState::kQueued; }
  /// Whether the agent may have admitted the request.
  [[nodiscard]] bool is_assigned() const { return get_state() >= AttemptState::kAssigned; }
  /// Whether the instance runs tools for the request. The attempt then is the only live one.
  [[nodiscard]] bool has_tools() const { return parser_->get_report().has_side_effects; }
  /// Whether the instance may have run a tool for the request. An engine generates nothing before
  /// its assignment, but the report of its first token can be lost.
  [[nodiscard]] bool may_have_side_effects() const { return has_tools() && is_assigned(); }
  /// Whether another attempt may follow this one, unless the agent has refused the request.
  [[nodiscard]] bool is_replaceable() const {
    return !may_have_side_effects() && parser_->get_history().can_continue();
  }
  /// Whether the last call of `detect_new_hang` found the attempt hung, and no output has followed.
  [[nodiscard]] bool was_hung() const { return was_hung_; }
  /// False if the attempt is hung because of a stall that began before its dispatch.
  [[nodiscard]] bool may_have_caused_hang() const;
  /// Requires a state before `kGenerating`.
  [[nodiscard]] Handoff& get_handoff() const { return handoff_->handoff; }
  [[nodiscard]] Dispatch& get_dispatch() { return *dispatch_; }
  [[nodiscard]] Instance& get_instance() const { return dispatch_->get_instance(); }
  [[nodiscard]] http::Exchange& get_exchange() const { return dispatch_->get_exchange(); }
  [[nodiscard]] http::Response& get_response() const { return get_exchange().get_response(); }
  [[nodiscard]] StreamParser& get_parser() { return *parser_; }
  /// Whether the instance seemed to have memory for the request when it was selected.
  [[nodiscard]] bool expects_room() const { return expects_room_; }
  /// Whether the agent's latest report says that the engine does not have the request.
  [[nodiscard]] bool is_absent() const { return report_kind_ == proto::Report::kAbsent; }
  /// The time since the attempt's first token, or 0 before that token.
  [[nodiscard]] Duration get_run_time() const {
    return get_time() - std::min(get_time(), first_token_time_);
  }
  [[nodiscard]] bool has_used_transfer() const { return used_transfer_; }
  /// Describes the attempt as if it failed now.
  [[nodiscard]] FailureHistory::Failure describe_failure() const;

 private:
  /// A handoff has its own `Placement`, so a prefill host that fails it stays eligible for the next
  /// attempt: the loss of a decode instance makes its prefill instance fail the handoff too.
  struct OwnedHandoff {
    OwnedHandoff(DecodeAttempt& attempt, Handoff::Options options);

    DecodeAttempt* owner;
    Placement placement;
    const RequestScope scope;
    Handoff handoff;
  };

  /// Returns its token of the `RecoveryBudget`, if it has one. The attempt has proved useful.
  void return_token();
  /// Gives the dispatch a new handoff without a prefill.
  void replace_handoff();
  /// Call it first whenever the attempt wakes up, in case a relay thread has seen output.
  void collect_progress() {
    if (relay_.take_progress()) record_progress();
  }
  /// `report` is null when the control connection has ended.
  void handle_report(const proto::Report* report);
  /// Handles a report that precedes the first token.
  void handle_pending_report(const proto::Report& report);
  /// Tells the agent to compute a sequence that the engine has started after the first token.
  void assign_further_sequence();
  [[nodiscard]] Duration estimate_restart_cost() const;

  [[nodiscard]] ResponseState get_response_state() const;
  [[nodiscard]] FailureHistory::Kind get_failure_kind() const;
  /// Whether another attempt should take over its stream, even while it has output.
  [[nodiscard]] bool is_retiring() const;
  [[nodiscard]] bool is_silent() const;
  [[nodiscard]] bool is_stalled() const;
  /// How long the engine has lacked the request, beyond the time that its intake can need.
  [[nodiscard]] Duration get_intake_delay() const;
  [[nodiscard]] TimePoint get_time() const { return request_.context.runtime.get_time(); }

  Listener& listener_;
  const RequestScope& request_;
  const Handoff::Options handoff_options_;
  const TimePoint response_deadline_;
  const TimePoint start_time_ = get_time();
  /// Set from `send_request` on.
  std::optional<Dispatch> dispatch_;
  std::unique_ptr<http::Exchange> api_probe_;
  /// Null exactly in `kGenerating`. The handoff refers to `dispatch_`, so it is destroyed first.
  std::unique_ptr<OwnedHandoff> handoff_;
  StreamRelay& relay_;
  Lendable<StreamParser> parser_;
  TimePoint first_token_time_ = TimePoint::max();
  /// When it took the token of the `RecoveryBudget` that it holds.
  TimePoint token_time_ = TimePoint::max();
  /// The time without output or a change of state. It and the next four advance only at ticks.
  Duration silence_{};
  /// How long the agent has been reporting `absent`, without any output.
  Duration absent_time_{};
  /// How long the first token has been missing, although no prefill, load or queue precedes it.
  Duration unexplained_time_{};
  /// How long it has had no remote prefill.
  Duration local_time_{};
  /// The total time for which the attempt has been hung since its first token.
  Duration hung_time_{};
  /// What the agent's forecasts of its local prefill have shown, until the first token.
  AttemptHealth prefill_health_ = AttemptHealth::kWorking;
  proto::Report::KindCase report_kind_ = proto::Report::KIND_NOT_SET;
  /// The control connection has ended, and nothing has shown since that the engine has the request.
  bool is_detached_ = false;
  bool expects_room_ = false;
  bool is_queued_ = false;
  bool is_admitted_ = false;
  bool was_hung_ = false;
  bool has_recorded_error_ = false;
  bool used_transfer_ = false;
  bool has_extended_output_ = false;
};

}  // namespace kvhandoff::gateway
