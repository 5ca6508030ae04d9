#include "library/transfer/progress_monitor.h"

#include "library/assertion.h"
#include "library/timeouts.h"

namespace kvhandoff::transfer {

ProgressMonitor::ProgressMonitor(Runtime& runtime, Duration timeout,
                                 std::function<void(bool)> on_change)
    : timeout_(timeout),
      on_change_(std::move(on_change)),
      // Loads outlast a pause below their silence timeout, so it must count towards their stall.
      timer_(runtime, timeouts::kProgressCheckInterval,
             std::bind_front(&ProgressMonitor::check_progress, this), defaults::kSilenceTimeout) {
  timer_.set_timeouts({timeout});
}

void ProgressMonitor::add_work() {
  if (++work_count_ == 1) restart_timeout();
}

void ProgressMonitor::remove_work() {
  KVHANDOFF_ASSERT(work_count_ > 0);
  if (--work_count_ == 0) restart_timeout();
}

void ProgressMonitor::set_timeout(Duration timeout) {
  timeout_ = timeout;
  timer_.set_timeouts({timeout});
  restart_timeout();
}

bool ProgressMonitor::is_work_overdue() const {
  return is_stalled() && work_count_ > 0 && timer_.get_silence() >= timeout_;
}

void ProgressMonitor::restart_timeout() {
  const std::uint64_t count = *counter_;
  if (std::exchange(checked_count_, count) != count) set_stalled(false);
  timer_.record_input();
  work_count_ > 0 || is_stalled_ ? timer_.start() : timer_.stop();
}

void ProgressMonitor::check_progress(Duration idle_time) {
  if (has_new_progress()) return restart_timeout();
  if (idle_time < timeout_) return;
  set_stalled(work_count_ > 0);
  if (work_count_ == 0) timer_.stop();
}

void ProgressMonitor::set_stalled(bool is_stalled) {
  if (std::exchange(is_stalled_, is_stalled) != is_stalled) on_change_(is_stalled);
}

}  // namespace kvhandoff::transfer
