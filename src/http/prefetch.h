// A stream's state leaves the CPU's cache between its tokens. See journal/turn-cost.md.
#pragma once

#include <boost/container/static_vector.hpp>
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

/// The memory that a stream's last token has touched. Following its pointers would miss the cache
/// once for each, whereas a list loads them together. See journal/gateway-threads.md.
class PrefetchList {
 public:
  /// It ignores a range that does not fit.
  void add_range(const void* address, std::size_t byte_count = 0) {
    if (address != nullptr && ranges_.size() < ranges_.capacity()) {
      ranges_.push_back({address, byte_count});
    }
  }
  void clear() { ranges_.clear(); }
  void prefetch_ranges() const {
    for (const auto& [address, byte_count] : ranges_) prefetch_memory(address, byte_count);
  }

 private:
  struct Range {
    const void* address;
    std::size_t byte_count;
  };

  boost::container::static_vector<Range, 18> ranges_;
};

}  // namespace kvhandoff::http
