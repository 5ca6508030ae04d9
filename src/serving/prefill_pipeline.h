#pragma once

#include <deque>
#include <memory>

#include "backends/fake/fake_model.h"
#include "serving/compute_device.h"

namespace kvhandoff::serving {

/// The part of a prompt's state that one device computes: every `stripe_count`-th block.
struct PrefillWork {
  model::KvGenerator generator;
  /// The destination, which holds only the stripe's blocks.
  const BlockList* blocks = nullptr;
  std::size_t stripe_index = 0;
  std::size_t stripe_count = 1;
  std::size_t submitted_bytes = 0;
  /// Runs on the device when the first `byte_count` bytes are written and the last of them are
  /// still in cache.
  std::function<void(std::size_t byte_count)> on_written = [](std::size_t) {};

  [[nodiscard]] std::size_t get_remaining_bytes() const {
    return blocks->get_layout().total_bytes - submitted_bytes;
  }
};

/// Feeds a device with slices of prefill, a few ahead so that it never idles, and measures how fast
/// it really runs. Ranks and decode workers prefill through the same pipeline.
class PrefillPipeline {
 public:
  /// `on_progress` runs whenever a kernel has finished.
  PrefillPipeline(Runtime& runtime, std::unique_ptr<ComputeDevice> device,
                  const model::ModelOptions& model, Task on_progress);

  [[nodiscard]] bool has_capacity() const;
  [[nodiscard]] bool is_idle() const { return submit_times_.empty(); }
  /// Submits the next slice of `work`, which it keeps alive. `prologue` runs on the device just
  /// before the slice, when all earlier slices have been paid for.
  void submit_slice(
      const std::shared_ptr<PrefillWork>& work, Task prologue = [] {});
  /// Runs a kernel without artificial cost after the submitted slices.
  void submit_kernel(Task kernel, Task on_done);
  /// The wall time of prefilling `byte_count` bytes at the device's recent speed.
  [[nodiscard]] Duration estimate_time(std::size_t byte_count) const;
  /// How long ago the oldest unfinished kernel was submitted.
  [[nodiscard]] Duration get_queue_delay() const;

 private:
  void submit(Duration cpu_time, Task kernel, Task on_done);
  void finish_slice(Duration nominal_time);
  [[nodiscard]] double get_decay(TimePoint now) const;

  Runtime& runtime_;
  model::ModelOptions model_;
  Task on_progress_;
  std::size_t slice_bytes_;
  std::size_t pending_slice_count_ = 0;
  /// One for each unfinished kernel, oldest first.
  std::deque<TimePoint> submit_times_;
  /// When the running slice started.
  TimePoint slice_start_;
  /// Exponentially decayed sums over the slices that finished up to `last_sample_time_`.
  std::chrono::duration<double> measured_time_{};
  std::chrono::duration<double> nominal_time_{};
  TimePoint last_sample_time_;
  std::unique_ptr<ComputeDevice> device_;
};

}  // namespace kvhandoff::serving
