// Which failure domains deliver persistently worse than their peers.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "kvhandoff/types.h"

namespace kvhandoff::policy {

/// Compares the share of failed requests of each domain with that of the other hosts in the same
/// period. An error, a rescue and a late result are all failures. If all domains fail together,
/// that is load, and none is degraded.
///
/// One of many routers has too few results of a domain. So routers tell each other of a failure,
/// and of the results that follow it. A domain without failures costs no message.
///
/// A *degraded* domain gets a 24th of its share, as trials. Each successful trial doubles that, and
/// a failed one resets it. While several other hosts have failures too, a late one only halves it.
/// At most half of the live domains are limited at any time.
///
/// It does no I/O and reads no clock. One thread at a time uses it.
class OutlierDetector {
 public:
  enum class Change { kNone, kDegraded, kRestored };
  enum class Outcome {
    kSuccess,
    /// A delay that noise can explain. It is evidence neither for nor against the domain.
    kInconclusive,
    /// A slow device is slow for every request, so one success refutes all of these.
    kSlowDevice,
    /// The result was delivered late. Any busy machine has bursts of those.
    kLate,
    /// An error or a rescue.
    kError,
    /// The domain itself has measured a fault, in many samples.
    kReportedFault,
  };
  /// What routers tell each other beside their results.
  enum class Notice { kDegradation, kTrialStart };

  /// A domain keeps its history while it is not live.
  void set_live(const FailureDomain& domain, bool is_live);
  /// The domain has passed its probes after an outage, which explains its last failures. One
  /// successful trial then restores it, unless it had kept failing trials.
  void record_readmission(TimePoint now, const FailureDomain& domain);
  void remove_domain(const FailureDomain& domain);

  /// Whether `domain` has less than its full share.
  [[nodiscard]] bool is_limited(const FailureDomain& domain) const;
  /// Whether a limited domain has at least twice its lowest share.
  [[nodiscard]] bool is_recovering(const FailureDomain& domain) const;
  /// Whether it is limited, or about halfway there.
  [[nodiscard]] bool is_suspect(const FailureDomain& domain) const;
  /// Whether the last request has failed in most live domains, and in more than a few.
  [[nodiscard]] bool are_most_failing() const;
  /// Whether a suspect domain may have its next trial.
  [[nodiscard]] bool is_trial_due(TimePoint now, const FailureDomain& domain) const;
  /// Call it for each request that any domain gets.
  void record_start(TimePoint now, const FailureDomain& domain);
  /// Ignores an unknown domain.
  Change record_result(TimePoint now, const FailureDomain& domain, TimePoint start_time,
                       Outcome outcome);
  /// Whether the other routers need this result. Call it once, before `record_result`. It limits
  /// the rate of such results, so that an overload causes few messages.
  [[nodiscard]] bool try_share_result(TimePoint now, const FailureDomain& domain,
                                      TimePoint start_time, Outcome outcome);
  /// These two take the messages of another router, and ignore an unknown domain.
  Change record_shared_result(TimePoint now, const FailureDomain& domain, TimePoint start_time,
                              Outcome outcome);
  Change record_notice(TimePoint now, const FailureDomain& domain, Notice notice);

  /// In the order of their degradation.
  [[nodiscard]] const std::vector<FailureDomain>& get_limited_domains() const { return limited_; }

 private:
  struct Counts {
    double results = 0;
    double failures = 0;

    Counts operator-(const Counts& other) const {
      return {results - other.results, failures - other.failures};
    }
  };

  /// A domain's results from one failure on, for as long as they count against it.
  struct Evidence {
    TimePoint start_time;
    /// The results so far of the other hosts, and of the other domains, at `start_time`.
    Counts other_hosts;
    Counts other_domains;
    /// The mean `recent_failure_share` of the domains in full use at `start_time`.
    double recent_peer_share = 0;
    /// `compute_noise_level` at the last failure.
    double noise_level = 0;
    /// One short pause fails all open requests, so only later ones show that the cause persists.
    double earlier_failures = 0;
    Counts later{};
    /// They count only if `Domain::is_fault_shared`.
    double shared_successes = 0;
    /// Since the last success.
    double slow_device_count = 0;
    TimePoint next_slow_device_time{};
    std::size_t own_error_count = 0;
  };

  struct Domain {
    bool is_live = false;
    /// The successes since the last failure, those of other routers included.
    std::optional<std::size_t> success_streak;
    TimePoint last_failure_time = TimePoint::min();
    /// These two cover only the results of this router.
    Counts counts;
    double recent_failure_share = 0;
    std::optional<Evidence> evidence;
    /// It gets one of this many of its requests.
    std::size_t share_divisor = 1;
    TimePoint degradation_time;
    /// From then to the start of the last trial that failed.
    Duration fault_age{};
    /// Until then, new failures continue the fault from which it was restored.
    TimePoint relapse_deadline;
    /// Another router has seen the fault. Otherwise the successes of others say nothing about it.
    bool is_fault_shared = false;
    TimePoint last_start_time;
    std::uint64_t last_start_index = 0;
  };

  [[nodiscard]] double compute_score(const FailureDomain& name, const Domain& domain) const;
  [[nodiscard]] double compute_recent_peer_share() const;
  [[nodiscard]] double compute_failing_peer_share(const FailureDomain& name) const;
  /// From 0 in a quiet fleet to 1 if half of the other hosts have had a recent failure.
  [[nodiscard]] double compute_noise_level(TimePoint now, const FailureDomain& name) const;
  Change add_evidence(TimePoint now, const FailureDomain& name, Domain& domain,
                      TimePoint start_time, Outcome outcome, bool is_own);
  Change degrade_domain(TimePoint now, const FailureDomain& name, Domain& domain);
  Change record_trial(TimePoint start_time, const FailureDomain& name, Domain& domain,
                      Outcome outcome);
  void update_limits();

  std::map<FailureDomain, Domain> domains_;
  std::map<std::string, Counts> host_counts_;
  Counts counts_;
  /// A token bucket for shared results, which is full from this time on.
  TimePoint share_refill_time_;
  std::uint64_t start_count_ = 0;
  std::size_t live_count_ = 0;
  std::vector<FailureDomain> degraded_;
  std::vector<FailureDomain> limited_;
};

}  // namespace kvhandoff::policy
