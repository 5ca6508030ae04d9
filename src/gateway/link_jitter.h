#pragma once

#include <deque>
#include <string>
#include <string_view>

#include "kvhandoff/types.h"

namespace kvhandoff::gateway {

/// How far a healthy link falls behind at present. On a network that loses packets, a few handoffs
/// of every host look like those of a slow link for a while, and then catch up.
class LinkJitter {
 public:
  /// `max_delay` is the furthest that the link of a delivered handoff was behind.
  void record_delivery(TimePoint now, std::string_view host, Duration max_delay);
  /// The delay that says nothing against `host`. It depends on the other hosts alone.
  [[nodiscard]] Duration estimate_allowance(TimePoint now, std::string_view host) const;

 private:
  struct Sample {
    TimePoint time;
    std::size_t delivery_index;
    std::string host;
    Duration max_delay;
  };

  /// The recent deliveries that had a delay, oldest first.
  std::deque<Sample> samples_;
  std::size_t delivery_count_ = 0;
};

}  // namespace kvhandoff::gateway
