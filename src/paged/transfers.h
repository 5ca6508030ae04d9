// Which rank sends each shard of a prompt, and which ranks receive it.
//
// An offer has one reader, and a prefill instance does not know the decode instance. So it offers
// shards that are small enough for each permitted number of decode ranks.
#pragma once

#include "kvhandoff/paged/rank_cache.h"

namespace kvhandoff::paged {

/// One shard of one part.
struct Transfer {
  std::size_t part_index = 0;
  std::size_t page_count = 0;
  Shard shard;
  /// The prefill rank that offers it, and its index among that rank's offers for the prompt.
  std::size_t rank_index = 0;
  std::size_t offer_index = 0;
};

[[nodiscard]] std::size_t count_shards(const Layout& prefill_layout, const Section& section);

/// Throws std::invalid_argument unless `decode_layout` can load the shards of `prefill_layout`.
void require_compatible_layouts(const Layout& prefill_layout, const Layout& decode_layout);

/// The offers of all prefill ranks, ordered by part.
[[nodiscard]] std::vector<Transfer> list_transfers(const Layout& prefill_layout,
                                                   const Prompt& prompt);

/// The ranks of `layout` that hold the shard of `transfer`. The first one moves it between the
/// instances. The order rotates with the request and the part, which balances the ranks' links.
[[nodiscard]] std::vector<std::size_t> list_replicas(const Layout& layout, const Prompt& prompt,
                                                     const Transfer& transfer);

/// Throws as `Handoff::create_ticket` does.
[[nodiscard]] Ticket create_ticket(const Layout& prefill_layout, const Prompt& prompt,
                                   const Transfer& transfer);

}  // namespace kvhandoff::paged
