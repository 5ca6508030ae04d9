#pragma once

#include <memory>

#include "kvhandoff/runtime.h"

namespace kvhandoff::model {

/// Stands for one GPU: it runs kernels one at a time, in order, beside the event loop.
class ComputeDevice {
 public:
  /// Waits for the running kernel. No `on_done` runs afterwards.
  virtual ~ComputeDevice() = default;
  /// Runs `kernel`, stays busy until it has cost at least `cpu_time`, and then runs `on_done` on
  /// the runtime's thread, where both are also destroyed. An empty `on_done` saves that thread a
  /// wake-up; a later kernel must then have one.
  virtual void submit(Duration cpu_time, Task kernel, Task on_done) = 0;
  /// Interrupts the queued kernels, keeps the device busy for `time`, and then runs `on_done` on
  /// the runtime's thread. The previous step must have ended.
  virtual void submit_step(Duration time, Task on_done) = 0;
};

/// Nice values. Both yield to the I/O threads. Where devices share CPUs, a fallback, which has lost
/// time already, goes before the ranks' work. See journal/compute-priority.md.
enum class ComputePriority { kDecodeWorker = 10, kRank = 19 };

/// A thread at a low scheduling priority that burns CPU time. Use and destroy it on the thread of
/// `runtime`, and start it before opening any socket whose close signals a failure.
[[nodiscard]] std::unique_ptr<ComputeDevice> start_compute_thread(
    Runtime& runtime, ComputePriority priority, const char* thread_name = "compute");

/// A device that waits for each job's `cpu_time` on a timer of `runtime`. `kernel_executor` runs
/// the kernels meanwhile. If it is null, they run on the runtime's thread and must be short. See
/// journal/timed-devices.md.
[[nodiscard]] std::unique_ptr<ComputeDevice> create_timed_device(
    Runtime& runtime, std::unique_ptr<ComputeDevice> kernel_executor = nullptr);

}  // namespace kvhandoff::model
