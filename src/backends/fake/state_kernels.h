// Writes a prompt's state into blocks, and reads it from them.
#pragma once

#include <functional>
#include <memory>

#include "backends/fake/fake_model.h"
#include "backends/fake/prefix_cache.h"
#include "backends/fake/roles.h"

namespace kvhandoff::model {

/// Every `count`-th block of a state, from block `index` on.
struct Stripe {
  std::size_t index = 0;
  std::size_t count = 1;
};

/// One ticket for each rank of `handoff` that holds a block of the state of `prompt`.
[[nodiscard]] std::vector<Ticket> create_stripe_tickets(const ModelOptions& options,
                                                        const agent::Handoff& handoff,
                                                        std::span<const Token> prompt);

struct WriteOptions {
  /// The list holds the stripe's blocks from this one on, and no earlier one is written.
  std::size_t first_block_index = 0;
  /// Passed to `KvGenerator::write_block`.
  Digest deviation = 0;
  /// Gets the number of final bytes of the stripe, while the last of them are in the CPU's cache.
  std::function<void(std::size_t)> on_written{};
};

/// Computes one stripe of a prompt's state. Each token stands for an equal share of its bytes.
class StateWriter {
 public:
  StateWriter(const ModelOptions& options, std::span<const Token> prompt, Stripe stripe = {});

  [[nodiscard]] std::size_t get_token_count() const { return token_count_; }
  /// The share of the first `token_count` tokens.
  [[nodiscard]] std::size_t get_byte_count(std::size_t token_count) const;
  /// Writes the share of tokens [begin_token, end_token), as `options` say.
  void write_tokens(std::size_t begin_token, std::size_t end_token, const BlockList& blocks,
                    const WriteOptions& options) const;

 private:
  KvGenerator generator_;
  Stripe stripe_;
  std::size_t token_count_;
  BlockLayout layout_;
};

/// Returns the digest of each block of the state of `prompt`. `cached_digests` has a tag for each
/// leading block that the prefix cache holds, and `blocks` are the others. It releases them before
/// `on_done` runs, which may be inline.
void read_state(Devices& devices, const ModelOptions& options, std::span<const Token> prompt,
                BlockTags cached_digests, BlockList blocks, std::function<void(BlockTags)> on_done);

}  // namespace kvhandoff::model
