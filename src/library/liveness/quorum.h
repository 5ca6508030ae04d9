#pragma once

#include <algorithm>
#include <functional>
#include <set>
#include <stdexcept>
#include <vector>

#include "kvhandoff/types.h"

namespace kvhandoff::liveness {

/// How long a tracker's answer counts, from the time that the request was sent. It is below the
/// 2 s within which a dead pod must be excluded.
inline constexpr Duration kLeaseDuration = std::chrono::milliseconds(1500);

inline std::size_t get_majority(std::size_t tracker_count) {
  return tracker_count / 2 + 1;
}

/// The highest incarnation that a majority voted against, given each tracker's highest.
inline Incarnation get_dead_through(std::vector<Incarnation> voted_through) {
  std::ranges::sort(voted_through, std::greater<>());
  return voted_through[get_majority(voted_through.size()) - 1];
}

/// Throws std::invalid_argument if an address repeats, because that tracker would vote twice.
inline void validate_trackers(const std::vector<Address>& trackers) {
  std::set<Address> distinct_addresses;
  for (const Address& address : trackers) {
    if (!distinct_addresses.insert(address).second) {
      throw std::invalid_argument("trackers lists " + address.to_string() + " twice");
    }
  }
}

}  // namespace kvhandoff::liveness
