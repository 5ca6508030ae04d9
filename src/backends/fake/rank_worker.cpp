#include "backends/fake/rank_worker.h"

#include <stdexcept>

#include "serving/gauges.h"

namespace kvhandoff::model {
namespace {

/// Delivered blocks return to the pool without a notification.
constexpr Duration kAllocationRetryDelay = std::chrono::milliseconds(5);

SourceOptions create_rank_source_options(const PrefillRankOptions& options,
                                         std::string service_address) {
  SourceOptions result =
      create_source_options(options.engine, options.data_address, options.domain);
  result.rank = options.rank;
  result.rank_count = options.rank_count;
  result.service_address = std::move(service_address);
  return result;
}

/// Throws std::invalid_argument unless each block of the result is one of `state`.
StatePart decode_part(const proto::RankCommand::Start::Part& message, const BlockLayout& state) {
  StatePart part{{message.first_block_index(), message.stride()},
                 Ticket::from_bytes(message.ticket())};
  const BlockLayout& layout = part.ticket.layout;
  if (layout.block_bytes != state.block_bytes ||
      part.stripe.first_block_index >= state.get_block_count() ||
      part.stripe.get_block_index(layout.get_block_count() - 1) >= state.get_block_count()) {
    throw std::invalid_argument("a part has a block that is not in the state of its prompt");
  }
  return part;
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
      source_(runtime, create_rank_source_options(options, std::move(service_address))),
      history_sender_(runtime, source_, /*has_prefill_offers=*/true, pool,
                      [this](agent::OfferId offer_id, bool is_delivered) {
                        proto::RankReport report = create_report(offer_id);
                        report.mutable_history_released()->set_is_delivered(is_delivered);
                        on_report_(report);
                      }),
      device_(std::move(device)),
      allocation_timer_(runtime.create_timer()) {
  if (options.engine.transfers_history()) {
    history_receiver_.emplace(runtime, pool, options.engine, on_report_);
  }
}

std::vector<serving::Gauge> RankWorker::get_gauges() const {
  std::vector<serving::Gauge> gauges = serving::get_pool_gauges(pool_);
  gauges.push_back(serving::create_open_requests_gauge(std::ranges::count_if(
      jobs_, [](const auto& entry) { return entry.second.output != nullptr; })));
  gauges.push_back(serving::create_open_offers_gauge(source_.get_offer_count()));
  return gauges;
}

void RankWorker::run_command(const proto::RankCommand& command) {
  const auto& tokens =
      command.has_start() ? command.start().prompt() : command.prompt_part().tokens();
  prompt_parts_.insert(prompt_parts_.end(), tokens.begin(), tokens.end());
  const agent::RequestId request_id = command.request_id();
  if (command.has_start()) {
    start_transfer(request_id, command.start(), std::exchange(prompt_parts_, {}));
  }
  if (command.has_cancel()) {
    cancel_job(request_id);
    history_sender_.cancel_offer(request_id);
  }
  if (history_receiver_ && (command.has_cancel() || command.has_cancel_load())) {
    const agent::FallbackCause cause = agent::decode_cause(command.cancel_load());
    const auto* reason = command.has_cancel() ? nullptr : std::get_if<FallbackReason>(&cause);
    history_receiver_->cancel_load(request_id, reason ? *reason : FallbackReason::kCancelled);
  }
  if (command.has_keep_alive()) source_.report_progress();
  if (command.has_step()) waiting_steps_.push_back(command);
  submit_steps();
}

void RankWorker::start_transfer(agent::RequestId request_id, const proto::RankCommand::Start& start,
                                std::span<const Token> prompt) {
  using Start = proto::RankCommand::Start;
  const ModelOptions& model = options_.engine.model;
  std::vector<StatePart> parts;
  for (const Start::Part& part : start.parts()) {
    parts.push_back(decode_part(part, model.get_layout(prompt.size())));
  }
  if (start.kind() == Start::HISTORY_OFFER) {
    history_sender_.start_offer(request_id, parts, {{model, prompt}, start.deviation()});
  } else if (start.kind() == Start::HISTORY_LOAD && parts.size() == 1 && history_receiver_) {
    history_receiver_->start_load(request_id, parts.front(), {model, prompt});
  } else if (start.kind() == Start::HANDOFF && parts.size() == 1 && !jobs_.contains(request_id) &&
             start.first_token() < prompt.size()) {
    const auto& [stripe, ticket] = parts.front();
    add_job(request_id, {model, prompt, start.first_token(), stripe, ticket.layout}, ticket);
  } else {
    throw std::invalid_argument("a transfer repeats an id, or has a bad kind or range");
  }
}

void RankWorker::add_job(agent::RequestId request_id, StateWriter writer, const Ticket& ticket) {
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
  auto output = std::make_shared<Output>(
      Output{std::move(writer), source_.create_offer(ticket, std::move(callbacks))});
  jobs_.emplace(request_id, Job{ticket, std::move(output)});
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
  history_sender_.cancel_offers();
  if (history_receiver_) history_receiver_->cancel_loads();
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
  const bool is_first = output && step.begin_token() <= output->writer.get_first_token() &&
                        end > output->writer.get_first_token();
  queued_steps_.push_back(is_first ? output : nullptr);
  if (queued_steps_.size() == 1) report_step_start();
  source_.set_pending_work(true);

  Task write_bytes = [output, begin = step.begin_token(), end, deviation = step.deviation()] {
    if (!output) return;
    output->writer.write_tokens(begin, end, output->offer.get_blocks(), deviation,
                                [&](std::size_t count) { output->offer.compute_checksums(count); });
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
