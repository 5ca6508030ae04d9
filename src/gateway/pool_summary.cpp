#include "gateway/pool_summary.h"

namespace kvhandoff::gateway {
namespace {

/// Returns the new count.
template <typename Key>
std::size_t change_count(PoolSummary::Counts<Key>& counts, const Key& key, int difference) {
  const std::size_t count = counts[key] += difference;
  if (count == 0) counts.erase(key);
  return count;
}

}  // namespace

void PoolSummary::change_counts(const Entry& entry, int difference) {
  change_count(pods, entry.pod, difference);
  if (entry.is_lost) change_count(lost_pods, entry.pod, difference);
  for (const std::string& name : entry.adapters) change_count(adapters, name, difference);
  for (const std::string& name : entry.model_names) change_count(model_names, name, difference);
  if (entry.has_step_group) step_group_member_count += difference;
  if (!entry.is_usable) return;
  const std::size_t new_size = change_count(hosts, entry.host, difference);
  const std::size_t old_size = new_size - difference;
  if (old_size > 0) change_count(host_sizes, old_size, -1);
  if (new_size > 0) change_count(host_sizes, new_size, 1);
  change_count(fingerprints, entry.fingerprint, difference);
  change_count(validation_digests, entry.validation_digest, difference);
  if (entry.has_prefix_cache) prefix_cache_count += difference;
  if (!entry.supports_event_ids) missing_event_id_count += difference;
}

}  // namespace kvhandoff::gateway
