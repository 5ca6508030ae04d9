#pragma once

#include <algorithm>
#include <deque>

#include "kvhandoff/runtime.h"

namespace kvhandoff::http {

/// How many open exchanges some relayed clients have on each relay thread. Use it on their thread.
class RelayLoads {
 public:
  /// The reference stays valid.
  [[nodiscard]] std::size_t& get_count(const Runtime& relay_thread) {
    const auto entry = std::ranges::find(counts_, &relay_thread, &Entry::first);
    return entry != counts_.end() ? entry->second : counts_.emplace_back(&relay_thread, 0).second;
  }

  /// Whether `relay_thread` may take exchanges from other threads: it has at most an eighth more
  /// than the mean, plus a number that is too small to fill a thread.
  [[nodiscard]] bool has_room(const Runtime& relay_thread) {
    const std::size_t own_count = get_count(relay_thread);
    std::size_t total_count = 0;
    for (const auto& [thread, count] : counts_) total_count += count;
    const std::size_t mean_count = total_count / counts_.size();
    return own_count <= mean_count + mean_count / 8 + kMinExcessCount;
  }

 private:
  using Entry = std::pair<const Runtime*, std::size_t>;

  static constexpr std::size_t kMinExcessCount = 16;

  std::deque<Entry> counts_;
};

}  // namespace kvhandoff::http
