#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "kvhandoff/types.h"
#include "library/timeouts.h"

namespace kvhandoff::tracker {

/// Counts the flaps of one pod's processes, and delays their readmission. It reads no clock.
class ReadmissionBackOff {
 public:
  /// A rank of the pod itself has failed. Calls before the next `record_recovery` count once.
  void record_failure(TimePoint now) {
    if (has_failure_ || now < min_flap_time_) return;
    has_failure_ = true;
    flap_count_ = is_in_flap_window(now) ? std::min(flap_count_ + 1, kMaxFlapCount) : 0;
  }
  /// The pod has passed its probes. After a failure, its back-off starts now. `add_jitter` returns
  /// at least its argument.
  template <typename AddJitter>
  void record_recovery(TimePoint now, const AddJitter& add_jitter) {
    if (!std::exchange(has_failure_, false)) return;
    const Duration delay = timeouts::kFirstReadmitDelay * ((1U << flap_count_) / 2);
    min_flap_time_ = now + delay;
    readmit_time_ = now + add_jitter(delay);
  }
  /// The pod is healthy again, which can be later than the end of its back-off.
  void record_readmission(TimePoint now) { readmit_time_ = now; }
  /// A vote is no flap by itself, because its cause can be another pod of the host.
  void record_vote(TimePoint now) {
    if (!is_in_flap_window(now)) flap_count_ = 0;
  }
  /// The pod must not be readmitted before this time.
  [[nodiscard]] TimePoint get_end_time() const { return readmit_time_.value_or(TimePoint::min()); }

 private:
  static constexpr unsigned kMaxFlapCount = 7;

  [[nodiscard]] bool is_in_flap_window(TimePoint now) const {
    return readmit_time_ && now - *readmit_time_ < timeouts::kFlapWindow;
  }

  bool has_failure_ = false;
  unsigned flap_count_ = 0;
  /// The end of the back-off without jitter. From then on the other trackers may have readmitted
  /// the pod, so a failure counts here too, and all trackers keep the same `flap_count_`.
  TimePoint min_flap_time_ = TimePoint::min();
  /// That of the last readmission, or the end of the back-off that precedes the next one.
  std::optional<TimePoint> readmit_time_;
};

}  // namespace kvhandoff::tracker
