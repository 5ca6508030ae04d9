#include "gateway/common_delay.h"

#include <gtest/gtest.h>

namespace kvhandoff::gateway {
namespace {

using namespace std::chrono_literals;

constexpr CommonDelay::Options kOptions{.normal_delay = 50ms, .max_allowance = 4s, .window = 1s};

/// The first `late_count` of `host_count` hosts have `delay`, and the others none.
CommonDelay measure_hosts(int host_count, int late_count, Duration delay) {
  CommonDelay common(kOptions);
  for (int index = 0; index < host_count; ++index) {
    common.record_delay(std::to_string(index), index < late_count ? delay : 0ms);
  }
  common.advance_time(25ms);
  return common;
}

TEST(CommonDelay, NeedsOverAThirdOfTheHostsAndAtLeastTwo) {
  EXPECT_EQ(measure_hosts(12, 4, 550ms).get_allowance(), 0ms);
  EXPECT_EQ(measure_hosts(12, 5, 550ms).get_allowance(), 1s);
  EXPECT_EQ(measure_hosts(1, 1, 550ms).get_allowance(), 0ms);
  EXPECT_EQ(measure_hosts(2, 2, 550ms).get_allowance(), 1s);
}

TEST(CommonDelay, IgnoresANormalDelayAndHasALimit) {
  EXPECT_EQ(measure_hosts(12, 12, 50ms).get_allowance(), 0ms);
  EXPECT_EQ(measure_hosts(12, 12, 1min).get_allowance(), 4s);
}

TEST(CommonDelay, EndsWithinTwoWindows) {
  CommonDelay common = measure_hosts(12, 12, 550ms);
  common.advance_time(1s);
  EXPECT_EQ(common.get_allowance(), 1s);
  common.advance_time(1s);
  EXPECT_EQ(common.get_allowance(), 0ms);
}

}  // namespace
}  // namespace kvhandoff::gateway
