#include "kvhandoff/policy/prefix_index.h"

#include <algorithm>
#include <utility>

namespace kvhandoff::policy {
namespace {

constexpr std::size_t kGenerationSize = 500'000;
constexpr std::size_t kMaxInstanceCount = 4;

std::uint64_t mix_key(std::uint64_t key, InstanceId instance_id) {
  return key + (2 * instance_id + 1) * 0x9e3779b97f4a7c15;
}

}  // namespace

void PrefixIndex::add_prefixes(InstanceId instance_id, std::span<const std::uint64_t> keys,
                               std::uint64_t cache_position) {
  auto& [current, previous] = generations_;
  for (const std::uint64_t key : keys) {
    const std::size_t old_size = current.size();
    current[key] = instance_id;
    current[mix_key(key, instance_id)] = cache_position;
    // Freeing a whole map at once would block the router for tens of milliseconds.
    for (std::size_t count = 4 * (current.size() - old_size);
         count > 0 && !previous.empty() && 4 * current.size() > 3 * kGenerationSize; --count) {
      previous.erase(previous.begin());
    }
    if (current.size() >= kGenerationSize && previous.empty()) std::swap(current, previous);
  }
}

std::vector<InstanceId> PrefixIndex::find_instances(const PromptPrefixes& prefixes) const {
  std::vector<InstanceId> instance_ids;
  for (auto key = prefixes.keys.rbegin();
       key != prefixes.keys.rend() && instance_ids.size() < kMaxInstanceCount; ++key) {
    const InstanceId* instance_id = find_value(*key);
    if (instance_id != nullptr && std::ranges::count(instance_ids, *instance_id) == 0) {
      instance_ids.push_back(*instance_id);
    }
  }
  return instance_ids;
}

double PrefixIndex::find_cached_share(InstanceId instance_id, const PromptPrefixes& prefixes,
                                      std::uint64_t min_cache_position) const {
  const auto end = std::ranges::partition_point(prefixes.keys, [&](std::uint64_t key) {
    const std::uint64_t* position = find_value(mix_key(key, instance_id));
    return position != nullptr && *position >= min_cache_position;
  });
  return end == prefixes.keys.begin() ? 0 : prefixes.shares.at(end - prefixes.keys.begin() - 1);
}

const std::uint64_t* PrefixIndex::find_value(std::uint64_t key) const {
  for (const auto& generation : generations_) {
    if (const auto entry = generation.find(key); entry != generation.end()) return &entry->second;
  }
  return nullptr;
}

}  // namespace kvhandoff::policy
