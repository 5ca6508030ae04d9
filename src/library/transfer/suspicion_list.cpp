#include "library/transfer/suspicion_list.h"

#include <algorithm>

namespace kvhandoff::transfer {
namespace {

constexpr Duration kMinProbeDelay = std::chrono::milliseconds(25);
constexpr Duration kMaxProbeDelay = std::chrono::milliseconds(400);
/// A domain that nobody asks about for this long has probably left the fleet.
constexpr Duration kForgetTimeout = std::chrono::seconds(60);

}  // namespace

SuspicionList::SuspicionList(Runtime& runtime, const LoaderOptions& options,
                             ReceiveOptions probe_options)
    : runtime_(runtime), options_(options), prober_(runtime, std::move(probe_options)) {}

const std::string& SuspicionList::get_key(const FailureDomain& domain) const {
  return options_.failure_scope == FailureScope::kHost ? domain.host : domain.pod;
}

void SuspicionList::suspect_domain(const FailureDomain& domain, const Address& data_address,
                                   FallbackReason reason, const std::string& detail) {
  const auto [entry, is_new] = suspicions_.try_emplace(get_key(domain));
  if (!is_new) return;
  entry->second = {.domain = domain,
                   .data_address = data_address,
                   .probe_timer = runtime_.create_timer(),
                   .last_query_time = runtime_.get_time()};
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

void SuspicionList::forget_pod(const FailureDomain& domain) {
  const auto entry = suspicions_.find(get_key(domain));
  if (entry != suspicions_.end() && entry->second.domain == domain) remove_suspicion(domain);
}

void SuspicionList::schedule_probe(Suspicion& suspicion) {
  suspicion.probe_delay = std::clamp(2 * suspicion.probe_delay, kMinProbeDelay, kMaxProbeDelay);
  suspicion.probe_timer->start(suspicion.probe_delay, [this, &suspicion] {
    suspicion.probe_id = ++last_probe_id_;
    prober_.start_probe(
        suspicion.probe_id, suspicion.data_address,
        std::bind_front(&SuspicionList::handle_probe, this, suspicion.domain, suspicion.probe_id));
  });
}

void SuspicionList::handle_probe(const FailureDomain& domain, ReadId probe_id,
                                 const ReadOutcome& outcome) {
  const auto entry = suspicions_.find(get_key(domain));
  if (entry == suspicions_.end() || entry->second.probe_id != probe_id) return;
  if (outcome.failure && runtime_.get_time() - entry->second.last_query_time < kForgetTimeout) {
    schedule_probe(entry->second);
  } else {
    remove_suspicion(domain);
  }
}

void SuspicionList::remove_suspicion(const FailureDomain& domain) {
  options_.on_event({.name = "suspect_end", .time = runtime_.get_time(), .domain = domain});
  suspicions_.erase(get_key(domain));
}

}  // namespace kvhandoff::transfer
