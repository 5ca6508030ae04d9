#include "library/transfer/stall_detector.h"

#include <algorithm>
#include <utility>

namespace kvhandoff::transfer {
namespace {

using std::chrono::milliseconds;
using Seconds = std::chrono::duration<double>;

/// Pings repeat while unanswered, so that TCP repairs a lost one without a retransmission timeout.
constexpr Duration kPingInterval = milliseconds(50);
constexpr Duration kRateWindow = milliseconds(400);
/// A read this large found its bytes waiting in the socket, so the consumer was the slower side.
constexpr std::size_t kBackloggedReadBytes = std::size_t{256} << 10;
/// A fallback costs the decode worker compute, so a near tie goes to the transfer.
constexpr Duration kSlowMargin = milliseconds(250);

}  // namespace

void StallClock::start(TimePoint now) {
  if (!last_progress_) last_progress_ = now;
}

void StallClock::record_progress(TimePoint now) {
  longest_stall_ = get_longest_stall(now);
  last_progress_ = now;
}

Duration StallClock::get_longest_stall(TimePoint now) const {
  return std::max(longest_stall_, now - last_progress_.value_or(now));
}

void LinkMonitor::start_waiting(TimePoint now) {
  last_input_time_ = last_delivery_time_ = last_ping_time_ = window_start_ = now;
  window_bytes_ = window_backlogged_bytes_ = 0;
  is_late_ = false;
}

void LinkMonitor::record_input(TimePoint now) {
  last_input_time_ = now;
}

void LinkMonitor::record_payload(std::size_t byte_count, std::size_t awaited_bytes) {
  last_delivery_time_ = last_input_time_;
  window_bytes_ += byte_count;
  if (byte_count >= awaited_bytes + kBackloggedReadBytes) window_backlogged_bytes_ += byte_count;
}

LinkMonitor::Assessment LinkMonitor::assess(TimePoint now, bool has_backlog) {
  Assessment assessment;
  if (!has_backlog) last_delivery_time_ = now;
  const Duration silence = now - std::min(last_input_time_, last_delivery_time_);
  assessment.is_silent = silence >= silence_timeout_;
  const bool is_late = silence >= silence_timeout_ / 2;
  assessment.has_become_late = !std::exchange(is_late_, is_late) && is_late;
  assessment.needs_ping = now - std::max(last_input_time_, last_ping_time_) >= kPingInterval;
  if (assessment.needs_ping) last_ping_time_ = now;

  const Duration window_time = now - window_start_;
  if (has_backlog && window_time < kRateWindow) return assessment;
  // Page faults or a busy thread on this side would slow local prefill just as much.
  if (has_backlog && window_backlogged_bytes_ <= window_bytes_ / 4) {
    assessment.saturated_rate = static_cast<double>(window_bytes_) / Seconds(window_time).count();
  }
  window_start_ = now;
  window_bytes_ = window_backlogged_bytes_ = 0;
  return assessment;
}

bool is_transfer_slower(std::size_t remaining_bytes, double bytes_per_second,
                        Duration recompute_time) {
  return static_cast<double>(remaining_bytes) >
         bytes_per_second * Seconds(recompute_time + kSlowMargin).count();
}

}  // namespace kvhandoff::transfer
