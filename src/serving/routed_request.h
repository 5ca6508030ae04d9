#pragma once

#include <memory>
#include <set>
#include <unordered_map>

#include "serving/generation.h"
#include "serving/handoff_limit.h"
#include "serving/rank_placement.h"
#include "serving/worker_pool.h"

namespace kvhandoff::serving {

class RoutedRequest;

/// What all the requests of one gateway share.
struct RoutingContext {
  Runtime& runtime;
  const DispatcherOptions& options;
  RankPlacement& placement;
  WorkerPool& workers;
  QueueGate queue_gate;
  ContentionLimit contention_limit;
  HandoffLimit handoff_limit;
  /// Each request's current attempt, by stream id. A frame with any other id is dropped.
  std::unordered_map<std::uint64_t, RoutedRequest*> streams;
  std::uint64_t last_stream_id = 0;
  std::size_t open_request_count = 0;
  /// The requests that have no first token yet.
  std::size_t waiting_request_count = 0;
};

/// One request at its gateway, which owns exactly-once delivery: it tries decode workers until one
/// accepts, passes on each token index once, and dispatches again if that worker is lost.
///
/// Each `handle_` function may call the observer last, which may destroy the request.
class RoutedRequest final : public Generation {
 public:
  RoutedRequest(RoutingContext& context, GenerationRequest request, GenerationObserver& observer);
  ~RoutedRequest() override;

  /// `is_spread_refusal` means that the worker would accept it without `requires_spread`.
  void handle_refusal(bool is_spread_refusal);
  /// `is_stall` means that a rank reported a stall.
  void handle_fallback(bool is_stall);
  void handle_first_token(bool used_transfer, model::Token token);
  void handle_token(std::uint32_t token_index, model::Token token);
  void handle_worker_loss();

 private:
  void start();
  /// Chooses ranks, then tries workers. Every attempt of one round keeps those ranks.
  void start_round();
  /// Returns false if the fleet is overloaded.
  [[nodiscard]] bool assign_ranks();
  /// Returns false if the devices of `assignment_` would slow a request past its deadline.
  [[nodiscard]] bool claim_devices();
  void release_devices();
  void try_next_worker();
  void dispatch_to(WorkerClient& worker, bool requires_spread);
  void handle_exhausted_round();
  void start_handoff_tracking();
  void stop_handoff_tracking(bool has_first_token);
  void stop_waiting();
  void set_exposure(std::optional<std::string> host);
  void end_attempt(bool cancels_stream);
  void fail(GenerationError::Kind kind, std::string message);
  void finish(std::string_view reason);
  [[nodiscard]] Duration get_remaining_decode_time() const;
  [[nodiscard]] Event create_event(std::string_view name) const;

  RoutingContext& context_;
  GenerationRequest request_;
  GenerationObserver& observer_;
  BlockLayout layout_;
  Duration prefill_time_;
  TimePoint deadline_;
  std::uint32_t next_token_index_;
  std::string first_pod_;
  /// A worker has, or may have, admitted the request. It can no longer be refused.
  bool is_accepted_ = false;
  /// No worker could finish in time, so only the next token is still due by the deadline.
  bool is_overdue_ = false;
  /// It is counted in `waiting_request_count`.
  bool is_waiting_ = true;
  bool is_finished_ = false;

  proto::Dispatch::Assignment assignment_;
  std::optional<DeviceClaim> device_claim_;
  std::set<ConsumerInfo> tried_workers_;
  std::vector<ConsumerInfo> spread_refusing_workers_;
  std::size_t try_count_ = 0;

  std::uint32_t attempt_ = 0;
  /// Null between attempts.
  WorkerClient* worker_ = nullptr;
  std::uint64_t stream_id_ = 0;
  /// The key under which `worker_` counts this request's prefill time, until the first token.
  std::optional<std::string> exposed_host_;
  /// Set while the attempt waits for a handoff, or for local prefill after a stall.
  std::optional<HandoffLimit::Handle> handoff_handle_;

  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<Timer> deadline_timer_;
  net::Lifetime lifetime_;
};

}  // namespace kvhandoff::serving
