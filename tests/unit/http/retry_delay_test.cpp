#include "http/retry_delay.h"

#include <gtest/gtest.h>

#include <map>

namespace kvhandoff::http {
namespace {

using std::chrono::seconds;

TEST(RetryDelay, SpreadsARefusedBurstAndRecoversAfterwards) {
  RetryDelay retry_delay(1);
  TimePoint now{seconds(100)};
  for (int index = 0; index < 100; ++index) retry_delay.record_request(now);
  std::map<std::int64_t, int> counts_by_second;
  for (int index = 0; index < 1000; ++index) {
    retry_delay.record_request(now);
    ++counts_by_second[std::chrono::ceil<seconds>(retry_delay.record_refusal(now)).count()];
  }
  EXPECT_GE(counts_by_second.size(), 8);
  for (const auto& [second, count] : counts_by_second) EXPECT_LT(count, 300) << second;

  now += seconds(20);
  EXPECT_LE(retry_delay.record_refusal(now), seconds(1));
}

TEST(RetryDelay, StaysWithinItsLimitsWhenEveryRequestIsRefused) {
  RetryDelay retry_delay(1);
  for (int index = 0; index < 100'000; ++index) {
    const auto delay = retry_delay.record_refusal(TimePoint{seconds(1)});
    ASSERT_GE(delay, RetryDelay::kMinDelay);
    ASSERT_LE(delay, RetryDelay::kMaxDelay);
  }
}

}  // namespace
}  // namespace kvhandoff::http
