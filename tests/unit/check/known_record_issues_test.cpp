// The README's known issues of `report --events`. No record here has a fault during its run.
// Each test fails once its issue is fixed.
#include <gtest/gtest-spi.h>

#include <stdexcept>

#include "tools/check/clock_alignment.h"
#include "unit/check/record_fixture.h"

namespace kvhandoff::check {
namespace {

class KnownIssueOfRecord : public RecordFixture {
 protected:
  KnownIssueOfRecord() { add_transfer(1000); }

  /// The pods have a clock of their own, without an offset. Returns "" on success.
  std::string get_alignment_error() {
    ClockAssignment clocks{.estimated_offsets_ms = {0, 0}};
    for (const EventRecord& event : record_.events) {
      clocks.clock_indices.push_back(event.node.starts_with("pod/") ? 1 : 0);
    }
    try {
      align_clocks(clocks, record_);
      return "";
    } catch (const std::runtime_error& error) {
      return error.what();
    }
  }
};

TEST_F(KnownIssueOfRecord, NodeWithItsDefaultNameCountsAsMissing) {
  ASSERT_THAT(list_violations(), IsEmpty());
  for (EventRecord& event : record_.events) {
    if (event.node == "tracker/2") event.node = "tracker/hostname/4321";
  }
  const std::vector<std::string> violations = list_violations();
  EXPECT_THAT(violations, testing::Each(HasSubstr("missing_node")));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(violations, IsEmpty()), "missing_node");
}

TEST_F(KnownIssueOfRecord, VerdictFromBeforeTheRunCountsAsFalse) {
  ASSERT_EQ(run_check().false_verdicts.size(), 0);
  add_verdict(-5000, "pod/0", "dead", 6);
  EXPECT_THAT(list_violations(), IsEmpty());
  const std::size_t false_verdict_count = run_check().false_verdicts.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(false_verdict_count, 0), "false_verdict_count");
}

TEST_F(KnownIssueOfRecord, PodThatWasReplacedBeforeTheRunPreventsClockAlignment) {
  ASSERT_EQ(get_alignment_error(), "");
  // The admission of a predecessor on another machine, whose event files were not collected.
  add_event({.time_ms = -60'000, .node = "tracker/0", .event = "readmit", .pod = "pod/0"});
  const std::string error = get_alignment_error();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error, ""), "cannot align");
}

}  // namespace
}  // namespace kvhandoff::check
