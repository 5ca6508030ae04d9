#pragma once

#include <list>

#include "agent/agent_core.h"
#include "agent/timeouts.h"
#include "kvhandoff/agent/prefill_agent.h"

namespace kvhandoff::agent {

/// Implements `PrefillAgent` on the runtime's thread. prefill_core.cpp has its queue, and
/// prefill_plans.cpp the plans and history loads that precede a job's first step.
class PrefillCore final : public AgentCore {
 public:
  PrefillCore(Runtime& runtime, PrefillAgentOptions options);

  std::optional<AcceptedPrefill> add_request(const PrefillArrival& arrival);
  void decline_load(RequestId request_id);
  void record_cached_chunk(RequestId request_id) override;
  std::vector<RequestId> take_cancellations() { return std::exchange(cancellations_, {}); }

  void start_prefill_step(std::span<const PrefillChunk> chunks) override;
  void finish_prefill_step() override;
  [[nodiscard]] std::vector<RequestId> get_prefill_order(std::size_t max_count) const override;
  [[nodiscard]] Duration get_queue_time() const override;

 private:
  struct Job;
  using Queue = std::list<Job*>;

  /// What a job has until its engine may compute it.
  struct Plan {
    /// To the decode instance.
    Handoff handoff;
    /// Whether the engine has got `kOfferHandoff`.
    bool is_offered = false;
    /// Runs until the plan arrives.
    std::unique_ptr<Timer> timer{};
    /// The load that the plan has started.
    std::optional<Handoff> history{};
    TimePoint load_start{};
    TimePoint expected_load_end{};
  };

  struct Job {
    /// Whether its load gets payload, and so can stall.
    [[nodiscard]] bool has_started() const {
      return submitted_end > 0 || next_chunk_deadline != TimePoint::max();
    }

    RequestId id = 0;
    Origin origin{};
    std::size_t prompt_tokens = 0;
    /// The engine's own prefix hit.
    std::size_t cached_tokens = 0;
    bool has_adapter = false;
    /// The estimate of the `ExtraWork` that no finished step has had.
    double extra_work = 0;
    /// Including its part of the open steps.
    double remaining_work = 0;
    /// The state of the device when the job arrived.
    TimePoint pace_start{};
    double arrival_work = 0;
    bool has_known_pace = false;

    bool is_urgent = false;
    /// That of its `Slot`.
    bool is_cached_turn = false;
    /// See `proto::Dispatch::keeps_order`.
    bool keeps_order = false;
    /// Its gateway allows it no wait, as for a copy of a history. `Load::used_us` omits its steps.
    bool is_background = false;
    std::int64_t priority = 0;
    /// How much longer other jobs may delay it; the part that only urgent jobs and cached turns may
    /// use; and the part that only urgent jobs may use.
    Duration max_delay{};
    Duration reserved_delay{};
    Duration urgent_delay{};
    /// See `proto::Report::Computing::overtaken_us`.
    Duration overtaken_time{};
    /// How long after `next_chunk_deadline` cached turns may still go first.
    Duration chunk_slack{};
    /// The end of its latest chunk, or 0 before the first.
    std::size_t submitted_end = 0;
    /// That of its longest chunk.
    double chunk_work = 0;
    TimePoint next_chunk_deadline = TimePoint::max();
    /// Sums over the steps that have computed a part of it.
    double step_work = 0;
    Duration step_time{};
    /// Empty once it is computed or cancelled.
    std::optional<Queue::const_iterator> position{};
    std::unique_ptr<Plan> plan{};
  };

  struct Position {
    Queue::const_iterator next_job;
    double work_ahead;
  };

  /// Where a job that is not in the queue would enter it.
  struct Slot {
    Queue::const_iterator next_job;
    double work = 0;
    Duration wait{};
    Duration service_time{};
    /// Whether the job has or loads most of its prompt.
    bool is_cached_turn = false;
  };

  [[nodiscard]] double count_work(std::size_t begin_token, std::size_t end_token) const;
  void measure_base_model(const DeviceMeter::Step& step);
  /// A limit on the unit time of work of which `adapter_share` is for adapters. An adapter can be
  /// several times slower, and must not get requests for the base model refused.
  [[nodiscard]] policy::UnitTime get_max_unit_time(double adapter_share) const;
  [[nodiscard]] Duration estimate_queue_time(double work) const;
  [[nodiscard]] double get_device_work() const;
  /// See `policy::InstanceLoad::cached_turn_share`.
  [[nodiscard]] double get_turn_share() const;
  [[nodiscard]] policy::UnitTime get_unit_time(const Job& job) const;
  Job create_job(const PrefillArrival& arrival, const proto::Dispatch& dispatch,
                 const Origin& origin);
  void start_pace(Job& job) const;
  Handoff create_handoff(const proto::Dispatch& dispatch);
  /// A handoff has at least one token.
  static void set_begin_token(Handoff& handoff, std::size_t begin_token, const Job& job);

  void await_plan(Job& job, const proto::Dispatch& dispatch, const Handoff& handoff);
  void offer_handoff(const Job& job);
  void handle_plan(RequestId request_id, const proto::PrefillPlan& message) override;
  void handle_load_success(RequestId request_id) override;
  void handle_load_failure(RequestId request_id, FallbackReason failure) override;
  void cancel_history_load(RequestId request_id,
                           const proto::HistoryCancellation& message) override;
  /// Without `failure`, the history is loaded.
  void end_history_load(Job& job, const std::optional<FallbackCause>& failure);
  /// The time until now was lost to the gateway or to the history's source, and not to this device.
  void start_compute(Job& job, const FallbackCause& cancel_cause = {});
  [[nodiscard]] Duration estimate_load_time(const Job& job) const;
  void emit_history_event(std::string_view name, const Handoff& history,
                          std::string_view reason = {}) const;

  /// Whether a step of a job with `work` left fits between two chunks of `job` without a stall.
  [[nodiscard]] bool can_interrupt(const Job& job, double work) const;
  /// Whether the steps of one more job fit between those of the jobs that have started.
  [[nodiscard]] bool can_start_job() const;
  [[nodiscard]] bool can_delay(const Job& job, Duration delay, double work = 0) const;
  /// An urgent job overtakes the others from the back, until one cannot wait any longer. Any other
  /// job overtakes only those of a lower priority, and much longer ones of its own.
  [[nodiscard]] Position find_position(const Job& job, double work, Duration service_time,
                                       bool is_cached_turn) const;
  /// The job is to compute its prompt from `first_token` on.
  [[nodiscard]] Slot find_slot(const Job& job, std::size_t first_token) const;
  void enqueue_job(Job& job, const Slot& slot);
  /// A job that has got its position as a short one enters the queue anew if it is much longer.
  Slot update_slot(Job& job, std::size_t first_token);
  /// Work on any job counts as progress, so being overtaken loses no time. Otherwise one rescue
  /// would cause the next.
  [[nodiscard]] Duration get_lost_time(const Job& job) const;
  Job* find_queued_job(RequestId request_id);
  void set_remaining_work(Job& job, double work);
  void dequeue_job(Job& job);

  void write_hello(proto::AgentMessage::Hello& hello) const override;
  void write_load(proto::AgentMessage::Load& load) const override;
  void end_job(Job& job);
  void erase_request(RequestId request_id, bool is_completed) override;
  [[nodiscard]] std::size_t count_requests() const override { return jobs_.size(); }

  void abort_offer_only_request(RequestId request_id) override;
  void cancel_request(RequestId request_id) override;
  void detach_request(RequestId request_id) override { cancel_request(request_id); }

  [[nodiscard]] Duration get_busy_gateway_timeout() const override;
  void write_history_progress(const Job& job, proto::Report::Computing& report) const;
  void answer_poll(std::span<const RequestId> request_ids) override;

  const std::vector<SourceEndpoint> endpoints_;
  std::vector<std::string> address_proofs_;
  const bool can_interleave_;
  std::unordered_map<RequestId, Job> jobs_;
  Queue queue_;
  double queued_work_ = 0;
  double queued_adapter_work_ = 0;
  /// Over the steps without an adapter. `meter_` covers all steps.
  policy::CostEstimator base_model_cost_{
      {.prior_time_per_unit = options_.initial_unit_time.value_or(policy::kAssumedUnitTime),
       .horizon = timeouts::kSustainedSpeedHorizon}};
  bool has_computed_adapter_ = false;
  /// The part of the finished steps' time that background jobs have taken.
  Duration background_time_{};
  double turn_share_ = 0;
  TimePoint turn_share_time_ = get_time();
  std::vector<RequestId> cancellations_;
};

}  // namespace kvhandoff::agent
