#include "agent/decode_capacity.h"

#include <algorithm>
#include <utility>

namespace kvhandoff::agent {
namespace {

/// A smaller request fits whenever one or two others end, so its retry has a fair chance.
constexpr std::size_t kLargeRequestFactor = 2;

}  // namespace

DecodeCapacity::Claim DecodeCapacity::add_claim(Memory memory, std::size_t stream_count,
                                                const std::string& adapter) {
  stream_count_ += stream_count;
  unallocated_memory_.cache_tokens += memory.cache_tokens;
  unallocated_memory_.staging_bytes += memory.staging_bytes;
  if (adapter.empty() || max_adapter_count_ == 0) return {stream_count, memory};
  ++adapters_[adapter];
  return {stream_count, memory, adapter};
}

void DecodeCapacity::release_memory(Claim& claim) {
  const Memory memory = std::exchange(claim.unallocated_memory, {});
  unallocated_memory_.cache_tokens -= memory.cache_tokens;
  unallocated_memory_.staging_bytes -= memory.staging_bytes;
}

void DecodeCapacity::reduce_claim(Claim& claim, Memory memory, std::size_t stream_count) {
  const auto reduce = [](std::size_t& claimed, std::size_t& total, std::size_t amount) {
    total -= std::min(claimed, amount);
    claimed -= std::min(claimed, amount);
  };
  Memory& claimed = claim.unallocated_memory;
  reduce(claimed.cache_tokens, unallocated_memory_.cache_tokens, memory.cache_tokens);
  reduce(claimed.staging_bytes, unallocated_memory_.staging_bytes, memory.staging_bytes);
  reduce(claim.stream_count, stream_count_, stream_count);
}

void DecodeCapacity::release_claim(Claim& claim) {
  release_memory(claim);
  stream_count_ -= claim.stream_count;
  if (!claim.adapter.empty() && --adapters_[claim.adapter] == 0) adapters_.erase(claim.adapter);
  claim = {};
}

void DecodeCapacity::set_free_memory(Memory free_memory) {
  free_memory_ = free_memory;
  if (!total_memory_) total_memory_ = free_memory;
}

Memory DecodeCapacity::get_unclaimed_memory() const {
  const auto subtract = [](std::size_t free, std::size_t used) {
    return free - std::min(free, used);
  };
  return {subtract(free_memory_.cache_tokens, unallocated_memory_.cache_tokens),
          subtract(free_memory_.staging_bytes, unallocated_memory_.staging_bytes)};
}

std::optional<std::string_view> DecodeCapacity::find_shortage(Memory required_memory,
                                                              std::size_t sequence_count,
                                                              const std::string& adapter) const {
  if (stream_count_ + sequence_count > max_stream_count_) return "streams";
  if (!adapter.empty() && max_adapter_count_ > 0 && adapters_.size() >= max_adapter_count_ &&
      !adapters_.contains(adapter)) {
    return "adapters";
  }
  const Memory unclaimed = get_unclaimed_memory();
  if (stream_count_ > 0 && (required_memory.cache_tokens > unclaimed.cache_tokens ||
                            required_memory.staging_bytes > unclaimed.staging_bytes)) {
    return "memory";
  }
  return std::nullopt;
}

bool DecodeCapacity::should_wait(std::size_t cache_tokens, std::span<const Holder> holders,
                                 Duration max_wait) const {
  std::size_t held_tokens = 0;
  std::size_t free_tokens = get_unclaimed_memory().cache_tokens;
  for (const Holder& holder : holders) {
    held_tokens += holder.cache_tokens;
    if (holder.remaining_time <= max_wait) free_tokens += holder.cache_tokens;
  }
  return cache_tokens * holders.size() >= kLargeRequestFactor * held_tokens &&
         cache_tokens <= free_tokens;
}

}  // namespace kvhandoff::agent
