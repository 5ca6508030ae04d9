#include "serving/pending_request.h"

#include <algorithm>
#include <stdexcept>

#include "library/assertion.h"
#include "library/net/units.h"
#include "serving/timeouts.h"

namespace kvhandoff::serving {
namespace {

/// Each second attempt adds this to the attempt number, which keeps it apart from the gateway's.
constexpr std::uint32_t kSecondAttemptOffset = 10'000;

HandoffPlan create_plan(const proto::Dispatch& dispatch, const ModelProfile& model) {
  HandoffPlan plan{.request_id = dispatch.request_id(),
                   .attempt = dispatch.attempt(),
                   .domain = {dispatch.assignment().host(), dispatch.assignment().pod()},
                   .layout = model.get_layout(dispatch.prompt_size())};
  for (const proto::Dispatch::Rank& rank : dispatch.assignment().ranks()) {
    plan.ranks.push_back(
        {rank.rank(), Address::parse(rank.service_address()), Address::parse(rank.data_address())});
  }
  return plan;
}

}  // namespace

PendingRequest::PendingRequest(PrefillCoordinator& coordinator,
                               PrefillCoordinator::RequestIndex request_index,
                               const proto::Dispatch& dispatch, TimePoint first_token_deadline)
    : coordinator_(coordinator),
      request_index_(request_index),
      prompt_(dispatch.prompt().begin(), dispatch.prompt().end()),
      plan_(create_plan(dispatch, coordinator.engine_.get_profile())),
      nominal_time_(
          coordinator.engine_.get_profile().get_nominal_prefill_time(plan_.layout.total_bytes)),
      first_token_deadline_(first_token_deadline),
      deadline_(get_time() + net::from_microseconds(dispatch.timeout_us())),
      excluded_hosts_{plan_.domain.host},
      last_attempt_(plan_.attempt) {}

PendingRequest::~PendingRequest() {
  coordinator_.schedule_.release(request_index_);
}

void PendingRequest::start() {
  std::optional<BlockList> blocks = coordinator_.pool_.reserve(plan_.layout.total_bytes);
  if (!blocks) return refuse(RefusalReason::kMemory);
  blocks_ = std::make_shared<BlockList>(std::move(*blocks));
  plan_.first_touch_time = coordinator_.estimate_first_touch_time(plan_.layout.get_block_count());
  reserved_time_ = std::max(nominal_time_, plan_.first_touch_time);
  coordinator_.schedule_.set_slowdown(coordinator_.get_max_slowdown());
  if (plan_.ranks.empty()) return admit_locally(SkipReason::kNoPod);
  if (const auto reason = coordinator_.loader_.check_domain(plan_.domain)) {
    return admit_locally(*reason);
  }
  // Ranks are asked only if the request would be admitted with their queues empty.
  const policy::Reservation best_case =
      create_reservation(get_time() + nominal_time_ / std::ssize(plan_.ranks));
  if (!coordinator_.schedule_.has_time_for_handoff(best_case)) {
    return admit_locally(SkipReason::kShortDeadline);
  }
  if (!coordinator_.schedule_.can_reserve(get_time(), best_case)) {
    return refuse(RefusalReason::kDeadline);
  }
  handoff_ = create_handoff(plan_);
}

policy::Reservation PendingRequest::create_reservation(TimePoint expected_end) const {
  const TimePoint now = get_time();
  // The ranks' estimate is a mean, and leaves out the transfer of the last chunk.
  return {.prefill_time = reserved_time_,
          .deadline = first_token_deadline_,
          .host = plan_.domain.host,
          .expected_end = now + (expected_end - now) * 5 / 4};
}

bool PendingRequest::try_admit(const policy::Reservation& reservation) {
  KVHANDOFF_ASSERT(state_ == State::kAwaitingTickets);
  if (!coordinator_.schedule_.try_reserve(get_time(), request_index_, reservation)) {
    refuse(RefusalReason::kDeadline);
    return false;
  }
  Event event = create_event("admit");
  if (reservation.host.empty()) event.domain = {};
  emit_event(event);
  coordinator_.callbacks_.on_admission(request_index_);
  return true;
}

void PendingRequest::admit_locally(const FallbackCause& cause) {
  const TimePoint expected_end =
      get_time() + std::chrono::ceil<Duration>(nominal_time_ * coordinator_.get_max_slowdown());
  if (try_admit({reserved_time_, first_token_deadline_, {}, expected_end})) {
    start_local_prefill(cause);
  }
}

void PendingRequest::refuse(RefusalReason reason) {
  PrefillCoordinator& coordinator = coordinator_;
  const PrefillCoordinator::RequestIndex request_index = request_index_;
  coordinator.remove_request(request_index);
  coordinator.callbacks_.on_refusal(request_index, reason);
}

void PendingRequest::handle_tickets(Handoff& handoff) {
  if (&handoff == second_attempt_.get()) return compare_second_attempt();
  const policy::Reservation reservation = create_reservation(handoff.get_expected_end());
  // A long queue is overload, and the device stays in reserve. A slow rank is what it is kept for.
  if (handoff.has_slow_rank() && !coordinator_.schedule_.has_time_for_handoff(reservation)) {
    handoff_.reset();
    return admit_locally(FallbackReason::kSlow);
  }
  if (try_admit(reservation)) start_load();
}

void PendingRequest::start_load() {
  KVHANDOFF_ASSERT(pending_chunk_count_ == 0);
  state_ = State::kLoading;
  handoff_->start_load(
      std::move(*std::exchange(blocks_, nullptr)),
      {.timeout = coordinator_.is_baseline() ? LoadOptions{}.timeout
                                             : std::max(deadline_ - get_time(), Duration(1)),
       .recompute_time = estimate_local_time() + get_network_allowance()});
}

// A lost packet causes such a silence too, so the handoff continues. If it is abandoned, the second
// attempt has a head start.
void PendingRequest::handle_silence(Handoff& handoff) {
  if (&handoff == handoff_.get()) consider_second_attempt();
}

void PendingRequest::handle_delay(Handoff& handoff, Duration lateness) {
  if (&handoff != handoff_.get() || state_ != State::kLoading || coordinator_.is_baseline() ||
      lateness < coordinator_.options_.silence_timeout) {
    return;
  }
  rescue_slow_load(handoff.get_expected_end() - get_time());
}

void PendingRequest::rescue_slow_load(Duration remaining_time) {
  const bool is_second_attempt_faster = second_attempt_ && second_attempt_->has_tickets() &&
                                        estimate_second_attempt_time() < remaining_time;
  // The question is repeated, so a long queue moves as fast as the device takes it.
  const bool is_local_prefill_faster = estimate_local_time() < remaining_time &&
                                       coordinator_.estimate_local_time({}) <= kAddedDelayBudget;
  if ((is_second_attempt_faster || is_local_prefill_faster) &&
      coordinator_.schedule_.has_spare_time(get_time(), request_index_)) {
    return handoff_->abandon_load(FallbackReason::kSlow);
  }
  consider_second_attempt();
}

void PendingRequest::abandon_late_handoff() {
  if (state_ == State::kLoading) handoff_->abandon_load(FallbackReason::kDeadline);
}

void PendingRequest::handle_end(Handoff& handoff, std::optional<FallbackCause> cause,
                                std::optional<BlockList> blocks) {
  if (&handoff == second_attempt_.get()) return drop_second_attempt();
  handoff_.reset();
  if (blocks) blocks_ = std::make_shared<BlockList>(std::move(*blocks));
  if (!cause || is_pod_at_fault(*cause)) coordinator_.schedule_.record_handoff(get_time(), !cause);
  if (!cause) return read_state(true);
  if (plan_.is_urgent) {
    // Two pods have failed this request, so the cause may be this worker's own network.
    coordinator_.next_second_attempt_time_ = get_time() + kDeviceTimeout;
    second_attempt_token_.reset();
  }
  state_ == State::kAwaitingTickets ? admit_locally(*cause) : start_local_prefill(*cause);
}

void PendingRequest::start_local_prefill(const FallbackCause& cause) {
  state_ = State::kPrefilling;
  submitted_bytes_ = 0;
  prefill_ = coordinator_.engine_.create_prefill(prompt_, {.blocks = blocks_});
  coordinator_.schedule_.start_local_prefill(get_time(), request_index_);
  emit_event(create_event("fallback", to_string(cause)));
  if (!plan_.is_urgent) coordinator_.callbacks_.on_fallback(request_index_, cause);
  // A rank refuses a prompt that exceeds its pool, which a stripe may fit. The reserved time of a
  // late handoff has begun, so it cannot wait for another one.
  if (cause != FallbackCause(SkipReason::kPrefillRefused) &&
      (!is_pod_at_fault(cause) || cause == FallbackCause(FallbackReason::kDeadline))) {
    allows_second_attempt_ = false;
  }
  compare_second_attempt();
  consider_second_attempt();
  coordinator_.run_local_prefill();
}

void PendingRequest::submit_chunk() {
  KVHANDOFF_ASSERT(state_ == State::kPrefilling);
  MeteredEngine& engine = coordinator_.engine_;
  ++pending_chunk_count_;
  submitted_bytes_ = engine.submit_chunk(*prefill_, submitted_bytes_, plan_.layout.total_bytes,
                                         lifetime_.guard([this] { finish_chunk(); }));
  const double remaining_share = static_cast<double>(plan_.layout.total_bytes - submitted_bytes_) /
                                 static_cast<double>(plan_.layout.total_bytes);
  coordinator_.schedule_.set_prefill_time(
      request_index_, std::chrono::ceil<Duration>(reserved_time_ * remaining_share));
  if (submitted_bytes_ == plan_.layout.total_bytes) stop_acquiring();
}

void PendingRequest::finish_chunk() {
  if (--pending_chunk_count_ > 0) return;
  if (state_ == State::kSwitching) start_load();
  if (state_ == State::kReading) read_state(false);
}

void PendingRequest::stop_acquiring() {
  state_ = State::kReading;
  prefill_.reset();
  second_attempt_.reset();
  second_attempt_token_.reset();
  coordinator_.schedule_.release(request_index_);
}

void PendingRequest::read_state(bool used_transfer) {
  stop_acquiring();
  coordinator_.engine_.start_sequence(
      std::exchange(blocks_, nullptr), [this, observer = lifetime_.observe(),
                                        used_transfer](std::shared_ptr<const Sequence> result) {
        if (observer.expired()) return;
        emit_event(create_event("first_token", used_transfer ? "transfer" : "local_prefill"));
        PrefillCoordinator& coordinator = coordinator_;
        const PrefillCoordinator::RequestIndex request_index = request_index_;
        coordinator.remove_request(request_index);
        coordinator.callbacks_.on_ready(request_index, std::move(result), used_transfer);
      });
}

void PendingRequest::check_handoffs() {
  if (second_attempt_) check_second_attempt();
  if (state_ == State::kPrefilling) return consider_second_attempt();
  if (state_ == State::kAwaitingTickets && is_overdue(handoff_->check_progress().lateness)) {
    handoff_.reset();
    return admit_locally(FallbackReason::kSlow);
  }
  if (state_ == State::kLoading) check_load();
}

void PendingRequest::check_second_attempt() {
  const Duration age = get_time() - second_attempt_->get_start_time();
  if (!second_attempt_->has_tickets() && age >= 2 * kHandoffCheckInterval) {
    // Its host may have failed together with the assigned one.
    drop_second_attempt();
    consider_second_attempt();
  } else if (state_ != State::kPrefilling && age > kAddedDelayBudget) {
    // The first handoff has recovered, or is the faster one.
    second_attempt_.reset();
    second_attempt_token_.reset();
  }
}

void PendingRequest::check_load() {
  const auto [lateness, link_time] = handoff_->check_progress();
  // Without a rate, a handoff is expected to lose as much time again.
  if (is_overdue(lateness)) {
    const Duration compute_time = handoff_->get_expected_end() - get_time();
    return rescue_slow_load(link_time.value_or(std::max(compute_time, Duration{}) + lateness));
  }
  // The loader decides when a slow link has lost enough time, and the head start begins before
  // that.
  Duration fallback_time = estimate_local_time();
  if (link_time > std::max(nominal_time_, kAddedDelayBudget / 2) || is_overdue(3 * lateness / 2)) {
    consider_second_attempt();
  }
  if (second_attempt_ && second_attempt_->has_tickets()) {
    fallback_time = std::min(fallback_time, estimate_second_attempt_time());
  }
  handoff_->set_recompute_time(fallback_time + get_network_allowance());
}

// A link that is as slow as those to other hosts is no fault, and the device stays in reserve.
Duration PendingRequest::get_network_allowance() const {
  const Duration tolerance = coordinator_.peer_baseline_.get_tolerated_lateness(plan_.domain.host);
  return 2 * std::max(tolerance - coordinator_.options_.silence_timeout, Duration{});
}

// The RPC and the load each have a timeout of their own, which a slow link can use up in turn.
bool PendingRequest::is_overdue(Duration lateness) const {
  return lateness > coordinator_.options_.silence_timeout + kHandoffCheckInterval / 2 &&
         lateness > coordinator_.peer_baseline_.get_tolerated_lateness(plan_.domain.host);
}

Duration PendingRequest::estimate_local_time() const {
  return coordinator_.estimate_local_time(state_ == State::kPrefilling ? Duration{}
                                                                       : nominal_time_);
}

void PendingRequest::consider_second_attempt() {
  // What remains of the budget after the silence timeout, with half as a margin for noise.
  const Duration max_added_time = (kAddedDelayBudget - LoaderOptions{}.silence_timeout) / 2;
  if (!allows_second_attempt_ || second_attempt_ ||
      std::ssize(excluded_hosts_) > kMaxSecondAttemptCount ||
      estimate_local_time() - nominal_time_ <= max_added_time) {
    return;
  }
  const std::optional<PodStatus> pod = coordinator_.select_backup_pod(excluded_hosts_);
  if (!pod) return;
  HandoffPlan plan{.request_id = plan_.request_id,
                   .attempt = last_attempt_ += kSecondAttemptOffset,
                   .domain = pod->domain,
                   .layout = plan_.layout,
                   .is_urgent = true};
  try {
    for (const RankStatus& rank : pod->ranks) {
      if (plan.ranks.size() == plan.layout.get_block_count()) break;
      plan.ranks.push_back({static_cast<std::uint32_t>(plan.ranks.size()),
                            Address::parse(rank.service_address), rank.data_address});
    }
  } catch (const std::invalid_argument&) {
    plan.ranks.clear();
  }
  if (plan.ranks.empty()) return excluded_hosts_.push_back(pod->domain.host);
  second_attempt_token_ = coordinator_.second_attempt_token_;
  second_attempt_ = create_handoff(std::move(plan));
}

// Several ranks compute faster than one worker receives, so the link sets a lower bound.
Duration PendingRequest::estimate_second_attempt_time() const {
  return std::max((second_attempt_->get_expected_end() - get_time()) * 5 / 4, nominal_time_ / 3);
}

void PendingRequest::compare_second_attempt() {
  if (state_ != State::kPrefilling || !second_attempt_ || !second_attempt_->has_tickets()) return;
  const policy::Reservation reservation = create_reservation(second_attempt_->get_expected_end());
  if (!allows_second_attempt_ || estimate_second_attempt_time() >= estimate_local_time() ||
      !coordinator_.schedule_.has_time_for_handoff(reservation)) {
    return drop_second_attempt();
  }
  state_ = State::kSwitching;
  allows_second_attempt_ = false;
  prefill_.reset();
  // It keeps the reservation with which it was admitted, in case this attempt fails too.
  coordinator_.schedule_.start_handoff(request_index_, reservation.host, reservation.expected_end);
  coordinator_.schedule_.set_prefill_time(request_index_, reserved_time_);
  handoff_ = std::move(second_attempt_);
  plan_ = handoff_->get_plan();
  emit_event(create_event("second_attempt"));
  if (pending_chunk_count_ == 0) start_load();
}

void PendingRequest::drop_second_attempt() {
  excluded_hosts_.push_back(second_attempt_->get_plan().domain.host);
  second_attempt_.reset();
  second_attempt_token_.reset();
}

std::unique_ptr<Handoff> PendingRequest::create_handoff(HandoffPlan plan) {
  plan.nominal_time = nominal_time_;
  plan.first_touch_time = plan_.first_touch_time;
  plan.timeout = first_token_deadline_ - get_time();
  Handoff::Observer& observer = *this;
  return std::make_unique<Handoff>(
      Handoff::Services{coordinator_.runtime_, coordinator_.prefill_client_, coordinator_.loader_,
                        coordinator_.fleet_watcher_, coordinator_.peer_baseline_},
      std::move(plan), prompt_, observer);
}

Event PendingRequest::create_event(std::string_view name, std::string_view reason) const {
  return {.name = name,
          .time = get_time(),
          .request_id = plan_.request_id,
          .attempt = plan_.attempt,
          .domain = plan_.domain,
          .reason = reason,
          .byte_count = plan_.layout.total_bytes,
          .deadline = deadline_};
}

void PendingRequest::emit_event(const Event& event) const {
  coordinator_.options_.fleet.on_event(event);
}

TimePoint PendingRequest::get_time() const {
  return coordinator_.runtime_.get_time();
}

}  // namespace kvhandoff::serving
