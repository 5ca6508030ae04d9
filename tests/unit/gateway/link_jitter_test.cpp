#include "gateway/link_jitter.h"

#include <gtest/gtest.h>

namespace kvhandoff::gateway {
namespace {

using namespace std::chrono_literals;

class Jitter : public testing::Test {
 protected:
  void record_deliveries(int count, Duration max_delay) {
    for (int index = 0; index < count; ++index) jitter_.record_delivery(now_, "host/1", max_delay);
  }
  [[nodiscard]] Duration get_allowance() const {
    return jitter_.estimate_allowance(now_, "host/0");
  }

  TimePoint now_{1h};
  LinkJitter jitter_;
};

TEST_F(Jitter, NeedsSeveralDelaysOnOtherHosts) {
  record_deliveries(5, 50ms);
  record_deliveries(100, {});
  EXPECT_EQ(get_allowance(), 0s);
  record_deliveries(1, 50ms);
  EXPECT_EQ(get_allowance(), 150ms);
  EXPECT_EQ(jitter_.estimate_allowance(now_, "host/1"), 0s);
}

TEST_F(Jitter, IsBoundedAndExpiresWithDeliveriesOrTime) {
  record_deliveries(20, 5s);
  EXPECT_EQ(get_allowance(), 250ms);
  EXPECT_EQ(jitter_.estimate_allowance(now_ + 11s, "host/0"), 0s);
  record_deliveries(128, {});
  EXPECT_EQ(get_allowance(), 0s);
}

}  // namespace
}  // namespace kvhandoff::gateway
