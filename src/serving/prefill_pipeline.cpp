#include "serving/prefill_pipeline.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "serving/costs.h"

namespace kvhandoff::serving {
namespace {

using std::chrono::milliseconds;
using Seconds = std::chrono::duration<double>;

constexpr std::size_t kMaxPendingSliceCount = 4;
/// Each slice wakes the sender and the receiver, and the last one's transfer adds to the TTFT. See
/// journal/turn-cost.md.
constexpr std::size_t kMaxSliceBytes = std::size_t{4} << 20;
/// `on_written` finds this much in the L1 cache, and runs while the next bytes are prefetched.
constexpr std::size_t kMaxWriteBytes = std::size_t{16} << 10;
/// Bounds the gap between two publications, and how long urgent work waits for the device.
constexpr Duration kMaxSliceTime = milliseconds(5);
constexpr Seconds kSpeedHorizon{1.0};
/// The weight of the assumption that the device runs at its nominal speed. It is small next to
/// the nominal work that even a slow device finishes in `kSpeedHorizon`, or it would hide a
/// slowdown.
constexpr Seconds kPriorTime{0.02};
/// Keeps one pause of the process from looking like a slow device.
constexpr Duration kMaxSampleTime = milliseconds(200);

std::size_t get_slice_bytes(const model::ModelOptions& model) {
  const double fraction = Seconds(kMaxSliceTime) / estimate_prefill_time(model, kMaxSliceBytes);
  return static_cast<std::size_t>(std::ceil(std::min(fraction, 1.0) * kMaxSliceBytes));
}

void write_range(const PrefillWork& work, std::size_t begin, std::size_t end) {
  const std::size_t block_bytes = work.blocks->get_layout().block_bytes;
  while (begin < end) {
    const std::size_t block_index = begin / block_bytes;
    const std::size_t offset = begin % block_bytes;
    const std::size_t byte_count = std::min({end - begin, block_bytes - offset, kMaxWriteBytes});
    work.generator.write_block(block_index * work.stripe_count + work.stripe_index, offset,
                               work.blocks->get_block(block_index).subspan(offset, byte_count));
    begin += byte_count;
    work.on_written(begin);
  }
}

}  // namespace

PrefillPipeline::PrefillPipeline(Runtime& runtime, std::unique_ptr<ComputeDevice> device,
                                 const model::ModelOptions& model, Task on_progress)
    : runtime_(runtime),
      model_(model),
      on_progress_(std::move(on_progress)),
      slice_bytes_(get_slice_bytes(model)),
      device_(std::move(device)) {}

bool PrefillPipeline::has_capacity() const {
  return pending_slice_count_ < kMaxPendingSliceCount;
}

void PrefillPipeline::submit_slice(const std::shared_ptr<PrefillWork>& work, Task prologue) {
  const std::size_t byte_count = std::min(slice_bytes_, work->get_remaining_bytes());
  const std::size_t begin =
      std::exchange(work->submitted_bytes, work->submitted_bytes + byte_count);
  if (pending_slice_count_++ == 0) slice_start_ = runtime_.get_time();
  submit(
      model_.get_prefill_time(byte_count),
      [work, begin, byte_count, prologue = std::move(prologue)] {
        prologue();
        write_range(*work, begin, begin + byte_count);
      },
      [this, byte_count] { finish_slice(estimate_prefill_time(model_, byte_count)); });
}

void PrefillPipeline::submit_kernel(Task kernel, Task on_done) {
  submit({}, std::move(kernel), std::move(on_done));
}

void PrefillPipeline::submit(Duration cpu_time, Task kernel, Task on_done) {
  submit_times_.push_back(runtime_.get_time());
  device_->submit(cpu_time, std::move(kernel), [this, on_done = std::move(on_done)] {
    submit_times_.pop_front();
    on_done();
    on_progress_();
  });
}

Duration PrefillPipeline::get_queue_delay() const {
  return submit_times_.empty() ? Duration{} : runtime_.get_time() - submit_times_.front();
}

void PrefillPipeline::finish_slice(Duration nominal_time) {
  const TimePoint now = runtime_.get_time();
  const double decay = get_decay(now);
  measured_time_ = measured_time_ * decay + std::min(now - slice_start_, kMaxSampleTime);
  nominal_time_ = nominal_time_ * decay + nominal_time;
  slice_start_ = last_sample_time_ = now;
  --pending_slice_count_;
}

double PrefillPipeline::get_decay(TimePoint now) const {
  return std::exp(-(now - last_sample_time_) / kSpeedHorizon);
}

Duration PrefillPipeline::estimate_time(std::size_t byte_count) const {
  const double decay = get_decay(runtime_.get_time());
  const double slowdown =
      (measured_time_ * decay + kPriorTime) / (nominal_time_ * decay + kPriorTime);
  return std::chrono::duration_cast<Duration>(estimate_prefill_time(model_, byte_count) *
                                              std::max(slowdown, 1.0));
}

}  // namespace kvhandoff::serving
