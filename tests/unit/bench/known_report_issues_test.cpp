// The README's known issues of `report`. Each test fails once its issue is fixed.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <array>
#include <fstream>

#include "tools/bench/episodes.h"
#include "tools/bench/remote_run.h"
#include "unit/test_support.h"

namespace kvhandoff::bench {
namespace {

TEST(KnownIssue, DetectionTimeFollowsATrackerWithAWrongClock) {
  check::Record record;
  record.run.end_ms = 10'000;
  record.faults.push_back(
      {.action = "pause", .target = "pod/0", .start_ms = 1000, .end_ms = 5000, .pods = {"pod/0"}});
  const check::EventRecord verdict{.time_ms = 1420,
                                   .node = "tracker/0",
                                   .event = "verdict",
                                   .pod = "pod/0",
                                   .incarnation = 7,
                                   .verdict = "dead"};
  check::EventRecord view = verdict;
  view.node = "decode/0";
  view.event = "view";
  record.events = {verdict, view};
  ASSERT_EQ(list_episodes(record).at(0).detection_ms, 420);

  // The same verdict, from a tracker whose clock offset is known only within 400 ms.
  check::EventRecord uncertain_verdict = verdict;
  uncertain_verdict.node = "tracker/1";
  uncertain_verdict.time_ms = 1040;
  uncertain_verdict.uncertainty_ms = 400;
  record.events = {uncertain_verdict, verdict, view};
  const std::optional<double> detection_ms = list_episodes(record).at(0).detection_ms;
  ASSERT_TRUE(detection_ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(detection_ms, 420), "detection_ms");
}

TEST(KnownIssue, RotatedEventFileIsSkipped) {
  const TemporaryDirectory directory;
  const std::filesystem::path current_file = directory.get_path() / "gateway.jsonl";
  const std::filesystem::path rotated_file = directory.get_path() / "gateway.jsonl.1";
  for (const std::filesystem::path& path : {current_file, rotated_file})
    std::ofstream(path) << '\n';
  const auto event_files = list_event_files(std::array{directory.get_path()});
  EXPECT_THAT(event_files, testing::Contains(current_file));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(event_files, testing::Contains(rotated_file)), "jsonl.1");
}

}  // namespace
}  // namespace kvhandoff::bench
