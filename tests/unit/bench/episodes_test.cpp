#include "bench/episodes.h"

#include <gtest/gtest.h>

namespace kvhandoff::bench {
namespace {

/// pod/0 is paused from 1,000 to 5,000 ms. Its verdict is at 1,300 ms, and decode/0 has a dead view
/// from 1,310 ms. Tests add their events in time order.
class ExclusionTest : public testing::Test {
 protected:
  ExclusionTest() {
    record_.run.end_ms = 10'000;
    record_.faults.push_back({.action = "pause",
                              .target = "pod/0",
                              .start_ms = 1000,
                              .end_ms = 5000,
                              .pods = {"pod/0"}});
    add_event(1300, "tracker/0", "verdict", "dead");
    add_event(1310, "decode/0", "view", "dead");
  }

  void add_event(double time_ms, const char* node, const char* name, const char* verdict = "") {
    record_.events.push_back(
        {.time_ms = time_ms, .node = node, .event = name, .pod = "pod/0", .verdict = verdict});
  }

  std::optional<double> get_last_transfer_start_ms() const {
    return list_episodes(record_).at(0).last_transfer_start_ms;
  }

  check::Record record_;
};

TEST_F(ExclusionTest, EndsAtAHealthyViewThatPrecedesTheReadmitEvent) {
  add_event(5100, "decode/0", "view", "healthy");
  add_event(5101, "decode/0", "transfer_start");
  add_event(5102, "tracker/0", "readmit");
  EXPECT_EQ(get_last_transfer_start_ms(), 0);
}

TEST_F(ExclusionTest, ReportsALateTransferThatPrecedesTheHealthyView) {
  add_event(4000, "decode/0", "transfer_start");
  add_event(5100, "decode/0", "view", "healthy");
  add_event(5101, "decode/0", "transfer_start");
  add_event(5102, "tracker/0", "readmit");
  EXPECT_EQ(get_last_transfer_start_ms(), 2700);
}

TEST_F(ExclusionTest, IgnoresAHealthyViewOfANodeThatMissedTheVerdict) {
  add_event(3900, "decode/1", "view", "healthy");
  add_event(4000, "decode/1", "transfer_start");
  add_event(5102, "tracker/0", "readmit");
  EXPECT_EQ(get_last_transfer_start_ms(), 2700);
}

}  // namespace
}  // namespace kvhandoff::bench
