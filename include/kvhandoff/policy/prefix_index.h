// Which instances probably have a prompt's prefix in their cache.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <unordered_map>
#include <vector>

namespace kvhandoff::policy {

/// Chosen by the caller.
using InstanceId = std::uint64_t;

/// Hashes of successively longer prefixes of one prompt. Each covers all that precedes it, and
/// whatever separates caches, such as the model and a cache salt.
struct PromptPrefixes {
  std::vector<std::uint64_t> keys;
  /// For each key, the part of the prompt that it covers, from 0 to 1.
  std::vector<float> shares;
};

/// Its answers guide placement and nothing else, so a wrong one costs only time. It keeps about the
/// latest quarter million keys. One thread at a time uses it.
class PrefixIndex {
 public:
  /// `cache_position` counts the tokens that the instance has added to its cache so far.
  void add_prefixes(InstanceId instance_id, std::span<const std::uint64_t> keys,
                    std::uint64_t cache_position);
  /// The instances that last got the longest known prefixes.
  [[nodiscard]] std::vector<InstanceId> find_instances(const PromptPrefixes& prefixes) const;
  /// The part of the prompt that the instance got at `min_cache_position` or later.
  [[nodiscard]] double find_cached_share(InstanceId instance_id, const PromptPrefixes& prefixes,
                                         std::uint64_t min_cache_position) const;

 private:
  [[nodiscard]] const std::uint64_t* find_value(std::uint64_t key) const;

  /// A key maps to its latest instance, and a key mixed with an instance to its cache position.
  /// When the first map is full, it replaces the second.
  std::array<std::unordered_map<std::uint64_t, std::uint64_t>, 2> generations_;
};

}  // namespace kvhandoff::policy
