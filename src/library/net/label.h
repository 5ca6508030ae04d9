#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <string_view>

namespace kvhandoff::net {

/// A label appears in HTTP headers, logs and metrics, so it is 1 to 253 visible ASCII characters.
/// Throws std::invalid_argument that names the option `name` otherwise.
inline void validate_label(std::string_view name, std::string_view label) {
  // The longest name of a Kubernetes pod or node.
  constexpr std::size_t kMaxBytes = 253;
  const auto is_visible = [](char character) { return character > ' ' && character <= '~'; };
  if (label.empty() || label.size() > kMaxBytes || !std::ranges::all_of(label, is_visible)) {
    throw std::invalid_argument(
        fmt::format("{} must be 1 to {} ASCII letters, digits or punctuation marks, not {:?}", name,
                    kMaxBytes, label));
  }
}

}  // namespace kvhandoff::net
