#include "gateway/failure_history.h"

#include <algorithm>
#include <cstdlib>
#include <set>

namespace kvhandoff::gateway {
namespace {

/// Bounds the failures, including those that harm no instance, such as resets.
constexpr std::size_t kMaxAttemptCount = 10;
/// An engine that has crashed is gone within this time. A false verdict or a dropped offer looks
/// like a crash until then.
constexpr Duration kMaxExitTime = std::chrono::seconds(2);
/// Two run times are equal if they differ by at most the longer one divided by this.
constexpr std::int64_t kRunTimeToleranceDivisor = 10;
constexpr Duration kMinRunTimeTolerance = std::chrono::milliseconds(50);

/// Whether a failure of `kind` counts only if an outage of its instance follows.
bool needs_outage(FailureHistory::Kind kind) {
  using enum FailureHistory::Kind;
  return kind == kConnectionLoss || kind == kUnavailable || kind == kApiError;
}

}  // namespace

void FailureHistory::add_failure(const Failure& failure) {
  if (failure.kind == Kind::kSilence && ends_with_silence() &&
      failures_.back().instance_id == failure.instance_id) {
    return;
  }
  failures_.push_back(failure);
}

void FailureHistory::add_prefill_crash(const InstancePool& pool, policy::InstanceId instance_id,
                                       std::uint64_t outage_count) {
  if (pool.get_instance(instance_id).get_load().is_draining()) return;
  prefill_crashes_.push_back({&pool, instance_id, outage_count, pool.get_time()});
}

bool FailureHistory::PrefillCrash::is_confirmed() const {
  const Instance* instance = pool->find_instance(instance_id);
  return instance == nullptr || (instance->get_outage_count() > outage_count &&
                                 pool->was_excluded_since(instance_id, time - kMaxExitTime));
}

std::size_t FailureHistory::count_prefill_crashes() const {
  return std::ranges::count_if(prefill_crashes_, [](const PrefillCrash& crash) {
    return crash.pool->get_time() - crash.time < kMaxExitTime || crash.is_confirmed();
  });
}

bool FailureHistory::awaits_outages() const {
  return has_repeated_point() || (count_possible_failures() + 1 >= max_failure_count_ &&
                                  (failures_.back().kind == Kind::kConnectionLoss ||
                                   failures_.back().kind == Kind::kUnavailable));
}

bool FailureHistory::is_exhausted() const {
  return failures_.size() >= kMaxAttemptCount || count_confirmed_failures() >= max_failure_count_;
}

// It cannot wait for the outages that confirm a failure.
bool FailureHistory::allows_remote_prefill() const {
  return count_prefill_crashes() == 0 || count_possible_failures() + 1 < max_failure_count_;
}

bool FailureHistory::has_lasting_failure(policy::InstanceId instance_id,
                                         bool counts_unavailable) const {
  return std::ranges::any_of(failures_, [&](const Failure& failure) {
    return failure.instance_id == instance_id && failure.kind != Kind::kSilence &&
           failure.kind != Kind::kConnectionLoss &&
           (counts_unavailable || failure.kind != Kind::kUnavailable) && !has_outage(failure);
  });
}

bool FailureHistory::has_failure(policy::InstanceId instance_id) const {
  return std::ranges::count(failures_, instance_id, &Failure::instance_id) > 0;
}

bool FailureHistory::is_last_attempt(Kind kind) const {
  return failures_.size() + 1 >= kMaxAttemptCount ||
         (!needs_outage(kind) && count_confirmed_failures() + 1 >= max_failure_count_);
}

bool FailureHistory::has_only_internal_errors() const {
  return std::ranges::all_of(failures_, [&](const Failure& failure) {
    return (failure.kind == Kind::kApiError || failure.kind == Kind::kInternalError) &&
           !has_outage(failure);
  });
}

bool FailureHistory::has_repeated_crash() const {
  if (!has_repeated_point()) return false;
  const Failure& first = failures_[failures_.size() - 2];
  const Failure& second = failures_.back();
  if (first.instance_id == second.instance_id && first.outage_count == second.outage_count) {
    return false;
  }
  // A further outage shows a cause that does not follow the request, such as the loss of a host.
  return has_outage(first) && has_outage(second) &&
         pool_.get_outage_count() - first.pool_outage_count <= 2;
}

bool FailureHistory::shares_blame_with(const FailureHistory& other) const {
  const bool has_same_instances =
      other.failures_.size() >= 2 &&
      std::ranges::equal(failures_.end() - 2, failures_.end(), other.failures_.end() - 2,
                         other.failures_.end(), {}, &Failure::instance_id, &Failure::instance_id);
  // Among many responses, one has equal run times by chance.
  return has_same_instances &&
         (other.has_repeated_point() || failures_.back().phase == Phase::kResponse);
}

bool FailureHistory::has_outage(const Failure& failure) const {
  const Instance* instance = pool_.find_instance(failure.instance_id);
  return instance == nullptr || instance->get_outage_count() > failure.outage_count;
}

std::size_t FailureHistory::count_confirmed_failures() const {
  // A dying instance can fail several attempts before its one outage.
  std::set<std::pair<policy::InstanceId, std::uint64_t>> outages;
  std::size_t other_count = std::ranges::count_if(prefill_crashes_, &PrefillCrash::is_confirmed);
  for (const Failure& failure : failures_) {
    if (failure.kind == Kind::kSilence) continue;
    if (has_outage(failure)) {
      outages.emplace(failure.instance_id, failure.outage_count);
    } else if (!needs_outage(failure.kind)) {
      ++other_count;
    }
  }
  return outages.size() + other_count;
}

std::size_t FailureHistory::count_possible_failures() const {
  return count_prefill_crashes() + failures_.size() -
         std::ranges::count(failures_, Kind::kSilence, &Failure::kind);
}

bool FailureHistory::has_repeated_point() const {
  if (failures_.size() < 2) return false;
  const Failure& first = failures_[failures_.size() - 2];
  const Failure& second = failures_.back();
  const std::int64_t tolerance =
      second.phase == Phase::kStream
          ? 0
          : std::max(std::max(first.progress, second.progress) / kRunTimeToleranceDivisor,
                     kMinRunTimeTolerance.count());
  return second.phase != Phase::kUnknown && first.phase == second.phase &&
         std::abs(first.progress - second.progress) <= tolerance;
}

}  // namespace kvhandoff::gateway
