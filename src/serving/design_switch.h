// Selects the designs that journal/second-attempts.md compares.
#pragma once

#include <cstdlib>
#include <string_view>

namespace kvhandoff::serving {

/// Whether the environment variable RESCUE_DESIGN contains `name`.
inline bool has_design(std::string_view name) {
  static const char* const design = std::getenv("RESCUE_DESIGN");  // NOLINT(concurrency-mt-unsafe)
  return design != nullptr && std::string_view(design).find(name) != std::string_view::npos;
}

}  // namespace kvhandoff::serving
