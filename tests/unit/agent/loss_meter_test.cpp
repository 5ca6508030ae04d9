#include "agent/loss_meter.h"

#include <gtest/gtest.h>

namespace kvhandoff::agent {
namespace {

class Loss : public testing::Test {
 protected:
  void send_packets(std::uint32_t sent_count, std::uint32_t lost_count, int sample_count = 1) {
    for (int index = 0; index < sample_count; ++index) {
      const PacketCounts previous = counts_;
      counts_.sent_count += sent_count;
      counts_.lost_count += lost_count;
      meter_.add_sample(previous, counts_);
    }
  }

  LossMeter meter_;
  // Both counters wrap around during each test.
  PacketCounts counts_{.sent_count = UINT32_MAX - 5, .lost_count = UINT32_MAX};
};

TEST_F(Loss, OfOnePacketInSevenIsReportedUntilItEnds) {
  send_packets(7, 1, 8);
  EXPECT_TRUE(meter_.is_lossy());
  send_packets(7, 1, 1000);
  send_packets(50, 0);
  EXPECT_FALSE(meter_.is_lossy());
  EXPECT_TRUE(meter_.needs_samples());
  send_packets(50, 0);
  EXPECT_FALSE(meter_.needs_samples());
}

TEST_F(Loss, OfTwoPercentIsNotReported) {
  send_packets(50, 1, 1000);
  EXPECT_FALSE(meter_.is_lossy());
}

TEST_F(Loss, OfAWholeWindowInOneOutageIsNotReported) {
  send_packets(20, 20);
  EXPECT_FALSE(meter_.is_lossy());
}

}  // namespace
}  // namespace kvhandoff::agent
