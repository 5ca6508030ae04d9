#pragma once

#include "agent/protocol.h"
#include "gateway/dispatch.h"
#include "gateway/request_scope.h"

namespace kvhandoff::gateway {

/// Spares one remote prefill the tokens that other instances cache. From the prefix hits that the
/// agents report, it fixes the range that the prefill instance loads, and the range that the decode
/// instance need not receive.
///
/// The source of the load is the request's decode instance. If a third instance has much more, that
/// one gets the request too, only to offer its prefix hit. A failed load is no fault of the prefill
/// instance, which then computes from its own hit. `Handoff` decides whether to wait for that.
class HistoryTransfer {
 public:
  /// The arguments must outlive it. `choice` is that of `prefill`, and `attempt` its number.
  HistoryTransfer(const RequestScope& request, PrefixHits& hits, Dispatch& prefill,
                  const policy::Choice& choice, std::uint32_t attempt);
  HistoryTransfer(const HistoryTransfer&) = delete;
  HistoryTransfer& operator=(const HistoryTransfer&) = delete;
  /// Cancels an offer that nobody will load.
  ~HistoryTransfer();

  /// Call it once, and before it any calls for a decode instance that is known by then.
  void prepare_dispatch(proto::Dispatch& message);
  /// Call it for each decode instance of the request.
  void set_decode(const Dispatch& decode);
  /// A request without a decode instance passes an empty report.
  void record_decode_arrival(const proto::Report::Arrived& arrived);
  void record_offer_end(const proto::Report::OfferEnded& ended);
  void record_prefill_report(const proto::Report& report);
  /// Call it at each tick.
  void check_source(bool sends_poll);
  /// Cancels a load that has lost too much time, if `estimate_alternative` returns a shorter time
  /// than the load and `service_time` will take. It gets the prefill time that the load saves.
  void cancel_if_slow(Duration service_time,
                      const std::function<Duration(Duration)>& estimate_alternative);

  /// Whether the prefill agent has yet to report `Planned`.
  [[nodiscard]] bool awaits_plan() const { return state_ <= State::kPlanSent; }
  /// Whether the instance computes most of the prefix that it was expected to have or to load.
  [[nodiscard]] bool is_history_missing() const {
    return state_ == State::kWithoutLoad && expected_tokens_ > 2 * prefill_tokens_;
  }
  /// The first token of the handoff. Empty while that depends on the plan.
  [[nodiscard]] std::optional<std::size_t> get_handoff_begin() const { return handoff_begin_; }
  /// Whether the decode instance, which has arrived, caches what the handoff omits.
  [[nodiscard]] bool can_decode_load() const {
    return handoff_begin_.value_or(planned_begin_) <= count_omitted_tokens();
  }
  /// The end of the history that the prefill instance has loaded, or 0.
  [[nodiscard]] std::size_t get_loaded_end() const {
    return state_ == State::kLoaded ? history_.end_token() : 0;
  }

 private:
  enum class State { kPlanning, kPlanSent, kLoading, kLoaded, kWithoutLoad };

  /// A dispatch that can end before this object does.
  struct DispatchId {
    policy::InstanceId instance_id = 0;
    std::uint64_t dispatch_id = 0;
  };

  /// Asks a third instance if that pays, and sends the plan once all hits are known.
  void advance_plan();
  void request_third_source();
  void handle_third_report(const proto::Report* report);
  void handle_third_failure();
  void send_plan();
  /// Call it when the instances that the prefill waits for have the request.
  void record_intake();
  /// Sets `history_` and asks `source` to offer it, unless computing it is better.
  void request_offer(Instance& source, std::uint64_t dispatch_id, std::size_t cached_tokens,
                     proto::PrefillPlan& plan);
  void handle_load_end(const proto::Report::HistoryEnded& ended);
  void cancel_load(FallbackReason reason);
  /// Ends the offer and the third instance's dispatch.
  void release_source();

  [[nodiscard]] bool has_open_load() const {
    return source_ != nullptr && (state_ == State::kPlanSent || state_ == State::kLoading);
  }
  /// Null if it is unknown, or the gateway has forgotten it.
  [[nodiscard]] Instance* find_decode() const;
  [[nodiscard]] std::size_t count_omitted_tokens() const;
  [[nodiscard]] Duration estimate_saved_time(std::size_t begin, std::size_t end) const;
  [[nodiscard]] Placement create_placement() const;
  [[nodiscard]] TimePoint get_time() const { return context_.runtime.get_time(); }

  const RequestScope& request_;
  Context& context_;
  PrefixHits& hits_;
  Dispatch& prefill_;
  State state_ = State::kWithoutLoad;
  /// Estimates until the prefill instance has arrived. The first is its prefix hit.
  std::size_t prefill_tokens_;
  Duration prefill_wait_;
  /// Whether the prefill instance had no other work when it was chosen.
  const bool is_instance_idle_;
  /// The end of the expected load, or 0 without one; and the same or the expected prefix hit.
  const std::size_t expected_end_;
  const std::size_t expected_tokens_ = std::max(expected_end_, prefill_tokens_);
  /// Null if the time until the arrivals says nothing of an idle instance's, or has been recorded.
  LinearTimeEstimator* intake_estimator_ = nullptr;
  /// Empty until the prefill instance has arrived.
  std::optional<std::size_t> prompt_tokens_;
  std::optional<DispatchId> decode_;
  /// The prefix hits of the decode instance and the third one. Each is empty until its arrival.
  std::optional<std::size_t> decode_tokens_;
  std::optional<std::size_t> third_tokens_;
  std::optional<Dispatch> third_;
  /// `third_` has no request, because its instance is a `Placement::is_running_source`.
  bool is_third_running_ = false;
  std::optional<std::size_t> handoff_begin_;
  /// The `handoff_begin_token` of the plan that was sent.
  std::size_t planned_begin_ = 0;

  proto::History history_;
  /// The instance that was asked for an offer. It only serves as a key of `hits_`.
  const Instance* source_ = nullptr;
  bool has_decode_offer_ = false;
  bool is_cancelled_ = false;
  TimePoint plan_time_;
  Duration expected_load_time_{};
  proto::Report::Loading progress_;
};

}  // namespace kvhandoff::gateway
