#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace kvhandoff::gateway {

/// What the instances of a pool have in common. A change of one instance costs no pass over the
/// others. See journal/periodic-traffic.md.
struct PoolSummary {
  /// How many instances have each key. No count is 0.
  template <typename Key>
  using Counts = std::map<Key, std::size_t>;

  /// What one instance contributes.
  struct Entry {
    std::string pod;
    bool is_lost = false;
    std::vector<std::string> adapters;
    std::vector<std::string> model_names;
    bool has_step_group = false;
    /// The members after it count only if it is true.
    bool is_usable = false;
    std::string host;
    std::string fingerprint;
    std::uint64_t validation_digest = 0;
    bool has_prefix_cache = false;
    bool supports_event_ids = false;
  };

  void add_entry(const Entry& entry) { change_counts(entry, 1); }
  /// Requires that an equal entry was added.
  void remove_entry(const Entry& entry) { change_counts(entry, -1); }

  Counts<std::string> pods;
  Counts<std::string> lost_pods;
  Counts<std::string> adapters;
  Counts<std::string> model_names;
  std::size_t step_group_member_count = 0;
  Counts<std::string> hosts;
  /// How many of `hosts` have each count.
  Counts<std::size_t> host_sizes;
  Counts<std::string> fingerprints;
  Counts<std::uint64_t> validation_digests;
  std::size_t prefix_cache_count = 0;
  std::size_t missing_event_id_count = 0;

 private:
  void change_counts(const Entry& entry, int difference);
};

}  // namespace kvhandoff::gateway
