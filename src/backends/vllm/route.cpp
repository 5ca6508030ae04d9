#include "backends/vllm/route.h"

#include "library/assertion.h"

namespace kvhandoff::vllm {
namespace {

using policy::HandoffOutcome;

/// How many decode instances are tried for a reservation.
constexpr std::size_t kMaxCandidateCount = 4;
/// A prefill instance is never slow by less than this, which covers a step of other requests.
constexpr Duration kMinLateness = std::chrono::milliseconds(500);

Duration scale_time(Duration time, double factor) {
  return std::chrono::duration_cast<Duration>(time * factor);
}

}  // namespace

std::optional<Route> RoutePlanner::select_route(TimePoint now, const RouteDemand& demand) {
  const Duration prefill_time = costs_.estimate_prefill_time(now, demand.token_count);
  const policy::Reservation local_reservation{
      .prefill_time = scale_time(costs_.estimate_local_time(now, demand.token_count),
                                 costs_.get_margin_factor(now, demand.token_count)),
      .deadline = demand.first_token_deadline};
  const auto placement = demand.is_transferable
                             ? fleet_.get_rank_selector().select_ranks(now, prefill_time, 1)
                             : std::nullopt;
  if (placement) {
    Route route{.prefill_engine = fleet_.get_prefill_engine(placement->domain.pod),
                .placement = *placement,
                .token_count = demand.token_count,
                .forecast = {placement->queue_wait, prefill_time},
                .is_measured = costs_.is_measured(demand.token_count),
                .reservation = local_reservation};
    route.reservation.host = placement->domain.host;
    route.reservation.expected_end = now + placement->queue_wait + prefill_time;
    if (select_decode_engine(now, demand, route) &&
        route.decode_engine->schedule.has_time_for_handoff(route.reservation)) {
      return route;
    }
  }
  Route route{.token_count = demand.token_count,
              .is_measured = costs_.is_measured(demand.token_count),
              .reservation = local_reservation};
  route.reservation.expected_end = now + local_reservation.prefill_time;
  if (!select_decode_engine(now, demand, route)) return std::nullopt;
  return route;
}

bool RoutePlanner::select_decode_engine(TimePoint now, const RouteDemand& demand, Route& route) {
  const policy::WorkerDemand worker_demand = get_worker_demand(now, route);
  std::vector<std::string> excluded(demand.excluded_decode_engines.begin(),
                                    demand.excluded_decode_engines.end());
  for (std::size_t count = 0; count < kMaxCandidateCount && !route.is_reservable;) {
    const auto choice = fleet_.get_worker_selector().select_worker(now, worker_demand, excluded);
    if (!choice) break;
    excluded.push_back(choice->worker);
    std::shared_ptr<DecodeEngine> engine = fleet_.get_decode_engine(choice->worker);
    // During an upgrade the fleet has two fingerprints, and no state can pass between them.
    if (route.prefill_engine &&
        route.prefill_engine->get_fingerprint() != engine->get_fingerprint()) {
      continue;
    }
    route.is_reservable = engine->schedule.can_reserve(now, route.reservation);
    if (count++ > 0 && !route.is_reservable) continue;
    route.decode_engine = std::move(engine);
    if (!route.prefill_engine) route.forecast = choice->local_prefill;
  }
  return route.decode_engine != nullptr;
}

policy::WorkerDemand RoutePlanner::get_worker_demand(TimePoint now, const Route& route) const {
  return {.host = route.reservation.host,
          .prefill_time = costs_.estimate_local_time(now, route.token_count)};
}

Assignment::Assignment(Runtime& runtime, RoutePlanner& planner, Route route)
    : runtime_(runtime),
      planner_(planner),
      route_(std::move(route)),
      start_time_(runtime.get_time()),
      assignment_id_(planner.fleet_.get_worker_selector().add_assignment(
          route_.decode_engine->get_name(), planner.get_worker_demand(start_time_, route_))) {
  policy::Reservation reservation = route_.reservation;
  // An accepted request whose decode instance was lost goes on, even if it will be late.
  if (!route_.is_reservable) reservation.deadline = TimePoint::max();
  is_reserved_ =
      route_.decode_engine->schedule.try_reserve(start_time_, assignment_id_, reservation);
  if (route_.prefill_engine) {
    handoff_id_ = planner.fleet_.get_rank_selector().start_handoff(start_time_, route_.placement,
                                                                   route_.forecast.service_time);
  } else {
    local_start_time_ = start_time_ + route_.forecast.queue_wait;
  }
}

Assignment::~Assignment() {
  if (handoff_id_) finish_handoff(HandoffOutcome::kCancelled);
  route_.decode_engine->schedule.release(assignment_id_);
  planner_.fleet_.get_worker_selector().release_assignment(assignment_id_);
}

Duration Assignment::estimate_fallback_time() const {
  const TimePoint now = runtime_.get_time();
  // The reservations in the backlog include the margin.
  return planner_.costs_.estimate_local_time(now, route_.token_count) +
         scale_time(route_.decode_engine->schedule.get_local_backlog(),
                    1 / planner_.costs_.get_margin_factor(now, route_.token_count));
}

TimePoint Assignment::get_slow_time() const {
  const CostModel& costs = planner_.costs_;
  if (!costs.is_measured(route_.token_count)) return TimePoint::max();
  const TimePoint now = runtime_.get_time();
  const double margin_factor = costs.get_margin_factor(now, route_.token_count);
  // The route's forecast may predate the measurements, so it is scaled to the present estimate.
  const Duration prefill_time = costs.estimate_prefill_time(now, route_.token_count);
  const double queue_ratio = std::chrono::duration<double>(route_.forecast.queue_wait) /
                             std::max(route_.forecast.service_time, Duration(1));
  // An instance that keeps replying is working through its queue, or other gateways' requests.
  const TimePoint queue_end =
      std::max(start_time_ + scale_time(prefill_time, queue_ratio * margin_factor),
               route_.prefill_engine->last_reply_time);
  return queue_end + scale_time(prefill_time, margin_factor) +
         std::max(estimate_fallback_time(), kMinLateness);
}

TimePoint Assignment::get_last_fallback_time() const {
  return route_.reservation.deadline - route_.reservation.prefill_time -
         route_.decode_engine->schedule.get_local_backlog();
}

void Assignment::record_prefill(double computed_fraction) {
  planner_.costs_.record_prefill(runtime_.get_time(), route_.token_count, computed_fraction,
                                 get_prefill_time());
  route_.prefill_engine->last_reply_time = runtime_.get_time();
  route_.decode_engine->schedule.record_handoff(runtime_.get_time(), /*is_delivered=*/true);
  planner_.fleet_.get_rank_selector().finish_prefill(runtime_.get_time(), handoff_id_.value());
}

// An engine prefills in arrival order, so a request's own time starts with the previous reply.
Duration Assignment::get_prefill_time() const {
  return runtime_.get_time() - std::max(start_time_, route_.prefill_engine->last_reply_time);
}

void Assignment::record_fallback(HandoffOutcome outcome, bool is_slow) {
  const TimePoint now = runtime_.get_time();
  local_start_time_ =
      now + estimate_fallback_time() - planner_.costs_.estimate_local_time(now, route_.token_count);
  if (is_slow)
    planner_.costs_.record_abandoned_prefill(now, route_.token_count, get_prefill_time());
  finish_handoff(outcome);
  policy::ReservationSchedule& schedule = route_.decode_engine->schedule;
  if (outcome == HandoffOutcome::kAbandoned) schedule.record_handoff(now, /*is_delivered=*/false);
  if (is_reserved_) schedule.start_local_prefill(now, assignment_id_);
  planner_.fleet_.get_worker_selector().record_fallback(assignment_id_);
}

void Assignment::record_first_token(bool is_observed) {
  const TimePoint now = runtime_.get_time();
  if (local_start_time_ && is_observed) {
    planner_.costs_.record_local_prefill(now, route_.token_count, now - *local_start_time_);
  }
  local_start_time_.reset();
  is_reserved_ = false;
  route_.decode_engine->schedule.release(assignment_id_);
  planner_.fleet_.get_worker_selector().record_first_token(assignment_id_);
}

void Assignment::record_transfer(bool has_succeeded) {
  if (!handoff_id_) return;
  if (has_succeeded) {
    finish_handoff(route_.is_measured ? HandoffOutcome::kDelivered : HandoffOutcome::kCancelled);
  } else {
    route_.decode_engine->schedule.record_handoff(runtime_.get_time(), /*is_delivered=*/false);
    finish_handoff(HandoffOutcome::kAbandoned);
  }
}

void Assignment::finish_handoff(HandoffOutcome outcome) {
  KVHANDOFF_ASSERT(handoff_id_.has_value());
  planner_.fleet_.get_rank_selector().finish_handoff(runtime_.get_time(), *handoff_id_, outcome);
  handoff_id_.reset();
}

}  // namespace kvhandoff::vllm
