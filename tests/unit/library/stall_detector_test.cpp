#include "library/transfer/stall_detector.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>

namespace kvhandoff::transfer {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSilenceTimeout = 300ms;
constexpr Duration kCheckInterval = 25ms;
constexpr std::size_t kTotalBytes = 400'000'000;
/// The engine computes 1 MB in each millisecond, on the source and on the consumer.
constexpr Duration kRecomputeTime = 400ms;
constexpr double kComputedBytesPerCheck = 25e6;

struct Interval {
  /// As multiples of the engine's nominal rate.
  double link_speed = 100;
  double compute_speed = 1;
};
constexpr Interval kPaused{.link_speed = 0, .compute_speed = 0};

struct Outcome {
  bool is_slow = false;
  Duration end_time{};
};

/// Follows one read whose source and link behave as `get_interval` says, until it ends.
Outcome run_read(const std::function<Interval(Duration)>& get_interval,
                 std::size_t awaited_bytes = kTotalBytes) {
  LinkMonitor monitor(kSilenceTimeout);
  SlowReadDetector detector;
  monitor.start_waiting({});
  std::size_t computed_bytes = 0;
  std::size_t announced_bytes = 0;
  std::size_t received_bytes = 0;
  Duration time{};
  Duration silence{};
  while (received_bytes < kTotalBytes) {
    const Interval interval = get_interval(time);
    time += kCheckInterval;
    const auto scale = [](double speed) { return std::size_t(speed * kComputedBytesPerCheck); };
    computed_bytes = std::min(kTotalBytes, computed_bytes + scale(interval.compute_speed));
    const std::size_t byte_count =
        std::min(computed_bytes - received_bytes, scale(interval.link_speed));
    received_bytes += byte_count;
    if (byte_count > 0) announced_bytes = computed_bytes;
    silence = interval.link_speed > 0 ? 0ms : silence + kCheckInterval;
    monitor.record_payload(byte_count, awaited_bytes);
    const bool has_backlog = received_bytes < announced_bytes;
    const auto link = monitor.assess(TimePoint(time), silence, has_backlog, !has_backlog);
    detector.add_sample(link, {.awaits_link = has_backlog,
                               .gained_time = kRecomputeTime * byte_count / kTotalBytes,
                               .remaining_bytes = kTotalBytes - received_bytes});
    if (detector.is_slower(kRecomputeTime, link.silence, kSilenceTimeout)) return {true, time};
  }
  return {false, time};
}

TEST(SlowRead, EveryLinkSpeedCostsAtMost500Ms) {
  for (int percent = 1; percent <= 200; ++percent) {
    const Outcome outcome = run_read([&](Duration) { return Interval{percent / 100.0}; });
    EXPECT_LE(outcome.end_time - (outcome.is_slow ? 0ms : kRecomputeTime), 500ms) << percent;
    const Duration transfer_time = kRecomputeTime * 100 / percent;
    EXPECT_TRUE(!outcome.is_slow || outcome.end_time + kRecomputeTime < transfer_time) << percent;
  }
}

TEST(SlowRead, LinkAtATenthIsAbandonedWithin350Ms) {
  const Outcome outcome = run_read([](Duration) { return Interval{0.1}; });
  EXPECT_TRUE(outcome.is_slow);
  EXPECT_LE(outcome.end_time, 350ms);
}

TEST(SlowRead, RepeatedPausesBelowTheSilenceTimeoutAccumulate) {
  const Outcome outcome =
      run_read([](Duration time) { return time % 300ms < 50ms ? Interval{} : kPaused; });
  EXPECT_TRUE(outcome.is_slow);
  EXPECT_LE(outcome.end_time, 50ms + 425ms);
}

TEST(SlowRead, OneRetransmissionTimeoutIsMadeUpFor) {
  for (Duration start = 0ms; start < kRecomputeTime; start += kCheckInterval) {
    const Outcome outcome = run_read([&](Duration time) {
      return Interval{time >= start && time < start + 250ms ? 0 : 1.5, 100};
    });
    EXPECT_FALSE(outcome.is_slow) << start / 1ms;
  }
}

TEST(SlowRead, SlowStartIsNotASlowLink) {
  const auto get_interval = [](Duration time) {
    return Interval{std::min(2.0, 0.0007 * (1 << std::min<int>(time / 20ms, 20)))};
  };
  EXPECT_FALSE(run_read(get_interval).is_slow);
}

TEST(SlowRead, RateThatKeepsGrowingIsGivenTimeBeyondTheThreshold) {
  const auto get_interval = [](Duration time) {
    return Interval{
        std::min(4.0, 0.06 * std::exp2(10 * std::chrono::duration<double>(time).count()))};
  };
  const Outcome outcome = run_read(get_interval);
  EXPECT_FALSE(outcome.is_slow);
  EXPECT_LT(outcome.end_time, 300ms + kRecomputeTime);
}

TEST(SlowRead, EngineThatPublishesInBurstsIsNotASlowLink) {
  const auto get_interval = [](Duration time) { return Interval{2, time % 1s == 0ms ? 3.0 : 0}; };
  EXPECT_FALSE(run_read(get_interval).is_slow);
}

TEST(SlowRead, LargeReadsMeanThatTheConsumerIsTheBottleneck) {
  EXPECT_FALSE(run_read([](Duration) { return Interval{0.1}; }, /*awaited_bytes=*/0).is_slow);
}

}  // namespace
}  // namespace kvhandoff::transfer
