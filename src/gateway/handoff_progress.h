#pragma once

#include "kvhandoff/agent.pb.h"
#include "kvhandoff/policy/instance_selector.h"
#include "kvhandoff/policy/rescue_policy.h"

namespace kvhandoff::gateway {

/// Instances whose speeds differ by a factor of 2 are healthy, and noise adds to that.
inline constexpr double kMaxHealthySlowdown = 3;
/// The part of a prompt's prefill time that its upload and tokenization may take.
inline constexpr int kTokenizationDivisor = 16;

/// Combines the reports of both agents on one handoff. It does no I/O and reads no clock.
///
/// A handoff can lose time in three phases: before the prefill engine has the request, on its
/// device, and on the link. Their sum is its lost time.
class HandoffProgress {
 public:
  /// The time that the handoff has yet to lose counts as lost only once the device has lost
  /// `projection_delay`, or the link has had a backlog for that long.
  HandoffProgress(TimePoint now, const policy::Choice& choice, Duration projection_delay = {});

  /// The request had not arrived at `time`, although the engine could have taken it.
  void record_absence(TimePoint time);
  /// Until `time`, the API server has done work that the request needs, so no time is lost.
  void record_own_time(TimePoint time);
  /// Takes any other report of the prefill agent.
  void record_prefill_report(TimePoint now, const proto::Report& report);
  /// Until `now`, the handoff has waited for the decode instance, if for anything.
  void record_no_load(TimePoint now);
  /// `delivery_time` is how long other handoffs of this size go on after their prefill. A further
  /// delay of `allowance` does not count as lost.
  void record_load(TimePoint now, const proto::Report::Loading& report, Duration delivery_time,
                   Duration allowance = {});

  [[nodiscard]] Duration get_service_time() const { return service_time_; }
  [[nodiscard]] bool has_arrived() const { return has_arrived_; }
  [[nodiscard]] bool is_computed() const { return is_computed_; }
  /// The prefill instance's prefix hit at the arrival, or 0 before it.
  [[nodiscard]] std::size_t get_cached_token_count() const { return cached_token_count_; }
  [[nodiscard]] Duration get_arrival_delay() const { return arrival_delay_; }
  [[nodiscard]] Duration get_device_delay() const { return device_delay_; }
  [[nodiscard]] Duration get_link_silence() const { return link_silence_; }
  /// When prefill has ended or is expected to.
  [[nodiscard]] TimePoint get_compute_end() const { return compute_end_; }
  /// Including the allowance.
  [[nodiscard]] Duration get_max_link_delay() const { return max_link_delay_; }
  /// The time lost so far.
  [[nodiscard]] Duration get_lost_time() const {
    return arrival_delay_ + device_delay_ + link_delay_;
  }
  /// `silence` is that of the prefill agent, which cannot report what it is losing. `step_delay` is
  /// how long the step on its device is overdue.
  [[nodiscard]] policy::HandoffForecast get_forecast(TimePoint now, Duration silence = {},
                                                     Duration step_delay = {}) const;
  /// How much later than `remaining_time` the handoff ends if its pod is impaired. `step_age` is
  /// that of the open step on its device.
  [[nodiscard]] Duration estimate_impairment_delay(Duration remaining_time,
                                                   Duration step_age) const;
  /// A delivery is late if it has lost more than `max_lost_time`, or if its steps took much longer
  /// than those of a typical instance.
  [[nodiscard]] policy::OutlierDetector::Outcome assess_delivery(
      Duration max_lost_time, policy::UnitTime typical_unit_time) const;

 private:
  Duration projection_delay_;
  TimePoint start_time_;
  TimePoint compute_end_;
  Duration service_time_;
  /// The latest `proto::Report::Computing::work_us`.
  Duration work_time_{};
  TimePoint load_start_;
  bool has_arrived_ = false;
  bool is_computed_ = false;
  std::size_t cached_token_count_ = 0;
  Duration arrival_delay_{};
  Duration device_delay_{};
  Duration link_delay_{};
  Duration max_link_delay_{};
  /// When the load last kept up with the device, and how much it had received by then.
  TimePoint backlog_start_;
  double backlog_start_share_ = 0;
  double received_share_ = 0;
  /// When `received_share_` last grew.
  TimePoint progress_time_;
  Duration link_silence_{};
  /// `device_delay_` at the last report in which the data connection had answered its pings.
  Duration device_delay_before_silence_{};
  /// The time that the link will still lose counts as lost.
  bool is_link_slow_ = false;
  /// When the link will have carried the state, as far as it is the limit.
  TimePoint link_end_;
  double step_work_ = 0;
  Duration step_time_{};
};

}  // namespace kvhandoff::gateway
