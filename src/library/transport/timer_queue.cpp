#include "library/transport/timer_queue.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

namespace kvhandoff::transport {

class TimerQueue::QueuedTimer final : public Timer {
 public:
  explicit QueuedTimer(TimerQueue& queue) : queue_(queue) {}
  ~QueuedTimer() override { dequeue_entry(); }

  void start(Duration delay, Task task) override {
    if (delay <= Duration::zero()) {
      dequeue_entry();
      // Writes are batched with this, so it must not cost a timerfd_settime call.
      entry_.on_expiry.set(std::move(task));
      boost::asio::post(queue_.io_context_, entry_.on_expiry.make_handler());
      return;
    }
    if (entry_.is_linked()) queue_.entries_.erase(queue_.entries_.iterator_to(entry_));
    const TimePoint now = std::chrono::steady_clock::now();
    entry_.deadline = now + std::min(delay, TimePoint::max() - now);
    queue_.entries_.insert(entry_);
    queue_.update_wakeup();
    entry_.on_expiry.set(std::move(task));
  }

  void cancel() override {
    dequeue_entry();
    entry_.on_expiry.clear();
  }

 private:
  void dequeue_entry() {
    if (!entry_.is_linked()) return;
    queue_.entries_.erase(queue_.entries_.iterator_to(entry_));
    queue_.update_wakeup();
  }

  TimerQueue& queue_;
  Entry entry_;
};

TimerQueue::TimerQueue(boost::asio::io_context& io_context, Task handle_exception)
    : io_context_(io_context),
      handle_exception_(std::move(handle_exception)),
      wakeup_timer_(io_context) {}

std::unique_ptr<Timer> TimerQueue::create_timer() {
  return std::make_unique<QueuedTimer>(*this);
}

void TimerQueue::update_wakeup() {
  if (is_running_tasks_ || entries_.empty()) return;
  const TimePoint deadline = entries_.begin()->deadline;
  if (on_wakeup_.is_pending() && deadline == wakeup_timer_.expiry()) return;
  on_wakeup_.set([this] { run_expired_tasks(); });
  wakeup_timer_.expires_at(deadline);
  wakeup_timer_.async_wait(on_wakeup_.make_handler());
}

void TimerQueue::run_expired_tasks() {
  // A timer that a task starts expires after `now`, so the sockets are polled before it runs.
  const TimePoint now = std::chrono::steady_clock::now();
  is_running_tasks_ = true;
  while (!entries_.empty() && entries_.begin()->deadline <= now) {
    const auto run_task = entries_.begin()->on_expiry.make_handler();
    entries_.erase(entries_.begin());
    try {
      run_task();
    } catch (...) {
      handle_exception_();
    }
  }
  is_running_tasks_ = false;
  update_wakeup();
}

}  // namespace kvhandoff::transport
