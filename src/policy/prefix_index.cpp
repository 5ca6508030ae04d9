#include "kvhandoff/policy/prefix_index.h"

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

namespace kvhandoff::policy {
namespace {

constexpr std::size_t kShardCount = 512;
/// A hash table of 256 KiB holds this many keys without growing.
constexpr std::size_t kGenerationKeyCount = 13'000;
constexpr std::size_t kMinPurgeKeyCount = 24;
constexpr std::size_t kMaxInstanceCount = 4;

/// An instance's serial number in the high bits, and the low bits of its cache position.
using Holder = std::uint64_t;
constexpr int kPositionBits = 40;
constexpr std::uint64_t kPositionMask = (std::uint64_t{1} << kPositionBits) - 1;
constexpr std::uint64_t kMaxSerial = ~std::uint64_t{0} >> kPositionBits;
/// No instance has the serial number 0.
constexpr Holder kSeveralHolders = 0;

std::uint64_t get_serial(Holder holder) {
  return holder >> kPositionBits;
}

/// The shards' shares of the keys vary by a factor of 2, so that they grow at different times.
std::size_t get_shard_index(std::uint64_t key) {
  constexpr std::uint64_t kOne = 1 << 20;
  const std::uint64_t fraction = key * 0x9e3779b97f4a7c15 >> 44;
  return kShardCount * fraction * (4 * kOne - fraction) / (3 * kOne * kOne);
}

/// Maps keys to their holders, which are sorted by serial number.
class HolderMap {
 public:
  [[nodiscard]] std::size_t count_keys() const { return holders_.size(); }

  [[nodiscard]] std::span<const Holder> find_holders(std::uint64_t key) const {
    const auto entry = holders_.find(key);
    if (entry == holders_.end()) return {};
    return entry->second == kSeveralHolders ? lists_.at(key) : std::span(&entry->second, 1);
  }

  /// Replaces the entry with the same serial number, if any.
  template <typename Predicate>
  void add_holder(std::uint64_t key, Holder holder, const Predicate& is_expired) {
    Holder& only = holders_.try_emplace(key, holder).first->second;
    if (only != kSeveralHolders && (get_serial(only) == get_serial(holder) || is_expired(only))) {
      only = holder;
      return;
    }
    std::vector<Holder>& list = lists_[key];
    if (only != kSeveralHolders) list.push_back(std::exchange(only, kSeveralHolders));
    auto position = std::ranges::lower_bound(list, get_serial(holder), {}, get_serial);
    if (position != list.end() && get_serial(*position) == get_serial(holder)) {
      *position = holder;
      return;
    }
    const bool is_full = list.size() == list.capacity();
    list.insert(position, holder);
    if (is_full) std::erase_if(list, is_expired);
  }

  void remove_holder(std::uint64_t key, std::uint64_t serial) {
    const auto entry = holders_.find(key);
    if (entry != holders_.end() &&
        remove_holders(*entry, [&](Holder holder) { return get_serial(holder) == serial; })) {
      holders_.erase(entry);
    }
  }

  template <typename Predicate>
  void remove_expired_holders(const Predicate& is_expired) {
    boost::unordered::erase_if(holders_,
                               [&](auto& entry) { return remove_holders(entry, is_expired); });
  }

  /// Requires that `destination` lacks `key`.
  void move_key(std::uint64_t key, HolderMap& destination) {
    const auto entry = holders_.find(key);
    if (entry == holders_.end()) return;
    if (entry->second == kSeveralHolders) {
      destination.lists_[key] = std::move(lists_.at(key));
      lists_.erase(key);
    }
    destination.holders_.insert(*entry);
    holders_.erase(entry);
  }

 private:
  /// Returns whether the key has no holder left, so that the caller must erase `entry`.
  template <typename Predicate>
  bool remove_holders(std::pair<const std::uint64_t, Holder>& entry, const Predicate& matches) {
    if (entry.second != kSeveralHolders) return matches(entry.second);
    std::vector<Holder>& list = lists_.at(entry.first);
    std::erase_if(list, matches);
    if (list.size() > 1) return false;
    const bool is_empty = list.empty();
    if (!is_empty) entry.second = list.front();
    lists_.erase(entry.first);
    return is_empty;
  }

  boost::unordered_flat_map<std::uint64_t, Holder> holders_;
  /// For the keys that have `kSeveralHolders`.
  boost::unordered_flat_map<std::uint64_t, std::vector<Holder>> lists_;
};

}  // namespace

class PrefixIndex::Table {
 public:
  struct Instance {
    InstanceId id = 0;
    std::uint64_t min_position = 0;
    std::uint64_t max_position = 0;

    [[nodiscard]] std::uint64_t get_position(Holder holder) const {
      return max_position - ((max_position - holder) & kPositionMask);
    }
  };

  /// A key is in at most one of the maps. When `current` is full, it replaces `previous`.
  struct Shard {
    HolderMap current;
    HolderMap previous;
    /// The size of `current` at which the expired holders are removed next.
    std::size_t purge_key_count = kMinPurgeKeyCount;
  };

  /// 0 for an unknown instance.
  [[nodiscard]] std::uint64_t find_serial(InstanceId instance_id) const {
    const auto entry = serials.find(instance_id);
    return entry != serials.end() ? entry->second : 0;
  }

  /// Null if `holder` has expired, or is older than `min_position`.
  [[nodiscard]] const Instance* find_instance(Holder holder, std::uint64_t min_position = 0) const {
    const auto entry = instances.find(get_serial(holder));
    if (entry == instances.end()) return nullptr;
    const Instance& instance = entry->second;
    return instance.get_position(holder) >= std::max(min_position, instance.min_position)
               ? &instance
               : nullptr;
  }

  std::uint64_t add_instance(InstanceId instance_id) {
    std::uint64_t& serial = serials[instance_id];
    while (serial == 0) {
      last_serial = last_serial % kMaxSerial + 1;
      if (instances.try_emplace(last_serial, Instance{instance_id}).second) serial = last_serial;
    }
    return serial;
  }

  void add_holder(std::uint64_t key, Holder holder) {
    const auto is_expired = [this](Holder other) { return find_instance(other) == nullptr; };
    Shard& shard = shards.at(get_shard_index(key));
    if (shard.current.count_keys() >= shard.purge_key_count) {
      shard.current.remove_expired_holders(is_expired);
      if (shard.current.count_keys() > kGenerationKeyCount / 16 * 15) {
        shard.previous = std::exchange(shard.current, {});
      }
      shard.purge_key_count =
          std::min(shard.current.count_keys() * 2 + kMinPurgeKeyCount, kGenerationKeyCount);
    }
    if (shard.previous.count_keys() > 0) shard.previous.move_key(key, shard.current);
    shard.current.add_holder(key, holder, is_expired);
  }

  std::array<Shard, kShardCount> shards;
  /// An instance that is removed and added again gets a new serial number.
  boost::unordered_flat_map<InstanceId, std::uint64_t> serials;
  boost::unordered_flat_map<std::uint64_t, Instance> instances;
  std::uint64_t last_serial = 0;
};

PrefixIndex::PrefixIndex() = default;
PrefixIndex::PrefixIndex(PrefixIndex&& other) noexcept = default;
PrefixIndex& PrefixIndex::operator=(PrefixIndex&& other) noexcept = default;
PrefixIndex::~PrefixIndex() = default;

void PrefixIndex::add_prefixes(InstanceId instance_id, std::span<const std::uint64_t> keys,
                               std::uint64_t cache_position) {
  if (keys.empty()) return;
  if (!table_) table_ = std::make_unique<Table>();
  const std::uint64_t serial = table_->add_instance(instance_id);
  std::uint64_t& max_position = table_->instances.at(serial).max_position;
  max_position = std::max(max_position, cache_position);
  const Holder holder = serial << kPositionBits | (cache_position & kPositionMask);
  for (const std::uint64_t key : keys) table_->add_holder(key, holder);
}

void PrefixIndex::remove_prefixes(InstanceId instance_id, std::span<const std::uint64_t> keys) {
  const std::uint64_t serial = table_ ? table_->find_serial(instance_id) : 0;
  if (serial == 0) return;
  for (const std::uint64_t key : keys) {
    Table::Shard& shard = table_->shards.at(get_shard_index(key));
    shard.current.remove_holder(key, serial);
    if (shard.previous.count_keys() > 0) shard.previous.remove_holder(key, serial);
  }
}

void PrefixIndex::expire_prefixes(InstanceId instance_id, std::uint64_t min_cache_position) {
  if (const std::uint64_t serial = table_ ? table_->find_serial(instance_id) : 0) {
    std::uint64_t& min_position = table_->instances.at(serial).min_position;
    min_position = std::max(min_position, min_cache_position);
  }
}

void PrefixIndex::remove_instance(InstanceId instance_id) {
  if (!table_) return;
  table_->instances.erase(table_->find_serial(instance_id));
  table_->serials.erase(instance_id);
}

PrefixIndex::Lookup PrefixIndex::look_up_keys(std::span<const std::uint64_t> keys) const {
  Lookup lookup;
  lookup.table_ = table_.get();
  for (std::size_t index = table_ ? keys.size() : 0; index-- > 0;) {
    const Table::Shard& shard = table_->shards.at(get_shard_index(keys[index]));
    std::span<const Holder> holders = shard.current.find_holders(keys[index]);
    if (holders.empty() && shard.previous.count_keys() > 0) {
      holders = shard.previous.find_holders(keys[index]);
    }
    if (!holders.empty()) lookup.hits_.push_back({index, holders});
  }
  return lookup;
}

std::vector<InstanceId> PrefixIndex::find_instances(const PromptPrefixes& prefixes) const {
  std::vector<InstanceId> instance_ids;
  for (const PrefixMatch& match : look_up_keys(prefixes.keys).find_matches(kMaxInstanceCount)) {
    instance_ids.push_back(match.instance_id);
  }
  return instance_ids;
}

double PrefixIndex::find_cached_share(InstanceId instance_id, const PromptPrefixes& prefixes,
                                      std::uint64_t min_cache_position) const {
  const std::optional<std::size_t> key_index =
      look_up_keys(prefixes.keys).find_key_index(instance_id, min_cache_position);
  return key_index ? prefixes.shares.at(*key_index) : 0;
}

std::size_t PrefixIndex::count_keys() const {
  std::size_t key_count = 0;
  if (!table_) return key_count;
  for (const Table::Shard& shard : table_->shards) {
    key_count += shard.current.count_keys() + shard.previous.count_keys();
  }
  return key_count;
}

std::optional<std::size_t> PrefixIndex::Lookup::find_key_index(
    InstanceId instance_id, std::uint64_t min_cache_position) const {
  const std::uint64_t serial = hits_.empty() ? 0 : table_->find_serial(instance_id);
  if (serial == 0) return std::nullopt;
  for (const auto& [key_index, holders] : hits_) {
    const auto holder = std::ranges::lower_bound(holders, serial, {}, get_serial);
    if (holder != holders.end() && get_serial(*holder) == serial &&
        table_->find_instance(*holder, min_cache_position) != nullptr) {
      return key_index;
    }
  }
  return std::nullopt;
}

std::vector<PrefixMatch> PrefixIndex::Lookup::find_matches(
    std::size_t max_count, std::uint64_t seed,
    const std::function<bool(InstanceId)>& accepts) const {
  std::vector<PrefixMatch> matches;
  for (const auto& [key_index, holders] : hits_) {
    for (std::size_t offset = 0; offset < holders.size() && matches.size() < max_count; ++offset) {
      const auto* instance = table_->find_instance(holders[(seed + offset) % holders.size()]);
      if (instance != nullptr &&
          std::ranges::count(matches, instance->id, &PrefixMatch::instance_id) == 0 &&
          (!accepts || accepts(instance->id))) {
        matches.push_back({instance->id, key_index});
      }
    }
  }
  return matches;
}

}  // namespace kvhandoff::policy
