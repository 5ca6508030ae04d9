#include "backends/fake/rank_worker.h"

#include <stdexcept>

#include "serving/gauges.h"

namespace kvhandoff::model {
namespace {

/// Delivered blocks return to the pool without a notification.
constexpr Duration kAllocationRetryDelay = std::chrono::milliseconds(5);

SourceOptions create_source_options(const PrefillRankOptions& options,
                                    std::string service_address) {
  const EngineOptions& engine = options.engine;
  const bool is_baseline = engine.failure_scope == FailureScope::kConnection;
  return {.listen_address = options.data_address,
          .advertised_host = engine.advertised_host,
          .domain = options.domain,
          .rank = options.rank,
          .rank_count = options.rank_count,
          .service_address = std::move(service_address),
          .trackers = engine.trackers,
          .secret = engine.secret,
          .fingerprint = engine.model.get_fingerprint(),
          .consumer_timeout = is_baseline ? defaults::kLoadTimeout : defaults::kConsumerTimeout,
          .recycle_delivered_blocks = true,
          .on_event = engine.on_event};
}

proto::RankReport create_report(agent::RequestId request_id) {
  proto::RankReport report;
  report.set_request_id(request_id);
  return report;
}

}  // namespace

RankWorker::RankWorker(Runtime& runtime, std::unique_ptr<ComputeDevice> device, BlockPool& pool,
                       const PrefillRankOptions& options, std::string service_address,
                       ReportHandler on_report)
    : runtime_(runtime),
      pool_(pool),
      options_(options),
      on_report_(std::move(on_report)),
      source_(runtime, create_source_options(options, std::move(service_address))),
      device_(std::move(device)),
      allocation_timer_(runtime.create_timer()) {}

std::vector<serving::Gauge> RankWorker::get_gauges() const {
  std::vector<serving::Gauge> gauges = serving::get_pool_gauges(pool_);
  gauges.push_back(serving::create_open_requests_gauge(std::ranges::count_if(
      jobs_, [](const auto& entry) { return entry.second.output != nullptr; })));
  gauges.push_back(serving::create_gauge("open_offers", "Offers that are not released.",
                                         source_.get_offer_count()));
  return gauges;
}

void RankWorker::run_command(const proto::RankCommand& command) {
  const auto& tokens = command.prompt_part().tokens();
  prompt_parts_.insert(prompt_parts_.end(), tokens.begin(), tokens.end());
  if (command.has_start()) add_job(command.request_id(), command.start());
  if (command.has_cancel()) cancel_job(command.request_id());
  if (command.has_step()) waiting_steps_.push_back(command);
  submit_steps();
}

void RankWorker::add_job(agent::RequestId request_id, const proto::RankCommand::Start& start) {
  const ModelOptions& model = options_.engine.model;
  std::vector<Token> prompt = std::exchange(prompt_parts_, {});
  prompt.insert(prompt.end(), start.prompt().begin(), start.prompt().end());
  const Stripe stripe{start.stripe_index(), start.stripe_count()};
  Ticket ticket = Ticket::from_bytes(start.ticket());
  if (jobs_.contains(request_id) ||
      ticket.layout != model.get_layout(prompt.size()).get_stripe(stripe.index, stripe.count)) {
    throw std::invalid_argument("a request repeats an id, or its ticket has another layout");
  }
  // The source runs callbacks while it is destroyed, after the members below it are gone.
  OfferCallbacks callbacks;
  callbacks.on_cancelled = lifetime_.guard([this, request_id] {
    cancel_job(request_id);
    proto::RankReport report = create_report(request_id);
    report.mutable_cancelled();
    on_report_(report);
  });
  callbacks.on_released = [this, request_id, observer = lifetime_.observe()](bool is_delivered) {
    if (observer.expired()) return;
    jobs_.erase(request_id);
    proto::RankReport report = create_report(request_id);
    report.mutable_released()->set_is_delivered(is_delivered);
    on_report_(report);
  };
  auto output = std::make_shared<Output>(Output{
      StateWriter(model, prompt, stripe), source_.create_offer(ticket, std::move(callbacks))});
  jobs_.emplace(request_id, Job{std::move(ticket), std::move(output)});
}

void RankWorker::cancel_job(agent::RequestId request_id) {
  const auto entry = jobs_.find(request_id);
  if (entry == jobs_.end()) return;
  entry->second.output.reset();
  // `cancel_offer` runs the callbacks inline.
  runtime_.post(
      lifetime_.guard([this, ticket = entry->second.ticket] { source_.cancel_offer(ticket); }));
}

void RankWorker::cancel_jobs() {
  prompt_parts_ = {};
  for (const auto& [request_id, job] : jobs_) {
    cancel_job(request_id);
  }
}

bool RankWorker::try_allocate(agent::RequestId request_id) {
  const auto entry = jobs_.find(request_id);
  if (entry == jobs_.end() || !entry->second.output || entry->second.has_blocks) return true;
  Job& job = entry->second;
  std::optional<BlockList> blocks = pool_.reserve(job.ticket.layout.total_bytes);
  if (!blocks) return false;
  job.output->offer.attach(std::move(*blocks));
  job.has_blocks = true;
  return true;
}

void RankWorker::submit_steps() {
  for (; !waiting_steps_.empty(); waiting_steps_.pop_front()) {
    const proto::RankCommand& command = waiting_steps_.front();
    if (!try_allocate(command.request_id())) {
      return allocation_timer_->start(kAllocationRetryDelay, [this] { submit_steps(); });
    }
    submit_step(command.request_id(), command.step());
  }
}

void RankWorker::submit_step(agent::RequestId request_id, const proto::RankCommand::Step& step) {
  const auto entry = jobs_.find(request_id);
  const std::shared_ptr<Output> output = entry == jobs_.end() ? nullptr : entry->second.output;
  const std::size_t end = step.end_token();
  const bool is_last = output && end >= output->writer.get_token_count();
  if (is_last) entry->second.output.reset();
  queued_steps_.push_back(step.begin_token() == 0 ? output : nullptr);
  if (queued_steps_.size() == 1) report_step_start();
  source_.set_pending_work(true);

  Task write_bytes = [output, begin = step.begin_token(), end] {
    if (!output) return;
    output->writer.write_tokens(
        begin, end, output->offer.get_blocks(),
        {.on_written = std::bind_front(&Offer::compute_checksums, &output->offer)});
  };
  Task publish_bytes = [output, end] {
    if (output) output->offer.publish(output->writer.get_byte_count(end));
  };
  Task finish_step = [this, output, is_last, step_index = step.index()] {
    source_.report_progress();
    queued_steps_.pop_front();
    source_.set_pending_work(!queued_steps_.empty());
    if (is_last) emit_event("prefill_end", output->offer.get_ticket());
    if (!queued_steps_.empty()) report_step_start();
    proto::RankReport report;
    report.set_finished_step_index(step_index);
    on_report_(report);
  };
  // The bytes are published only when their cost has been paid.
  device_->submit(Duration(step.device_ns()), std::move(write_bytes), {});
  device_->submit({}, std::move(publish_bytes), std::move(finish_step));
}

void RankWorker::report_step_start() const {
  if (queued_steps_.front()) emit_event("prefill_start", queued_steps_.front()->offer.get_ticket());
}

void RankWorker::emit_event(std::string_view name, const Ticket& ticket) const {
  options_.engine.on_event({.name = name,
                            .time = runtime_.get_time(),
                            .request_id = ticket.request_id,
                            .attempt = ticket.attempt,
                            .domain = ticket.domain,
                            .rank = options_.rank});
}

}  // namespace kvhandoff::model
