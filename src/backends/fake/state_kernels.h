// Writes a prompt's state into blocks, and reads it from them.
#pragma once

#include <functional>
#include <memory>

#include "backends/fake/fake_model.h"
#include "backends/fake/prefix_cache.h"
#include "backends/fake/roles.h"
#include "backends/fake/state_parts.h"

namespace kvhandoff::model {

/// Computes one stripe of a prompt's state. Each token from `first_token` on stands for an equal
/// share of its bytes.
class StateWriter {
 public:
  /// `layout` is that of the stripe, and `first_token` is below the prompt's length.
  StateWriter(const ModelOptions& options, std::span<const Token> prompt, std::size_t first_token,
              Stripe stripe, BlockLayout layout);

  [[nodiscard]] std::size_t get_first_token() const { return first_token_; }
  [[nodiscard]] std::size_t get_token_count() const { return token_count_; }
  /// The share of the first `token_count` tokens.
  [[nodiscard]] std::size_t get_byte_count(std::size_t token_count) const;
  /// Writes the share of tokens [begin_token, end_token), which follow a prefix with `deviation`.
  /// `on_written` may be empty. It gets the number of final bytes in `blocks`, while the last of
  /// them are in the CPU's cache.
  void write_tokens(std::size_t begin_token, std::size_t end_token, const BlockList& blocks,
                    Digest deviation = 0,
                    const std::function<void(std::size_t)>& on_written = {}) const;

 private:
  KvGenerator generator_;
  Stripe stripe_;
  std::size_t first_token_;
  std::size_t token_count_;
  BlockLayout layout_;
};

/// Returns the digest of each block of the state of `prompt`. `cached_digests` has a tag for each
/// leading block that the prefix cache holds, and `blocks` are the others. It releases them before
/// `on_done` runs, which may be inline.
void read_state(Devices& devices, const ModelOptions& options, std::span<const Token> prompt,
                BlockTags cached_digests, BlockList blocks, std::function<void(BlockTags)> on_done);

}  // namespace kvhandoff::model
