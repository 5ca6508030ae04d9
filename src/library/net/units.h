// Conversions between durations and the integers of messages and error texts.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "kvhandoff/types.h"

namespace kvhandoff::net {

/// A negative `duration` gives 0.
inline std::uint64_t to_microseconds(Duration duration) {
  return std::max<std::int64_t>(duration / std::chrono::microseconds(1), 0);
}

/// Caps the result at one year, so that arithmetic on a peer's value cannot overflow.
inline Duration from_microseconds(std::uint64_t microsecond_count) {
  constexpr std::uint64_t kMaxCount = std::chrono::microseconds(std::chrono::years(1)).count();
  return std::chrono::microseconds(std::min(microsecond_count, kMaxCount));
}

inline std::int64_t to_milliseconds(Duration duration) {
  return duration / std::chrono::milliseconds(1);
}

}  // namespace kvhandoff::net
