#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "backends/fake/compute_device.h"
#include "simulation/world/process.h"

namespace kvhandoff::simulation {

/// The CPUs that several devices share. A kernel keeps the share that it had at its start.
struct SharedCpus {
  /// How many times as long a kernel takes now.
  [[nodiscard]] double get_slowdown() const {
    // Kernels run at nice 19, which has 15 / 1024 of the weight of an ordinary program.
    constexpr double kKernelWeight = 15.0 / 1024;
    if (cpu_count == 0) return 1;
    const double free_share = static_cast<double>(cpu_count - program_count) / kernel_count;
    const double weighted_share =
        cpu_count * kKernelWeight / (program_count + kernel_count * kKernelWeight);
    return 1 / std::min(1.0, std::max(free_share, weighted_share));
  }

  /// With 0, each device has a CPU of its own.
  int cpu_count = 0;
  /// Other programs, each of which can use one CPU fully.
  int program_count = 0;
  int kernel_count = 0;
  /// The sum over all submitted kernels, without decode steps.
  Duration kernel_time{};
};

/// A compute device whose kernels cost virtual time. A real kernel runs beside the event loop, so
/// this one takes effect at a random moment within its interval.
class VirtualDevice final : public model::ComputeDevice {
 public:
  VirtualDevice(Network& network, Process& process, SharedCpus& cpus)
      : random_(network.get_random()),
        cpus_(cpus),
        conditions_(process.get_node().host_conditions),
        timer_(network.get_scheduler(), &process.get_executor()) {}
  ~VirtualDevice() override { cpus_.kernel_count -= jobs_.empty() ? 0 : 1; }

  void submit(Duration cpu_time, Task kernel, Task on_done) override {
    cpus_.kernel_time += cpu_time;
    jobs_.push_back({std::max({cpu_time, kMinKernelTime, conditions_.min_kernel_time}),
                     std::move(kernel), std::move(on_done)});
    if (jobs_.size() == 1) start_job();
  }

  /// The step waits for the running kernel.
  void submit_step(Duration time, Task on_done) override {
    submit(time, {}, std::move(on_done));
    cpus_.kernel_time -= time;
    if (jobs_.size() > 2) std::rotate(jobs_.begin() + 1, jobs_.end() - 1, jobs_.end());
  }

 private:
  static constexpr Duration kMinKernelTime = std::chrono::microseconds(1);
  /// A kernel keeps its slowdown to its end, so this limits how long it outlasts a fault.
  static constexpr double kMaxSlowdown = 200;
  static constexpr Duration kHangPollInterval = std::chrono::milliseconds(10);

  struct Job {
    Duration cpu_time;
    Task kernel;
    Task on_done;
  };

  void start_job() {
    ++cpus_.kernel_count;
    const double slowdown =
        std::min(conditions_.compute_slowdown * cpus_.get_slowdown(), kMaxSlowdown);
    jobs_.front().cpu_time = std::chrono::ceil<Duration>(jobs_.front().cpu_time * slowdown) +
                             std::exchange(conditions_.compile_time, {});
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
    --cpus_.kernel_count;
    if (!jobs_.empty()) start_job();
    if (job.on_done) job.on_done();
  }

  Random& random_;
  SharedCpus& cpus_;
  HostConditions& conditions_;
  std::deque<Job> jobs_;
  VirtualTimer timer_;
};

}  // namespace kvhandoff::simulation
