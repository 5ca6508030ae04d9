#include "gateway/recovery_queue.h"

#include <utility>

namespace kvhandoff::gateway {

bool RecoveryQueue::try_acquire(Entry& entry, Priority priority) {
  entry.unlink();
  entry.priority_ = priority;
  const bool is_next = &entry == current_entry_ || entries_.empty() || entry < *entries_.begin();
  const bool is_granted = is_next && may_start(priority);
  if (is_granted) {
    pass_work_ += kSearchWork;
  } else {
    entries_.insert(entry);
  }
  schedule_pass();
  return is_granted;
}

void RecoveryQueue::handle_tick() {
  if (!entries_.empty()) schedule_pass();
}

void RecoveryQueue::schedule_pass() {
  if (std::exchange(is_pass_scheduled_, true)) return;
  pass_timer_->start({}, [this] {
    is_pass_scheduled_ = false;
    pass_work_ = 0;
    while (!entries_.empty() && may_start(entries_.begin()->priority_)) {
      Entry& entry = *entries_.begin();
      entry.unlink();
      current_entry_ = &entry;
      const Task on_turn = entry.on_turn_;
      on_turn();
    }
    current_entry_ = nullptr;
  });
}

}  // namespace kvhandoff::gateway
