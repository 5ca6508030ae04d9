#include "paged/transfers.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <stdexcept>

namespace kvhandoff::paged {

std::size_t count_shards(const Layout& prefill_layout, const Section& section) {
  if (section.head_count <= prefill_layout.max_decode_ranks) return section.head_count;
  std::size_t shard_count = std::min(prefill_layout.rank_count, section.head_count);
  for (std::size_t rank_count = 2; rank_count <= prefill_layout.max_decode_ranks; ++rank_count) {
    if (section.head_count % rank_count == 0) shard_count = std::lcm(shard_count, rank_count);
  }
  return shard_count;
}

void require_compatible_layouts(const Layout& prefill_layout, const Layout& decode_layout) {
  if (prefill_layout.describe_state() != decode_layout.describe_state()) {
    throw std::invalid_argument(fmt::format("the prefill instance has {:?}, and this one has {:?}",
                                            prefill_layout.describe_state(),
                                            decode_layout.describe_state()));
  }
  for (const Group& group : prefill_layout.groups) {
    for (const Section& section : group.sections) {
      const std::size_t range_count = std::min(decode_layout.rank_count, section.head_count);
      if (count_shards(prefill_layout, section) % range_count != 0) {
        throw std::invalid_argument(
            fmt::format("the prefill instance has max_decode_ranks {}, and this one has {} ranks",
                        prefill_layout.max_decode_ranks, decode_layout.rank_count));
      }
    }
  }
}

std::vector<Transfer> list_transfers(const Layout& prefill_layout, const Prompt& prompt) {
  std::vector<Transfer> transfers;
  std::vector<std::size_t> offer_counts(prefill_layout.rank_count);
  const std::vector<Part> parts =
      prefill_layout.split_prompt(prompt.token_count, 0, prompt.first_token);
  for (std::size_t part_index = 0; part_index < parts.size(); ++part_index) {
    const std::size_t group_index = parts[part_index].group_index;
    const std::vector<Section>& sections = prefill_layout.groups[group_index].sections;
    for (std::size_t section_index = 0; section_index < sections.size(); ++section_index) {
      const Section& section = sections[section_index];
      const std::size_t shard_heads = section.head_count / count_shards(prefill_layout, section);
      for (std::size_t head = 0; head < section.head_count; head += shard_heads) {
        Transfer transfer{part_index,
                          parts[part_index].count_pages(),
                          {group_index, section_index, head, shard_heads}};
        transfer.rank_index = list_replicas(prefill_layout, prompt, transfer).front();
        transfer.offer_index = offer_counts[transfer.rank_index]++;
        transfers.push_back(transfer);
      }
    }
  }
  return transfers;
}

std::vector<std::size_t> list_replicas(const Layout& layout, const Prompt& prompt,
                                       const Transfer& transfer) {
  const Shard& shard = transfer.shard;
  const Section& section = layout.groups[shard.group_index].sections[shard.section_index];
  std::vector<std::size_t> ranks(std::max<std::size_t>(layout.rank_count / section.head_count, 1));
  const std::size_t first_rank = shard.first_head * layout.rank_count / section.head_count;
  std::size_t rotation = transfer.part_index;
  for (const unsigned char character : prompt.handoff.request_id) rotation += character;
  for (std::size_t& rank : ranks) rank = first_rank + rotation++ % ranks.size();
  return ranks;
}

Ticket create_ticket(const Layout& prefill_layout, const Prompt& prompt, const Transfer& transfer) {
  const Shard& shard = transfer.shard;
  const Section& section = prefill_layout.groups[shard.group_index].sections[shard.section_index];
  const std::size_t block_bytes = shard.head_count * section.head_bytes;
  // With the position in the digest, no disagreement about ranks or indices can swap two shards.
  const std::string tokens = prompt.first_token == 0
                                 ? fmt::to_string(prompt.token_count)
                                 : fmt::format("{}-{}", prompt.first_token, prompt.token_count);
  return prompt.handoff.create_ticket(
      transfer.rank_index, {block_bytes, transfer.page_count * section.segment_count * block_bytes},
      fmt::format("{}/{}/{}/{}/{}", prompt.content_digest, tokens, transfer.part_index,
                  shard.section_index, shard.first_head),
      transfer.offer_index);
}

}  // namespace kvhandoff::paged
