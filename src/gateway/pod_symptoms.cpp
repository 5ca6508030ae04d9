#include "gateway/pod_symptoms.h"

#include <algorithm>

namespace kvhandoff::gateway {
namespace {

constexpr Duration kSymptomLifetime = std::chrono::milliseconds(500);
/// It bridges the time between two pauses until the next poll is overdue.
constexpr Duration kSilenceLifetime = std::chrono::milliseconds(250);
/// One instance can have a cause of its own, such as a compilation or its decode instance's link.
constexpr std::size_t kMinInstanceCount = 2;
/// A pod becomes impaired once in this interval on average, and this many times in a row. That
/// bounds the needless rescues from an engine whose step times vary.
constexpr Duration kImpairmentInterval = std::chrono::minutes(1);
constexpr int kMaxImpairmentBurst = 3;

}  // namespace

void PodSymptoms::record_symptom(TimePoint now, const std::string& pod,
                                 policy::InstanceId instance_id) {
  Pod& state = pods_[pod];
  if (now < state.grace_end) return;
  state.expiry_times[instance_id] = now + kSymptomLifetime;
  if (state.expiry_times.size() < kMinInstanceCount || state.impairment_start ||
      state.refill_time > now + (kMaxImpairmentBurst - 1) * kImpairmentInterval) {
    return;
  }
  state.impairment_start = now;
  state.refill_time = std::max(state.refill_time, now) + kImpairmentInterval;
}

void PodSymptoms::record_silence(TimePoint now, const std::string& pod) {
  pods_[pod].silence_expiry_time = now + kSilenceLifetime;
}

void PodSymptoms::record_success(TimePoint now, const std::string& pod) {
  const auto entry = pods_.find(pod);
  if (entry == pods_.end() || entry->second.expiry_times.empty()) last_success_time_ = now;
}

void PodSymptoms::record_readmission(TimePoint now, const std::string& pod) {
  (pods_[pod] = {}).grace_end = now + kSymptomLifetime;
}

void PodSymptoms::expire_symptoms(TimePoint now, std::size_t pod_count) {
  std::size_t affected_count = 0;
  for (auto& [name, pod] : pods_) {
    if (pod.silence_expiry_time <= now) pod.silence_expiry_time.reset();
    std::erase_if(pod.expiry_times, [now](const auto& entry) { return entry.second <= now; });
    if (!pod.expiry_times.empty()) ++affected_count;
    if (pod.expiry_times.size() < kMinInstanceCount) pod.impairment_start.reset();
  }
  std::erase_if(pods_, [now](const auto& entry) {
    return entry.second.expiry_times.empty() && !entry.second.silence_expiry_time &&
           std::max(entry.second.refill_time, entry.second.grace_end) <= now;
  });
  are_many_affected_ = affected_count > 1 && 3 * affected_count > pod_count;
}

std::optional<TimePoint> PodSymptoms::find_impairment_start(const std::string& pod) const {
  const auto entry = pods_.find(pod);
  if (entry == pods_.end() || are_many_affected_) return std::nullopt;
  // Without a later success, every pod may have slowed down at once.
  const std::optional<TimePoint>& start = entry->second.impairment_start;
  return start <= last_success_time_ ? start : std::nullopt;
}

bool PodSymptoms::should_avoid(const std::string& pod) const {
  const auto entry = pods_.find(pod);
  return entry != pods_.end() && (entry->second.silence_expiry_time || find_impairment_start(pod));
}

}  // namespace kvhandoff::gateway
