#pragma once

#include <map>
#include <optional>

#include "backends/fake/compute_log.h"
#include "backends/fake/fake_model.h"
#include "backends/fake/prefix_cache.h"
#include "kvhandoff/agent/agent.h"

namespace kvhandoff::model {

/// Cuts prompts into steps, in the order that the agent states, and keeps a few steps queued so
/// that the device never idles.
class PrefillScheduler {
 public:
  class Executor {
   public:
    virtual ~Executor() = default;
    /// Returns whether the request has its blocks now.
    [[nodiscard]] virtual bool try_allocate(agent::RequestId request_id) = 0;
    /// Each rank spends `device_time` on `chunk`. `on_done` runs in the order of the calls, never
    /// inline and never after the scheduler's destruction.
    virtual void submit_step(const agent::PrefillChunk& chunk, Duration device_time,
                             Task on_done) = 0;
    /// The request's last step has ended.
    virtual void finish_prefill(agent::RequestId request_id) = 0;
  };

  /// `rank_count` ranks share the work of each step.
  PrefillScheduler(Runtime& runtime, const ModelOptions& model, std::size_t rank_count,
                   agent::Agent& agent, PrefixCache& cache, Executor& executor);

  struct Prompt {
    std::size_t token_count = 0;
    /// These cost no device time, nor do further ones that are cached when the first step starts.
    std::size_t cached_tokens = 0;
    /// The first step starts here, because the state of these cached tokens need not be copied.
    std::size_t first_token = 0;
    /// Empty for a batch.
    PageKeys keys;
  };

  void add_request(agent::RequestId request_id, Prompt prompt, ComputeLog log);
  /// Its queued steps still run, and its computed pages stay cached. Ignores an unknown request.
  void remove_request(agent::RequestId request_id);

 private:
  struct Job : Prompt {
    /// The queued steps share it, because they outlast a removed request.
    std::shared_ptr<ComputeLog> log;
    std::size_t submitted_tokens = first_token;
  };

  void submit_steps();
  [[nodiscard]] std::optional<agent::RequestId> select_request();
  void submit_step(agent::RequestId request_id);

  Runtime& runtime_;
  ModelOptions model_;
  std::size_t rank_count_;
  std::size_t max_step_tokens_;
  /// The limit for a step that writes the state of cached tokens.
  std::size_t max_copy_tokens_;
  agent::Agent& agent_;
  PrefixCache& cache_;
  Executor& executor_;
  std::map<agent::RequestId, Job> jobs_;
  std::size_t queued_step_count_ = 0;
  /// When the oldest queued step got the device.
  TimePoint step_start_;
  std::unique_ptr<Timer> allocation_timer_;
};

}  // namespace kvhandoff::model
