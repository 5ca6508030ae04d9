#include "serving/contention_limit.h"

#include <gtest/gtest.h>

namespace kvhandoff::serving {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kNow{1h};
constexpr SharedMachine kTwoCpus{.cpu_count = 2, .rank_count = 64, .worker_count = 16};

/// Adds handoffs of 50 ms until one is refused or 1,000 are open, and returns how many it added.
std::size_t add_handoffs(ContentionLimit& limit, Duration timeout) {
  std::size_t count = 0;
  for (; count < 1000; ++count) {
    const DeviceClaim claim = limit.create_claim(kNow, 1, 50ms, 0, kNow + timeout);
    if (!limit.can_add_claim(kNow, claim)) break;
    limit.add_claim(claim);
  }
  return count;
}

TEST(ContentionLimit, AllowsEverythingIfEachDeviceHasACpu) {
  ContentionLimit separate_machines(std::nullopt);
  EXPECT_EQ(add_handoffs(separate_machines, 1ms), 1000);
  ContentionLimit large_machine(SharedMachine{.cpu_count = 8, .rank_count = 8, .worker_count = 4});
  EXPECT_EQ(add_handoffs(large_machine, 1ms), 1000);
}

TEST(ContentionLimit, AllowsOnlyWorkThatTheCpusFinishInTime) {
  for (const Duration timeout : {1s, 5s, 30s}) {
    ContentionLimit limit(kTwoCpus);
    const Duration total_time = add_handoffs(limit, timeout) * 50ms / kTwoCpus.cpu_count;
    EXPECT_LT(total_time, timeout / 2);
    EXPECT_GT(total_time, timeout / 10);
  }
}

TEST(ContentionLimit, LongPrefillDoesNotBlockShortOnesThatAllFinishInTime) {
  ContentionLimit limit(kTwoCpus);
  limit.add_claim(limit.create_claim(kNow, 1, 5s, 0, kNow + 30s));
  EXPECT_GT(add_handoffs(limit, 30s), 100);
}

TEST(ContentionLimit, WaitingConnectionsAreLimitedWhateverTheDeadline) {
  ContentionLimit limit(kTwoCpus);
  EXPECT_LT(add_handoffs(limit, 24h), 600);
}

TEST(ContentionLimit, OtherGatewaysTakeTheirShare) {
  SharedMachine machine = kTwoCpus;
  machine.gateway_count = 4;
  ContentionLimit one_of_four(machine);
  ContentionLimit only_gateway(kTwoCpus);
  EXPECT_NEAR(4 * add_handoffs(one_of_four, 30s), add_handoffs(only_gateway, 30s), 4);
}

TEST(ContentionLimit, TightDeadlineLimitsLaterRequestsUntilItsClaimIsRemoved) {
  ContentionLimit limit(kTwoCpus);
  const DeviceClaim tight_claim = limit.create_claim(kNow, 0, 50ms, 0, kNow + 60ms);
  ASSERT_TRUE(limit.can_add_claim(kNow, tight_claim));
  limit.add_claim(tight_claim);
  EXPECT_EQ(add_handoffs(limit, 1h), 1);
  limit.remove_claim(tight_claim);
  EXPECT_GT(add_handoffs(limit, 1h), 100);
}

}  // namespace
}  // namespace kvhandoff::serving
