#include "tools/cluster/node_pod_status.h"

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <memory>
#include <system_error>

#include "library/timeouts.h"

namespace kvhandoff::cluster {

PodStatusTable::PodStatusTable(std::uint32_t rank_count) {
  void* const memory = ::mmap(nullptr, rank_count * sizeof(Entry), PROT_READ | PROT_WRITE,
                              MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    throw std::system_error(errno, std::generic_category(), "cannot map the status of the ranks");
  }
  entries_ = {static_cast<Entry*>(memory), rank_count};
  std::ranges::uninitialized_value_construct(entries_);
}

PodStatusTable::~PodStatusTable() {
  ::munmap(entries_.data(), entries_.size_bytes());
}

void PodStatusTable::publish_status(TimePoint now, std::uint32_t rank, const serving::Role& role) {
  const TimePoint expiry_time = now + timeouts::kPromisedBound;
  entries_[rank].healthy_until = role.is_healthy() ? expiry_time : TimePoint::min();
  entries_[rank].ready_until = role.is_ready() ? expiry_time : TimePoint::min();
}

void PodStatusTable::record_exit(std::uint32_t rank) {
  entries_[rank].healthy_until = TimePoint::max();
  entries_[rank].ready_until = TimePoint::min();
}

bool PodStatusTable::are_siblings_healthy(TimePoint now) const {
  return std::ranges::all_of(entries_.subspan(1),
                             [&](const Entry& entry) { return now < entry.healthy_until.load(); });
}

bool PodStatusTable::are_siblings_ready(TimePoint now) const {
  return std::ranges::all_of(entries_.subspan(1),
                             [&](const Entry& entry) { return now < entry.ready_until.load(); });
}

}  // namespace kvhandoff::cluster
