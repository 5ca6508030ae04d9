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

/// Throws std::invalid_argument unless `column_order` is empty, or is a permutation and `layout`
/// consists of whole rows.
inline void validate_column_order(const ColumnOrder& column_order, const BlockLayout& layout) {
  if (column_order.empty()) return;
  std::vector<bool> is_listed(column_order.size());
  for (const std::uint32_t column : column_order) {
    if (column >= is_listed.size() || is_listed[column]) {
      throw std::invalid_argument(
          fmt::format("column_order repeats {}, or has too few columns for it", column));
    }
    is_listed[column] = true;
  }
  if (layout.total_bytes % (layout.block_bytes * column_order.size()) != 0) {
    throw std::invalid_argument(
        fmt::format("column_order has {} columns, but {} bytes in blocks of {} are not whole rows",
                    column_order.size(), layout.total_bytes, layout.block_bytes));
  }
}

}  // namespace kvhandoff::transfer
