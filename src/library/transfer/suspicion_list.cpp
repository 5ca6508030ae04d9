#include "library/transfer/suspicion_list.h"

#include <algorithm>

#include "library/net/units.h"
#include "library/timeouts.h"

namespace kvhandoff::transfer {

bool is_evidence_current(const PodStatus& status, const Address& data_address) {
  return status.verdict != Verdict::kDead &&
         std::ranges::count(status.ranks, data_address, &RankStatus::data_address) > 0;
}

SuspicionList::SuspicionList(Runtime& runtime, const LoaderOptions& options,
                             ReceiveOptions probe_options)
    : runtime_(runtime), options_(options), prober_(runtime, std::move(probe_options)) {}

const std::string& SuspicionList::get_key(const FailureDomain& domain) const {
  return options_.failure_scope == FailureScope::kHost ? domain.host : domain.pod;
}

void SuspicionList::suspect_domain(const FailureDomain& domain, const Address& data_address,
                                   std::optional<std::uint32_t> rank, FallbackReason reason,
                                   const std::string& detail) {
  const auto [entry, is_new] = suspicions_.try_emplace(get_key(domain));
  if (!is_new) return;
  entry->second = {.domain = domain,
                   .data_address = data_address,
                   .rank = rank,
                   .probe_timer = runtime_.create_timer(),
                   .last_query_time = runtime_.get_time(),
                   .last_answer_time = runtime_.get_time(),
                   .start_wall_time = net::to_microseconds(runtime_.get_wall_time())};
  options_.on_event({.name = "suspect",
                     .time = runtime_.get_time(),
                     .domain = domain,
                     .reason = to_string(reason),
                     .detail = detail,
                     .peer = data_address.to_string()});
  schedule_probe(entry->second);
}

bool SuspicionList::is_suspected(const FailureDomain& domain) {
  const auto entry = suspicions_.find(get_key(domain));
  if (entry == suspicions_.end()) return false;
  entry->second.last_query_time = runtime_.get_time();
  return true;
}

std::set<std::string> SuspicionList::list_pods() const {
  std::set<std::string> pods;
  for (const auto& [key, suspicion] : suspicions_) pods.insert(suspicion.domain.pod);
  return pods;
}

void SuspicionList::observe_status(const PodStatus& status) {
  // By pod name, because a pod that moves can change its host too.
  const auto entry = std::ranges::find(suspicions_, status.domain.pod,
                                       [](const auto& pair) { return pair.second.domain.pod; });
  if (entry != suspicions_.end() && !is_evidence_current(status, entry->second.data_address)) {
    remove_suspicion(FailureDomain(entry->second.domain));
  }
}

void SuspicionList::observe_ticket(const Ticket& ticket) {
  const auto entry = suspicions_.find(get_key(ticket.domain));
  if (entry == suspicions_.end() || options_.fleet_watcher != nullptr) return;
  const Suspicion& suspicion = entry->second;
  // Without trackers, an incarnation is the wall time at which its source started. A wrong clock
  // only delays this rule or lets one load try the pod.
  const bool has_restarted = std::ranges::all_of(ticket.stripes, [&](const TicketStripe& stripe) {
    return stripe.incarnation > suspicion.start_wall_time;
  });
  const bool has_moved = std::ranges::any_of(ticket.stripes, [&](const TicketStripe& stripe) {
    return stripe.rank == suspicion.rank && stripe.address != suspicion.data_address;
  });
  if (has_restarted || (has_moved && ticket.domain.pod == suspicion.domain.pod)) {
    remove_suspicion(FailureDomain(suspicion.domain));
  }
}

void SuspicionList::schedule_probe(Suspicion& suspicion) {
  suspicion.probe_delay = std::clamp(2 * suspicion.probe_delay, timeouts::kMinSuspicionProbeDelay,
                                     timeouts::kMaxSuspicionProbeDelay);
  suspicion.probe_timer->start(suspicion.probe_delay, [this, &suspicion] {
    suspicion.probe_id = ++last_probe_id_;
    prober_.start_probe(
        suspicion.probe_id, suspicion.data_address, kLargeProbeBytes,
        std::bind_front(&SuspicionList::handle_probe, this, suspicion.domain, suspicion.probe_id));
  });
}

void SuspicionList::handle_probe(const FailureDomain& domain, ReadId probe_id,
                                 const ReadOutcome& outcome) {
  const auto entry = suspicions_.find(get_key(domain));
  if (entry == suspicions_.end() || entry->second.probe_id != probe_id) return;
  Suspicion& suspicion = entry->second;
  if (outcome.failure != FallbackReason::kConnectionFailed &&
      outcome.failure != FallbackReason::kSilent) {
    suspicion.last_answer_time = runtime_.get_time();
  }
  if (outcome.failure && !has_expired(suspicion, *outcome.failure)) {
    schedule_probe(suspicion);
  } else {
    remove_suspicion(domain);
  }
}

bool SuspicionList::has_expired(const Suspicion& suspicion, FallbackReason probe_failure) const {
  const TimePoint now = runtime_.get_time();
  const Duration address_timeout = probe_failure == FallbackReason::kConnectionFailed
                                       ? timeouts::kRefusedAddressTimeout
                                       : timeouts::kSilentAddressTimeout;
  return now - suspicion.last_query_time >= timeouts::kUnusedSuspicionTimeout ||
         (options_.fleet_watcher == nullptr && now - suspicion.last_answer_time >= address_timeout);
}

void SuspicionList::remove_suspicion(const FailureDomain& domain) {
  options_.on_event({.name = "suspect_end", .time = runtime_.get_time(), .domain = domain});
  suspicions_.erase(get_key(domain));
}

}  // namespace kvhandoff::transfer
