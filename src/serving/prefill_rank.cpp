// A prefill rank: it computes the jobs of decode workers, and offers each through the library while
// it is still being computed.
#include <map>

#include "kvhandoff/prefill.pb.h"
#include "kvhandoff/source.h"
#include "library/assertion.h"
#include "library/net/periodic_timer.h"
#include "library/net/server.h"
#include "library/net/units.h"
#include "serving/drain_state.h"
#include "serving/engine_roles.h"
#include "serving/gauges.h"
#include "serving/job_queue.h"
#include "serving/metered_engine.h"

namespace kvhandoff::serving {
namespace {

constexpr std::size_t kMaxJobCount = 8192;

Duration multiply_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

class PrefillRank final : public Role {
 public:
  PrefillRank(Runtime& runtime, std::unique_ptr<Engine> engine, BlockPool& pool,
              PrefillRankOptions options)
      : runtime_(runtime),
        pool_(pool),
        options_(std::move(options)),
        server_(runtime, options_.rpc_address, Traffic::kControl, options_.fleet.secret,
                net::Server<Connection>::create_factory(*this)),
        source_(runtime, get_source_options(engine->get_profile())),
        speed_timer_(runtime, kHandoffCheckInterval, [this] { check_speed(); }),
        engine_(runtime, std::move(engine), [this] { run_jobs(); }) {}

  [[nodiscard]] bool is_ready() const override {
    return source_.is_registered() && !drain_.is_started() && !source_.is_stalled();
  }

  [[nodiscard]] bool is_healthy() const override { return !source_.is_stalled(); }

  [[nodiscard]] std::vector<Gauge> get_gauges() const override {
    std::vector<Gauge> gauges = get_pool_gauges(pool_);
    gauges.push_back(create_open_requests_gauge(jobs_.size()));
    gauges.push_back(
        create_gauge("open_offers", "Offers that are not released.", source_.get_offer_count()));
    gauges.push_back(create_slowdown_gauge(engine_.get_mean_slowdown()));
    return gauges;
  }

  void start_drain() override {
    drain_.start(runtime_.get_time());
    source_.start_drain();
  }

  [[nodiscard]] bool is_drained() const override {
    return drain_.is_grace_period_over(runtime_.get_time()) && source_.get_offer_count() == 0;
  }

 private:
  class Connection;
  using JobIndex = std::uint64_t;

  /// It stays in the queue until its last chunk has run.
  struct Job {
    JobIndex index;
    /// A closing connection cancels its jobs.
    Connection* connection;
    proto::PrefillRequest request;
    /// The engine shares it, so a cancelled job keeps its blocks until its chunks have run.
    std::shared_ptr<Offer> offer;
    /// Null until the job has blocks.
    std::unique_ptr<Prefill> prefill{};
    std::size_t submitted_bytes = 0;
    TimePoint last_submit_time{};
    /// Its `nominal_end` at the last reply.
    TimePoint reported_end{};

    [[nodiscard]] std::size_t get_total_bytes() const {
      return offer->get_ticket().layout.total_bytes;
    }
  };
  using Queue = JobQueue<Job>;

  class Connection final : public net::MessageChannel<proto::PrefillRequest> {
   public:
    Connection(PrefillRank& rank, net::ConnectionId connection_id, std::unique_ptr<Stream> stream)
        : MessageChannel(rank.runtime_, std::move(stream), net::Side::kServer,
                         rank.options_.fleet.secret),
          rank_(rank),
          connection_id_(connection_id),
          idle_timer_(rank.runtime_.create_timer()) {
      start_idle_timer();
    }

    /// The unfinished jobs of this decode worker, by job id.
    std::map<std::uint64_t, JobIndex> job_indexes;
    /// The tickets of its finished jobs whose offers are not released, by job id.
    std::map<std::uint64_t, Ticket> finished_tickets;

    [[nodiscard]] net::ConnectionId get_id() const { return connection_id_; }

   private:
    void handle_message(const proto::PrefillRequest& request) override {
      has_recent_message_ = true;
      const auto entry = job_indexes.find(request.job_id());
      if (request.has_cancel() && entry != job_indexes.end()) rank_.cancel_job(entry->second);
      // An offer that nobody will load must not hold its blocks until the claim timeout.
      if (request.has_cancel() && finished_tickets.contains(request.job_id())) {
        rank_.source_.cancel_offer(finished_tickets.extract(request.job_id()).mapped());
      }
      if (request.has_start() && entry == job_indexes.end()) rank_.handle_start(*this, request);
    }

    void handle_close(const net::CloseReason& reason) override {
      net::report_rejection(rank_.options_.fleet.on_event, rank_.runtime_.get_time(), reason);
      while (!job_indexes.empty()) rank_.cancel_job(job_indexes.begin()->second);
      rank_.server_.remove_connection(connection_id_);
    }

    /// Decode workers close their idle connections much sooner, so this removes only those whose
    /// worker has vanished.
    void start_idle_timer() {
      idle_timer_->start(12 * kPrefillIdleTimeout, [this] {
        const bool is_in_use = !job_indexes.empty();
        if (!std::exchange(has_recent_message_, is_in_use) && !is_in_use) return close({});
        start_idle_timer();
      });
    }

    PrefillRank& rank_;
    net::ConnectionId connection_id_;
    bool has_recent_message_ = false;
    std::unique_ptr<Timer> idle_timer_;
  };

  [[nodiscard]] SourceOptions get_source_options(const ModelProfile& model) const {
    SourceOptions source_options{
        .listen_address = options_.data_address,
        .advertised_host = options_.advertised_host,
        .domain = options_.domain,
        .rank = options_.rank,
        .rank_count = options_.rank_count,
        .service_address =
            net::get_advertised_address(server_.get_address(), options_.advertised_host)
                .to_string(),
        .trackers = options_.fleet.trackers,
        .secret = options_.fleet.secret,
        .fingerprint = model.fingerprint,
        .claim_timeout = kPrefillIdleTimeout / 2,
        .recycle_delivered_blocks = true,
        .on_event = options_.fleet.on_event};
    if (options_.fleet.failure_scope == FailureScope::kConnection) {
      source_options.claim_timeout = source_options.consumer_timeout =
          SourceOptions{}.claim_timeout;
    }
    return source_options;
  }

  void handle_start(Connection& connection, const proto::PrefillRequest& request) {
    proto::PrefillReply reply;
    reply.set_job_id(request.job_id());
    const std::optional<BlockLayout> layout = find_layout(request.start());
    if (!layout || jobs_.size() >= kMaxJobCount) {
      reply.mutable_refusal();
      return connection.send(reply);
    }
    const TimePoint now = runtime_.get_time();
    Queue::Entry& entry = *add_job(now, connection, request, *layout);
    entry.job.reported_end = entry.nominal_end;
    reply.set_ticket(entry.job.offer->get_ticket().to_bytes());
    reply.set_remaining_us(net::to_microseconds(estimate_time(entry.nominal_end - now)));
    reply.set_slowdown(static_cast<float>(engine_.get_mean_slowdown()));
    connection.send(reply);
    run_jobs();
  }

  /// Returns nothing if the job is invalid, is meant for another rank or could never fit the pool.
  [[nodiscard]] std::optional<BlockLayout> find_layout(
      const proto::PrefillRequest::Start& start) const {
    const std::size_t token_count = start.prompt_size();
    const BlockLayout whole_layout = engine_.get_profile().get_layout(token_count);
    if (start.pod() != options_.domain.pod || start.rank() != options_.rank ||
        token_count > engine_.get_profile().max_prompt_tokens ||
        start.request_id().size() > kMaxRequestIdBytes ||
        start.stripe_index() >= start.stripe_count() ||
        start.stripe_count() > whole_layout.get_block_count()) {
      return std::nullopt;
    }
    const BlockLayout layout = whole_layout.get_stripe(start.stripe_index(), start.stripe_count());
    if (layout.get_block_count() > pool_.get_block_count()) return std::nullopt;
    return layout;
  }

  Queue::Iterator add_job(TimePoint now, Connection& connection,
                          const proto::PrefillRequest& request, const BlockLayout& layout) {
    const proto::PrefillRequest::Start& start = request.start();
    const JobIndex job_index = ++last_job_index_;
    // The source runs callbacks while it is destroyed, after the members below it are gone.
    const Task handle_release =
        lifetime_.guard([this, connection_id = connection.get_id(), job_id = request.job_id()] {
          if (Connection* owner = server_.find_connection(connection_id))
            owner->finished_tickets.erase(job_id);
          run_jobs();
        });
    OfferCallbacks callbacks{
        .on_cancelled = lifetime_.guard([this, job_index] { cancel_job(job_index); }),
        .on_released = [handle_release](bool) { handle_release(); }};
    auto offer = std::make_shared<Offer>(
        source_.create_offer(start.request_id(), start.attempt(), layout, std::move(callbacks)));
    connection.job_indexes[request.job_id()] = job_index;
    return jobs_[job_index] = queue_.add_job(
               now + engine_.get_pending_time(),
               {.job = {job_index, &connection, request, std::move(offer)},
                .remaining_time =
                    engine_.get_profile().get_nominal_prefill_time(layout.total_bytes),
                .deadline = now + net::from_microseconds(start.timeout_us()),
                .is_urgent = start.is_urgent()});
  }

  void cancel_job(JobIndex job_index) {
    const auto entry = jobs_.find(job_index);
    if (entry == jobs_.end()) return;
    entry->second->job.offer->cancel();
    remove_job(job_index);
    // Deferred, so that a batch of cancellations starts none of the jobs that it removes.
    runtime_.post(lifetime_.guard([this] { run_jobs(); }));
  }

  void remove_job(JobIndex job_index) {
    const Queue::Iterator entry = jobs_.extract(job_index).mapped();
    entry->job.connection->job_indexes.erase(entry->job.request.job_id());
    std::erase(running_jobs_, entry);
    queue_.remove_job(entry);
    KVHANDOFF_ASSERT(queue_.size() == jobs_.size());
  }

  void run_jobs() {
    while (engine_.has_capacity()) {
      const std::optional<Queue::Iterator> entry = select_job();
      if (!entry) break;
      submit_chunk(*entry);
    }
    const bool is_busy = engine_.is_prefilling() || !queue_.empty();
    is_busy ? speed_timer_.start() : speed_timer_.stop();
    source_.set_pending_work(is_busy);
    source_.set_backlog(estimate_time(queue_.get_backlog() + engine_.get_pending_time()));
    if (!std::exchange(was_impaired_, engine_.is_impaired()) && was_impaired_) report_delays();
  }

  /// The job whose chunk comes next. It has blocks.
  std::optional<Queue::Iterator> select_job() {
    // An overtaken job still gets a chunk now and then, or its load would count as stalled.
    for (const Queue::Iterator entry : running_jobs_) {
      if (runtime_.get_time() - entry->job.last_submit_time > kAddedDelayBudget / 2) return entry;
    }
    const auto first = std::ranges::find_if(
        queue_, [](const Queue::Entry& entry) { return entry.remaining_time > Duration::zero(); });
    if (first != queue_.end() && (first->job.prefill || try_start_job(first))) return first;
    // The pool is short of blocks, so an overtaken job that holds some has to finish first.
    return running_jobs_.empty() ? std::nullopt : std::optional(running_jobs_.front());
  }

  bool try_start_job(Queue::Iterator entry) {
    Job& job = entry->job;
    std::optional<BlockList> blocks = pool_.reserve(job.get_total_bytes());
    if (!blocks) return false;
    job.offer->attach(std::move(*blocks));
    const proto::PrefillRequest::Start& start = job.request.start();
    job.prefill =
        engine_.create_prefill({start.prompt().data(), start.prompt().data() + start.prompt_size()},
                               {.blocks = {job.offer, &job.offer->get_blocks()},
                                .stripe_index = start.stripe_index(),
                                .stripe_count = start.stripe_count(),
                                .on_written = std::bind_front(&Offer::compute_checksums, job.offer),
                                .on_computed = std::bind_front(&Offer::publish, job.offer)});
    running_jobs_.push_back(entry);
    emit_event("prefill_start", job);
    return true;
  }

  void submit_chunk(Queue::Iterator entry) {
    Job& job = entry->job;
    const auto is_last_chunk = std::make_shared<bool>();
    job.last_submit_time = runtime_.get_time();
    job.submitted_bytes =
        engine_.submit_chunk(*job.prefill, job.submitted_bytes, job.get_total_bytes(),
                             [this, job_index = job.index, is_last_chunk] {
                               if (*is_last_chunk) finish_job(job_index);
                             });
    const std::size_t remaining_bytes = job.get_total_bytes() - job.submitted_bytes;
    queue_.set_remaining_time(entry,
                              engine_.get_profile().get_nominal_prefill_time(remaining_bytes));
    *is_last_chunk = remaining_bytes == 0;
    if (*is_last_chunk) std::erase(running_jobs_, entry);
  }

  void finish_job(JobIndex job_index) {
    const auto entry = jobs_.find(job_index);
    if (entry == jobs_.end()) return;
    const Job& job = entry->second->job;
    emit_event("prefill_end", job);
    job.connection->finished_tickets.insert_or_assign(job.request.job_id(),
                                                      job.offer->get_ticket());
    remove_job(job_index);
  }

  /// The wall time of `nominal_time` of prefill. A chunk that has hung so far is assumed to take as
  /// long again.
  [[nodiscard]] Duration estimate_time(Duration nominal_time) const {
    return multiply_duration(nominal_time, engine_.get_mean_slowdown()) +
           (engine_.is_impaired() ? engine_.get_running_time() : Duration{});
  }

  void check_speed() {
    was_impaired_ = engine_.is_impaired();
    report_delays();
    run_jobs();
  }

  /// Tells the workers of all jobs if the device is impaired, and otherwise those of the jobs that
  /// were overtaken. Each worker decides, because only it knows what a fallback would cost.
  void report_delays() {
    const TimePoint now = runtime_.get_time();
    const double slowdown =
        was_impaired_ ? engine_.get_recent_slowdown() : engine_.get_mean_slowdown();
    Duration nominal_time = engine_.get_pending_time();
    std::vector<Connection*> connections;
    proto::PrefillReply reply;
    reply.set_slowdown(static_cast<float>(slowdown));
    for (Queue::Entry& entry : queue_) {
      nominal_time += entry.remaining_time;
      if (!was_impaired_ && entry.nominal_end - entry.job.reported_end < kHandoffCheckInterval)
        continue;
      entry.job.reported_end = entry.nominal_end;
      const Duration remaining_time =
          std::max(multiply_duration(nominal_time, slowdown), engine_.get_running_time());
      reply.set_job_id(entry.job.request.job_id());
      reply.set_remaining_us(net::to_microseconds(remaining_time));
      reply.mutable_delay()->set_lateness_us(
          was_impaired_ ? net::to_microseconds(now + remaining_time - entry.nominal_end) : 0);
      entry.job.connection->queue(reply);
      connections.push_back(entry.job.connection);
    }
    for (Connection* connection : connections) connection->flush();
  }

  void emit_event(std::string_view name, const Job& job) const {
    const Ticket& ticket = job.offer->get_ticket();
    options_.fleet.on_event({.name = name,
                             .time = runtime_.get_time(),
                             .request_id = ticket.request_id,
                             .attempt = ticket.attempt,
                             .domain = ticket.domain,
                             .rank = options_.rank});
  }

  Runtime& runtime_;
  BlockPool& pool_;
  PrefillRankOptions options_;
  net::Server<Connection> server_;
  Source source_;
  DrainState drain_;
  net::PeriodicTimer speed_timer_;
  bool was_impaired_ = false;
  MeteredEngine engine_;
  Queue queue_;
  std::map<JobIndex, Queue::Iterator> jobs_;
  /// The jobs that have blocks, and chunks left to submit.
  std::vector<Queue::Iterator> running_jobs_;
  JobIndex last_job_index_ = 0;
  net::Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Role> create_prefill_rank(Runtime& runtime, std::unique_ptr<Engine> engine,
                                          BlockPool& pool, PrefillRankOptions options) {
  return std::make_unique<PrefillRank>(runtime, std::move(engine), pool, std::move(options));
}

}  // namespace kvhandoff::serving
