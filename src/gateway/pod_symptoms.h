#pragma once

#include <map>
#include <optional>
#include <string>

#include "kvhandoff/policy/prefix_index.h"
#include "kvhandoff/types.h"

namespace kvhandoff::gateway {

/// What each pod's instances have shown in the last half second. A handoff with long steps notices
/// a slow link or device only after its own step. The other instances of its pod share its fate,
/// and show it sooner. The outlier detector needs about a second, and has the longer memory.
///
/// It does no I/O and reads no clock. See journal/slowest-requests.md.
class PodSymptoms {
 public:
  /// The instance has an overdue step, or a handoff has failed on it.
  void record_symptom(TimePoint now, const std::string& pod, policy::InstanceId instance_id);
  /// An instance of the pod has an overdue poll. That is no symptom, because a handoff outlasts a
  /// short pause.
  void record_silence(TimePoint now, const std::string& pod);
  /// A handoff of the pod was on time.
  void record_success(TimePoint now, const std::string& pod);
  /// The pod has passed its probes after an outage, which explains its symptoms. It also explains
  /// the next ones, from the steps that were open during the outage.
  void record_readmission(TimePoint now, const std::string& pod);
  /// Call it at each tick.
  void expire_symptoms(TimePoint now, std::size_t pod_count);

  /// A pod is impaired while two of its instances have a symptom, once a pod without any has been
  /// on time. It is not if many pods have symptoms, or it has often had them in the last minutes.
  /// Returns nothing if it is not impaired.
  [[nodiscard]] std::optional<TimePoint> find_impairment_start(const std::string& pod) const;
  /// Whether the pod is impaired, or has just been silent.
  [[nodiscard]] bool should_avoid(const std::string& pod) const;

 private:
  struct Pod {
    /// When the latest symptom of each instance expires.
    std::map<policy::InstanceId, TimePoint> expiry_times;
    std::optional<TimePoint> impairment_start;
    /// A token bucket for its impairments, which is full from this time on.
    TimePoint refill_time;
    std::optional<TimePoint> silence_expiry_time;
    /// Earlier symptoms do not count.
    TimePoint grace_end;
  };

  /// It is empty in a fleet that has been healthy for some minutes.
  std::map<std::string, Pod> pods_;
  TimePoint last_success_time_ = TimePoint::min();
  bool are_many_affected_ = false;
};

}  // namespace kvhandoff::gateway
