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

std::vector<Ticket> create_stripe_tickets(const ModelOptions& options,
                                          const agent::Handoff& handoff,
                                          std::span<const Token> prompt) {
  const BlockLayout layout = options.get_layout(prompt.size());
  const std::string content_digest = compute_content_digest(prompt);
  std::vector<Ticket> tickets(std::min(handoff.endpoints.size(), layout.get_block_count()));
  for (std::size_t index = 0; index < tickets.size(); ++index) {
    tickets[index] =
        handoff.create_ticket(index, layout.get_stripe(index, tickets.size()), content_digest);
  }
  return tickets;
}

StateWriter::StateWriter(const ModelOptions& options, std::span<const Token> prompt, Stripe stripe)
    : generator_(options, prompt),
      stripe_(stripe),
      token_count_(prompt.size()),
      layout_(options.get_layout(prompt.size()).get_stripe(stripe.index, stripe.count)) {}

std::size_t StateWriter::get_byte_count(std::size_t token_count) const {
  return token_count < token_count_ ? layout_.total_bytes * token_count / token_count_
                                    : layout_.total_bytes;
}

void StateWriter::write_tokens(std::size_t begin_token, std::size_t end_token,
                               const BlockList& blocks, const WriteOptions& options) const {
  const std::size_t end = get_byte_count(end_token);
  const std::size_t first_offset = options.first_block_index * layout_.block_bytes;
  for (std::size_t begin = std::max(get_byte_count(begin_token), first_offset); begin < end;) {
    const std::size_t block_index = begin / layout_.block_bytes;
    const std::size_t offset = begin % layout_.block_bytes;
    const std::size_t byte_count =
        std::min({end - begin, layout_.block_bytes - offset, kMaxWriteBytes});
    const MutableBytes block = blocks.get_block(block_index - options.first_block_index);
    generator_.write_block(block_index * stripe_.count + stripe_.index, offset,
                           block.subspan(offset, byte_count), options.deviation);
    begin += byte_count;
    if (options.on_written) options.on_written(begin);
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
