#include "agent/decode_capacity.h"

#include <utility>

#include "agent/timeouts.h"

namespace kvhandoff::agent {

DecodeCapacity::Claim DecodeCapacity::add_claim(Memory memory, std::size_t stream_count) {
  stream_count_ += stream_count;
  unallocated_memory_.cache_tokens += memory.cache_tokens;
  unallocated_memory_.staging_bytes += memory.staging_bytes;
  return {stream_count, memory};
}

void DecodeCapacity::record_backfill(Claim& claim) {
  if (reservations_.get_entries().empty()) return;
  claim.backfill_tokens = claim.unallocated_memory.cache_tokens;
  backfill_stream_count_ += claim.stream_count;
  backfill_tokens_ += *claim.backfill_tokens;
}

void DecodeCapacity::release_memory(Claim& claim) {
  const Memory memory = std::exchange(claim.unallocated_memory, {});
  unallocated_memory_.cache_tokens -= memory.cache_tokens;
  unallocated_memory_.staging_bytes -= memory.staging_bytes;
}

void DecodeCapacity::release_claim(Claim& claim) {
  release_memory(claim);
  stream_count_ -= claim.stream_count;
  if (claim.backfill_tokens) {
    backfill_stream_count_ -= claim.stream_count;
    backfill_tokens_ -= *claim.backfill_tokens;
  }
  claim = {};
}

void DecodeCapacity::set_free_memory(Memory free_memory) {
  free_memory_ = free_memory;
  if (!total_memory_) total_memory_ = free_memory;
}

Memory DecodeCapacity::get_unreserved_memory() const {
  const auto subtract = [](std::size_t free, std::size_t used) {
    return free - std::min(free, used);
  };
  return {subtract(free_memory_.cache_tokens, unallocated_memory_.cache_tokens),
          subtract(free_memory_.staging_bytes, unallocated_memory_.staging_bytes)};
}

std::vector<std::string> DecodeCapacity::renew_reservations(const proto::GatewayMessage& message,
                                                            TimePoint now) {
  std::vector<std::string> ready_ids;
  Memory ready_memory;
  std::size_t ready_stream_count = 0;
  for (const std::string& request_id : message.waiting_request_ids()) {
    if (const RoomReservations::Entry* entry =
            reservations_.renew_reservation(request_id, now + timeouts::kRoomReservationTimeout)) {
      const Memory memory{ready_memory.cache_tokens + entry->memory.cache_tokens,
                          ready_memory.staging_bytes + entry->memory.staging_bytes};
      const std::size_t stream_count = ready_stream_count + entry->stream_count;
      if (find_shortage(memory, stream_count, /*is_accepted=*/true)) continue;
      ready_memory = memory;
      ready_stream_count = stream_count;
    }
    ready_ids.push_back(request_id);
  }
  return ready_ids;
}

RoomReservations::Entry DecodeCapacity::sum_active_reservations(bool is_short) const {
  RoomReservations::Entry sum;
  if (reservations_.get_entries().empty()) return sum;
  // These two are without the backfill. Staging memory is left out, because it is soon free.
  const std::size_t stream_count = stream_count_ - backfill_stream_count_;
  const std::size_t free_tokens = get_unreserved_memory().cache_tokens + backfill_tokens_;
  for (const auto& [request_id, entry] : reservations_.get_entries()) {
    const bool waits_for_older_requests =
        stream_count > 0 && (stream_count + entry.stream_count > max_stream_count_ ||
                             entry.memory.cache_tokens > free_tokens);
    if (is_short && entry.allows_backfill && waits_for_older_requests) continue;
    sum.stream_count += entry.stream_count;
    sum.memory.cache_tokens += entry.memory.cache_tokens;
    sum.memory.staging_bytes += entry.memory.staging_bytes;
  }
  return sum;
}

std::optional<std::string_view> DecodeCapacity::find_shortage(Memory required_memory,
                                                              std::size_t sequence_count,
                                                              bool is_accepted,
                                                              bool is_short) const {
  std::size_t stream_count = stream_count_;
  if (!is_accepted) {
    const RoomReservations::Entry reserved = sum_active_reservations(is_short);
    stream_count += reserved.stream_count;
    required_memory.cache_tokens += reserved.memory.cache_tokens;
    required_memory.staging_bytes += reserved.memory.staging_bytes;
  }
  if (stream_count + sequence_count > max_stream_count_) return "streams";
  const Memory unreserved = get_unreserved_memory();
  if (stream_count > 0 && (required_memory.cache_tokens > unreserved.cache_tokens ||
                           required_memory.staging_bytes > unreserved.staging_bytes)) {
    return "memory";
  }
  return std::nullopt;
}

}  // namespace kvhandoff::agent
