#include "backends/fake/state_kernels.h"

#include <algorithm>
#include <optional>
#include <vector>

namespace kvhandoff::model {
namespace {

/// `on_written` finds this much in the L1 cache, and runs while the next bytes are prefetched.
constexpr std::size_t kMaxWriteBytes = std::size_t{16} << 10;
/// A decode step or a shorter state waits for the kernel that is reading, for about 5 ms.
constexpr std::size_t kMaxReadBytes = std::size_t{32} << 20;

/// What the kernels that read one state share.
struct ReadState {
  BlockList blocks;
  BlockTags digests;
  /// The index in `digests` of the first of `blocks`.
  std::size_t first_block_index;
  /// For the cached blocks that nothing has read yet, such as those of an answer.
  std::optional<KvGenerator> generator;
  /// The blocks without a digest.
  std::vector<std::size_t> unread_indices;
  std::function<void(BlockTags)> on_done;
  std::size_t submitted_count = 0;
  std::size_t read_count = 0;

  void read_blocks(std::size_t begin, std::size_t end) {
    for (const std::size_t index : std::span(unread_indices).subspan(begin, end - begin)) {
      digests[index] = index < first_block_index
                           ? generator->compute_digest(index, blocks.get_layout().block_bytes)
                           : compute_block_digest(blocks.get_block(index - first_block_index));
    }
  }

  void finish_read() {
    blocks = {};
    on_done(std::move(digests));
  }
};

/// Each state has one kernel at a time on each reader, so a short one does not wait for all of a
/// long one.
void submit_read(ComputeDevice& reader, const std::shared_ptr<ReadState>& state) {
  const std::size_t begin = state->submitted_count;
  const std::size_t batch_size =
      std::max<std::size_t>(kMaxReadBytes / state->blocks.get_layout().block_bytes, 1);
  const std::size_t end = std::min(begin + batch_size, state->unread_indices.size());
  if (begin == end) return;
  state->submitted_count = end;
  reader.submit(
      {}, [state, begin, end] { state->read_blocks(begin, end); },
      [&reader, state, block_count = end - begin] {
        state->read_count += block_count;
        state->read_count == state->unread_indices.size() ? state->finish_read()
                                                          : submit_read(reader, state);
      });
}

}  // namespace

StateWriter::StateWriter(const ModelOptions& options, std::span<const Token> prompt,
                         std::size_t first_token, Stripe stripe, BlockLayout layout)
    : generator_(options, prompt),
      stripe_(stripe),
      first_token_(first_token),
      token_count_(prompt.size()),
      layout_(layout) {}

std::size_t StateWriter::get_byte_count(std::size_t token_count) const {
  return layout_.total_bytes *
         (std::clamp(token_count, first_token_, token_count_) - first_token_) /
         (token_count_ - first_token_);
}

void StateWriter::write_tokens(std::size_t begin_token, std::size_t end_token,
                               const BlockList& blocks, Digest deviation,
                               const std::function<void(std::size_t)>& on_written) const {
  const std::size_t end = get_byte_count(end_token);
  for (std::size_t begin = get_byte_count(begin_token); begin < end;) {
    const std::size_t block_index = begin / layout_.block_bytes;
    const std::size_t offset = begin % layout_.block_bytes;
    const std::size_t byte_count =
        std::min({end - begin, layout_.block_bytes - offset, kMaxWriteBytes});
    generator_.write_block(stripe_.get_block_index(block_index), offset,
                           blocks.get_block(block_index).subspan(offset, byte_count), deviation);
    begin += byte_count;
    if (on_written) on_written(begin);
  }
}

void read_state(Devices& devices, const ModelOptions& options, std::span<const Token> prompt,
                BlockTags cached_digests, BlockList blocks,
                std::function<void(BlockTags)> on_done) {
  const BlockLayout layout = blocks.get_layout();
  const std::size_t cached_count = cached_digests.size();
  const auto state = std::make_shared<ReadState>(ReadState{
      std::move(blocks), std::move(cached_digests), cached_count, {}, {}, std::move(on_done)});
  state->digests.resize(cached_count + layout.get_block_count());
  for (std::size_t index = 0; index < state->digests.size(); ++index) {
    if (state->digests[index] == 0) state->unread_indices.push_back(index);
  }
  const std::size_t generated_count = state->unread_indices.size() - layout.get_block_count();
  if (generated_count > 0) state->generator.emplace(options, prompt);
  if (layout.total_bytes + generated_count * layout.block_bytes <= kMaxInlineStateBytes) {
    state->read_blocks(0, state->unread_indices.size());
    return state->finish_read();
  }
  if (devices.readers.empty()) submit_read(*devices.device, state);
  for (const auto& reader : devices.readers) submit_read(*reader, state);
}

}  // namespace kvhandoff::model
