// A prefill rank: it computes the jobs of decode workers in arrival order, and offers each through
// the library while it is still being computed.
#include <map>

#include "kvhandoff/prefill.pb.h"
#include "library/net/server.h"
#include "library/net/units.h"
#include "serving/costs.h"
#include "serving/drain_state.h"
#include "serving/engine_roles.h"
#include "serving/gauges.h"
#include "serving/prefill_pipeline.h"
#include "serving/progress_watchdog.h"

namespace kvhandoff::serving {
namespace {

constexpr std::size_t kMaxJobCount = 8192;
/// A decode worker claims its ticket as soon as it has it.
constexpr Duration kClaimTimeout = std::chrono::seconds(2);
constexpr Duration kBaselineTimeout = std::chrono::seconds(30);
/// A device that finishes fewer kernels in this time is at least 20 times slower than nominal,
/// unless the model is so slow that one byte takes longer than a slice.
constexpr Duration kProgressTimeout = std::chrono::milliseconds(500);
constexpr int kMinKernelCount = 5;
/// Decode workers close their idle connections sooner, so this only removes those that vanished.
constexpr Duration kIdleTimeout = std::chrono::seconds(60);

class PrefillRank final : public Role {
 public:
  PrefillRank(Runtime& runtime, std::unique_ptr<ComputeDevice> device, BlockPool& pool,
              PrefillRankOptions options)
      : runtime_(runtime),
        pool_(pool),
        options_(std::move(options)),
        server_(runtime, options_.rpc_address, Traffic::kControl, options_.fleet.secret,
                net::Server<Connection>::create_factory(*this)),
        source_(runtime, get_source_options()),
        watchdog_(
            runtime,
            kProgressTimeout + kMinKernelCount * estimate_prefill_time(options_.fleet.model, 1),
            kMinKernelCount, [this] { report_stall(); }),
        pipeline_(runtime, std::move(device), options_.fleet.model, [this] {
          watchdog_.record_step();
          run_jobs();
        }) {}

  [[nodiscard]] bool is_ready() const override {
    return source_.is_registered() && !drain_.is_started();
  }

  [[nodiscard]] std::vector<Gauge> get_gauges() const override {
    std::vector<Gauge> gauges = get_pool_gauges(pool_);
    gauges.push_back(create_open_requests_gauge(jobs_.size()));
    gauges.push_back(
        create_gauge("open_offers", "Offers that are not released.", source_.get_offer_count()));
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
  /// Increases in arrival order.
  using JobIndex = std::uint64_t;

  /// The pipeline's kernels share it, so a cancelled job keeps its blocks until they have run.
  struct Job : PrefillWork {
    Offer offer;
    net::ConnectionId connection_id;
    std::uint64_t job_id;
    /// As estimated when it arrived.
    TimePoint expected_end;
    bool has_announced_first_block = false;
    bool has_reported_stall = false;
  };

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

    void forget_job(std::uint64_t job_id) {
      job_indexes_.erase(job_id);
      start_idle_timer();
    }

   private:
    void handle_message(const proto::PrefillRequest& request) override {
      const auto entry = job_indexes_.find(request.job_id());
      if (request.has_cancel() && entry != job_indexes_.end()) rank_.cancel_job(entry->second);
      if (!request.has_start() || entry != job_indexes_.end()) return;
      proto::PrefillReply reply;
      reply.set_job_id(request.job_id());
      if (const Job* job = rank_.add_job(connection_id_, request)) {
        job_indexes_[request.job_id()] = rank_.last_job_index_;
        reply.set_ticket(job->offer.get_ticket().to_bytes());
        reply.set_completion_us(net::to_microseconds(rank_.get_backlog()));
      } else {
        reply.mutable_refusal();
      }
      send(reply);
      start_idle_timer();
      rank_.run_jobs();
      if (rank_.watchdog_.is_stalled()) rank_.report_stall();
    }

    void handle_close(const net::CloseReason& reason) override {
      net::report_rejection(rank_.options_.fleet.on_event, rank_.runtime_.get_time(), reason);
      for (const auto& [job_id, job_index] : std::exchange(job_indexes_, {})) {
        rank_.cancel_job(job_index);
      }
      rank_.server_.remove_connection(connection_id_);
    }

    void start_idle_timer() {
      idle_timer_->start(kIdleTimeout, [this] {
        if (job_indexes_.empty()) close({});
      });
    }

    PrefillRank& rank_;
    net::ConnectionId connection_id_;
    std::map<std::uint64_t, JobIndex> job_indexes_;
    std::unique_ptr<Timer> idle_timer_;
  };

  [[nodiscard]] SourceOptions get_source_options() const {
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
        .fingerprint = options_.fleet.model.get_profile().fingerprint,
        .claim_timeout = kClaimTimeout,
        .recycle_delivered_blocks = true,
        .on_event = options_.fleet.on_event};
    if (options_.fleet.failure_scope == FailureScope::kConnection) {
      source_options.claim_timeout = source_options.consumer_timeout = kBaselineTimeout;
    }
    return source_options;
  }

  /// Returns null if the job is invalid or does not fit.
  const Job* add_job(net::ConnectionId connection_id, const proto::PrefillRequest& request) {
    const proto::PrefillRequest::Start& start = request.start();
    const std::span<const model::Token> prompt(start.prompt().data(), start.prompt_size());
    const model::ModelOptions& model = options_.fleet.model;
    const BlockLayout whole_layout = model.get_layout(prompt.size());
    if (jobs_.size() >= kMaxJobCount || prompt.size() > model::kMaxPromptTokens ||
        start.request_id().size() > kMaxRequestIdBytes ||
        start.stripe_index() >= start.stripe_count() ||
        start.stripe_count() > whole_layout.get_block_count()) {
      return nullptr;
    }
    const BlockLayout layout = whole_layout.get_stripe(start.stripe_index(), start.stripe_count());
    if (layout.get_block_count() > pool_.get_block_count()) return nullptr;

    const JobIndex job_index = ++last_job_index_;
    // The source runs callbacks while it is destroyed, after the members below it are gone.
    OfferCallbacks callbacks{
        .on_cancelled = lifetime_.guard([this, job_index] { cancel_job(job_index); }),
        .on_released = [resume = lifetime_.guard([this] { run_jobs(); })](bool) { resume(); }};
    Offer offer =
        source_.create_offer(start.request_id(), start.attempt(), layout, std::move(callbacks));
    PrefillWork work{.generator = model::KvGenerator(model, prompt),
                     .stripe_index = start.stripe_index(),
                     .stripe_count = start.stripe_count()};
    backlog_bytes_ += layout.total_bytes;
    const TimePoint expected_end = runtime_.get_time() + pipeline_.estimate_time(backlog_bytes_);
    const auto job = std::make_shared<Job>(
        Job{std::move(work), std::move(offer), connection_id, request.job_id(), expected_end});
    job->on_written = std::bind_front(&Offer::compute_checksums, &job->offer);
    jobs_.emplace(job_index, job);
    return job.get();
  }

  void cancel_job(JobIndex job_index) {
    const auto entry = jobs_.find(job_index);
    if (entry == jobs_.end()) return;
    entry->second->offer.cancel();
    remove_job(job_index);
    // Deferred, so that a batch of cancellations starts none of the jobs that it removes.
    runtime_.post(lifetime_.guard([this] { run_jobs(); }));
  }

  void remove_job(JobIndex job_index) {
    const std::shared_ptr<Job> job = jobs_.extract(job_index).mapped();
    backlog_bytes_ -= job->offer.get_ticket().layout.total_bytes - job->submitted_bytes;
    if (Connection* connection = server_.find_connection(job->connection_id)) {
      connection->forget_job(job->job_id);
    }
  }

  void run_jobs() {
    while (!jobs_.empty() && pipeline_.has_capacity()) {
      const auto [job_index, job] = *jobs_.begin();
      if (job->blocks == nullptr && !start_job(*job)) break;
      const std::size_t computed_bytes = job->submitted_bytes;
      pipeline_.submit_slice(job, [job = job.get(), computed_bytes] {
        if (computed_bytes > 0) job->offer.publish(computed_bytes);
      });
      backlog_bytes_ -= job->submitted_bytes - computed_bytes;
      if (job->get_remaining_bytes() == 0) {
        finish_job(job_index, job);
      } else if (computed_bytes == 0) {
        pipeline_.submit_kernel([] {}, [this, job = job] { announce_first_block(*job); });
      }
    }
    watchdog_.set_has_work(!jobs_.empty() || !pipeline_.is_idle());
    report_backlog();
  }

  void report_backlog() { source_.set_backlog(get_backlog()); }

  /// Each decode worker decides, because only it knows whether it has time for local prefill.
  void report_stall() {
    report_backlog();
    proto::PrefillReply reply;
    reply.mutable_stall();
    for (const auto* jobs : {&finishing_jobs_, &jobs_}) {
      for (const auto& [job_index, job] : *jobs) {
        if (!std::exchange(job->has_reported_stall, true)) send_reply(*job, reply);
      }
    }
  }

  void send_reply(const Job& job, proto::PrefillReply reply) {
    reply.set_job_id(job.job_id);
    if (Connection* connection = server_.find_connection(job.connection_id))
      connection->send(reply);
  }

  /// A starved device or a full pool makes every estimate too low. New work then waits about as
  /// much longer as the oldest job has.
  [[nodiscard]] Duration get_backlog() const {
    if (jobs_.empty()) return {};
    const Duration lateness = runtime_.get_time() - jobs_.begin()->second->expected_end;
    return pipeline_.estimate_time(backlog_bytes_) + std::max(lateness, Duration{});
  }

  /// Returns false while the pool lacks blocks.
  bool start_job(Job& job) {
    std::optional<BlockList> blocks = pool_.reserve(job.offer.get_ticket().layout.total_bytes);
    if (!blocks) return false;
    job.offer.attach(std::move(*blocks));
    job.blocks = &job.offer.get_blocks();
    emit_event("prefill_start", job);
    return true;
  }

  /// Starts the consumer's stall clock even if the data connection delivers nothing.
  void announce_first_block(Job& job) {
    if (std::exchange(job.has_announced_first_block, true)) return;
    proto::PrefillReply reply;
    reply.mutable_first_block();
    send_reply(job, reply);
  }

  void finish_job(JobIndex job_index, const std::shared_ptr<Job>& job) {
    pipeline_.submit_kernel([job] { job->offer.publish(job->submitted_bytes); },
                            [this, job_index, job] {
                              finishing_jobs_.erase(job_index);
                              announce_first_block(*job);
                              emit_event("prefill_end", *job);
                            });
    finishing_jobs_.emplace(job_index, job);
    remove_job(job_index);
  }

  void emit_event(std::string_view name, const Job& job) const {
    const Ticket& ticket = job.offer.get_ticket();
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
  /// The jobs that have slices left to submit.
  std::map<JobIndex, std::shared_ptr<Job>> jobs_;
  /// The jobs whose last slice is on the device.
  std::map<JobIndex, std::shared_ptr<Job>> finishing_jobs_;
  JobIndex last_job_index_ = 0;
  std::size_t backlog_bytes_ = 0;
  DrainState drain_;
  ProgressWatchdog watchdog_;
  PrefillPipeline pipeline_;
  net::Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Role> create_prefill_rank(Runtime& runtime, std::unique_ptr<ComputeDevice> device,
                                          BlockPool& pool, PrefillRankOptions options) {
  return std::make_unique<PrefillRank>(runtime, std::move(device), pool, std::move(options));
}

}  // namespace kvhandoff::serving
