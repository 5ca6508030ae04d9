#include "tools/bench/new_tokens.h"

#include <xxhash.h>

#include <algorithm>
#include <unordered_map>

namespace kvhandoff::bench {
namespace {

/// The prefixes of the prompts so far, as chains of blocks.
class PrefixSet {
 public:
  /// Adds the prompt's leading blocks that have an id, and returns how many of their tokens an
  /// earlier prompt had.
  std::size_t add_prompt(const TraceRequest& request) {
    const ChatMessages* messages = request.find_messages();
    std::uint64_t prefix_hash = messages != nullptr ? 1 : 0;
    std::size_t remaining_count = request.input_length;
    std::size_t shared_count = 0;
    const auto add_block = [&](std::uint64_t id, std::size_t max_token_count) {
      const std::size_t token_count = std::min(remaining_count, max_token_count);
      remaining_count -= token_count;
      prefix_hash = XXH3_64bits_withSeed(&id, sizeof(id), prefix_hash);
      std::size_t& known_count = token_counts_[prefix_hash];
      shared_count += std::min(known_count, token_count);
      known_count = std::max(known_count, token_count);
    };
    if (messages != nullptr && messages->system_length > 0) {
      add_block(messages->system_index, messages->system_length);
    }
    for (const std::uint64_t id : request.hash_ids) add_block(id, request.hash_block_tokens);
    return shared_count;
  }

 private:
  /// The most tokens that any prompt had in the last block of each prefix.
  std::unordered_map<std::uint64_t, std::size_t> token_counts_;
};

}  // namespace

std::vector<std::uint32_t> count_new_tokens(const Trace& trace) {
  PrefixSet prefixes;
  std::vector<std::uint32_t> counts;
  counts.reserve(trace.size());
  for (const TraceRequest& request : trace) {
    const std::optional<std::size_t> previous_index = request.find_previous_index();
    const std::size_t known_count =
        request.find_messages() != nullptr && previous_index
            ? trace[*previous_index].input_length + trace[*previous_index].output_length
            : prefixes.add_prompt(request);
    counts.push_back(std::max<std::size_t>(1, request.input_length - known_count));
  }
  return counts;
}

}  // namespace kvhandoff::bench
