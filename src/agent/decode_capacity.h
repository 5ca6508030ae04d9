#pragma once

#include "agent/room_reservations.h"
#include "kvhandoff/agent.pb.h"

namespace kvhandoff::agent {

/// Accounts for the streams and the memory of a decode instance: what its requests hold, and what
/// it reserves for accepted requests that wait at their gateways. It does no I/O and reads no
/// clock.
class DecodeCapacity {
 public:
  /// What one request holds. The totals are the sums over all claims.
  struct Claim {
    std::size_t stream_count = 0;
    /// What the engine has yet to allocate for the request.
    Memory unallocated_memory{};
    /// The cache tokens of a short new request that arrived during a room reservation.
    std::optional<std::size_t> backfill_tokens{};
  };

  explicit DecodeCapacity(std::size_t max_stream_count) : max_stream_count_(max_stream_count) {}

  [[nodiscard]] Claim add_claim(Memory memory, std::size_t stream_count);
  /// Records that the new `claim` has passed the room reservations, if there are any.
  void record_backfill(Claim& claim);
  /// Call it when the engine has allocated the memory of `claim`, or will not need it.
  void release_memory(Claim& claim);
  /// Empties `claim`.
  void release_claim(Claim& claim);
  void set_free_memory(Memory free_memory);
  /// Renews the reservations of `message.waiting_request_ids`, and returns the ready ones.
  [[nodiscard]] std::vector<std::string> renew_reservations(const proto::GatewayMessage& message,
                                                            TimePoint now);

  /// Returns the `reason` of the `refuse` event, or nothing if the instance has room. The last two
  /// arguments are those of `proto::Dispatch`.
  [[nodiscard]] std::optional<std::string_view> find_shortage(Memory required_memory,
                                                              std::size_t sequence_count,
                                                              bool is_accepted,
                                                              bool is_short = false) const;
  [[nodiscard]] RoomReservations& get_reservations() { return reservations_; }
  [[nodiscard]] std::size_t get_stream_count() const { return stream_count_; }
  [[nodiscard]] std::size_t get_max_stream_count() const { return max_stream_count_; }
  [[nodiscard]] Memory get_unreserved_memory() const;
  /// The first free memory that the engine has stated, which precedes all requests.
  [[nodiscard]] std::optional<Memory> get_total_memory() const { return total_memory_; }

 private:
  /// The sum of the room reservations that a new request must leave free at present.
  [[nodiscard]] RoomReservations::Entry sum_active_reservations(bool is_short) const;

  const std::size_t max_stream_count_;
  std::size_t stream_count_ = 0;
  std::size_t backfill_stream_count_ = 0;
  std::size_t backfill_tokens_ = 0;
  Memory free_memory_;
  std::optional<Memory> total_memory_;
  Memory unallocated_memory_;
  RoomReservations reservations_;
};

}  // namespace kvhandoff::agent
