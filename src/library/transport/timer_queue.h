#pragma once

#include <boost/asio/steady_timer.hpp>
#include <boost/intrusive/set.hpp>
#include <memory>

#include "kvhandoff/runtime.h"
#include "library/transport/task_slot.h"

namespace kvhandoff::transport {

/// The timers of one event loop, on one Asio timer that follows the earliest deadline. Most timers
/// are cancelled, and a cancelled Asio timer still wakes the thread. See journal/turn-cost.md.
class TimerQueue {
 public:
  /// If a timer's task throws, `handle_exception` runs in the catch block.
  TimerQueue(boost::asio::io_context& io_context, Task handle_exception);

  /// The timer must not outlive the queue.
  [[nodiscard]] std::unique_ptr<Timer> create_timer();

 private:
  class QueuedTimer;

  struct Entry : boost::intrusive::set_base_hook<> {
    bool operator<(const Entry& other) const { return deadline < other.deadline; }

    TimePoint deadline;
    TaskSlot on_expiry;
  };

  void update_wakeup();
  void run_expired_tasks();

  boost::asio::io_context& io_context_;
  Task handle_exception_;
  boost::intrusive::multiset<Entry> entries_;
  boost::asio::steady_timer wakeup_timer_;
  TaskSlot on_wakeup_;
  bool is_running_tasks_ = false;
};

}  // namespace kvhandoff::transport
