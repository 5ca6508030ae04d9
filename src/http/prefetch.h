// A stream's state leaves the CPU's cache between its tokens. See journal/turn-cost.md.
#pragma once

#include <cstddef>

namespace kvhandoff::http {

inline constexpr std::size_t kCacheLineBytes = 64;

/// Starts to load `byte_count` bytes at `address`, so that their cache misses overlap with other
/// work. It never faults.
inline void prefetch_memory(const void* address, std::size_t byte_count = kCacheLineBytes) {
  for (std::size_t offset = 0; offset < byte_count + kCacheLineBytes; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
}

}  // namespace kvhandoff::http
