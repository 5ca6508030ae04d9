#include "library/transfer/stall_detector.h"

#include <gtest/gtest.h>

namespace kvhandoff::transfer {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kReadBytes = std::size_t{512} << 10;

/// Feeds a monitor one read every 5 ms, for one measurement window.
std::optional<double> measure_saturated_rate(std::size_t awaited_bytes) {
  LinkMonitor monitor(300ms);
  TimePoint now{};
  monitor.start_waiting(now);
  for (int read_index = 0; read_index < 80; ++read_index) {
    now += 5ms;
    monitor.record_input(now);
    monitor.record_payload(kReadBytes, awaited_bytes);
  }
  return monitor.assess(now, /*has_backlog=*/true).saturated_rate;
}

TEST(LinkMonitorTest, LargeReadsMeanThatTheConsumerIsTheBottleneck) {
  EXPECT_EQ(measure_saturated_rate(/*awaited_bytes=*/0), std::nullopt);
}

TEST(LinkMonitorTest, ReadsThatWaitedForTheirBytesMeanThatTheLinkIsTheBottleneck) {
  EXPECT_DOUBLE_EQ(measure_saturated_rate(kReadBytes).value_or(0), 200.0 * kReadBytes);
}

}  // namespace
}  // namespace kvhandoff::transfer
