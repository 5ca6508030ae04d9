#include "gateway/common_delay.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace kvhandoff::gateway {

void CommonDelay::record_delay(const std::string& host, Duration delay) {
  Duration& max_delay =
      max_delays_.try_emplace(host, std::array{kNoSample, kNoSample}).first->second[0];
  has_changed_ |= delay > std::max(max_delay, options_.normal_delay);
  max_delay = std::max(max_delay, delay);
}

void CommonDelay::advance_time(Duration interval) {
  window_age_ += interval;
  if (window_age_ >= options_.window) {
    window_age_ = {};
    has_changed_ = true;
    std::erase_if(max_delays_, [](const auto& entry) { return entry.second[0] == kNoSample; });
    for (auto& [host, delays] : max_delays_) delays = {kNoSample, delays[0]};
  }
  if (!std::exchange(has_changed_, false)) return;
  std::vector<Duration> excess_times;
  for (const auto& [host, delays] : max_delays_) {
    const Duration delay = std::ranges::max(delays);
    if (delay > options_.normal_delay) excess_times.push_back(delay - options_.normal_delay);
  }
  // One host never has a common delay.
  const std::size_t index = std::max<std::size_t>(max_delays_.size() / 3, 1);
  allowance_ = {};
  if (index >= excess_times.size()) return;
  const auto common_excess = excess_times.begin() + static_cast<std::ptrdiff_t>(index);
  std::ranges::nth_element(excess_times, common_excess, std::greater{});
  allowance_ = std::min(2 * *common_excess, options_.max_allowance);
}

}  // namespace kvhandoff::gateway
