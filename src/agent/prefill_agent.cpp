#include "kvhandoff/agent/prefill_agent.h"

#include <list>
#include <unordered_set>

#include "agent/agent_core.h"
#include "agent/timeouts.h"
#include "kvhandoff/policy/instance_selector.h"
#include "library/net/call.h"
#include "library/net/units.h"

namespace kvhandoff::agent {
namespace {

/// An agent publishes this many of the jobs that shorter ones may overtake.
constexpr int kMaxPublishedJobCount = 8;
/// The prefill time that it assumes of a cached turn for that purpose.
constexpr Duration kCachedTurnTime = std::chrono::milliseconds(250);

/// A job keeps its position if its history turns out to leave it up to this multiple of its work.
constexpr double kMaxWorkGrowth = 2;

class PrefillCore final : public AgentCore {
 public:
  PrefillCore(Runtime& runtime, PrefillAgentOptions options)
      : AgentCore(runtime, std::move(options.agent)),
        endpoints_(std::move(options.endpoints)),
        can_interleave_(options.can_interleave) {
    set_sources(endpoints_, options.layout_description);
    loss_meter_.emplace();
  }

  std::optional<AcceptedPrefill> add_request(const PrefillArrival& arrival) {
    const proto::Dispatch dispatch = decode_dispatch(arrival.dispatch, arrival.engine_request_id);
    if (const auto id =
            try_add_offer_only_request(dispatch, arrival.prompt_tokens, arrival.cached_tokens)) {
      return AcceptedPrefill{*id, create_handoff(dispatch), /*awaits_commands=*/true};
    }
    const Origin origin{find_connection(dispatch), dispatch.dispatch_id()};
    const bool has_gateway = dispatch.connection_id() != 0;
    if (has_gateway && origin.connection == nullptr) return std::nullopt;
    meter_.suggest_unit_time(policy::UnitTime(dispatch.unit_seconds()));

    const bool follows_plans = has_gateway && options_.history.can_load;
    const bool awaits_plan = follows_plans && dispatch.plan_timeout_us() > 0;
    Job job = create_job(arrival, dispatch, origin);
    const std::size_t first_token =
        std::max(arrival.cached_tokens, awaits_plan ? std::min(dispatch.expected_history_tokens(),
                                                               std::max(job.prompt_tokens, 1UL) - 1)
                                                    : 0);
    const Slot slot = find_slot(job, first_token);
    // A refusal would make another instance compute the cached prefix.
    const Duration saved_time =
        policy::estimate_time(options_.work_model.count_work(0, first_token), get_unit_time(job));
    if (has_gateway && slot.wait - saved_time > net::from_microseconds(dispatch.max_wait_us())) {
      add_report(origin).mutable_refused()->set_retry_us(net::to_microseconds(slot.wait));
      return std::nullopt;
    }

    AcceptedPrefill accepted{job.id, create_handoff(dispatch), awaits_plan};
    if (follows_plans) set_begin_token(accepted.handoff, dispatch.handoff_begin_token(), job);
    proto::Report::Arrived& report = *add_report(origin).mutable_arrived();
    report.set_prompt_tokens(arrival.prompt_tokens);
    report.set_cached_tokens(arrival.cached_tokens);
    report.set_wait_us(net::to_microseconds(slot.wait));
    report.set_service_us(net::to_microseconds(slot.service_time));
    report.set_handoff_begin_token(accepted.handoff.begin_token);
    if (has_gateway) origin.connection->request_ids.emplace(origin.dispatch_id, job.id);
    Job& entry = jobs_[accepted.request_id] = std::move(job);
    enqueue_job(entry, slot);
    if (awaits_plan) await_plan(entry, dispatch, accepted.handoff);
    return accepted;
  }

  void decline_load(RequestId request_id) {
    if (commands_.has_current_load(request_id)) {
      end_history_load(jobs_.at(request_id), SkipReason::kNotTransferable);
    }
    commands_.close_load(request_id);
  }

  void record_cached_chunk(RequestId request_id) override {
    if (Job* job = find_queued_job(request_id)) {
      job->next_chunk_deadline = get_time() + timeouts::kMaxChunkInterval;
    }
  }

  std::vector<RequestId> take_cancellations() { return std::exchange(cancellations_, {}); }

  void start_prefill_step(std::span<const PrefillChunk> chunks) override {
    meter_.start_step(get_time(), chunks);
    for (const PrefillChunk& chunk : chunks) {
      if (Job* job = find_queued_job(chunk.request_id)) {
        job->submitted_end = chunk.end_token;
        job->next_chunk_deadline = TimePoint::max();
      }
    }
  }

  void finish_prefill_step() override {
    const DeviceMeter::Step step = meter_.finish_step(get_time());
    measure_base_model(step);
    for (const PrefillChunk& chunk : step.chunks) {
      Job* job = find_queued_job(chunk.request_id);
      if (job == nullptr) continue;
      job->next_chunk_deadline = get_time() + timeouts::kMaxChunkInterval;
      job->step_work += step.work;
      job->step_time += step.time;
      set_remaining_work(*job, count_work(chunk.end_token, job->prompt_tokens));
      if (chunk.end_token < job->prompt_tokens) continue;
      proto::Report::Computed& report = *add_report(job->origin).mutable_computed();
      report.set_lost_us(net::to_microseconds(get_lost_time(*job)));
      report.set_work(job->step_work);
      report.set_device_us(net::to_microseconds(job->step_time));
      dequeue_job(*job);
    }
    schedule_flush();
  }

  [[nodiscard]] std::vector<RequestId> get_prefill_order(std::size_t max_count) const override {
    std::vector<RequestId> order;
    // A job that lets another go first has its chunk only after the open steps and two like them.
    const Duration chunk_delay =
        3 * meter_.estimate_confirmed_time(get_time(), meter_.count_open_work());
    const TimePoint horizon =
        get_time() +
        std::max(chunk_delay - (timeouts::kMaxPayloadGap - timeouts::kMaxChunkInterval), {});
    for (const bool is_overdue : {true, false}) {
      for (const Job* job : queue_) {
        if (order.size() == max_count) break;
        if (job->submitted_end < job->prompt_tokens &&
            (horizon > job->next_chunk_deadline) == is_overdue && !job->plan &&
            commands_.is_taken(job->id)) {
          order.push_back(job->id);
        }
      }
    }
    return order;
  }

  [[nodiscard]] Duration get_queue_time() const override {
    return estimate_queue_time(queued_work_);
  }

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
    RequestId id = 0;
    Origin origin{};
    std::size_t prompt_tokens = 0;
    /// The engine's own prefix hit.
    std::size_t cached_tokens = 0;
    bool has_adapter = false;
    /// Including its part of the open steps.
    double remaining_work = 0;
    /// The state of the device when the job arrived.
    TimePoint pace_start{};
    double arrival_work = 0;
    bool has_known_pace = false;

    bool is_urgent = false;
    /// See `proto::Dispatch::keeps_order`.
    bool keeps_order = false;
    std::int64_t priority = 0;
    /// How much longer other jobs may delay it; the part that only urgent jobs and cached turns may
    /// use; and the part that only urgent jobs may use.
    Duration max_delay{};
    Duration reserved_delay{};
    Duration urgent_delay{};
    /// The end of its latest chunk, or 0 before the first.
    std::size_t submitted_end = 0;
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
  };

  [[nodiscard]] double count_work(std::size_t begin_token, std::size_t end_token) const {
    return options_.work_model.step_work + options_.work_model.count_work(begin_token, end_token);
  }

  void measure_base_model(const DeviceMeter::Step& step) {
    bool is_base_model = meter_.is_calibrated();
    for (const PrefillChunk& chunk : step.chunks) {
      const Job* job = find_queued_job(chunk.request_id);
      has_computed_adapter_ |= job != nullptr && job->has_adapter;
      is_base_model &= job != nullptr && !job->has_adapter;
    }
    if (is_base_model) base_model_cost_.add_sample(get_time(), step.work, step.time);
  }

  /// A limit on the unit time of work of which `adapter_share` is for adapters. An adapter can be
  /// several times slower, and must not get requests for the base model refused.
  [[nodiscard]] policy::UnitTime get_max_unit_time(double adapter_share) const {
    const policy::UnitTime unit_time = get_queue_unit_time();
    if (!has_computed_adapter_) return unit_time;
    const policy::UnitTime base_model_time = base_model_cost_.estimate_bound(get_time(), 1);
    return std::min(unit_time, adapter_share * unit_time + (1 - adapter_share) * base_model_time);
  }

  [[nodiscard]] Duration estimate_queue_time(double work) const {
    const double adapter_share = work > 0 ? std::clamp(queued_adapter_work_ / work, 0.0, 1.0) : 0;
    return estimate_wait(work, get_max_unit_time(adapter_share));
  }

  [[nodiscard]] double get_device_work() const {
    return meter_.get_finished_work() + meter_.estimate_partial_work(get_time());
  }

  [[nodiscard]] policy::UnitTime get_unit_time(const Job& job) const {
    return std::min(meter_.get_recent_unit_time(get_time()),
                    get_max_unit_time(job.has_adapter ? 1 : 0));
  }

  Job create_job(const PrefillArrival& arrival, const proto::Dispatch& dispatch,
                 const Origin& origin) {
    Job job{.id = allocate_id(),
            .origin = origin,
            .prompt_tokens = arrival.prompt_tokens,
            .cached_tokens = arrival.cached_tokens,
            .has_adapter = arrival.has_adapter,
            .is_urgent = dispatch.is_urgent(),
            .keeps_order = dispatch.keeps_order(),
            .priority = arrival.priority,
            .max_delay = net::from_microseconds(dispatch.max_delay_us())};
    // Under overload, shorter prompts keep coming, so they may add only half of the wait limit.
    // That does not apply to cached turns, whose alternative is to compute their history elsewhere.
    const Duration max_wait = net::from_microseconds(dispatch.max_wait_us());
    job.urgent_delay = job.max_delay / 4;
    job.reserved_delay = std::max(job.urgent_delay, job.max_delay - max_wait / 2);
    start_pace(job);
    return job;
  }

  void start_pace(Job& job) const {
    job.pace_start = get_time();
    job.arrival_work = get_device_work();
    job.has_known_pace = meter_.is_calibrated();
  }

  Handoff create_handoff(const proto::Dispatch& dispatch) {
    return {dispatch.request_id(), dispatch.attempt(),
            dispatch.connection_id() != 0 ? dispatch.key() : generate_handoff_key(runtime_),
            endpoints_, sources_.layout_description()};
  }

  /// A handoff has at least one token.
  static void set_begin_token(Handoff& handoff, std::size_t begin_token, const Job& job) {
    handoff.begin_token = begin_token < job.prompt_tokens ? begin_token : 0;
  }

  void await_plan(Job& job, const proto::Dispatch& dispatch, const Handoff& handoff) {
    job.plan = std::make_unique<Plan>(Plan{.handoff = handoff, .timer = runtime_.create_timer()});
    if (dispatch.has_handoff_begin_token()) offer_handoff(job);
    job.plan->timer->start(
        std::min(net::from_microseconds(dispatch.plan_timeout_us()), timeouts::kMaxPlanTimeout),
        [this, request_id = job.id] { handle_plan(request_id, {}); });
  }

  void offer_handoff(const Job& job) {
    job.plan->is_offered = true;
    commands_.add_command({job.id, Command::Kind::kOfferHandoff, job.plan->handoff});
  }

  void handle_plan(RequestId request_id, const proto::PrefillPlan& message) override {
    Job& job = jobs_.at(request_id);
    if (!job.plan || job.plan->history) return;
    Plan& plan = *job.plan;
    if (message.has_history()) {
      Handoff history =
          decode_history(plan.handoff.request_id, message.history(), message.sources());
      // The engine needs every token before the history, and computes at least one after it.
      if (history.begin_token <= job.cached_tokens && job.cached_tokens < history.end_token &&
          history.end_token < job.prompt_tokens) {
        plan.history = std::move(history);
      }
    }
    plan.timer->cancel();
    if (!plan.is_offered) {
      set_begin_token(plan.handoff, message.handoff_begin_token(), job);
      offer_handoff(job);
    }
    const Duration load_time =
        plan.history ? net::from_microseconds(message.load_us()) : Duration{};
    const Slot slot = update_slot(job, plan.history ? plan.history->end_token : job.cached_tokens);
    proto::Report::Planned& report = *add_report(job.origin).mutable_planned();
    report.set_handoff_begin_token(plan.handoff.begin_token);
    report.set_is_loading(plan.history.has_value());
    report.set_wait_us(net::to_microseconds(std::max(slot.wait, load_time)));
    report.set_service_us(net::to_microseconds(slot.service_time));
    if (!plan.history) return start_compute(job);

    plan.load_start = get_time();
    plan.expected_load_end = plan.load_start + load_time;
    emit_history_event("history_load", *plan.history);
    const double saved_work =
        options_.work_model.count_work(job.cached_tokens, plan.history->end_token);
    send_command(job.id, {.kind = Command::Kind::kLoad,
                          .handoff = *plan.history,
                          .recompute_time = policy::estimate_time(saved_work, get_unit_time(job))});
  }

  void handle_load_success(RequestId request_id) override {
    end_history_load(jobs_.at(request_id), std::nullopt);
  }

  void handle_load_failure(RequestId request_id, FallbackReason failure) override {
    end_history_load(jobs_.at(request_id), failure);
  }

  void cancel_history_load(RequestId request_id,
                           const proto::HistoryCancellation& message) override {
    Job& job = jobs_.at(request_id);
    if (commands_.has_current_load(request_id) && message.attempt() == job.plan->handoff.attempt) {
      end_history_load(job, decode_cause(message.cause()));
    }
  }

  /// Without `failure`, the history is loaded.
  void end_history_load(Job& job, const std::optional<FallbackCause>& failure) {
    const Handoff& history = job.plan->history.value();
    emit_history_event("history_load_end", history, failure ? to_string(*failure) : "loaded");
    const Slot slot = update_slot(job, failure ? job.cached_tokens : history.end_token);
    proto::Report::HistoryEnded& report = *add_report(job.origin).mutable_history_ended();
    if (failure) report.set_cause(encode_cause(*failure));
    report.set_wait_us(net::to_microseconds(slot.wait));
    report.set_service_us(net::to_microseconds(slot.service_time));
    report.set_load_us(net::to_microseconds(get_time() - job.plan->load_start));
    start_compute(job, failure.value_or(FallbackCause{}));
  }

  /// The time until now was lost to the gateway or to the history's source, and not to this device.
  void start_compute(Job& job, const FallbackCause& cancel_cause = {}) {
    job.plan.reset();
    start_pace(job);
    send_command(job.id, {.kind = Command::Kind::kPrefill}, cancel_cause);
  }

  [[nodiscard]] Duration estimate_load_time(const Job& job) const {
    const CommandQueue::Progress* progress = commands_.find_progress(job.id);
    const TimePoint end = progress != nullptr && progress->value.remaining_time
                              ? progress->time + *progress->value.remaining_time
                              : job.plan->expected_load_end;
    return std::max(end, get_time()) - get_time();
  }

  void emit_history_event(std::string_view name, const Handoff& history,
                          std::string_view reason = {}) const {
    options_.on_event({.name = name,
                       .time = get_time(),
                       .request_id = history.request_id,
                       .attempt = history.attempt,
                       .domain = history.endpoints.front().domain,
                       .reason = reason,
                       .token_count = history.end_token - history.begin_token});
  }

  [[nodiscard]] bool can_delay(const Job& job, Duration delay) const {
    return !job.is_urgent && job.max_delay > delay && (job.submitted_end == 0 || can_interleave_);
  }

  /// An urgent job overtakes the others from the back, until one cannot wait any longer. Any other
  /// job overtakes only those of a lower priority, and much longer ones of its own.
  [[nodiscard]] Position find_position(const Job& job, double work, Duration service_time,
                                       bool is_cached_turn) const {
    Position position{queue_.end(), queued_work_};
    for (; position.next_job != queue_.begin(); --position.next_job) {
      const Job& other = **std::prev(position.next_job);
      const bool is_shorter = (!job.keeps_order || is_cached_turn) &&
                              policy::kPrefillOvertakingFactor * work <= other.remaining_work;
      const bool precedes =
          job.priority == other.priority ? is_shorter : job.priority < other.priority;
      const Duration reserved_delay = is_cached_turn ? other.urgent_delay : other.reserved_delay;
      const bool overtakes = job.is_urgent
                                 ? can_delay(other, service_time)
                                 : precedes && can_delay(other, service_time + reserved_delay);
      if (!overtakes) break;
      position.work_ahead -= other.remaining_work;
    }
    position.work_ahead = std::max(position.work_ahead, meter_.count_open_work());
    return position;
  }

  /// The job is to compute its prompt from `first_token` on.
  [[nodiscard]] Slot find_slot(const Job& job, std::size_t first_token) const {
    const double work = count_work(first_token, job.prompt_tokens);
    const Duration service_time = policy::estimate_time(work, get_unit_time(job));
    const Position position = find_position(
        job, work, service_time, /*is_cached_turn=*/2 * first_token >= job.prompt_tokens);
    return {position.next_job, work, estimate_queue_time(position.work_ahead), service_time};
  }

  void enqueue_job(Job& job, const Slot& slot) {
    for (auto other = slot.next_job; other != queue_.end(); ++other) {
      (*other)->max_delay -= slot.service_time;
    }
    set_remaining_work(job, slot.work);
    job.position = queue_.insert(slot.next_job, &job);
    schedule_flush();
  }

  /// A job that has got its position as a short one enters the queue anew if it is much longer.
  Slot update_slot(Job& job, std::size_t first_token) {
    // The engine has computed the job without waiting for `kPrefill`.
    if (!job.position) return {};
    const double work = count_work(first_token, job.prompt_tokens);
    if (work > kMaxWorkGrowth * job.remaining_work) {
      dequeue_job(job);
      const Slot slot = find_slot(job, first_token);
      enqueue_job(job, slot);
      return slot;
    }
    set_remaining_work(job, work);
    schedule_flush();
    double work_ahead = 0;
    for (auto other = queue_.cbegin(); *other != &job; ++other)
      work_ahead += (*other)->remaining_work;
    return {std::next(*job.position), work,
            estimate_queue_time(std::max(work_ahead, meter_.count_open_work())),
            policy::estimate_time(work, get_unit_time(job))};
  }

  /// Work on any job counts as progress, so being overtaken loses no time. Otherwise one rescue
  /// would cause the next.
  [[nodiscard]] Duration get_lost_time(const Job& job) const {
    if (!job.has_known_pace || job.plan) return {};
    return get_time() - job.pace_start -
           policy::estimate_time(get_device_work() - job.arrival_work,
                                 meter_.get_tolerated_unit_time());
  }

  Job* find_queued_job(RequestId request_id) {
    const auto entry = jobs_.find(request_id);
    return entry != jobs_.end() && entry->second.position ? &entry->second : nullptr;
  }

  void set_remaining_work(Job& job, double work) {
    const double change = work - std::exchange(job.remaining_work, work);
    queued_work_ += change;
    if (job.has_adapter) queued_adapter_work_ += change;
  }

  void dequeue_job(Job& job) {
    if (!job.position) return;
    set_remaining_work(job, 0);
    queue_.erase(*std::exchange(job.position, std::nullopt));
    if (queue_.empty()) queued_work_ = queued_adapter_work_ = 0;
    schedule_flush();
  }

  void write_hello(proto::AgentMessage::Hello& hello) const override {
    hello.set_is_prefill(true);
    hello.set_can_load_history(options_.history.can_load);
  }

  void write_load(proto::AgentMessage::Load& load) const override {
    load.set_step_delay_us(net::to_microseconds(meter_.get_step_delay(get_time())));
    const Duration mean_service_time = get_queue_time() / std::max(std::ssize(queue_), 1L);
    const Position position =
        find_position({.is_urgent = true}, /*work=*/0, mean_service_time, /*is_cached_turn=*/false);
    load.set_urgent_wait_us(net::to_microseconds(estimate_queue_time(position.work_ahead)));
    for (auto job = queue_.rbegin();
         job != queue_.rend() && load.overtakable_us_size() < kMaxPublishedJobCount; ++job) {
      const Duration time =
          policy::estimate_time((*job)->remaining_work, policy::UnitTime(load.unit_seconds()));
      // With a cache, the figure is for cached turns. Another prompt learns its wait on arrival.
      const Duration delay = options_.prefix_cache_tokens > 0
                                 ? (*job)->urgent_delay + std::min(time / 4, kCachedTurnTime)
                                 : (*job)->reserved_delay + time / 4;
      if (time <= timeouts::kMaxQueueDrift || !can_delay(**job, delay)) break;
      load.add_overtakable_us(net::to_microseconds(time));
    }
  }

  void end_job(Job& job) {
    if (job.plan && job.plan->history) {
      emit_history_event("history_load_end", *job.plan->history,
                         to_string(FallbackReason::kCancelled));
    }
    job.plan.reset();
    commands_.remove_request(job.id);
    dequeue_job(job);
    release_origin(job.origin, job.id);
  }

  void erase_request(RequestId request_id, bool /*is_completed*/) override {
    const auto entry = jobs_.find(request_id);
    if (entry == jobs_.end()) return;
    end_job(entry->second);
    jobs_.erase(entry);
  }

  [[nodiscard]] std::size_t count_requests() const override { return jobs_.size(); }

  void abort_offer_only_request(RequestId request_id) override {
    cancellations_.push_back(request_id);
    schedule_update();
  }

  void cancel_request(RequestId request_id) override {
    end_job(jobs_.at(request_id));
    cancellations_.push_back(request_id);
    schedule_update();
  }

  void detach_request(RequestId request_id) override { cancel_request(request_id); }

  [[nodiscard]] Duration get_busy_gateway_timeout() const override {
    return timeouts::kOfferingGatewayTimeout;
  }

  void write_history_progress(const Job& job, proto::Report::Computing& report) const {
    const Duration remaining_time =
        estimate_load_time(job) + policy::estimate_time(job.remaining_work, get_unit_time(job));
    report.set_remaining_us(std::max(report.remaining_us(), net::to_microseconds(remaining_time)));
    report.mutable_history()->set_attempt(job.plan->handoff.attempt);
    if (const CommandQueue::Progress* progress = commands_.find_progress(job.id)) {
      write_progress(*progress, get_time(), *report.mutable_history());
    }
  }

  void answer_poll(std::span<const RequestId> request_ids) override {
    const std::unordered_set<RequestId> polled_ids(request_ids.begin(), request_ids.end());
    double work = 0;
    for (Job* job : queue_) {
      work += job->remaining_work;
      if (!polled_ids.contains(job->id)) continue;
      proto::Report::Computing& report = *add_report(job->origin).mutable_computing();
      // The gateway adds the delay of the open step itself.
      const Duration remaining_time = meter_.estimate_confirmed_time(get_time(), work);
      const Duration lost_time = get_lost_time(*job);
      // Time that a long prompt has gained must not hide a later fault.
      job->pace_start += std::min(lost_time, Duration{});
      Duration projected_time{};
      if (meter_.is_persistently_slow()) {
        projected_time = std::max(
            remaining_time - policy::estimate_time(work, meter_.get_tolerated_unit_time()), {});
      }
      report.set_remaining_us(net::to_microseconds(remaining_time));
      if (job->plan && job->plan->history) write_history_progress(*job, report);
      report.set_lost_us(net::to_microseconds(lost_time + projected_time));
      report.set_projected_us(net::to_microseconds(projected_time));
    }
  }

  const std::vector<SourceEndpoint> endpoints_;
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
  std::vector<RequestId> cancellations_;
};

}  // namespace

PrefillAgent::PrefillAgent(Runtime& runtime, PrefillAgentOptions options)
    : Agent(runtime, net::call_on(runtime, [&] {
              return std::make_unique<PrefillCore>(runtime, std::move(options));
            })) {}

std::optional<AcceptedPrefill> PrefillAgent::add_request(const PrefillArrival& arrival) {
  return net::call_on(runtime_,
                      [&] { return static_cast<PrefillCore&>(*core_).add_request(arrival); });
}

void PrefillAgent::decline_load(RequestId request_id) {
  runtime_.run_and_wait([&] { static_cast<PrefillCore&>(*core_).decline_load(request_id); });
}

std::vector<RequestId> PrefillAgent::take_cancellations() {
  return net::call_on(runtime_,
                      [&] { return static_cast<PrefillCore&>(*core_).take_cancellations(); });
}

}  // namespace kvhandoff::agent
