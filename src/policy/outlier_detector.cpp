#include "kvhandoff/policy/outlier_detector.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

namespace kvhandoff::policy {
namespace {

using Outcome = OutlierDetector::Outcome;

constexpr std::size_t kDegradedShareDivisor = 24;
/// In light traffic, a domain at its lowest share still gets a trial this often. The interval
/// starts at the minimum and grows with the age of the fault, so a short fault has a short effect.
constexpr Duration kMinTrialInterval = std::chrono::milliseconds(500);
constexpr Duration kMaxTrialInterval = std::chrono::seconds(4);
/// That of a suspect domain, which the next few results degrade or clear.
constexpr Duration kSuspectTrialInterval = std::chrono::milliseconds(100);
/// The log-likelihood ratio that degrades a domain: four failures while its peers have none.
constexpr double kDegradationScore = 12;
/// A healthy domain may fail this share of its requests even if its peers fail none.
constexpr double kToleratedFailureShare = 0.02;
/// Noisy machines fail in bursts, far above the mean of their peers. So at the highest noise level
/// this share is tolerated too, and a late result counts as only this part of a failure.
constexpr double kNoiseFailureShare = 0.4;
constexpr double kNoisyLateWeight = 0.25;
constexpr Duration kNoiseWindow = std::chrono::seconds(3);
constexpr double kReportedFaultWeight = 4;
/// Results that are closer together repeat one measurement of the device's speed.
constexpr Duration kSlowDeviceSampleInterval = std::chrono::milliseconds(100);
/// How many failures count among the requests that were open at the first one.
constexpr double kMaxEarlierFailures = 2;
/// Fewer failing domains can be a coincidence.
constexpr std::size_t kMinCommonFailureCount = 4;
/// About this many results make up `Domain::recent_failure_share`.
constexpr double kRecentResultCount = 32;
/// The deciding failure must have started this long after the first one, unless this router itself
/// has had this many errors, or the domain was restored within `kRelapseTime`.
constexpr Duration kMinFaultTime = std::chrono::milliseconds(750);
constexpr std::size_t kDecisiveErrorCount = 4;
constexpr Duration kRelapseTime = std::chrono::seconds(2);
/// Routers share this many successes after a failure, which outweigh it.
constexpr std::size_t kSharedSuccessCount = 5;
/// A router shares one result in this interval on average, and this many at once.
constexpr Duration kShareInterval = std::chrono::milliseconds(50);
constexpr int kMaxShareBurst = 128;

bool is_failure(Outcome outcome) {
  return outcome >= Outcome::kSlowDevice;
}

}  // namespace

void OutlierDetector::set_live(const FailureDomain& domain, bool is_live) {
  if (std::exchange(domains_[domain].is_live, is_live) == is_live) return;
  is_live ? ++live_count_ : --live_count_;
  update_limits();
}

void OutlierDetector::record_readmission(TimePoint now, const FailureDomain& domain) {
  const auto entry = domains_.find(domain);
  if (entry == domains_.end()) return;
  Domain& state = entry->second;
  state.evidence.reset();
  if (state.fault_age > kMinTrialInterval) return;
  state.share_divisor = std::min<std::size_t>(state.share_divisor, 2);
  state.degradation_time = now;
  state.fault_age = {};
}

void OutlierDetector::remove_domain(const FailureDomain& domain) {
  set_live(domain, false);
  std::erase(degraded_, domain);
  domains_.erase(domain);
  const auto next = domains_.lower_bound({domain.host, ""});
  if (next == domains_.end() || next->first.host != domain.host) host_counts_.erase(domain.host);
}

bool OutlierDetector::is_limited(const FailureDomain& domain) const {
  return std::ranges::find(limited_, domain) != limited_.end();
}

bool OutlierDetector::is_recovering(const FailureDomain& domain) const {
  return domains_.at(domain).share_divisor <= kDegradedShareDivisor / 2;
}

bool OutlierDetector::is_suspect(const FailureDomain& domain) const {
  const auto entry = domains_.find(domain);
  return is_limited(domain) || (entry != domains_.end() && entry->second.evidence &&
                                compute_score(domain, entry->second) > kDegradationScore / 2);
}

bool OutlierDetector::are_most_failing() const {
  const auto count =
      static_cast<std::size_t>(std::ranges::count_if(domains_, [](const auto& entry) {
        return entry.second.is_live && entry.second.success_streak == 0U;
      }));
  return count >= kMinCommonFailureCount && 2 * count > live_count_;
}

bool OutlierDetector::is_trial_due(TimePoint now, const FailureDomain& domain) const {
  const Domain& state = domains_.at(domain);
  if (state.share_divisor == 1) return now - state.last_start_time >= kSuspectTrialInterval;
  const Duration interval = std::min(kMinTrialInterval + state.fault_age, kMaxTrialInterval);
  return start_count_ - state.last_start_index >= (state.share_divisor - 1) * live_count_ ||
         now - state.last_start_time >=
             Duration(interval * state.share_divisor / kDegradedShareDivisor);
}

void OutlierDetector::record_start(TimePoint now, const FailureDomain& domain) {
  Domain& state = domains_[domain];
  state.last_start_time = now;
  state.last_start_index = ++start_count_;
}

OutlierDetector::Change OutlierDetector::record_result(TimePoint now, const FailureDomain& domain,
                                                       TimePoint start_time, Outcome outcome) {
  const auto entry = domains_.find(domain);
  if (entry == domains_.end()) return Change::kNone;
  Domain& state = entry->second;
  if (state.share_divisor == 1 && outcome != Outcome::kInconclusive) {
    const double failures = is_failure(outcome) ? 1 : 0;
    for (Counts* counts : {&counts_, &host_counts_[domain.host], &state.counts}) {
      ++counts->results;
      counts->failures += failures;
    }
    state.recent_failure_share += (failures - state.recent_failure_share) / kRecentResultCount;
  }
  return add_evidence(now, domain, state, start_time, outcome, /*is_own=*/true);
}

bool OutlierDetector::try_share_result(TimePoint now, const FailureDomain& domain,
                                       TimePoint start_time, Outcome outcome) {
  const auto entry = domains_.find(domain);
  if (entry == domains_.end()) return false;
  const Domain& state = entry->second;
  if (state.share_divisor > 1) return start_time >= state.degradation_time;
  const bool follows_failure = state.success_streak.value_or(SIZE_MAX) < kSharedSuccessCount;
  if (!is_failure(outcome) && !(follows_failure && outcome == Outcome::kSuccess)) return false;
  // Successes have a reserve, because failures alone would degrade a healthy domain.
  const int burst = is_failure(outcome) ? kMaxShareBurst / 2 : kMaxShareBurst;
  if (share_refill_time_ >= now + burst * kShareInterval) return false;
  share_refill_time_ = std::max(share_refill_time_, now) + kShareInterval;
  return true;
}

OutlierDetector::Change OutlierDetector::record_shared_result(TimePoint now,
                                                              const FailureDomain& domain,
                                                              TimePoint start_time,
                                                              Outcome outcome) {
  const auto entry = domains_.find(domain);
  if (entry == domains_.end()) return Change::kNone;
  return add_evidence(now, domain, entry->second, start_time, outcome, /*is_own=*/false);
}

OutlierDetector::Change OutlierDetector::record_notice(TimePoint now, const FailureDomain& domain,
                                                       Notice notice) {
  const auto entry = domains_.find(domain);
  if (entry == domains_.end()) return Change::kNone;
  Domain& state = entry->second;
  if (notice == Notice::kTrialStart) {
    state.last_start_time = now;
    return Change::kNone;
  }
  state.is_fault_shared = true;
  return state.share_divisor == 1 ? degrade_domain(now, domain, state)
                                  : record_trial(now, domain, state, Outcome::kError);
}

OutlierDetector::Change OutlierDetector::add_evidence(TimePoint now, const FailureDomain& name,
                                                      Domain& domain, TimePoint start_time,
                                                      Outcome outcome, bool is_own) {
  const bool has_failed = is_failure(outcome);
  if (has_failed) {
    domain.success_streak = 0;
    domain.last_failure_time = now;
  }
  if (outcome == Outcome::kSuccess && domain.success_streak) ++*domain.success_streak;
  domain.is_fault_shared |= has_failed && !is_own;
  if (domain.share_divisor > 1) {
    const bool counts = start_time >= domain.degradation_time && (is_own || domain.is_fault_shared);
    return counts ? record_trial(start_time, name, domain, outcome) : Change::kNone;
  }
  if (has_failed && !domain.evidence) {
    domain.evidence = {now, counts_ - host_counts_[name.host], counts_ - domain.counts,
                       compute_recent_peer_share()};
    domain.is_fault_shared = !is_own;
  }
  if (!domain.evidence || outcome == Outcome::kInconclusive) return Change::kNone;

  Evidence& evidence = *domain.evidence;
  if (has_failed) evidence.noise_level = compute_noise_level(now, name);
  if (is_own && outcome == Outcome::kError) ++evidence.own_error_count;
  if (!has_failed) evidence.slow_device_count = 0;
  if (outcome == Outcome::kSlowDevice) {
    if (now >= evidence.next_slow_device_time) {
      ++evidence.slow_device_count;
      evidence.next_slow_device_time = now + kSlowDeviceSampleInterval;
    }
  } else if (start_time <= evidence.start_time) {
    if (has_failed) ++evidence.earlier_failures;
  } else if (!has_failed) {
    ++(is_own ? evidence.later.results : evidence.shared_successes);
  } else if (compute_score(name, domain) < kDegradationScore) {
    // The score saturates, so a few successes end the evidence of a short burst of any size.
    double weight = outcome == Outcome::kReportedFault ? kReportedFaultWeight : 1;
    if (outcome == Outcome::kLate) weight = std::lerp(1.0, kNoisyLateWeight, evidence.noise_level);
    evidence.later.results += weight;
    evidence.later.failures += weight;
  }
  const double score = compute_score(name, domain);
  const bool is_persistent = start_time >= evidence.start_time + kMinFaultTime ||
                             evidence.own_error_count >= kDecisiveErrorCount ||
                             now < domain.relapse_deadline;
  // The router that has the deciding failure tells the others, so all of them agree.
  if (score > 0 && !(score >= kDegradationScore && is_own && has_failed && is_persistent))
    return Change::kNone;
  // A domain that the limit of one half keeps in use stays suspect.
  if (score > 0) return degrade_domain(now, name, domain);
  domain.evidence.reset();
  return Change::kNone;
}

OutlierDetector::Change OutlierDetector::degrade_domain(TimePoint now, const FailureDomain& name,
                                                        Domain& domain) {
  if (2 * (limited_.size() + 1) > live_count_ + (domain.is_live ? 0 : 1)) return Change::kNone;
  domain.evidence.reset();
  domain.share_divisor = kDegradedShareDivisor;
  domain.degradation_time = domain.last_start_time = now;
  domain.fault_age = {};
  degraded_.push_back(name);
  update_limits();
  return Change::kDegraded;
}

OutlierDetector::Change OutlierDetector::record_trial(TimePoint start_time,
                                                      const FailureDomain& name, Domain& domain,
                                                      Outcome outcome) {
  if (is_failure(outcome)) {
    // Among noisy peers a healthy domain is late now and then too, so that undoes only one success.
    const bool may_be_noise = (outcome == Outcome::kLate || outcome == Outcome::kSlowDevice) &&
                              compute_noise_level(start_time, name) > 0;
    domain.share_divisor = may_be_noise ? std::min(2 * domain.share_divisor, kDegradedShareDivisor)
                                        : kDegradedShareDivisor;
    if (domain.share_divisor == kDegradedShareDivisor) {
      domain.fault_age = start_time - domain.degradation_time;
    }
  } else {
    domain.share_divisor =
        outcome == Outcome::kSuccess ? domain.share_divisor / 2 : domain.share_divisor * 5 / 6;
  }
  if (domain.share_divisor > 1) return Change::kNone;
  domain.relapse_deadline = start_time + kRelapseTime;
  std::erase(degraded_, name);
  update_limits();
  return Change::kRestored;
}

// The hypothesis that the domain fails at least half of its requests, against a healthy share.
double OutlierDetector::compute_score(const FailureDomain& name, const Domain& domain) const {
  const Evidence& evidence = *domain.evidence;
  // The other pods of its host may have the same fault.
  Counts peers = counts_ - host_counts_.at(name.host) - evidence.other_hosts;
  if (peers.results == 0) peers = counts_ - domain.counts - evidence.other_domains;
  const double failures = std::min(evidence.earlier_failures, kMaxEarlierFailures) +
                          evidence.later.failures + evidence.slow_device_count;
  const double successes = evidence.later.results - evidence.later.failures +
                           (domain.is_fault_shared ? evidence.shared_successes : 0);
  const double tolerated_share = kToleratedFailureShare + kNoiseFailureShare * evidence.noise_level;
  const double faulty_share =
      std::max({0.5, 2 * tolerated_share, (failures + 0.5) / (failures + successes + 1)});
  // Few results of peers are weak evidence that they succeed, especially if they have just failed.
  const double peer_share =
      std::max({(peers.failures + 0.125) / (peers.results + 0.5),
                (peers.failures + kRecentResultCount * evidence.recent_peer_share) /
                    (peers.results + kRecentResultCount),
                domain.is_fault_shared ? compute_failing_peer_share(name) : 0});
  // A healthy domain may have twice the causes of failure that its peers have.
  const double healthy_share =
      std::clamp(peer_share * (2 - peer_share), tolerated_share, faulty_share);
  const double score = failures * std::log(faulty_share / healthy_share) +
                       successes * std::log((1 - faulty_share) / (1 - healthy_share));
  // Without any, the evidence is kept and decides nothing.
  return peers.results == 0 ? kDegradationScore / 2 : score;
}

double OutlierDetector::compute_recent_peer_share() const {
  Counts sum;
  for (const auto& [name, other] : domains_) {
    if (!other.is_live || other.share_divisor > 1) continue;
    ++sum.results;
    sum.failures += other.recent_failure_share;
  }
  return sum.failures / std::max(sum.results, 1.0);
}

// Shared results of a domain arrive faster than this router's own results of its peers. Their sum
// would overstate the failures, but the last one of each peer is a fair sample.
double OutlierDetector::compute_failing_peer_share(const FailureDomain& name) const {
  Counts sum;
  for (const auto& [other_name, other] : domains_) {
    if (!other.is_live || other.share_divisor > 1 || other_name.host == name.host) continue;
    ++sum.results;
    if (other.success_streak == 0U) ++sum.failures;
  }
  return are_most_failing() ? 1 : sum.failures / std::max(sum.results, 1.0);
}

double OutlierDetector::compute_noise_level(TimePoint now, const FailureDomain& name) const {
  std::set<std::string_view> hosts;
  std::set<std::string_view> noisy_hosts;
  for (const auto& [other_name, other] : domains_) {
    if (!other.is_live || other.share_divisor > 1 || other_name.host == name.host) continue;
    hosts.insert(other_name.host);
    if (other.last_failure_time > now - kNoiseWindow) noisy_hosts.insert(other_name.host);
  }
  // One such host is a fault, and no noise.
  if (noisy_hosts.size() <= 1) return 0;
  return std::min(
      2.0 * static_cast<double>(noisy_hosts.size() - 1) / static_cast<double>(hosts.size()), 1.0);
}

void OutlierDetector::update_limits() {
  limited_.clear();
  for (const FailureDomain& domain : degraded_) {
    if (domains_.at(domain).is_live && 2 * (limited_.size() + 1) <= live_count_) {
      limited_.push_back(domain);
    }
  }
}

}  // namespace kvhandoff::policy
