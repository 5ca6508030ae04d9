#include "backends/fake/prefill_scheduler.h"

#include <algorithm>
#include <utility>

namespace kvhandoff::model {
namespace {

/// Each step wakes the sender and the receiver, and the last one's transfer adds to the TTFT. See
/// journal/turn-cost.md.
constexpr std::size_t kMaxStepBytes = std::size_t{4} << 20;
constexpr Duration kMaxStepTime = std::chrono::milliseconds(5);
constexpr std::size_t kMaxQueuedShortStepCount = 4;
/// As with vLLM's asynchronous scheduling: the running step and the next one.
constexpr std::size_t kMaxQueuedLongStepCount = 2;

std::size_t get_max_copy_tokens(const ModelOptions& model, std::size_t rank_count) {
  return std::max<std::size_t>(kMaxStepBytes / model.kv_bytes_per_token, 1) * rank_count;
}

std::size_t get_max_step_tokens(const ModelOptions& model, std::size_t rank_count) {
  if (model.prefill_step_tokens > 0) return model.prefill_step_tokens;
  const auto token_count = static_cast<std::size_t>(kMaxStepTime / model.get_token_time());
  return std::clamp(token_count * rank_count, rank_count, get_max_copy_tokens(model, rank_count));
}

}  // namespace

PrefillScheduler::PrefillScheduler(Runtime& runtime, const ModelOptions& model,
                                   std::size_t rank_count, agent::Agent& agent, PrefixCache& cache,
                                   Executor& executor)
    : runtime_(runtime),
      model_(model),
      rank_count_(rank_count),
      max_step_tokens_(get_max_step_tokens(model, rank_count)),
      max_copy_tokens_(model.prefill_step_tokens > 0 ? get_max_copy_tokens(model, rank_count)
                                                     : max_step_tokens_),
      agent_(agent),
      cache_(cache),
      executor_(executor),
      allocation_timer_(runtime.create_timer()) {}

void PrefillScheduler::add_request(agent::RequestId request_id, Prompt prompt, ComputeLog log) {
  cache_.add_prefix(prompt.keys, prompt.cached_tokens);
  jobs_.emplace(request_id, Job{std::move(prompt), std::make_shared<ComputeLog>(std::move(log))});
  submit_steps();
}

void PrefillScheduler::remove_request(agent::RequestId request_id) {
  if (const auto entry = jobs_.extract(request_id)) {
    cache_.add_prefix(entry.mapped().keys, entry.mapped().submitted_tokens);
    entry.mapped().log->close();
  }
}

void PrefillScheduler::submit_steps() {
  const std::size_t max_step_count =
      model_.prefill_step_tokens > 0 ? kMaxQueuedLongStepCount : kMaxQueuedShortStepCount;
  while (queued_step_count_ < max_step_count) {
    const std::optional<agent::RequestId> request_id = select_request();
    if (!request_id) return;
    submit_step(*request_id);
  }
}

std::optional<agent::RequestId> PrefillScheduler::select_request() {
  // The first request nearly always runs, and the whole order may be long.
  for (const std::size_t max_count : {std::size_t{1}, SIZE_MAX}) {
    bool is_pool_full = false;
    for (const agent::RequestId request_id : agent_.get_prefill_order(max_count)) {
      const auto entry = jobs_.find(request_id);
      if (entry == jobs_.end()) continue;
      const Job& job = entry->second;
      if (job.submitted_tokens == job.token_count) continue;
      if (job.submitted_tokens > job.first_token) return request_id;
      // Only requests that have their blocks overtake one that waits for blocks.
      if (is_pool_full) continue;
      if (executor_.try_allocate(request_id)) return request_id;
      is_pool_full = true;
      // Delivered blocks return to the pool without a notification.
      allocation_timer_->start(kMaxStepTime, [this] { submit_steps(); });
    }
  }
  return std::nullopt;
}

// The bytes of a cached prefix are generated too, without the cost of prefill. That stands for a
// copy from the cache, so the agent does not measure it.
void PrefillScheduler::submit_step(agent::RequestId request_id) {
  Job& job = jobs_.at(request_id);
  const std::size_t begin = job.submitted_tokens;
  if (begin == job.first_token)
    job.cached_tokens = std::max(job.cached_tokens, cache_.count_cached_tokens(job.keys));
  const bool is_cached = begin < job.cached_tokens;
  const std::size_t end = is_cached ? std::min(begin + max_copy_tokens_, job.cached_tokens)
                                    : std::min(begin + max_step_tokens_, job.token_count);
  job.submitted_tokens = end;
  // A submitted step always runs. Its bytes can be delivered, and the request closed, before its
  // end is reported.
  if (end == job.token_count) cache_.add_prefix(std::exchange(job.keys, {}));
  job.log->add_step();
  if (end == job.token_count) job.log->close();
  const agent::PrefillChunk chunk{request_id, begin, end};
  if (!is_cached) agent_.start_prefill_step({&chunk, 1});
  if (queued_step_count_++ == 0) step_start_ = runtime_.get_time();
  const std::size_t charged_bytes = is_cached ? 0 : (end - begin) * model_.kv_bytes_per_token;
  executor_.submit_step(
      chunk, model_.get_prefill_time(charged_bytes) / rank_count_,
      [this, request_id, is_cached, log = job.log, token_count = end - begin,
       is_last = end == job.token_count] {
        --queued_step_count_;
        const TimePoint now = runtime_.get_time();
        log->finish_step(std::exchange(step_start_, now), now, is_cached ? 0 : token_count);
        is_cached ? agent_.record_cached_chunk(request_id) : agent_.finish_prefill_step();
        if (is_last && jobs_.erase(request_id) > 0) {
          executor_.finish_prefill(request_id);
        }
        submit_steps();
      });
}

}  // namespace kvhandoff::model
