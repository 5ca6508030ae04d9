#include "gateway/link_jitter.h"

#include <algorithm>
#include <vector>

namespace kvhandoff::gateway {
namespace {

constexpr std::size_t kWindowSize = 128;
constexpr Duration kMaxSampleAge = std::chrono::seconds(10);
/// The allowance is a multiple of the delay with this index, counted from the longest.
constexpr std::size_t kQuantileIndex = 5;
constexpr int kAllowanceFactor = 3;
/// It leaves the time for a rescue within 500 ms.
constexpr Duration kMaxAllowance = std::chrono::milliseconds(250);

}  // namespace

void LinkJitter::record_delivery(TimePoint now, std::string_view host, Duration max_delay) {
  ++delivery_count_;
  if (!samples_.empty() && delivery_count_ - samples_.front().delivery_index >= kWindowSize) {
    samples_.pop_front();
  }
  if (max_delay > Duration::zero()) {
    samples_.push_back({now, delivery_count_, std::string(host), max_delay});
  }
}

Duration LinkJitter::estimate_allowance(TimePoint now, std::string_view host) const {
  std::vector<Duration> delays;
  for (const Sample& sample : samples_) {
    if (now - sample.time <= kMaxSampleAge && sample.host != host)
      delays.push_back(sample.max_delay);
  }
  if (delays.size() <= kQuantileIndex) return {};
  std::ranges::nth_element(delays, delays.begin() + kQuantileIndex, std::greater{});
  return std::min(kAllowanceFactor * delays[kQuantileIndex], kMaxAllowance);
}

}  // namespace kvhandoff::gateway
