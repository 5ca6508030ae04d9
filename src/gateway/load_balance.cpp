#include "gateway/load_balance.h"

#include <algorithm>
#include <tuple>

namespace kvhandoff::gateway {

std::size_t select_group(std::span<const GroupLoad> groups) {
  // The offset keeps a difference of a few streams from moving a conversation.
  constexpr double kStreamOffset = 2;
  const auto best = std::ranges::min_element(groups, {}, [](const GroupLoad& group) {
    return std::tuple(!group.is_available, group.excess_wait,
                      (group.stream_count + kStreamOffset) / (1 + group.cached_share));
  });
  return static_cast<std::size_t>(best - groups.begin());
}

}  // namespace kvhandoff::gateway
