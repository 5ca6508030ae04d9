#include "tools/bench/episodes.h"

#include <gtest/gtest.h>

namespace kvhandoff::bench {
namespace {

constexpr std::uint64_t kDeadIncarnation = 7;
constexpr std::uint64_t kNextIncarnation = 8;

/// pod/0 has a fault from 1,000 to 5,000 ms. Tests add their events in time order.
class ExclusionTest : public testing::Test {
 protected:
  ExclusionTest() {
    record_.run.end_ms = 10'000;
    add_fault(1000, 5000);
  }

  void add_fault(double start_ms, double end_ms) {
    record_.faults.push_back({.action = "pause",
                              .target = "pod/0",
                              .start_ms = start_ms,
                              .end_ms = end_ms,
                              .pods = {"pod/0"}});
  }

  void add_event(double time_ms, const char* node, const char* name, std::uint64_t incarnation,
                 const char* verdict = "") {
    record_.events.push_back({.time_ms = time_ms,
                              .node = node,
                              .event = name,
                              .pod = "pod/0",
                              .incarnation = incarnation,
                              .verdict = verdict});
  }

  /// The verdict is at 1,300 ms, and decode/0 knows of it from 1,310 ms.
  void add_verdict(const char* verdict) {
    add_event(1300, "tracker/0", "verdict", kDeadIncarnation, verdict);
    add_event(1310, "decode/0", "view", kDeadIncarnation, verdict);
  }

  /// decode/0 sees the readmission at 5,100 ms, and uses it before a tracker has logged it.
  void add_readmission(std::uint64_t incarnation) {
    add_event(5100, "decode/0", "view", incarnation, "healthy");
    add_event(5101, "decode/0", "transfer_start", incarnation);
    add_event(5102, "tracker/0", "readmit", incarnation, "healthy");
  }

  std::optional<double> get_last_transfer_start_ms() const {
    return list_episodes(record_).at(0).last_transfer_start_ms;
  }

  check::Record record_;
};

TEST_F(ExclusionTest, IgnoresTransfersFromTheNextIncarnation) {
  add_verdict("dead");
  add_readmission(kNextIncarnation);
  EXPECT_EQ(get_last_transfer_start_ms(), 0);
}

TEST_F(ExclusionTest, ReportsALateTransferThatPrecedesTheReadmission) {
  add_verdict("dead");
  add_event(4000, "decode/0", "transfer_start", kDeadIncarnation);
  add_readmission(kNextIncarnation);
  EXPECT_EQ(get_last_transfer_start_ms(), 2700);
}

TEST_F(ExclusionTest, AWrongHealthyViewHidesNoTransferAndNoView) {
  add_verdict("dead");
  add_event(2000, "decode/0", "view", kDeadIncarnation, "healthy");
  add_event(2300, "decode/1", "view", kDeadIncarnation, "dead");
  add_event(4000, "decode/0", "transfer_start", kDeadIncarnation);
  EXPECT_EQ(get_last_transfer_start_ms(), 2700);
  EXPECT_EQ(list_episodes(record_).at(0).last_view_ms, 1000);
}

TEST_F(ExclusionTest, ReportsATransferFromTheDeadIncarnationAfterTheReadmission) {
  add_verdict("dead");
  add_readmission(kNextIncarnation);
  add_fault(6000, 7000);
  add_event(6300, "decode/1", "transfer_start", kDeadIncarnation);
  EXPECT_EQ(get_last_transfer_start_ms(), 5000);
}

TEST_F(ExclusionTest, AQuarantineEndsWithTheReadmissionOfTheSameIncarnation) {
  add_verdict("quarantined");
  add_event(1320, "decode/1", "transfer_start", kDeadIncarnation);
  add_readmission(kDeadIncarnation);
  add_event(5103, "decode/1", "transfer_start", kDeadIncarnation);
  EXPECT_EQ(get_last_transfer_start_ms(), 20);
}

TEST_F(ExclusionTest, AHealthyViewEndsAQuarantineOnlyForItsOwnNode) {
  add_verdict("quarantined");
  add_event(2000, "decode/0", "view", kDeadIncarnation, "healthy");
  add_event(4000, "decode/1", "transfer_start", kDeadIncarnation);
  EXPECT_EQ(get_last_transfer_start_ms(), 2700);
}

TEST_F(ExclusionTest, IgnoresAHealthyViewOfANodeThatMissedTheVerdict) {
  add_verdict("quarantined");
  add_event(3900, "decode/1", "view", kDeadIncarnation, "healthy");
  add_event(4000, "decode/1", "transfer_start", kDeadIncarnation);
  add_readmission(kDeadIncarnation);
  EXPECT_EQ(get_last_transfer_start_ms(), 2700);
}

TEST_F(ExclusionTest, ADeadVerdictAfterAQuarantineIsFinal) {
  add_verdict("quarantined");
  add_event(1500, "tracker/0", "verdict", kDeadIncarnation, "dead");
  add_readmission(kNextIncarnation);
  add_event(5300, "decode/1", "transfer_start", kDeadIncarnation);
  EXPECT_EQ(get_last_transfer_start_ms(), 4000);
}

}  // namespace
}  // namespace kvhandoff::bench
