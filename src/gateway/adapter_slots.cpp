#include "gateway/adapter_slots.h"

namespace kvhandoff::gateway {
namespace {

/// A recorded shortage outlasts the streams that hold the slot, and the refused client's next
/// retries.
constexpr Duration kShortageLifetime = std::chrono::seconds(60);

bool runs_adapter(const Instance& instance, const std::string& adapter) {
  return std::ranges::count(instance.get_load().active_adapters(), adapter) > 0;
}

bool has_free_slot(const Instance& instance) {
  const std::size_t slot_count = instance.get_hello().limits().max_active_adapters();
  return slot_count == 0 || std::cmp_less(instance.get_load().active_adapters_size(), slot_count);
}

std::vector<const Instance*> find_hosts(const InstancePool& pool, const std::string& adapter) {
  return pool.find_instances([&](const Instance& instance) {
    return instance.get_availability() == policy::Availability::kAvailable &&
           instance.get_adapters().contains(adapter);
  });
}

}  // namespace

bool has_adapter_slot(const Instance& instance, const std::string& adapter) {
  return has_free_slot(instance) || runs_adapter(instance, adapter);
}

bool AdapterShortages::record_refusal(TimePoint now, const InstancePool& pool,
                                      const std::string& adapter) {
  if (!pool.has_adapter(adapter)) return false;
  const std::vector<const Instance*> hosts = find_hosts(pool, adapter);
  const auto has_slot = [&](const Instance* host) { return has_adapter_slot(*host, adapter); };
  if (hosts.empty() || std::ranges::any_of(hosts, has_slot)) return false;
  expiries_[adapter] = now + kShortageLifetime;
  return true;
}

std::vector<policy::InstanceId> AdapterShortages::find_yielded_ids(TimePoint now,
                                                                   const InstancePool& pool,
                                                                   const std::string& adapter) {
  std::erase_if(expiries_, [&](const auto& entry) { return entry.second <= now; });
  if (expiries_.empty() || !pool.has_adapter(adapter)) return {};
  if (expiries_.contains(adapter)) expiries_[adapter] = now + kShortageLifetime;
  std::vector<const Instance*> replicas;
  std::vector<policy::InstanceId> free_ids;
  std::set<std::string_view> active_adapters;
  for (const Instance* host : find_hosts(pool, adapter)) {
    const auto& names = host->get_load().active_adapters();
    active_adapters.insert(names.begin(), names.end());
    if (runs_adapter(*host, adapter)) {
      replicas.push_back(host);
    } else if (has_free_slot(*host)) {
      free_ids.push_back(host->get_id());
    }
  }
  const auto required_count = std::ranges::count_if(
      expiries_, [&](const auto& entry) { return !active_adapters.contains(entry.first); });
  if (replicas.empty() || required_count == 0 || std::ssize(free_ids) > required_count) return {};
  // All gateways stop using the same replica, so that its streams end.
  if (std::ssize(free_ids) < required_count && replicas.size() > 1) {
    free_ids.push_back(std::ranges::max(replicas, {}, &Instance::get_address_hash)->get_id());
  }
  return free_ids;
}

}  // namespace kvhandoff::gateway
