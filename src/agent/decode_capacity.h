#pragma once

#include <map>
#include <optional>
#include <span>
#include <string_view>

#include "kvhandoff/agent/decode_agent.h"

namespace kvhandoff::agent {

/// Accounts for the streams and the memory that the requests of a decode instance hold. It does no
/// I/O and reads no clock.
class DecodeCapacity {
 public:
  /// What one request holds. The totals are the sums over all claims.
  struct Claim {
    std::size_t stream_count = 0;
    /// What the engine has yet to allocate for the request.
    Memory unallocated_memory{};
    std::string adapter{};
  };

  /// A request that is expected to free `cache_tokens` after `remaining_time`.
  struct Holder {
    Duration remaining_time{};
    std::size_t cache_tokens = 0;
  };

  /// With `max_adapter_count` 0, adapters are not counted.
  explicit DecodeCapacity(std::size_t max_stream_count, std::size_t max_adapter_count = 0)
      : max_stream_count_(max_stream_count), max_adapter_count_(max_adapter_count) {}

  [[nodiscard]] Claim add_claim(Memory memory, std::size_t stream_count,
                                const std::string& adapter = {});
  /// Call it when the engine has allocated the memory of `claim`, or will not need it.
  void release_memory(Claim& claim);
  /// Releases as much of `memory` and `stream_count` as `claim` has.
  void reduce_claim(Claim& claim, Memory memory, std::size_t stream_count);
  /// Empties `claim`.
  void release_claim(Claim& claim);
  void set_free_memory(Memory free_memory);

  /// Returns the `reason` of the `refuse` or `enqueue` event, or nothing if the instance has room.
  [[nodiscard]] std::optional<std::string_view> find_shortage(
      Memory required_memory, std::size_t sequence_count, const std::string& adapter = {}) const;
  /// Whether `cache_tokens` is much more than the mean of `holders`, and is expected to be free
  /// within `max_wait` if no other request is admitted.
  [[nodiscard]] bool should_wait(std::size_t cache_tokens, std::span<const Holder> holders,
                                 Duration max_wait) const;
  [[nodiscard]] std::size_t get_stream_count() const { return stream_count_; }
  [[nodiscard]] std::size_t get_max_stream_count() const { return max_stream_count_; }
  /// The number of claims of each adapter that has any.
  [[nodiscard]] const std::map<std::string, std::size_t>& get_adapters() const { return adapters_; }
  [[nodiscard]] Memory get_unclaimed_memory() const;
  /// The first free memory that the engine has stated, which precedes all requests.
  [[nodiscard]] std::optional<Memory> get_total_memory() const { return total_memory_; }

 private:
  const std::size_t max_stream_count_;
  const std::size_t max_adapter_count_;
  std::map<std::string, std::size_t> adapters_;
  std::size_t stream_count_ = 0;
  Memory free_memory_;
  std::optional<Memory> total_memory_;
  Memory unallocated_memory_;
};

}  // namespace kvhandoff::agent
