#include "backends/fake/history_receiver.h"

namespace kvhandoff::model {

HistoryReceiver::HistoryReceiver(Runtime& runtime, BlockPool& pool, const EngineOptions& options,
                                 ReportHandler on_report)
    : runtime_(runtime),
      pool_(pool),
      on_report_(std::move(on_report)),
      fleet_watcher_(runtime, {.trackers = options.trackers,
                               .secret = options.secret,
                               .fingerprint = options.model.get_fingerprint(),
                               .advertisement = std::nullopt,
                               .watches_decode_pods = true,
                               .on_event = options.on_event}),
      loader_(runtime, {.fleet_watcher = &fleet_watcher_,
                        .secret = options.secret,
                        .fingerprint = options.model.get_fingerprint(),
                        // A decode worker shares no verdict with its host.
                        .failure_scope = options.failure_scope == FailureScope::kHost
                                             ? FailureScope::kPod
                                             : options.failure_scope,
                        .silence_timeout = options.silence_timeout,
                        .receive_runtimes = {},
                        .on_event = options.on_event}),
      // The loader updates the progress in the same wake-up, and has to run first.
      progress_timer_(runtime, kLoadReportInterval,
                      [this] { runtime_.post(lifetime_.guard([this] { report_progress(); })); }),
      copy_engine_(runtime) {}

void HistoryReceiver::start_load(agent::RequestId request_id, const StatePart& part,
                                 KvGenerator generator) {
  std::optional<BlockList> blocks = pool_.reserve(part.ticket.layout.total_bytes);
  if (!blocks || loads_.contains(request_id)) {
    return runtime_.post(lifetime_.guard(
        [this, request_id] { report_failure(request_id, agent::SkipReason::kNotTransferable); }));
  }
  loads_[request_id] = loader_.start_load(
      part.ticket, std::move(*blocks),
      {.recompute_time = std::nullopt, .content_digest = part.ticket.content_digest},
      [this, request_id, stripe = part.stripe, generator = std::move(generator),
       observer = lifetime_.observe()](LoadResult result) mutable {
        if (observer.expired()) return;
        loads_.erase(request_id);
        if (loads_.empty()) progress_timer_.stop();
        if (result.fallback_reason) {
          result.blocks = {};
          return report_failure(request_id, *result.fallback_reason);
        }
        read_blocks(request_id, stripe, std::move(generator), std::move(result.blocks));
      });
  progress_timer_.start();
}

void HistoryReceiver::cancel_load(agent::RequestId request_id, FallbackReason reason) {
  const auto load = loads_.find(request_id);
  if (load != loads_.end()) loader_.cancel_load(load->second, reason);
}

void HistoryReceiver::cancel_loads() {
  for (const auto& [request_id, load_id] : loads_) loader_.cancel_load(load_id);
}

void HistoryReceiver::report_progress() {
  for (const auto& [request_id, load_id] : loads_) {
    const std::optional<LoadProgress> progress = loader_.get_progress(load_id);
    if (!progress) continue;
    proto::RankReport report;
    report.set_request_id(request_id);
    proto::RankReport::Loading& loading = *report.mutable_loading();
    loading.set_received_bytes(progress->received_bytes);
    loading.set_published_bytes(progress->published_bytes);
    loading.set_total_bytes(progress->total_bytes);
    loading.set_silence_ns(progress->silence.count());
    if (progress->remaining_time) loading.set_remaining_ns(progress->remaining_time->count());
    on_report_(report);
  }
}

// The deviation decides nothing. It only enters the state that is computed from these blocks.
void HistoryReceiver::read_blocks(agent::RequestId request_id, Stripe stripe, KvGenerator generator,
                                  BlockList blocks) {
  const BlockLayout layout = blocks.get_layout();
  copy_engine_.start_copy(layout, [=, this, generator = std::move(generator), deviation = Digest{0},
                                   input = std::make_shared<BlockList>(std::move(blocks))](
                                      std::size_t begin, std::size_t end) mutable {
    for (std::size_t index = begin; index < end; ++index) {
      deviation +=
          generator.compute_deviation(stripe.get_block_index(index), input->get_block(index));
    }
    if (end < layout.get_block_count()) return true;
    input.reset();
    proto::RankReport report;
    report.set_request_id(request_id);
    report.mutable_loaded()->set_deviation(deviation);
    on_report_(report);
    return true;
  });
}

void HistoryReceiver::report_failure(agent::RequestId request_id,
                                     const agent::FallbackCause& failure) {
  proto::RankReport report;
  report.set_request_id(request_id);
  report.mutable_loaded()->set_failure(agent::encode_cause(failure));
  on_report_(report);
}

}  // namespace kvhandoff::model
