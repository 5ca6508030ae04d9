#include "backends/fake/state_parts.h"

#include <algorithm>
#include <stdexcept>

namespace kvhandoff::model {

std::vector<StatePart> try_create_parts(const ModelOptions& model, const agent::Handoff& handoff,
                                        std::span<const Token> prompt, std::size_t max_part_count) {
  const std::size_t begin_index = model.count_whole_blocks(handoff.begin_token);
  const std::size_t begin_offset = begin_index * model.block_bytes;
  const std::size_t end_offset =
      handoff.is_history() ? model.count_whole_blocks(handoff.end_token) * model.block_bytes
                           : model.get_layout(prompt.size()).total_bytes;
  if (std::max(handoff.begin_token, handoff.end_token) >= prompt.size() ||
      begin_offset >= end_offset || handoff.endpoints.empty()) {
    return {};
  }
  const BlockLayout layout{model.block_bytes, end_offset - begin_offset};
  const std::string content_digest = compute_content_digest(prompt);
  const std::size_t rank_count = handoff.endpoints.size();
  std::vector<StatePart> parts(std::min(max_part_count, layout.get_block_count()));
  try {
    for (std::size_t index = 0; index < parts.size(); ++index) {
      parts[index] = {
          {begin_index + index, parts.size()},
          handoff.create_ticket(index % rank_count, layout.get_stripe(index, parts.size()),
                                content_digest, index / rank_count)};
    }
  } catch (const std::invalid_argument&) {
    parts.clear();
  }
  return parts;
}

}  // namespace kvhandoff::model
