// Divides the blocks that a transfer moves among its tickets. Both sides compute equal parts.
#pragma once

#include <vector>

#include "backends/fake/fake_model.h"
#include "kvhandoff/agent/agent.h"

namespace kvhandoff::model {

/// Every `stride`-th block of a state, from `first_block_index` on.
struct Stripe {
  std::size_t first_block_index = 0;
  std::size_t stride = 1;

  /// The index in the state of the stripe's block `index`.
  [[nodiscard]] std::size_t get_block_index(std::size_t index) const {
    return first_block_index + index * stride;
  }
};

/// The blocks of one offer.
struct StatePart {
  Stripe stripe;
  Ticket ticket;
};

/// Rounds the token range of `handoff` down to whole blocks, and stripes it over `max_part_count`
/// parts, or over as many as it has blocks. The endpoints offer the parts in turn. The result is
/// empty if the range has no block or exceeds `prompt`, or if `handoff` gives no valid ticket.
[[nodiscard]] std::vector<StatePart> try_create_parts(const ModelOptions& model,
                                                      const agent::Handoff& handoff,
                                                      std::span<const Token> prompt,
                                                      std::size_t max_part_count);

}  // namespace kvhandoff::model
