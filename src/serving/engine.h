// What ranks and decode workers need of a model backend.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "kvhandoff/blocks.h"
#include "serving/model_profile.h"

namespace kvhandoff::serving {

/// Where a prefill writes. The functions run on the engine's thread, one at a time, and each gets
/// the number of bytes from the start of `blocks`.
struct PrefillOutput {
  /// Holds every `stripe_count`-th block of the state, from `stripe_index` on. The engine keeps the
  /// pointer until its last chunk has run, and releases it on the runtime's thread.
  std::shared_ptr<const BlockList> blocks;
  std::size_t stripe_index = 0;
  std::size_t stripe_count = 1;
  /// The bytes are final, and the last of them are still in the CPU's cache.
  std::function<void(std::size_t byte_count)> on_written = [](std::size_t) {};
  /// A chunk is complete.
  std::function<void(std::size_t byte_count)> on_computed = [](std::size_t) {};
};

/// The computation of one prompt's state. Destroying it does not cancel the submitted chunks.
class Prefill {
 public:
  virtual ~Prefill() = default;
  /// Queues the computation of bytes [begin, end) of the output. Each chunk starts where the last
  /// one ended, and has at most `Engine::get_max_chunk_bytes`.
  virtual void submit_chunk(std::size_t begin, std::size_t end, Task on_done) = 0;
};

/// The output of one request.
class Sequence {
 public:
  virtual ~Sequence() = default;
  [[nodiscard]] virtual Token get_token(std::uint32_t token_index) const = 0;
};

/// One device that runs the model. Use and destroy it on its runtime's thread, where every
/// `on_done` runs too, but never inline and never after the engine's destruction. Queued work runs
/// in the order of submission.
class Engine {
 public:
  using SequenceCallback = std::function<void(std::shared_ptr<const Sequence>)>;

  virtual ~Engine() = default;
  [[nodiscard]] virtual const ModelProfile& get_profile() const = 0;
  /// A chunk of this size takes a few milliseconds, so urgent work never waits long for the device.
  [[nodiscard]] virtual std::size_t get_max_chunk_bytes() const = 0;
  /// Grows whenever the device has finished a chunk, a probe or a step.
  [[nodiscard]] virtual std::uint64_t get_progress_count() const = 0;

  /// The result does not outlive the engine.
  [[nodiscard]] virtual std::unique_ptr<Prefill> create_prefill(std::span<const Token> prompt,
                                                                PrefillOutput output) = 0;
  /// Queues work without output that costs as much as `nominal_time` of prefill.
  virtual void submit_probe(Duration nominal_time, Task on_done) = 0;
  /// Reads a complete state, whose last chunk must have run, and releases `state` before `on_done`
  /// runs.
  virtual void start_sequence(std::shared_ptr<const BlockList> state, SequenceCallback on_done) = 0;
  /// Runs one decode step for all sequences, ahead of the queued work. One runs at a time.
  virtual void submit_decode_step(Task on_done) = 0;
};

}  // namespace kvhandoff::serving
