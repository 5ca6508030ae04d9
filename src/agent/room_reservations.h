#pragma once

#include <map>
#include <string>

#include "kvhandoff/agent/decode_agent.h"

namespace kvhandoff::agent {

/// The memory and the stream slots that new requests must leave free, because accepted requests
/// wait for them. It does no I/O and reads no clock.
class RoomReservations {
 public:
  struct Entry {
    Memory memory;
    std::size_t stream_count = 0;
    TimePoint expiry;
    /// See `proto::Dispatch::allows_backfill`.
    bool allows_backfill = false;
  };

  /// Replaces an earlier reservation of `request_id`.
  void add_reservation(const std::string& request_id, const Entry& entry) {
    entries_[request_id] = entry;
  }
  /// Returns null if `request_id` has none.
  [[nodiscard]] const Entry* renew_reservation(const std::string& request_id, TimePoint expiry) {
    const auto entry = entries_.find(request_id);
    if (entry == entries_.end()) return nullptr;
    entry->second.expiry = expiry;
    return &entry->second;
  }
  void remove_reservation(const std::string& request_id) { entries_.erase(request_id); }
  void remove_expired_reservations(TimePoint now) {
    std::erase_if(entries_, [&](const auto& entry) { return entry.second.expiry < now; });
  }

  [[nodiscard]] const std::map<std::string, Entry>& get_entries() const { return entries_; }

 private:
  std::map<std::string, Entry> entries_;
};

}  // namespace kvhandoff::agent
