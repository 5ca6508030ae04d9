#include "http/flush_queue.h"

#include <utility>

#include "http/prefetch.h"

namespace kvhandoff::http {
namespace {

/// About 1 ms of system calls.
constexpr int kMaxFlushesPerPass = 128;

}  // namespace

void FlushQueue::Entry::leave_queue() {
  if (queue_ != nullptr) std::exchange(queue_, nullptr)->entries_.erase(position_);
}

void FlushQueue::add_entry(Entry& entry) {
  if (std::exchange(entry.queue_, this) != nullptr) return;
  if (entries_.empty()) schedule_pass();
  entry.position_ = entries_.emplace(entry.flush_index_, &entry);
}

void FlushQueue::schedule_pass() {
  timer_->start(Duration::zero(), [this] { flush_entries(); });
}

void FlushQueue::flush_entries() {
  for (int count = 0; count < kMaxFlushesPerPass && !entries_.empty(); ++count) {
    Entry& entry = *entries_.begin()->second;
    entry.leave_queue();
    entry.flush_index_ = ++flush_count_;
    if (!entries_.empty()) prefetch_memory(entries_.begin()->second);
    entry.flush_output();
  }
  if (!entries_.empty()) schedule_pass();
}

}  // namespace kvhandoff::http
