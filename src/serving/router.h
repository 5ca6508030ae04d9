#pragma once

#include <memory>
#include <optional>
#include <span>
#include <unordered_map>

#include "kvhandoff/policy/admission_controller.h"
#include "kvhandoff/policy/rank_selector.h"
#include "kvhandoff/policy/worker_selector.h"
#include "serving/worker_pool.h"

namespace kvhandoff::serving {

class RoutedRequest;

/// Where one request would go now.
struct Route {
  /// Empty for local prefill.
  std::optional<policy::Placement> placement;
  policy::WorkerDemand demand;
  std::string worker_address;
  policy::Forecast forecast;
  /// It is local prefill in place of ranks that are lost.
  bool replaces_lost_ranks = false;
};

/// What all the requests of one gateway share: the policies, and the connections to the workers.
class Router {
 public:
  /// `has_quorum` says whether a majority of the trackers answers.
  Router(Runtime& router_runtime, const DispatcherOptions& router_options,
         std::function<bool()> has_quorum);

  /// Returns nothing if no worker could hold the state. It reserves nothing.
  [[nodiscard]] std::optional<Route> select_route(const BlockLayout& layout, Duration prefill_time,
                                                  bool is_local_only);
  [[nodiscard]] bool is_baseline() const {
    return options.fleet.failure_scope == FailureScope::kConnection;
  }
  /// Tries the held requests within `delay`, and from then on until none is left.
  void schedule_held_requests(Duration delay);

  Runtime& runtime;
  const DispatcherOptions& options;
  const ModelProfile model;
  policy::AdmissionController admission;
  policy::RankSelector rank_selector;
  policy::WorkerSelector worker_selector;
  WorkerPool workers;
  std::unordered_map<policy::AdmissionController::RequestId, RoutedRequest*> held_requests;
  /// Each request's current attempt, by stream id. A frame with any other id is dropped.
  std::unordered_map<std::uint64_t, RoutedRequest*> streams;
  std::uint64_t last_stream_id = 0;
  std::size_t open_request_count = 0;
  /// The requests that have a route and wait for a first token, and those of them whose route
  /// `replaces_lost_ranks`.
  std::size_t routed_count = 0;
  std::size_t replacement_count = 0;

 private:
  void start_held_requests();
  void handle_message(const proto::WorkerMessage& message);
  void handle_worker_loss(WorkerClient& worker, const std::string& description);

  std::unique_ptr<Timer> held_timer_;
  TimePoint held_timer_time_ = TimePoint::max();
};

}  // namespace kvhandoff::serving
