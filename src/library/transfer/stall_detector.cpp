#include "library/transfer/stall_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "library/timeouts.h"
#include "library/transfer/validation.h"

namespace kvhandoff::transfer {
namespace {

using Seconds = std::chrono::duration<double>;

/// A read this large found its bytes waiting in the socket, so the consumer was the slower side.
constexpr std::size_t kBackloggedReadBytes = std::size_t{256} << 10;
/// Between the halves of the recent intervals. Less is noise, and more does not last.
constexpr double kMinGrowthFactor = 1.2;
constexpr double kMaxGrowthFactor = 2;

double compute_rate(std::size_t byte_count, Duration time) {
  return time > Duration::zero() ? static_cast<double>(byte_count) / Seconds(time).count() : 0;
}

}  // namespace

void StallClock::record_progress(TimePoint time) {
  longest_stall_ = get_longest_stall(time);
  last_progress_ = std::max(last_progress_, time);
}

Duration StallClock::get_longest_stall(TimePoint now) const {
  return std::max(longest_stall_, now - last_progress_);
}

void LinkMonitor::start_waiting(TimePoint now) {
  *this = LinkMonitor(silence_timeout_);
  last_assessment_time_ = last_delivery_time_ = last_ping_time_ = now;
}

void LinkMonitor::record_payload(std::size_t byte_count, std::size_t awaited_bytes) {
  payload_bytes_ += byte_count;
  if (byte_count >= awaited_bytes + kBackloggedReadBytes) backlogged_bytes_ += byte_count;
}

LinkMonitor::Assessment LinkMonitor::assess(TimePoint now, Duration input_silence, bool has_backlog,
                                            bool awaits_engine) {
  Assessment link{.elapsed_time = now - std::exchange(last_assessment_time_, now),
                  .payload_bytes = std::exchange(payload_bytes_, 0)};
  link.is_consumer_bottleneck = std::exchange(backlogged_bytes_, 0) > link.payload_bytes / 4;

  if (!has_backlog || link.payload_bytes > 0) last_delivery_time_ = now;
  link.silence = std::max(input_silence, now - last_delivery_time_);
  const Duration previous_silence = std::exchange(last_silence_, link.silence);
  link.has_become_late =
      link.silence >= silence_timeout_ / 2 && previous_silence < silence_timeout_ / 2;
  if (link.silence >= silence_timeout_ / 3) {
    link.unresponsive_time =
        previous_silence < silence_timeout_ / 3 ? link.silence : link.elapsed_time;
  }

  // Only a pong tells whether the engine makes progress, so other input does not replace it.
  // The margin keeps a check that ran late from postponing the next ping by a whole check.
  link.needs_ping =
      now - last_ping_time_ > timeouts::kPingInterval - timeouts::kReadCheckInterval / 2 &&
      (awaits_engine || input_silence >= timeouts::kPingInterval);
  if (link.needs_ping) last_ping_time_ = now;

  measure_rate(link);
  return link;
}

void LinkMonitor::measure_rate(Assessment& link) {
  std::shift_right(recent_intervals_.begin(), recent_intervals_.end(), 1);
  recent_intervals_.front() = {link.elapsed_time, link.payload_bytes};
  std::array<Interval, 2> halves{};
  for (std::size_t index = 0; index < recent_intervals_.size(); ++index) {
    Interval& half = halves[2 * index / recent_intervals_.size()];
    half.elapsed_time += recent_intervals_[index].elapsed_time;
    half.payload_bytes += recent_intervals_[index].payload_bytes;
  }
  const double rate = compute_rate(halves[0].payload_bytes, halves[0].elapsed_time);
  const double previous_rate = compute_rate(halves[1].payload_bytes, halves[1].elapsed_time);
  link.recent_bytes_per_second = rate;
  // A connection that has only just begun to deliver has no trend yet, so its growth is the most.
  if (rate <= previous_rate * kMinGrowthFactor) return;
  const double factor = rate / std::max(previous_rate, rate / kMaxGrowthFactor);
  link.growth_exponent = std::log(factor) / Seconds(halves[0].elapsed_time).count();
}

void SlowReadDetector::add_sample(const LinkMonitor::Assessment& link, const Sample& sample) {
  Duration blocked_time = sample.awaits_link ? link.elapsed_time : link.unresponsive_time;
  if (link.is_consumer_bottleneck) blocked_time = {};
  if (blocked_time > Duration::zero()) {
    lost_time_ += blocked_time - sample.gained_time;
  } else if (link.silence < link.elapsed_time) {
    // The engine sets the pace, so the read cannot make up for lost time, however good the link is.
    lost_time_ -= link.elapsed_time / 2;
  }
  if (lost_time_ <= Duration::zero()) {
    *this = {};
    return;
  }
  blocked_time_ += blocked_time;
  window_time_ += window_time_ == Duration::zero() ? blocked_time : link.elapsed_time;
  window_bytes_ += link.payload_bytes;
  if (window_time_ > timeouts::kMaxRateWindow) {
    window_time_ /= 2;
    window_bytes_ /= 2;
  }
  remaining_time_.reset();
  if (blocked_time == Duration::zero() || window_time_ < timeouts::kMinRateWindow) return;
  // The floor keeps the result finite.
  const auto remaining_bytes = static_cast<double>(sample.remaining_bytes);
  const double rate =
      std::max({compute_rate(window_bytes_, window_time_), link.recent_bytes_per_second,
                (remaining_bytes + 1) / Seconds(kMaxDuration).count()});
  Seconds time(remaining_bytes / rate);
  // In TCP's slow start, the present rate says little. Assume that it continues to grow.
  if (link.growth_exponent > 0) {
    time = Seconds(std::log1p(time.count() * link.growth_exponent) / link.growth_exponent);
  }
  remaining_time_ = std::chrono::duration_cast<Duration>(time);
}

bool SlowReadDetector::is_slower(Duration recompute_time, Duration silence,
                                 Duration silence_timeout) const {
  const bool has_lasted = lost_time_ >= silence_timeout || blocked_time_ >= silence_timeout * 4 / 3;
  return has_lasted && blocked_time_ - silence >= silence_timeout / 3 && remaining_time_ &&
         *remaining_time_ - timeouts::kSlowMargin > recompute_time;
}

}  // namespace kvhandoff::transfer
