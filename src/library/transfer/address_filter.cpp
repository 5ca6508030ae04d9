#include "library/transfer/address_filter.h"

#include "library/timeouts.h"

namespace kvhandoff::transfer {

bool AddressFilter::is_allowed(const std::string& pod, const Address& address) {
  if (watcher_ == nullptr) return true;
  const TimePoint now = runtime_.get_time();
  const auto is_listed_within = [&](Duration max_age) {
    const auto entry = listed_times_.find(address);
    return entry != listed_times_.end() && now - entry->second < max_age;
  };
  // Thousands of holds are renewed at once, and `find_pod` computes a whole status.
  if (is_listed_within(timeouts::kLeaseDuration)) return true;
  const PodStatus status = watcher_->find_pod(pod).value_or(PodStatus{});
  for (const RankStatus& rank : status.ranks) {
    if (!listed_times_.insert_or_assign(rank.data_address, now).second) continue;
    std::erase_if(listed_times_, [&](const auto& entry) {
      return now - entry.second >= timeouts::kDeadPodRetention;
    });
  }
  return is_listed_within(timeouts::kDeadPodRetention);
}

}  // namespace kvhandoff::transfer
