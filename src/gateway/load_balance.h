// Divides requests among groups of instances that cannot exchange state: the versions of a model
// during a rollout, or the models that share an alias.
#pragma once

#include <span>

#include "kvhandoff/types.h"

namespace kvhandoff::gateway {

/// What one group offers to one request.
struct GroupLoad {
  /// It has a healthy decode instance with room.
  bool is_available = false;
  /// The streams of the decode instance that the request would get.
  double stream_count = 0;
  /// The part of the prompt that one of its instances has cached.
  double cached_share = 0;
  /// How far its wait for prefill exceeds that of a group with spare capacity.
  Duration excess_wait{};
};

/// Returns an index into `groups`, which must not be empty. Among the groups with spare prefill
/// capacity, the streams of each decode instance become equal, so load follows capacity. A
/// conversation stays with its history until that group has twice the streams of another.
[[nodiscard]] std::size_t select_group(std::span<const GroupLoad> groups);

}  // namespace kvhandoff::gateway
