#include "serving/handoff.h"

#include <algorithm>
#include <stdexcept>

#include "library/assertion.h"
#include "library/net/units.h"
#include "serving/timeouts.h"

namespace kvhandoff::serving {

std::string_view to_string(const FallbackCause& cause) {
  if (const auto* reason = std::get_if<FallbackReason>(&cause))
    return kvhandoff::to_string(*reason);
  switch (std::get<SkipReason>(cause)) {
    case SkipReason::kNoPod:
      return "no_pod";
    case SkipReason::kShortDeadline:
      return "deadline";
    case SkipReason::kPrefillRefused:
      break;
  }
  return "prefill_refused";
}

bool is_pod_at_fault(const FallbackCause& cause) {
  const auto* reason = std::get_if<FallbackReason>(&cause);
  return reason != nullptr && *reason != FallbackReason::kNoLease;
}

Handoff::Handoff(Services services, HandoffPlan plan, std::span<const Token> prompt,
                 Observer& observer)
    : services_(services),
      plan_(std::move(plan)),
      observer_(observer),
      start_time_(services.runtime.get_time()),
      clock_(kHandoffCheckInterval),
      clock_start_(clock_.advance(start_time_)),
      stripes_(plan_.ranks.size()),
      stripe_tickets_(plan_.ranks.size()) {
  const Task handle_late_reply = [this] {
    services_.fleet_watcher.report_pod(plan_.domain.pod);
    report_silence();
  };
  for (std::size_t stripe_index = 0; stripe_index < stripes_.size(); ++stripe_index) {
    proto::PrefillRequest::Start start;
    start.set_request_id(plan_.request_id);
    start.set_attempt(plan_.attempt);
    start.mutable_prompt()->Add(prompt.begin(), prompt.end());
    start.set_pod(plan_.domain.pod);
    start.set_rank(plan_.ranks[stripe_index].rank);
    start.set_stripe_index(stripe_index);
    start.set_stripe_count(stripes_.size());
    start.set_timeout_us(net::to_microseconds(plan_.timeout));
    start.set_is_urgent(plan_.is_urgent);
    stripes_[stripe_index].job_id = services_.prefill_client.start_job(
        plan_.ranks[stripe_index].service_address, std::move(start),
        {.on_reply = std::bind_front(&Handoff::handle_reply, this, stripe_index),
         .on_late = handle_late_reply,
         .on_failure = std::bind_front(&Handoff::handle_rpc_failure, this, stripe_index)});
  }
}

Handoff::~Handoff() {
  if (load_id_) services_.loader.cancel_load(*load_id_);
  end_jobs(true);
}

void Handoff::handle_reply(std::size_t stripe_index, const proto::PrefillReply& reply) {
  const TimePoint now = services_.runtime.get_time();
  const Duration remaining_time = net::from_microseconds(reply.remaining_us());
  stripes_[stripe_index].expected_end = now + remaining_time;
  // A slow answer to the request itself counts as lateness.
  const Duration age = observe_age();
  compute_time_ = std::min<std::chrono::duration<double>>(
      plan_.nominal_time / stripes_.size() * std::max(1.0, double{reply.slowdown()}),
      remaining_time);
  const auto margin =
      std::chrono::duration_cast<Duration>(remaining_time / 4 + compute_time_ * 0.75);
  due_age_ = std::max(due_age_, (reply.has_delay() ? age : Duration{}) + remaining_time + margin);
  services_.peer_baseline.record_slowdown(plan_.domain.pod, std::max(reply.slowdown(), 1.0F));
  if (reply.has_delay()) {
    // When all pods slow down at once, the others report it within a check of this one.
    if (reply.delay().lateness_us() == 0) return;
    if (!first_delay_time_) first_delay_time_ = now;
    if (now - *first_delay_time_ < kHandoffCheckInterval / 2 ||
        !services_.peer_baseline.is_outlier(plan_.domain.pod, reply.slowdown()))
      return;
    return observer_.handle_delay(*this, net::from_microseconds(reply.delay().lateness_us()));
  }
  if (has_tickets()) return;
  ticket_delay_ = age;
  has_slow_rank_ = has_slow_rank_ || reply.slowdown() > kToleratedSlowdown;
  if (!reply.has_ticket() || !add_ticket(stripe_index, reply.ticket())) {
    return finish(SkipReason::kPrefillRefused, std::nullopt);
  }
  if (has_tickets()) observer_.handle_tickets(*this);
}

bool Handoff::add_ticket(std::size_t stripe_index, std::string_view bytes) {
  try {
    stripe_tickets_[stripe_index] = Ticket::from_bytes(bytes);
    const auto is_missing = [](const Ticket& ticket) { return ticket.stripes.empty(); };
    if (std::ranges::any_of(stripe_tickets_, is_missing)) return true;
    Ticket ticket = Ticket::merge(stripe_tickets_);
    if (ticket.request_id != plan_.request_id || ticket.attempt != plan_.attempt ||
        ticket.domain != plan_.domain || ticket.layout != plan_.layout) {
      return false;
    }
    ticket_ = std::move(ticket);
    return true;
  } catch (const std::invalid_argument&) {
    return false;
  }
}

void Handoff::handle_rpc_failure(std::size_t stripe_index, FallbackReason reason) {
  services_.loader.report_failure(plan_.domain, plan_.ranks[stripe_index].data_address, reason);
  if (is_loading()) return abandon_load(reason);
  finish(reason, std::nullopt);
}

void Handoff::start_load(BlockList destination, LoadOptions options) {
  KVHANDOFF_ASSERT(ticket_ && !load_id_);
  options.on_silence = lifetime_.guard([this] { report_silence(); });
  load_id_ =
      services_.loader.start_load(*ticket_, std::move(destination), options,
                                  [this, observer = lifetime_.observe()](LoadResult result) {
                                    if (!observer.expired())
                                      finish(result.fallback_reason, std::move(result.blocks));
                                  });
}

void Handoff::report_silence() {
  if (!first_delay_time_) first_delay_time_ = services_.runtime.get_time();
  observer_.handle_silence(*this);
}

void Handoff::abandon_load(FallbackReason reason) {
  KVHANDOFF_ASSERT(load_id_);
  services_.loader.cancel_load(*load_id_, reason);
}

void Handoff::set_recompute_time(Duration recompute_time) {
  KVHANDOFF_ASSERT(load_id_);
  services_.loader.set_recompute_time(*load_id_, recompute_time);
}

Handoff::Progress Handoff::check_progress() {
  const LoadProgress load =
      (load_id_ ? services_.loader.get_progress(*load_id_) : std::nullopt).value_or(LoadProgress{});
  const double received_share =
      static_cast<double>(load.received_bytes) / static_cast<double>(plan_.layout.total_bytes);
  // The next byte is due before the last one by the time that the ranks need for those in between.
  const auto due_age = due_age_ + 2 * (received_share * plan_.first_touch_time -
                                       (has_tickets() ? 1 - received_share : 0) * compute_time_);
  const Duration lateness = std::max(std::chrono::duration_cast<Duration>(observe_age() - due_age),
                                     ticket_delay_ + load.silence);
  max_lateness_ = std::max(max_lateness_, lateness);
  return {lateness, load.remaining_time};
}

Duration Handoff::observe_age() {
  return clock_.advance(services_.runtime.get_time()) - clock_start_;
}

TimePoint Handoff::get_expected_end() const {
  return std::ranges::max(stripes_, {}, &Stripe::expected_end).expected_end;
}

void Handoff::finish(std::optional<FallbackCause> cause, std::optional<BlockList> blocks) {
  end_jobs(cause.has_value());
  load_id_.reset();
  if (!cause) {
    services_.peer_baseline.record_lateness(plan_.domain.host,
                                            std::max(max_lateness_, observe_age() - due_age_));
  }
  observer_.handle_end(*this, cause, std::move(blocks));
}

void Handoff::end_jobs(bool cancels_work) {
  for (std::size_t stripe_index = 0; stripe_index < stripes_.size(); ++stripe_index) {
    services_.prefill_client.end_job(plan_.ranks[stripe_index].service_address,
                                     stripes_[stripe_index].job_id, cancels_work);
  }
}

}  // namespace kvhandoff::serving
