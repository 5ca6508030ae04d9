// `report` for a cluster that `bench` did not start.
#include <gmock/gmock.h>

#include <array>
#include <fstream>

#include "tools/bench/episodes.h"
#include "tools/bench/remote_run.h"
#include "tools/check/clock_alignment.h"
#include "unit/test_support.h"

namespace kvhandoff::bench {
namespace {

TEST(RunningClusterTest, DetectionTimeIgnoresATrackerWithAWrongClock) {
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
  EXPECT_EQ(list_episodes(record).at(0).detection_ms, 420);

  // No tracker's clock has a bound, and a readmission seems to end the outage early.
  uncertain_verdict.uncertainty_ms = check::kUnboundedUncertaintyMs;
  check::EventRecord readmit = uncertain_verdict;
  readmit.event = "readmit";
  readmit.time_ms = 1500;
  check::EventRecord late_view = view;
  late_view.node = "decode/1";
  late_view.time_ms = 1600;
  record.events = {uncertain_verdict, view, readmit, late_view};
  EXPECT_EQ(list_episodes(record).at(0).detection_ms, 420);
  EXPECT_EQ(list_episodes(record).at(0).last_view_ms, 180);
}

TEST(RunningClusterTest, RotatedEventFilesAreListedOldestFirst) {
  const TemporaryDirectory directory;
  std::vector<std::filesystem::path> expected_files;
  for (const char* name :
       {"a.jsonl.10.gz", "a.jsonl.2.gz", "a.jsonl.1", "a.jsonl", "b.jsonl-20270108.gz",
        "b.jsonl-20270109", "b.jsonl", "c.jsonl.2027-01-08.xz", "c.jsonl.2027-01-09", "c.jsonl"}) {
    expected_files.push_back(std::filesystem::canonical(directory.get_path()) / name);
    std::ofstream(expected_files.back()) << '\n';
  }
  for (const char* name : {"a.jsonl.bak", "a.log.1"})
    std::ofstream(directory.get_path() / name) << '\n';
  EXPECT_EQ(list_event_files(std::array{directory.get_path()}), expected_files);
}

}  // namespace
}  // namespace kvhandoff::bench
