#pragma once

#include <algorithm>
#include <deque>

#include "backends/fake/compute_device.h"
#include "simulation/world/process.h"

namespace kvhandoff::simulation {

/// A compute device whose kernels cost virtual time. A real kernel runs beside the event loop, so
/// this one takes effect at a random moment within its interval.
class VirtualDevice final : public model::ComputeDevice {
 public:
  VirtualDevice(Network& network, Process& process)
      : random_(network.get_random()),
        conditions_(process.get_node().host_conditions),
        timer_(network.get_scheduler(), &process.get_executor()) {}

  void submit(Duration cpu_time, Task kernel, Task on_done) override {
    jobs_.push_back({std::max(cpu_time, kMinKernelTime), std::move(kernel), std::move(on_done)});
    if (jobs_.size() == 1) start_job();
  }

  /// The step waits for the running kernel.
  void submit_step(Duration time, Task on_done) override {
    submit(time, {}, std::move(on_done));
    if (jobs_.size() > 2) std::rotate(jobs_.begin() + 1, jobs_.end() - 1, jobs_.end());
  }

 private:
  static constexpr Duration kMinKernelTime = std::chrono::microseconds(1);
  static constexpr Duration kHangPollInterval = std::chrono::milliseconds(10);

  struct Job {
    Duration cpu_time;
    Task kernel;
    Task on_done;
  };

  void start_job() {
    jobs_.front().cpu_time *= conditions_.compute_slowdown;
    const Duration kernel_delay = random_.draw_duration({}, jobs_.front().cpu_time);
    timer_.start(kernel_delay, [this, kernel_delay] {
      if (jobs_.front().kernel) jobs_.front().kernel();
      timer_.start(jobs_.front().cpu_time - kernel_delay, [this] { finish_job(); });
    });
  }
  void finish_job() {
    if (conditions_.is_compute_hung)
      return timer_.start(kHangPollInterval, [this] { finish_job(); });
    const Job job = std::move(jobs_.front());
    jobs_.pop_front();
    if (!jobs_.empty()) start_job();
    if (job.on_done) job.on_done();
  }

  Random& random_;
  const HostConditions& conditions_;
  std::deque<Job> jobs_;
  VirtualTimer timer_;
};

}  // namespace kvhandoff::simulation
