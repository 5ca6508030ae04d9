#include "backends/fake/fake_engine.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "library/net/lifetime.h"

namespace kvhandoff::model {
namespace {

/// Each chunk wakes the sender and the receiver, and the last one's transfer adds to the TTFT. See
/// journal/turn-cost.md.
constexpr std::size_t kMaxChunkBytes = std::size_t{4} << 20;
constexpr std::chrono::duration<double, std::milli> kMaxChunkTime{5};
/// `on_written` finds this much in the L1 cache, and runs while the next bytes are prefetched.
constexpr std::size_t kMaxWriteBytes = std::size_t{16} << 10;
/// A decode step or a shorter state waits for the kernel that is reading, for about 5 ms.
constexpr std::size_t kMaxReadBytes = std::size_t{32} << 20;
/// Reading a state of this size costs the I/O thread less than a millisecond, and saves the two
/// wake-ups of a kernel.
constexpr std::size_t kMaxInlineReadBytes = std::size_t{4} << 20;

class FakeSequence final : public serving::Sequence {
 public:
  explicit FakeSequence(std::span<const Digest> digests) : decoder_(digests) {}

  [[nodiscard]] Token get_token(std::uint32_t token_index) const override {
    return decoder_.get_token(token_index);
  }

 private:
  Decoder decoder_;
};

/// What the kernels of one prefill share.
struct PrefillState {
  KvGenerator generator;
  serving::PrefillOutput output;

  void write_range(std::size_t begin, std::size_t end) const {
    const std::size_t block_bytes = output.blocks->get_layout().block_bytes;
    while (begin < end) {
      const std::size_t block_index = begin / block_bytes;
      const std::size_t offset = begin % block_bytes;
      const std::size_t byte_count = std::min({end - begin, block_bytes - offset, kMaxWriteBytes});
      generator.write_block(block_index * output.stripe_count + output.stripe_index, offset,
                            output.blocks->get_block(block_index).subspan(offset, byte_count));
      begin += byte_count;
      output.on_written(begin);
    }
  }
};

/// What the kernels that read one state share.
struct ReadState {
  std::shared_ptr<const BlockList> blocks;
  std::vector<Digest> digests;
  Task on_done{};
  std::size_t submitted_count = 0;
  std::size_t read_count = 0;

  void read_blocks(std::size_t begin, std::size_t end) {
    for (std::size_t block_index = begin; block_index < end; ++block_index) {
      digests[block_index] = compute_block_digest(blocks->get_block(block_index));
    }
  }
};

class FakeEngine final : public serving::Engine {
 public:
  FakeEngine(Runtime& runtime, std::unique_ptr<ComputeDevice> device, const ModelOptions& options,
             std::vector<std::unique_ptr<ComputeDevice>> readers)
      : runtime_(runtime),
        options_(options),
        profile_(options.get_profile()),
        device_(std::move(device)),
        readers_(std::move(readers)) {}

  [[nodiscard]] const serving::ModelProfile& get_profile() const override { return profile_; }

  [[nodiscard]] std::size_t get_max_chunk_bytes() const override {
    const double fraction = kMaxChunkTime / profile_.get_nominal_prefill_time(kMaxChunkBytes);
    return static_cast<std::size_t>(std::ceil(std::min(fraction, 1.0) * kMaxChunkBytes));
  }

  [[nodiscard]] std::uint64_t get_progress_count() const override { return progress_count_; }

  [[nodiscard]] std::unique_ptr<serving::Prefill> create_prefill(
      std::span<const Token> prompt, serving::PrefillOutput output) override {
    return std::make_unique<FakePrefill>(
        *this, PrefillState{KvGenerator(options_, prompt), std::move(output)});
  }

  void submit_probe(Duration nominal_time, Task on_done) override {
    device_->submit(
        nominal_time, [] {}, count_progress(std::move(on_done)));
  }

  void start_sequence(std::shared_ptr<const BlockList> blocks, SequenceCallback on_done) override {
    const BlockLayout layout = blocks->get_layout();
    const std::size_t block_count = layout.get_block_count();
    const auto state =
        std::make_shared<ReadState>(ReadState{std::move(blocks), std::vector<Digest>(block_count)});
    state->on_done = [&state = *state, on_done = std::move(on_done)] {
      state.blocks.reset();
      on_done(std::make_shared<FakeSequence>(state.digests));
    };
    if (layout.total_bytes <= kMaxInlineReadBytes) {
      state->read_blocks(0, block_count);
      return runtime_.post(lifetime_.guard([state] { state->on_done(); }));
    }
    if (readers_.empty()) submit_read(*device_, state);
    for (const auto& reader : readers_) submit_read(*reader, state);
  }

  void submit_decode_step(Task on_done) override {
    if (profile_.decode_step_time == Duration::zero()) {
      return runtime_.post(lifetime_.guard(std::move(on_done)));
    }
    device_->submit_step(profile_.decode_step_time, count_progress(std::move(on_done)));
  }

 private:
  class FakePrefill final : public serving::Prefill {
   public:
    FakePrefill(FakeEngine& engine, PrefillState state)
        : engine_(engine), state_(std::make_shared<PrefillState>(std::move(state))) {}

    // The chunk is reported as computed only when its cost has been paid.
    void submit_chunk(std::size_t begin, std::size_t end, Task on_done) override {
      engine_.device_->submit(engine_.options_.get_prefill_time(end - begin),
                              [state = state_, begin, end] { state->write_range(begin, end); }, {});
      engine_.device_->submit(
          {}, [state = state_, end] { state->output.on_computed(end); },
          engine_.count_progress(std::move(on_done)));
    }

   private:
    FakeEngine& engine_;
    std::shared_ptr<const PrefillState> state_;
  };

  /// Each state has one kernel at a time on each reader, so a short one does not wait for all of a
  /// long one.
  void submit_read(ComputeDevice& reader, const std::shared_ptr<ReadState>& state) {
    const std::size_t begin = state->submitted_count;
    const std::size_t batch_size = std::max<std::size_t>(kMaxReadBytes / options_.block_bytes, 1);
    const std::size_t end = std::min(begin + batch_size, state->digests.size());
    if (begin == end) return;
    state->submitted_count = end;
    reader.submit(
        {}, [state, begin, end] { state->read_blocks(begin, end); },
        [this, &reader, state, block_count = end - begin] {
          state->read_count += block_count;
          state->read_count == state->digests.size() ? state->on_done()
                                                     : submit_read(reader, state);
        });
  }

  [[nodiscard]] Task count_progress(Task on_done) {
    return [this, on_done = std::move(on_done)] {
      ++progress_count_;
      on_done();
    };
  }

  Runtime& runtime_;
  ModelOptions options_;
  serving::ModelProfile profile_;
  std::uint64_t progress_count_ = 0;
  net::Lifetime lifetime_;
  std::unique_ptr<ComputeDevice> device_;
  std::vector<std::unique_ptr<ComputeDevice>> readers_;
};

}  // namespace

std::unique_ptr<serving::Engine> create_fake_engine(
    Runtime& runtime, std::unique_ptr<ComputeDevice> device, const ModelOptions& options,
    std::vector<std::unique_ptr<ComputeDevice>> readers) {
  return std::make_unique<FakeEngine>(runtime, std::move(device), options, std::move(readers));
}

}  // namespace kvhandoff::model
