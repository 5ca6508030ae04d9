#pragma once

#include "agent/protocol.h"
#include "gateway/dispatch.h"
#include "gateway/handoff_progress.h"
#include "gateway/history_transfer.h"
#include "gateway/request_scope.h"

namespace kvhandoff::gateway {

/// Gets one request's KV state to a decode instance. It places the prefill, tells the decode agent
/// where the state comes from, and replaces a remote prefill that fails or loses time. It has at
/// most one remote prefill at a time. It ends with the first token, and outlasts the decode
/// instances that refuse the request.
class Handoff {
 public:
  struct Options {
    /// A prefill instance may refuse the request if it would wait longer.
    Duration max_wait{};
    TimePoint first_token_deadline{};
    /// Gets the wait if no prefill instance will take the request within `max_wait`. It may destroy
    /// the handoff. It never runs after an assignment, or with `on_prefill_end`.
    std::function<void(Duration)> on_overload{};
    /// Set if another router calls the decode instance. It gets the prefill instance's response, or
    /// null for local prefill, and must not destroy the handoff.
    std::function<void(const http::Response*)> on_prefill_end{};
  };

  /// `request` must outlive the handoff.
  Handoff(const RequestScope& request, Options options);

  /// Sends the request to the prefill instance of `choice`.
  void start_prefill(const policy::Choice& choice);
  /// `decode` stays valid until the next call, or for as long as the handoff.
  void set_decode(Dispatch& decode);
  void set_first_token_deadline(TimePoint deadline) { options_.first_token_deadline = deadline; }
  /// Takes the decode agent's reports, except refusals.
  void handle_decode_report(const proto::Report& report);
  /// Call it at each tick.
  void check_prefill(bool sends_poll);

  [[nodiscard]] bool has_decode_arrival() const { return local_choice_.has_value(); }
  /// Whether the decode agent has an assignment, and so may have admitted the request.
  [[nodiscard]] bool is_assigned() const { return is_assigned_; }
  /// Another router needs the response. The gateway itself needs only the computed state.
  [[nodiscard]] bool awaits_prefill() const {
    return prefill_ && (is_proxied() || !prefill_->progress.is_computed());
  }
  /// Whether an instance may have computed a part of the prompt. A prefill needs no assignment.
  [[nodiscard]] bool may_have_computed() const {
    return is_assigned_ || (prefill_ && prefill_->progress.has_arrived());
  }
  /// The prefix hit of the instance that is to compute the state.
  [[nodiscard]] std::size_t get_cached_token_count() const {
    return prefill_ ? prefill_->get_cached_token_count() : decode_arrival_.cached_tokens();
  }
  /// The prefix hit of the prefill instance whose state was delivered, or 0 without a delivery.
  [[nodiscard]] std::size_t get_delivered_cached_token_count() const {
    return delivered_cached_tokens_;
  }
  [[nodiscard]] TimePoint get_first_token_deadline() const { return options_.first_token_deadline; }
  /// Null without a remote prefill.
  [[nodiscard]] const Instance* get_prefill_instance() const;
  /// When prefill would end at the undisturbed speed of its device, as of the latest decision.
  [[nodiscard]] TimePoint get_predicted_end() const { return predicted_end_; }

 private:
  /// One remote prefill, and the transfer of its state.
  struct Prefill {
    Prefill(Handoff& handoff, const policy::Choice& choice, std::uint32_t handoff_number);

    /// Its prefix hit, or the history that it has loaded.
    [[nodiscard]] std::size_t get_cached_token_count() const {
      return std::max(progress.get_cached_token_count(), history.get_loaded_end());
    }

    Dispatch dispatch;
    HistoryTransfer history;
    HandoffProgress progress;
    const std::uint32_t number;
    /// That of its `policy::Choice`.
    const Duration eviction_time;
    /// See `policy::HandoffForecast`.
    const std::size_t start_index;
    const FailureDomain domain;
    const std::string key;
    proto::Report::Arrived arrival;
    /// The time of the first poll since the last report.
    std::optional<TimePoint> poll_time;
    bool was_late = false;
    /// The part of its delay by cached turns that `predicted_end_` includes.
    Duration overtaken_time{};
  };

  void handle_prefill_report(const proto::Report* report);
  /// The prefill instance has the request and, if it needs one, its plan.
  void handle_prefill_start(bool is_loading);
  void handle_history_failure();
  void handle_prefill_refusal(Duration wait);
  /// For status 400 from an instance whose limits differ from those of the decode instance.
  void handle_prefill_rejection();
  /// Keeps the request from being overdue for the time that `report` shows it to need.
  void record_phase(const proto::Report& report);
  void handle_prefill_response();
  void handle_decode_arrival(const proto::Report::Arrived& arrived);
  void handle_handoff_end(const proto::Report::HandoffEnded& ended);
  void record_delivery();
  void record_link_failure() const;
  /// Counts the failed prefill in `Placement::failures`, if its prompt was unfinished.
  void count_possible_crash();
  /// Whether the device of the prefill instance is much slower than a typical one at present.
  [[nodiscard]] bool has_slow_device() const;

  /// Leaves the prefill instance if another plan is much sooner than its own forecast. Another
  /// gateway may have chosen it too, or it may lack the history. With `is_silent`, that forecast
  /// gets the cost of a suspect. An assigned handoff falls back with `reason`. Returns whether it
  /// has left.
  bool try_leave_prefill(agent::SkipReason reason, bool is_silent = false);
  /// Sends the request to another prefill instance before the decode agent knows of this one.
  void replace_prefill(const policy::Choice& choice);
  /// Gives up a remote prefill that has failed.
  void rescue_request(const agent::FallbackCause& cause);
  /// From the reports on this handoff alone.
  [[nodiscard]] policy::HandoffForecast create_own_forecast() const;
  /// Whether the state of the pod predicts a longer delay than `own` does. `start_time` is that of
  /// `PodSymptoms::find_impairment_start`.
  [[nodiscard]] bool is_impaired(std::optional<TimePoint> start_time,
                                 const policy::HandoffForecast& own) const;
  void rescue_if_slow();
  void cancel_slow_history();
  /// Returns nothing if local prefill is the best alternative to `prefill_`.
  [[nodiscard]] std::optional<policy::Choice> select_rescue_prefill(
      bool excludes_host = true) const;
  void switch_source(const agent::FallbackCause& cause,
                     const std::optional<policy::Choice>& choice);
  /// Replaces an assigned prefill with that of `choice`, or with local prefill.
  void start_rescue(const agent::FallbackCause& cause, const std::optional<policy::Choice>& choice);
  /// Ends `prefill_`, if any, and notes `cause` for the next assignment.
  void drop_prefill(const agent::FallbackCause& cause);
  /// Does nothing until the decode instance has the request, and a first prefill has started.
  void send_assignment();

  /// `remaining_time` is at the present speed of the instance of `dispatch`.
  void predict_end(const Dispatch& dispatch, Duration remaining_time);
  [[nodiscard]] policy::Choice get_local_choice() const;
  /// The latest forecast of the instance of `prefill_`.
  [[nodiscard]] policy::Choice get_prefill_choice() const;
  /// For the range that the decode instance lacks.
  [[nodiscard]] Duration estimate_delivery_time() const;
  [[nodiscard]] Placement create_placement() const;
  void emit_dispatch_event() const;
  /// Stands in for the decode agent, which does not learn of a proxied request's rescue.
  void emit_proxy_event(std::string_view name, std::string_view reason = {}) const;
  [[nodiscard]] bool is_proxied() const { return options_.on_prefill_end != nullptr; }
  [[nodiscard]] TimePoint get_time() const { return context_.runtime.get_time(); }

  const RequestScope& request_;
  Context& context_;
  Options options_;
  std::uint32_t number_;
  Dispatch* decode_ = nullptr;
  /// The estimate for local prefill. Empty until the decode instance has the request.
  std::optional<policy::Choice> local_choice_;
  TimePoint decode_arrival_time_;
  proto::Report::Arrived decode_arrival_;
  PrefixHits hits_;
  std::size_t delivered_cached_tokens_ = 0;
  std::optional<Prefill> prefill_;
  std::uint32_t replacement_count_ = 0;
  /// The rescues, and those of them that replaced a prefill which had not failed. Events call the
  /// remote prefill of a rescue a `second_attempt`.
  std::uint32_t rescue_count_ = 0;
  std::uint32_t move_count_ = 0;
  /// Why the first prefill, or the one of the last assignment, is not used.
  std::optional<proto::Assignment::Fallback> fallback_;
  bool is_assigned_ = false;
  bool has_recorded_progress_ = false;
  TimePoint assignment_time_;
  TimePoint predicted_end_;
  /// Prefill instances that answered with an error. It counts against them once a decode instance
  /// has found the request valid.
  std::vector<std::pair<policy::InstanceId, TimePoint>> unconfirmed_errors_;
};

}  // namespace kvhandoff::gateway
