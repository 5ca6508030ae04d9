#include <algorithm>
#include <deque>
#include <utility>

#include "backends/fake/compute_device.h"

namespace kvhandoff::model {
namespace {

/// The next job makes up for a late timer by at most this much, so latency does not accumulate and
/// a paused process does not regain its lost device time.
constexpr Duration kMaxRecoveredDelay = std::chrono::milliseconds(10);

class TimedDevice final : public ComputeDevice {
 public:
  TimedDevice(Runtime& runtime, std::unique_ptr<ComputeDevice> kernel_executor)
      : runtime_(runtime),
        job_timer_(runtime.create_timer()),
        step_timer_(runtime.create_timer()),
        kernel_executor_(std::move(kernel_executor)) {}

  void submit(Duration device_time, Task kernel, Task on_done) override {
    jobs_.push_back({runtime_.get_time(), device_time, std::move(kernel), std::move(on_done)});
    if (jobs_.size() > 1) return;
    start_job();
    wait_for_job();
  }

  void submit_step(Duration time, Task on_done) override {
    const TimePoint now = runtime_.get_time();
    if (job_end_ > now) job_end_ += time;
    step_end_ = now + time;
    step_timer_->start(time, std::move(on_done));
  }

 private:
  struct Job {
    TimePoint submit_time;
    Duration device_time;
    Task kernel;
    Task on_done;
  };

  void start_job() {
    Job& job = jobs_.front();
    const TimePoint now = runtime_.get_time();
    job_end_ = std::max({job_end_, step_end_, job.submit_time, now - kMaxRecoveredDelay}) +
               job.device_time;
    if (!kernel_executor_) return;
    is_kernel_running_ = true;
    kernel_executor_->submit({}, std::exchange(job.kernel, {}), [this] {
      is_kernel_running_ = false;
      finish_due_jobs();
    });
  }

  [[nodiscard]] bool is_job_due() const {
    return !jobs_.empty() && !is_kernel_running_ && job_end_ <= runtime_.get_time();
  }

  void wait_for_job() {
    if (jobs_.empty() || is_kernel_running_) return;
    job_timer_->start(job_end_ - runtime_.get_time(), [this] { finish_due_jobs(); });
  }

  /// Returns to the event loop after each `on_done`, so a chain of jobs does not block I/O.
  void finish_due_jobs() {
    Task on_done;
    while (!on_done && is_job_due()) {
      Job job = std::move(jobs_.front());
      jobs_.pop_front();
      if (!jobs_.empty()) start_job();
      if (job.kernel) job.kernel();
      on_done = std::move(job.on_done);
    }
    wait_for_job();
    if (on_done) on_done();
  }

  Runtime& runtime_;
  /// The first job has the device.
  std::deque<Job> jobs_;
  /// When the device time of the first job ends, or that of the last one if `jobs_` is empty.
  TimePoint job_end_ = TimePoint::min();
  TimePoint step_end_ = TimePoint::min();
  bool is_kernel_running_ = false;
  std::unique_ptr<Timer> job_timer_;
  std::unique_ptr<Timer> step_timer_;
  std::unique_ptr<ComputeDevice> kernel_executor_;
};

}  // namespace

std::unique_ptr<ComputeDevice> create_timed_device(Runtime& runtime,
                                                   std::unique_ptr<ComputeDevice> kernel_executor) {
  return std::make_unique<TimedDevice>(runtime, std::move(kernel_executor));
}

}  // namespace kvhandoff::model
