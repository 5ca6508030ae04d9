#include "agent/usage_sample.h"

#include <algorithm>

namespace kvhandoff::agent {
namespace {

/// The part of `total` that `excluded` leaves, or 0 if `total` is 0.
double get_remaining_share(std::size_t excluded, std::size_t total) {
  return excluded < total ? static_cast<double>(total - excluded) / static_cast<double>(total) : 0;
}

}  // namespace

void UsageSample::add_pending_request(std::string_view host, double reserve_share) {
  ++pending_count_;
  (host.empty() ? local_share_ : shares_by_host_[host]) += reserve_share;
}

double UsageSample::get_share(const DecodeCapacity& capacity) const {
  const Memory total = capacity.get_total_memory().value_or(Memory{});
  const Memory free = capacity.get_unclaimed_memory();
  const std::size_t stream_count = capacity.get_stream_count();
  const double stream_share = static_cast<double>(stream_count) /
                              static_cast<double>(std::max(capacity.get_max_stream_count(), 1UL));
  const double cache_share = get_remaining_share(free.cache_tokens, total.cache_tokens);
  // Only requests without a first token hold staging memory.
  const double staging_share = get_remaining_share(free.staging_bytes, total.staging_bytes) *
                               get_remaining_share(queued_count_, queued_count_ + pending_count_);
  double host_share = 0;
  for (const auto& [host, share] : shares_by_host_) host_share = std::max(host_share, share);
  const double share = std::max(
      {std::max(stream_share, cache_share) * get_remaining_share(queued_count_, stream_count),
       staging_share, local_share_ + host_share});
  return std::min(share, 1.0);
}

}  // namespace kvhandoff::agent
