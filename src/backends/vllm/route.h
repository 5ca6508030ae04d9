// The choice of a request's instances, and its entries in the policy while it uses them.
#pragma once

#include <optional>

#include "backends/vllm/cost_model.h"
#include "backends/vllm/engine_fleet.h"

namespace kvhandoff::vllm {

struct RouteDemand {
  std::size_t token_count = 0;
  bool is_transferable = false;
  TimePoint first_token_deadline;
  /// Decode instances that have failed the request.
  std::span<const std::string> excluded_decode_engines;
};

struct Route {
  /// Null for local prefill.
  std::shared_ptr<PrefillEngine> prefill_engine;
  policy::Placement placement;
  std::shared_ptr<DecodeEngine> decode_engine;
  std::size_t token_count = 0;
  policy::Forecast forecast;
  /// Whether `forecast` rests on measurements. If not, lateness against it is no evidence.
  bool is_measured = false;
  policy::Reservation reservation;
  /// Whether the decode instance would meet its deadlines after the loss of any one prefill host.
  bool is_reservable = false;
};

class RoutePlanner {
 public:
  explicit RoutePlanner(EngineFleet& fleet) : fleet_(fleet) {}

  /// Returns nothing if no decode instance is available. It reserves nothing.
  [[nodiscard]] std::optional<Route> select_route(TimePoint now, const RouteDemand& demand);
  [[nodiscard]] const CostModel& get_cost_model() const { return costs_; }

 private:
  friend class Assignment;

  [[nodiscard]] bool select_decode_engine(TimePoint now, const RouteDemand& demand, Route& route);
  [[nodiscard]] policy::WorkerDemand get_worker_demand(TimePoint now, const Route& route) const;

  EngineFleet& fleet_;
  CostModel costs_;
};

/// Counts one attempt on the instances of its route, and feeds its times back to the planner.
class Assignment {
 public:
  /// `route` has just been selected.
  Assignment(Runtime& runtime, RoutePlanner& planner, Route route);
  ~Assignment();
  Assignment(const Assignment&) = delete;
  Assignment& operator=(const Assignment&) = delete;

  [[nodiscard]] const Route& get_route() const { return route_; }
  /// How long the decode instance would need for the first token if it started local prefill now.
  [[nodiscard]] Duration estimate_fallback_time() const;
  /// When to stop waiting for a prefill instance that seems healthy. That is when it is later than
  /// its worst prediction by as much as a fallback would take.
  [[nodiscard]] TimePoint get_slow_time() const;
  /// The last moment at which a fallback still meets the deadline.
  [[nodiscard]] TimePoint get_last_fallback_time() const;

  /// The prefill instance replied. `computed_fraction` of the prompt was not a prefix hit.
  void record_prefill(double computed_fraction);
  /// Ends the wait for the prefill instance. `is_slow` says that it still worked on the request.
  void record_fallback(policy::HandoffOutcome outcome, bool is_slow);
  /// `is_observed` is false if the first token is only assumed to exist by now.
  void record_first_token(bool is_observed);
  /// Takes the decode instance's report of whether it used the prefill instance's state.
  void record_transfer(bool has_succeeded);

 private:
  void finish_handoff(policy::HandoffOutcome outcome);
  [[nodiscard]] Duration get_prefill_time() const;

  Runtime& runtime_;
  RoutePlanner& planner_;
  Route route_;
  TimePoint start_time_;
  policy::WorkerSelector::AssignmentId assignment_id_;
  /// Set until the outcome of the transfer is known.
  std::optional<policy::HandoffId> handoff_id_;
  bool is_reserved_;
  /// When local prefill was predicted to start. Empty unless it is in progress.
  std::optional<TimePoint> local_start_time_;
};

}  // namespace kvhandoff::vllm
