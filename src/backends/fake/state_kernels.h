// Writes a prompt's state into blocks, and reads it from them.
#pragma once

#include <functional>
#include <memory>

#include "backends/fake/fake_model.h"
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

/// Computes one stripe of a prompt's state. Each token stands for an equal share of its bytes.
class StateWriter {
 public:
  StateWriter(const ModelOptions& options, std::span<const Token> prompt, Stripe stripe = {});

  [[nodiscard]] std::size_t get_token_count() const { return token_count_; }
  /// The share of the first `token_count` tokens.
  [[nodiscard]] std::size_t get_byte_count(std::size_t token_count) const;
  /// Writes the share of tokens [begin_token, end_token). `on_written` may be empty. It gets the
  /// number of final bytes in `blocks`, while the last of them are in the CPU's cache.
  void write_tokens(std::size_t begin_token, std::size_t end_token, const BlockList& blocks,
                    const std::function<void(std::size_t)>& on_written = {}) const;

 private:
  KvGenerator generator_;
  Stripe stripe_;
  std::size_t token_count_;
  BlockLayout layout_;
};

/// Reads a complete state, and releases `blocks` before `on_done` runs, which may be inline.
void read_state(Devices& devices, BlockList blocks, std::function<void(Decoder)> on_done);

}  // namespace kvhandoff::model
