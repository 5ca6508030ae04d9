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

class PrefillCore final : public AgentCore {
 public:
  PrefillCore(Runtime& runtime, PrefillAgentOptions options)
      : AgentCore(runtime, std::move(options.agent)),
        sources_(encode_sources(options.endpoints, options.layout_description)),
        endpoints_(std::move(options.endpoints)),
        can_interleave_(options.can_interleave) {
    validate_sources(sources_);
    loss_meter_.emplace();
  }

  std::optional<AcceptedPrefill> add_request(const PrefillArrival& arrival) {
    const proto::Dispatch dispatch = decode_dispatch(arrival.dispatch, arrival.engine_request_id);
    const Origin origin{find_connection(dispatch), dispatch.dispatch_id()};
    const bool has_gateway = dispatch.connection_id() != 0;
    if (has_gateway && origin.connection == nullptr) return std::nullopt;
    meter_.suggest_unit_time(policy::UnitTime(dispatch.unit_seconds()));

    Job job = create_job(arrival, origin);
    job.is_urgent = dispatch.is_urgent();
    job.priority = arrival.priority;
    job.is_cached_turn = 2 * arrival.cached_tokens >= arrival.prompt_tokens;
    job.keeps_order = dispatch.keeps_order() && !job.is_cached_turn;
    job.max_delay = net::from_microseconds(dispatch.max_delay_us());
    // Under overload, shorter prompts keep coming, so they may add only half of the wait limit.
    // That does not apply to cached turns, whose alternative is to compute their history elsewhere.
    const Duration max_wait = net::from_microseconds(dispatch.max_wait_us());
    job.urgent_delay = job.max_delay / 4;
    job.reserved_delay = std::max(job.urgent_delay, job.max_delay - max_wait / 2);
    const policy::UnitTime unit_time = std::min(meter_.get_recent_unit_time(get_time()),
                                                get_max_unit_time(job.has_adapter ? 1 : 0));
    const Duration service_time = policy::estimate_time(job.remaining_work, unit_time);
    const auto [position, work_ahead] = find_position(job, service_time);
    const Duration wait = estimate_queue_time(work_ahead);
    // A refusal would make another instance compute the cached prefix.
    const Duration saved_time =
        policy::estimate_time(options_.work_model.count_work(0, arrival.cached_tokens), unit_time);
    if (has_gateway && wait - saved_time > max_wait) {
      add_report(origin).mutable_refused()->set_retry_us(net::to_microseconds(wait));
      return std::nullopt;
    }

    proto::Report::Arrived& report = *add_report(origin).mutable_arrived();
    report.set_prompt_tokens(arrival.prompt_tokens);
    report.set_cached_tokens(arrival.cached_tokens);
    report.set_wait_us(net::to_microseconds(wait));
    report.set_service_us(net::to_microseconds(service_time));
    for (auto other = position; other != queue_.end(); ++other) (*other)->max_delay -= service_time;
    if (has_gateway) origin.connection->request_ids.emplace(origin.dispatch_id, job.id);
    Job& entry = jobs_[job.id] = job;
    set_remaining_work(entry, std::exchange(entry.remaining_work, 0));
    entry.position = queue_.insert(position, &entry);
    schedule_flush();
    return AcceptedPrefill{job.id,
                           {dispatch.request_id(), dispatch.attempt(),
                            has_gateway ? dispatch.key() : generate_handoff_key(runtime_),
                            endpoints_, sources_.layout_description()}};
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
    const TimePoint now = get_time();
    for (const bool is_overdue : {true, false}) {
      for (const Job* job : queue_) {
        if (order.size() == max_count) break;
        if (job->submitted_end < job->prompt_tokens &&
            (now > job->next_chunk_deadline) == is_overdue) {
          order.push_back(job->id);
        }
      }
    }
    return order;
  }

  void remove_request(RequestId request_id, bool /*is_completed*/) override {
    const auto entry = jobs_.find(request_id);
    if (entry == jobs_.end()) return;
    dequeue_job(entry->second);
    release_origin(entry->second.origin, request_id);
    jobs_.erase(entry);
  }

  [[nodiscard]] std::size_t get_request_count() const override { return jobs_.size(); }
  [[nodiscard]] Duration get_queue_time() const override {
    return estimate_queue_time(queued_work_);
  }

 private:
  struct Job;
  using Queue = std::list<Job*>;

  struct Job {
    RequestId id = 0;
    Origin origin{};
    std::size_t prompt_tokens = 0;
    bool has_adapter = false;
    /// Including its part of the open steps.
    double remaining_work = 0;
    /// The state of the device when the job arrived.
    TimePoint pace_start{};
    double arrival_work = 0;
    bool has_known_pace = false;

    bool is_urgent = false;
    bool keeps_order = false;
    std::int64_t priority = 0;
    /// Whether most of the prompt is cached.
    bool is_cached_turn = false;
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
  };

  struct Position {
    Queue::const_iterator next_job;
    double work_ahead;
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

  Job create_job(const PrefillArrival& arrival, const Origin& origin) {
    return {.id = ++last_request_id_,
            .origin = origin,
            .prompt_tokens = arrival.prompt_tokens,
            .has_adapter = arrival.has_adapter,
            .remaining_work = count_work(arrival.cached_tokens, arrival.prompt_tokens),
            .pace_start = get_time(),
            .arrival_work = get_device_work(),
            .has_known_pace = meter_.is_calibrated()};
  }

  [[nodiscard]] bool can_delay(const Job& job, Duration delay) const {
    return !job.is_urgent && job.max_delay > delay && (job.submitted_end == 0 || can_interleave_);
  }

  /// An urgent job overtakes the others from the back, until one cannot wait any longer. Any other
  /// job overtakes only those of a lower priority, and much longer ones of its own.
  [[nodiscard]] Position find_position(const Job& job, Duration service_time) const {
    Position position{queue_.end(), queued_work_};
    for (; position.next_job != queue_.begin(); --position.next_job) {
      const Job& other = **std::prev(position.next_job);
      const bool is_shorter =
          !job.keeps_order &&
          policy::kPrefillOvertakingFactor * job.remaining_work <= other.remaining_work;
      const bool precedes =
          job.priority == other.priority ? is_shorter : job.priority < other.priority;
      const Duration reserved_delay =
          job.is_cached_turn ? other.urgent_delay : other.reserved_delay;
      const bool overtakes = job.is_urgent
                                 ? can_delay(other, service_time)
                                 : precedes && can_delay(other, service_time + reserved_delay);
      if (!overtakes) break;
      position.work_ahead -= other.remaining_work;
    }
    position.work_ahead = std::max(position.work_ahead, meter_.count_open_work());
    return position;
  }

  /// Work on any job counts as progress, so being overtaken loses no time. Otherwise one rescue
  /// would cause the next.
  [[nodiscard]] Duration get_lost_time(const Job& job) const {
    if (!job.has_known_pace) return {};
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
    *hello.mutable_sources() = sources_;
  }

  void write_load(proto::AgentMessage::Load& load) const override {
    load.set_step_delay_us(net::to_microseconds(meter_.get_step_delay(get_time())));
    const Duration mean_service_time = get_queue_time() / std::max(std::ssize(queue_), 1L);
    const Position position = find_position({.is_urgent = true}, mean_service_time);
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

  void cancel_request(RequestId request_id) override {
    Job& job = jobs_.at(request_id);
    dequeue_job(job);
    release_origin(job.origin, request_id);
    cancellations_.push_back(request_id);
    has_update_ = true;
    schedule_flush();
  }

  void detach_request(RequestId request_id) override { cancel_request(request_id); }

  [[nodiscard]] Duration get_busy_gateway_timeout() const override {
    return timeouts::kOfferingGatewayTimeout;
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
      report.set_lost_us(net::to_microseconds(lost_time + projected_time));
      report.set_projected_us(net::to_microseconds(projected_time));
    }
  }

  const proto::SourceSet sources_;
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
  RequestId last_request_id_ = 0;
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
  finish_load(request_id, FallbackReason::kCancelled);
}

std::vector<RequestId> PrefillAgent::take_cancellations() {
  return net::call_on(runtime_,
                      [&] { return static_cast<PrefillCore&>(*core_).take_cancellations(); });
}

}  // namespace kvhandoff::agent
