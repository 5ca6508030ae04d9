#include "http/flush_queue.h"

namespace kvhandoff::http {
namespace {

/// About 1 ms of system calls.
constexpr int kMaxFlushesPerPass = 128;

}  // namespace

void FlushQueue::add_entry(Entry& entry) {
  if (entry.is_linked()) return;
  if (entries_.empty()) schedule_pass();
  entries_.push_back(entry);
}

void FlushQueue::schedule_pass() {
  timer_->start(Duration::zero(), [this] { flush_entries(); });
}

void FlushQueue::flush_entries() {
  for (int count = 0; count < kMaxFlushesPerPass && !entries_.empty(); ++count) {
    Entry& entry = entries_.front();
    entries_.pop_front();
    entry.flush_output();
  }
  if (!entries_.empty()) schedule_pass();
}

}  // namespace kvhandoff::http
