// Checks of the arguments that sources, loaders and tickets share. Each throws
// std::invalid_argument.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <string_view>

#include "kvhandoff/ticket.h"
#include "library/net/units.h"

namespace kvhandoff::transfer {

/// Longer durations count as this one, so that adding one to a time cannot overflow.
inline constexpr Duration kMaxDuration = std::chrono::years(1);

[[nodiscard]] inline Duration clamp_duration(Duration duration) {
  return std::clamp(duration, Duration::zero(), kMaxDuration);
}

inline void validate_duration(std::string_view name, Duration value, Duration min, Duration max) {
  if (value < min || value > max) {
    throw std::invalid_argument(fmt::format("{} is {} ms, expected {} to {} ms", name,
                                            net::to_milliseconds(value), net::to_milliseconds(min),
                                            net::to_milliseconds(max)));
  }
}

/// A fingerprint appears in JSON and in logs, so it is printable ASCII.
inline void validate_fingerprint(std::string_view fingerprint) {
  constexpr std::size_t kMaxBytes = 1024;
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  if (fingerprint.size() > kMaxBytes || !std::ranges::all_of(fingerprint, is_printable)) {
    throw std::invalid_argument(
        fmt::format("fingerprint must have at most {} printable ASCII characters", kMaxBytes));
  }
}

inline void validate_content_digest(std::string_view content_digest) {
  if (content_digest.size() > kMaxContentDigestBytes) {
    throw std::invalid_argument(fmt::format("content_digest has {} bytes; the limit is {}",
                                            content_digest.size(), kMaxContentDigestBytes));
  }
}

}  // namespace kvhandoff::transfer
