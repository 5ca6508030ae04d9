#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <memory_resource>

#include "kvhandoff/runtime.h"

namespace kvhandoff::http {

/// Writes the buffered chunks of a server's connections in turn, a few in each pass of the loop.
///
/// A write costs far more than producing a token's event. While the loop keeps up, each event is
/// written in the next pass. When it does not, a connection collects several events before its
/// turn, so the work shrinks instead of the lag growing, and first tokens, new requests and
/// liveness messages do not wait behind thousands of writes. See journal/token-streaming.md.
///
/// The least recently flushed entry goes first, so that a lagging loop delays all streams equally.
/// See journal/turn-cost.md.
class FlushQueue {
 public:
  class Entry;
  /// The key is `Entry::flush_index_`.
  using Entries = std::pmr::multimap<std::uint64_t, Entry*>;

  /// Its queue must outlive it.
  class Entry {
   public:
    Entry() = default;
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    virtual ~Entry() { leave_queue(); }
    virtual void flush_output() = 0;
    /// Does nothing unless it is queued.
    void leave_queue();

   private:
    friend class FlushQueue;

    /// Null unless it is queued.
    FlushQueue* queue_ = nullptr;
    Entries::iterator position_;
    /// The queue's `flush_count_` after the entry's last flush, or 0 before the first.
    std::uint64_t flush_index_ = 0;
  };

  explicit FlushQueue(Runtime& runtime) : timer_(runtime.create_timer()) {}

  /// An entry that is already queued keeps its position.
  void add_entry(Entry& entry);

 private:
  void schedule_pass();
  void flush_entries();

  /// Packs the nodes of `entries_`. With intrusive nodes, each comparison would miss the CPU's
  /// cache.
  std::pmr::unsynchronized_pool_resource node_pool_;
  Entries entries_{&node_pool_};
  std::uint64_t flush_count_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace kvhandoff::http
