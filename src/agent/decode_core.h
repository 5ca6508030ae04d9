#pragma once

#include <deque>
#include <map>

#include "agent/agent_core.h"
#include "agent/decode_capacity.h"
#include "agent/schedule_forecast.h"
#include "agent/step_meter.h"
#include "agent/timeouts.h"
#include "kvhandoff/agent/decode_agent.h"
#include "kvhandoff/policy/fallback_scheduler.h"
#include "library/net/silence_timer.h"
#include "library/net/starvation_detector.h"

namespace kvhandoff::agent {

/// Implements `DecodeAgent` on the runtime's thread.
class DecodeCore final : public AgentCore {
 public:
  DecodeCore(Runtime& runtime, DecodeAgentOptions options);

  RequestId add_request(const DecodeArrival& arrival);
  void set_free_memory(Memory free_memory, std::span<const RequestId> allocated_requests);
  void decline_handoff(RequestId request_id);
  void record_layer() { record_progress(); }
  void record_first_token(RequestId request_id, std::size_t stored_tokens);
  void record_decode_step();
  void record_empty_step() { has_new_empty_step_ = true; }
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  [[nodiscard]] bool needs_speed_sample() const {
    return agent::needs_speed_sample(schedule_, get_time());
  }

  void start_prefill_step(std::span<const PrefillChunk> chunks) override;
  void finish_prefill_step() override;
  [[nodiscard]] std::vector<RequestId> get_prefill_order(std::size_t max_count) const override;
  [[nodiscard]] Duration get_queue_time() const override;

 private:
  /// | State     | Waits for                      | Becomes                                      |
  /// |-----------|--------------------------------|----------------------------------------------|
  /// | kQueued   | room                           | kArrived                                     |
  /// | kArrived  | an assignment and admission    | kLoading, kLocal; kAborted if it is refused  |
  /// | kLoading  | `finish_load`                  | kLoaded, kFailed; kLoading, kLocal on rescue |
  /// | kFailed   | the next assignment, briefly   | kLoading, kLocal                             |
  /// | kLocal    | local prefill                  | kRunning                                     |
  /// | kLoaded   | the engine's next step         | kRunning                                     |
  /// | kRunning  | the end of the response        |                                              |
  /// | kAborted  | the engine to remove it        |                                              |
  ///
  /// The first six are *pending*, and become kAborted if the gateway gives up. The three after
  /// kArrived hold a reservation. The end of its connection aborts a request only up to kArrived.
  /// An admitted one goes on, and is aborted if no gateway reattaches it.
  enum class State { kQueued, kArrived, kLoading, kFailed, kLocal, kLoaded, kRunning, kAborted };

  struct Request {
    [[nodiscard]] bool is_in_prefill_queue(TimePoint now) const {
      return state == State::kLoading && now < queue_end_time;
    }

    RequestId id = 0;
    Origin origin;
    /// Empty for a further sequence of a dispatch, which has no events.
    std::string name;
    std::uint32_t attempt = 0;
    std::size_t prompt_tokens = 0;
    std::size_t cached_tokens = 0;
    /// That of local prefill, and the part of it that a handoff leaves to this instance.
    double work = 0;
    double replay_work = 0;
    Duration min_prefill_time{};
    DecodeCapacity::Claim claim{};
    /// For the further sequences of its dispatch that have not arrived.
    DecodeCapacity::Claim sibling_claim{};
    /// For a queued request, the end of its wait.
    TimePoint arrival_time;
    /// See `proto::Dispatch::is_accepted`.
    bool is_accepted = false;

    State state = State::kArrived;
    FailureDomain domain{};
    std::optional<std::uint32_t> admitted_attempt{};
    TimePoint first_token_deadline = TimePoint::max();
    Duration decode_time{};
    /// The output tokens for which its engine reserves memory.
    std::size_t claimed_output_tokens = 0;
    /// In kRunning, when it will have generated those.
    TimePoint expected_end{};
    /// The limit on its wait for local prefill, until it is admitted.
    Duration max_wait = Duration::max();
    bool declines_handoff = false;
    /// In kArrived, the latest assignment while its admission is deferred, and when it came.
    std::optional<proto::Assignment> deferred_assignment{};
    TimePoint assignment_time{};
    /// Set once a fallback for the deadline has waited for the end of the load.
    std::optional<TimePoint> completion_deadline{};
    /// Since when `find_late_prefills` has included it at every check.
    std::optional<TimePoint> late_forecast_time{};
    TimePoint load_start_time{};
    /// Until this time, only a long queue on its prefill instance makes it hold its claim.
    TimePoint queue_end_time{};
    FallbackReason failure = FallbackReason::kCancelled;
    TimePoint failure_time{};
    /// Why the request is in kLocal.
    FallbackCause local_cause{};
    std::optional<proto::Report::FirstToken> first_token{};
  };

  /// A request that the engine has removed after its first token. The report of that token may have
  /// been lost with its connection, while the response has reached the gateway. Its dispatch can
  /// have later turns, as after a tool call in the API server.
  struct EndedRequest {
    std::uint64_t dispatch_id = 0;
    /// The connection on which `first_token` was last sent, or 0.
    std::uint64_t connection_id = 0;
    proto::Report::FirstToken first_token;
    bool is_abandoned = false;
  };

  struct QueueEntry {
    RequestId request_id = 0;
    DecodeArrival arrival;
    proto::Dispatch dispatch;
    /// It repeats the dispatch of an earlier entry, and starts with that one.
    bool is_repeated = false;
  };

  void erase_request(RequestId request_id, bool is_completed) override;
  [[nodiscard]] std::size_t count_requests() const override { return requests_.size(); }
  void handle_load_success(RequestId request_id) override;
  void handle_load_failure(RequestId request_id, FallbackReason failure) override;
  void abort_offer_only_request(RequestId request_id) override;
  void write_hello(proto::AgentMessage::Hello& hello) const override;
  void write_load(proto::AgentMessage::Load& load) const override;
  void handle_assignment(RequestId request_id, const proto::Assignment& message) override;
  void cancel_request(RequestId request_id) override;
  void detach_request(RequestId request_id) override;
  void reattach_dispatch(Connection& connection, std::uint64_t dispatch_id) override;
  void abort_detached_request(RequestId request_id) override;
  void abandon_dispatch(std::uint64_t dispatch_id) override;
  void answer_poll(std::span<const RequestId> request_ids) override;

  [[nodiscard]] bool may_wait_for_room(const DecodeArrival& arrival,
                                       const proto::Dispatch& dispatch) const;
  /// If so, the queue has only that request and its further sequences.
  [[nodiscard]] bool has_queued_new_request() const;
  void refuse_queued_new_request();
  void enqueue_request(Request& request, QueueEntry entry, std::string_view reason);
  /// Lets the first queued requests arrive, as far as they fit.
  void release_queued_requests();
  [[nodiscard]] std::size_t count_stream_slots(const DecodeArrival& arrival) const;
  void report_arrival(Request& request, const DecodeArrival& arrival,
                      const proto::Dispatch& dispatch);
  /// It inherits the admission of `previous`, and the connection that now has their dispatch.
  void start_later_turn(Request& request, const EndedRequest& previous);
  void start_without_gateway(Request& request, std::optional<Handoff> handoff);
  void apply_assignment(Request& request, const proto::Assignment& message);
  void retry_deferred_assignments();
  void update_slowdown();
  /// Tells `schedule_` when the open steps end, whose work has left their reservations.
  void update_device_free_time();
  /// Whether the answer depends on a late step, which may be a stall or the start of a slowdown.
  [[nodiscard]] bool should_defer_admission(const Request& request,
                                            const policy::Reservation& reservation);
  /// Returns false if it has refused the request. An accepted request that cannot be guaranteed its
  /// deadline gets a later one, so it makes no admitted request late.
  [[nodiscard]] bool try_admit(Request& request, policy::Reservation reservation);
  void refuse_request(Request& request, std::string_view reason);
  void start_load(Request& request, Handoff handoff, const FallbackCause& cause);
  void start_local_prefill(Request& request, const FallbackCause& cause);
  /// Starts local prefill without an assignment, and tells the gateway.
  void fall_back(Request& request, const FallbackCause& cause);
  void report_handoff_end(const Request& request, const FallbackCause& cause);
  void end_request(Request& request);
  void end_pending(Request& request, State state);

  void check_requests(Duration idle_time);
  void measure_usage();
  /// Whether only a lack of prefill instances, or a failure, makes the request's prefill local.
  [[nodiscard]] static bool is_cold_prefill(const Request& request);
  void update_late_prefills();
  /// Whether the forecast of a miss has lasted. On a shared CPU, the speed of the last steps varies
  /// severalfold within 300 ms, and a move for such a spike discards work that was in time.
  [[nodiscard]] bool is_confirmed_late(const Request& request) const;
  /// Whether a load that is late for its deadline is close enough to its end to get more time.
  [[nodiscard]] bool try_extend_load(Request& request);
  void record_progress();
  void set_stalled(bool is_stalled);

  /// The latest ended request of `dispatch`, or null.
  [[nodiscard]] const EndedRequest* find_previous_turn(const proto::Dispatch& dispatch) const;
  /// For all sequences of the dispatch of `arrival`.
  [[nodiscard]] std::optional<std::string_view> find_shortage(const DecodeArrival& arrival) const;
  void start_sibling(Request& request, const DecodeArrival& arrival,
                     std::optional<Handoff> handoff);
  [[nodiscard]] Request* find_request(RequestId request_id);
  [[nodiscard]] policy::Reservation create_local_reservation(const Request& request) const;
  [[nodiscard]] Duration estimate_local_wait(const Request& request) const;
  [[nodiscard]] Duration estimate_service_time(const Request& request) const;
  void emit_event(std::string_view name, const Request& request,
                  std::string_view reason = {}) const;

  DecodeCapacity capacity_;
  const Duration initial_step_interval_;
  std::unordered_map<RequestId, Request> requests_;
  std::map<RequestId, Request*> pending_requests_;
  /// The requests in kQueued, oldest first. They hold no claim, and no new request passes them.
  std::deque<QueueEntry> queue_;
  /// No new request enters the queue before this time, so the queue keeps the others out for at
  /// most half of the time.
  TimePoint next_room_wait_time_;
  /// The sum of `replay_work` over the requests in kLoaded, which the engine computes at once.
  double loaded_replay_work_ = 0;
  /// The latest ones, oldest first.
  std::deque<EndedRequest> ended_requests_;
  /// Includes every request with a `deferred_assignment`.
  std::set<RequestId> deferred_ids_;
  /// The `expected_end` of each request in kRunning.
  std::multiset<TimePoint> expected_ends_;
  /// Whether `set_free_memory` was called since the last `check_requests`.
  bool has_new_memory_report_ = false;
  bool has_new_empty_step_ = false;
  policy::ReservationSchedule schedule_;
  policy::FallbackScheduler scheduler_;

  StepMeter step_meter_;
  /// Measures how long the engine has had work without finishing any.
  net::SilenceTimer progress_timer_;
  net::StarvationDetector starvation_{timeouts::kMaxAgentDelay};
  bool is_stalled_ = false;

  /// The cumulative fields of `proto::AgentMessage::Load`, and when the first was updated.
  Duration used_time_{};
  Duration cold_prefill_time_{};
  std::uint64_t admitted_count_ = 0;
  TimePoint usage_time_;
};

}  // namespace kvhandoff::agent
