#pragma once

#include <memory>

#include "kvhandoff/policy/cost_estimator.h"
#include "kvhandoff/runtime.h"
#include "serving/engine.h"

namespace kvhandoff::serving {

/// Feeds an engine with chunks of prefill, a few ahead so that it never idles, and measures how
/// fast it really runs. A slowdown is measured time over nominal time, without the decode steps in
/// between, and is at least 1.
class MeteredEngine {
 public:
  /// `on_chunk_done` runs after the `on_done` of each chunk or probe.
  MeteredEngine(Runtime& runtime, std::unique_ptr<Engine> engine, Task on_chunk_done);

  [[nodiscard]] const ModelProfile& get_profile() const { return engine_->get_profile(); }
  [[nodiscard]] std::uint64_t get_progress_count() const { return engine_->get_progress_count(); }
  [[nodiscard]] std::unique_ptr<Prefill> create_prefill(std::span<const Token> prompt,
                                                        PrefillOutput output);
  /// Submits the chunk of `prefill` that starts at `begin`, and returns where it ends.
  std::size_t submit_chunk(Prefill& prefill, std::size_t begin, std::size_t total_bytes,
                           Task on_done);
  /// Measures the device with a little work that has no output.
  void submit_probe();
  void start_sequence(std::shared_ptr<const BlockList> state, Engine::SequenceCallback on_done);
  void submit_decode_step(Task on_done);

  /// Whether another chunk is needed to keep the device busy.
  [[nodiscard]] bool has_capacity() const;
  /// Whether a chunk or a probe is unfinished.
  [[nodiscard]] bool is_prefilling() const { return pending_chunk_count_ > 0; }
  /// The nominal time of the unfinished chunks.
  [[nodiscard]] Duration get_pending_time() const { return pending_time_; }
  /// How long the oldest unfinished chunk has had the device.
  [[nodiscard]] Duration get_running_time() const;

  /// Over the last seconds.
  [[nodiscard]] double get_mean_slowdown() const;
  /// `get_mean_slowdown` with a margin from its variance.
  [[nodiscard]] double get_max_slowdown() const;
  /// Over the last chunks, including the one that is running.
  [[nodiscard]] double get_recent_slowdown() const;
  /// Whether the device is too slow now, and has been for so long that noise does not explain it.
  [[nodiscard]] bool is_impaired() const;

 private:
  void start_chunk(Duration nominal_time);
  void finish_chunk(Duration nominal_time);
  [[nodiscard]] Duration get_excess_time(Duration time, Duration nominal_time) const;

  Runtime& runtime_;
  Task on_chunk_done_;
  std::size_t max_chunk_bytes_;
  std::size_t pending_chunk_count_ = 0;
  Duration pending_time_{};
  /// When the oldest unfinished chunk got the device, plus the decode steps since then.
  TimePoint chunk_start_;
  TimePoint last_chunk_end_;
  /// The chunks that are not in `long_term_cost_` yet. It gets batches of them, because the noise
  /// of single chunks averages out within one prompt and must not widen the margin.
  Duration batch_time_{};
  Duration batch_nominal_time_{};
  /// Their unit is a second of nominal time.
  policy::CostEstimator long_term_cost_;
  policy::CostEstimator recent_cost_;
  /// A cumulative sum (CUSUM) of the time by which chunks exceeded the tolerated slowdown.
  Duration excess_time_{};
  /// The last chunk added to `excess_time_`, and the device has not been idle since.
  bool was_last_chunk_slow_ = false;
  std::unique_ptr<Engine> engine_;
};

}  // namespace kvhandoff::serving
