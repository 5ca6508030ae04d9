// Which instances probably have a prompt's prefix in their cache.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

namespace kvhandoff::policy {

/// Chosen by the caller.
using InstanceId = std::uint64_t;

/// Hashes of successively longer prefixes of one prompt. Each covers all that precedes it, and
/// whatever separates caches, such as the model and a cache salt.
struct PromptPrefixes {
  /// The keys to look up. An instance that has one of them holds all that the key covers, so a
  /// router can look up many keys and record only a few.
  std::vector<std::uint64_t> keys;
  /// For each key, the part of the prompt that it covers, from 0 to 1.
  std::vector<float> shares;
  /// A key that all turns of a conversation have, whatever their content. It proves no cache hit.
  std::optional<std::uint64_t> session_key{};
};

/// The longest prefix of a prompt that one instance holds.
struct PrefixMatch {
  InstanceId instance_id = 0;
  /// An index into `PromptPrefixes::keys`.
  std::size_t key_index = 0;
};

/// Its answers guide placement and nothing else, so a wrong one costs only time. It keeps at least
/// the latest four million keys. Its memory follows the keys that are valid, up to 270 MB and 8
/// bytes for each further holder of a key. It grows in small parts, so no call takes long. One
/// thread at a time uses it.
class PrefixIndex {
  class Table;

 public:
  /// The holders of some keys. Any change of the index invalidates it.
  class Lookup {
   public:
    /// The index of the last key that the instance got at `min_cache_position` or later.
    [[nodiscard]] std::optional<std::size_t> find_key_index(
        InstanceId instance_id, std::uint64_t min_cache_position = 0) const;
    /// Up to `max_count` instances, those with later keys first. `seed` selects among the holders
    /// of one key. `accepts`, if set, excludes the instances for which it returns false.
    [[nodiscard]] std::vector<PrefixMatch> find_matches(
        std::size_t max_count, std::uint64_t seed = 0,
        const std::function<bool(InstanceId)>& accepts = {}) const;

   private:
    friend class PrefixIndex;

    struct Hit {
      std::size_t key_index = 0;
      std::span<const std::uint64_t> holders;
    };

    const Table* table_ = nullptr;
    /// By decreasing `key_index`.
    std::vector<Hit> hits_;
  };

  PrefixIndex();
  PrefixIndex(PrefixIndex&& other) noexcept;
  PrefixIndex& operator=(PrefixIndex&& other) noexcept;
  ~PrefixIndex();

  /// `cache_position` counts the tokens that the instance has added to its cache so far.
  void add_prefixes(InstanceId instance_id, std::span<const std::uint64_t> keys,
                    std::uint64_t cache_position);
  void remove_prefixes(InstanceId instance_id, std::span<const std::uint64_t> keys);
  /// These two take constant time. The first removes the keys that the instance got before
  /// `min_cache_position`, and the second all its keys.
  void expire_prefixes(InstanceId instance_id, std::uint64_t min_cache_position);
  void remove_instance(InstanceId instance_id);

  [[nodiscard]] Lookup look_up_keys(std::span<const std::uint64_t> keys) const;
  /// A few instances with the longest known prefixes.
  [[nodiscard]] std::vector<InstanceId> find_instances(const PromptPrefixes& prefixes) const;
  /// The part of the prompt that the instance got at `min_cache_position` or later.
  [[nodiscard]] double find_cached_share(InstanceId instance_id, const PromptPrefixes& prefixes,
                                         std::uint64_t min_cache_position) const;
  /// Includes the expired keys whose memory has not been reused yet.
  [[nodiscard]] std::size_t count_keys() const;

 private:
  /// Null until the first key is added.
  std::unique_ptr<Table> table_;
};

}  // namespace kvhandoff::policy
