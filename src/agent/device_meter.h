#pragma once

#include <deque>
#include <optional>

#include "agent/extra_work_model.h"
#include "kvhandoff/agent/agent.h"
#include "kvhandoff/policy/cost_estimator.h"

namespace kvhandoff::agent {

/// Times an engine's prefill steps. It does no I/O and reads no clock.
class DeviceMeter {
 public:
  struct Step {
    std::vector<PrefillChunk> chunks;
    double work = 0;
    /// Set by `finish_step`.
    Duration time{};
    /// That of all chunks. `work` includes its estimate, and after the step `get_own_work`.
    std::vector<ExtraWork> extra_parts{};
    double extra_work = 0;
    /// How far the extra work may exceed its estimate.
    double max_own_work = 0;
  };

  DeviceMeter(const policy::WorkModel& model, std::optional<policy::UnitTime> initial_unit_time);

  void start_step(TimePoint now, std::span<const PrefillChunk> chunks);
  /// Returns the oldest step, or an empty one if none is open.
  Step finish_step(TimePoint now);
  /// Takes another instance's figure, unless `is_calibrated`.
  void suggest_unit_time(policy::UnitTime unit_time);
  /// Ends `is_calibrated` if the only sample so far is old, and much slower than
  /// `typical_unit_time`. It may have included a pause, and the requests that it gets refused would
  /// add no other.
  void discard_outlier_sample(TimePoint now, policy::UnitTime typical_unit_time);

  /// Whether the engine has stated its speed or shown it.
  [[nodiscard]] bool is_calibrated() const { return weight_ > 0; }
  [[nodiscard]] bool is_busy() const { return !steps_.empty(); }
  /// Whether the device has lately lost more time than one short pause explains.
  [[nodiscard]] bool is_persistently_slow() const;
  /// How long the oldest open step has had the device.
  [[nodiscard]] Duration get_step_age(TimePoint now) const;
  /// The part of that age beyond the step's tolerated time. It is 0 unless `is_calibrated`.
  [[nodiscard]] Duration get_step_delay(TimePoint now) const;
  /// How long a step may have kept a request out of the engine: the age of the open step, or the
  /// time of one that has just finished.
  [[nodiscard]] Duration get_intake_delay(TimePoint now) const;
  /// The work of the open steps, and the part of it that is presumably done.
  [[nodiscard]] double count_open_work() const;
  [[nodiscard]] double estimate_partial_work(TimePoint now) const;
  /// The time of all steps so far.
  [[nodiscard]] Duration get_busy_time(TimePoint now) const {
    return finished_time_ + get_step_age(now);
  }
  [[nodiscard]] double estimate_extra_work(std::span<const ExtraWork> parts) const {
    return extra_model_.estimate_work(parts, base_unit_time_);
  }
  /// The work that the oldest open step has needed beyond its estimate, as far as its `ExtraWork`
  /// explains that. It is no delay.
  [[nodiscard]] double get_own_work(TimePoint now) const;
  /// The work of all finished steps.
  [[nodiscard]] double get_finished_work() const { return finished_work_; }

  /// The time of a unit when nothing disturbs the device.
  [[nodiscard]] policy::UnitTime get_base_unit_time() const { return base_unit_time_; }
  /// The same with a margin for the error of the work model. The device loses time only beyond it.
  [[nodiscard]] policy::UnitTime get_tolerated_unit_time() const { return 1.25 * base_unit_time_; }
  /// The time of a unit over the last steps, including one that is overdue.
  [[nodiscard]] policy::UnitTime get_recent_unit_time(TimePoint now) const;
  /// The same, but a step's delay counts only as far as the steps just before it were late too. So
  /// one stall does not change it. Use it to extrapolate.
  [[nodiscard]] policy::UnitTime get_confirmed_unit_time(TimePoint now) const;
  /// The same over the finished steps of the last seconds, without and with a margin.
  [[nodiscard]] policy::UnitTime get_mean_unit_time(TimePoint now) const;
  [[nodiscard]] policy::UnitTime get_sustained_unit_time(TimePoint now) const;
  /// Deadlines rely on this one. It follows a slowdown within a few steps, and a recovery within
  /// seconds.
  [[nodiscard]] policy::UnitTime get_max_unit_time(TimePoint now) const;
  /// What that figure becomes if the delay of the open or the last step is a slowdown and no stall.
  /// Empty if the device is idle, or neither step is late.
  [[nodiscard]] std::optional<policy::UnitTime> get_suspected_unit_time(TimePoint now) const;
  /// The time until `work`, which includes the open steps, is done at the recent speed.
  [[nodiscard]] Duration estimate_recent_time(TimePoint now, double work) const;
  /// The same at the confirmed speed. Only several consecutive late steps are extrapolated
  /// over all of `work`. Use it where a wrong forecast would discard work. While the open step is
  /// late by more than `kMaxStallTime`, the device may hang, and the result is
  /// `estimate_recent_time`.
  [[nodiscard]] Duration estimate_confirmed_time(TimePoint now, double work) const;

 private:
  /// The part of `time` that counts for `get_confirmed_unit_time`.
  [[nodiscard]] Duration get_confirmed_time(double work, Duration time) const;
  /// `slowdown` with the open step, if that is overdue after `open_step_time`.
  [[nodiscard]] policy::UnitTime estimate_unit_time(TimePoint now, policy::CostEstimator slowdown,
                                                    Duration open_step_time) const;
  /// That of the oldest open step, with `get_own_work`.
  [[nodiscard]] double get_step_work(TimePoint now) const {
    return steps_.front().work + get_own_work(now);
  }
  void add_batch(TimePoint now);

  policy::WorkModel model_;
  policy::UnitTime stated_unit_time_;
  ExtraWorkModel extra_model_;
  bool has_suggested_unit_time_ = false;
  std::deque<Step> steps_;
  TimePoint step_start_;
  /// The longest step that has just finished, and until when it counts for `get_intake_delay`.
  Duration finished_step_time_{};
  TimePoint intake_deadline_;
  double finished_work_ = 0;
  Duration finished_time_{};
  /// The steps that are in neither the base nor the sustained speed yet.
  Step batch_;
  /// A cumulative sum (CUSUM) of the time that steps have lost.
  Duration excess_time_{};
  /// By how much the last step exceeded its time at `get_max_unit_time`.
  Duration last_step_delay_{};
  /// The sum of the delays in the present series of late steps. It fades with steps that are on
  /// time.
  Duration recent_delay_{};
  int late_step_count_ = 0;
  /// That of the last step, if it was late by more than the noise of a scheduler.
  policy::UnitTime late_unit_time_{};
  /// Whether the oldest open step found the device idle.
  bool is_first_step_ = false;
  /// The inverse of the mean speed, so that a pause or a compilation hardly moves it.
  policy::UnitTime base_unit_time_;
  /// The work that this mean covers.
  double weight_;
  /// The samples in that mean. A stated speed needs no confirmation, so it counts as two.
  std::size_t sample_count_;
  /// Their unit is a second at the base speed, to which they return while the device is idle.
  policy::CostEstimator recent_slowdown_;
  policy::CostEstimator confirmed_slowdown_;
  policy::CostEstimator sustained_slowdown_;
};

}  // namespace kvhandoff::agent
