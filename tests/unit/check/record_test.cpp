#include "tools/check/record.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <zlib.h>

#include <fstream>
#include <stdexcept>

#include "unit/test_support.h"

namespace kvhandoff::check {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNodeStart =
    R"({"time_ms":4000,"node":"decode/0","event":"node_start","clock_id":"a","wall_time_ms":1})"
    "\n";
constexpr const char* kAbandon =
    R"({"time_ms":5100.25,"node":"decode/0","event":"abandon","request_id":"a\"b","attempt":2,)"
    R"("incarnation":18446744073709551615,"rank":0,"last_progress_ms":5050})"
    "\n";

class RecordFileTest : public testing::Test {
 protected:
  RecordFileTest() {
    write_file("run.json", R"({"settings": {"pods": 1, "ranks_per_pod": 1, "decode_workers": 1,
        "gateways": 1, "trackers": 3, "unknown_key": true}, "request_count": 1, "end_ms": 1000,
        "clock_id": "a", "zero_monotonic_ms": 5000, "zero_unix_ms": 1e12})");
    write_file(
        "requests.jsonl",
        R"({"request_id": "r", "sent_ms": 0, "deadline_ms": 9, "status": 429, "pod": null,)"
        R"( "outcome": "refused", "end_ms": 2.5, "correct": false, "first_token_ms": null})");
    write_file("faults.jsonl", R"({"action": "kill", "target": "host/0", "start_ms": 1,)"
                               R"( "applied_ms": 2, "end_ms": null, "pods": ["pod/0"]})");
    write_file("events.jsonl", "");
  }

  fs::path write_file(const std::string& name, const std::string& text) {
    std::ofstream(directory_ / name) << text;
    return directory_ / name;
  }

  Record merge_text(const std::string& text) {
    return merge_event_files(directory_, {write_file("node.jsonl", text)},
                             directory_ / "events.jsonl");
  }

  void expect_read_error(const std::string& message) {
    EXPECT_THAT([&] { return read_record(directory_); }, throws_error(message));
  }

  void expect_merge_error(const std::string& text, const std::string& message) {
    EXPECT_THAT([&] { return merge_text(text); }, throws_error(message));
  }

  const TemporaryDirectory temporary_directory_;
  const fs::path& directory_ = temporary_directory_.get_path();
};

TEST_F(RecordFileTest, ReadsNullFieldsAsEmpty) {
  const Record record = read_record(directory_);
  EXPECT_EQ(record.run.settings.trackers, 3);
  EXPECT_EQ(record.requests.at(0).end_ms, 2.5);
  EXPECT_EQ(record.requests.at(0).first_token_ms, std::nullopt);
  EXPECT_EQ(record.faults.at(0).end_ms, std::nullopt);
  EXPECT_THAT(record.faults.at(0).pods, testing::ElementsAre("pod/0"));
  EXPECT_FALSE(record.final_state);
}

TEST_F(RecordFileTest, NamesMissingFile) {
  fs::remove(directory_ / "faults.jsonl");
  expect_read_error("faults.jsonl");
}

TEST_F(RecordFileTest, NamesLineAndFieldOfBadValue) {
  write_file("events.jsonl", std::string(kAbandon) + R"({"time_ms":"1","node":"n","event":"e"})");
  expect_read_error("events.jsonl: line 2: field time_ms has the wrong type");
  write_file("events.jsonl", R"({"time_ms":1,"node":"n","event":"e","attempt":-1})");
  expect_read_error("line 1: field attempt has the wrong type or range");
  write_file("events.jsonl", R"({"time_ms":1,"node":"n"})");
  expect_read_error("line 1: field event is missing");
  write_file("events.jsonl", "[]");
  expect_read_error("line 1: expected a JSON object");
}

TEST_F(RecordFileTest, SkipsOnlyACutLastLineOfTheMergedFileAndWarns) {
  const std::string cut_line = R"({"time_ms":1,"no)";
  write_file("events.jsonl", cut_line);
  EXPECT_THAT(read_record(directory_).warnings,
              testing::ElementsAre(testing::HasSubstr("events.jsonl: line 1 is cut short")));
  write_file("events.jsonl", cut_line + "\n");
  expect_read_error("line 1: not valid JSON");
}

TEST_F(RecordFileTest, MergedFileHoldsRunTimesUpToTheEnd) {
  merge_text(std::string(kNodeStart) + kAbandon +
             R"({"time_ms":6001,"node":"decode/0","event":"view"})");
  const Record record = read_record(directory_);
  ASSERT_EQ(record.events.size(), 2);
  EXPECT_EQ(record.events[0].time_ms, -1000);
  const EventRecord& abandon = record.events[1];
  EXPECT_EQ(abandon.time_ms, 100.25);
  EXPECT_EQ(abandon.last_progress_ms, 50);
  EXPECT_EQ(abandon.request_id, "a\"b");
  EXPECT_EQ(abandon.attempt, 2);
  EXPECT_EQ(abandon.rank, 0);
  EXPECT_EQ(abandon.incarnation, UINT64_MAX);
  EXPECT_EQ(abandon.uncertainty_ms, 0);
}

TEST_F(RecordFileTest, SkipsOnlyTheLastLineOfEachProcess) {
  const std::string torn = std::string(kNodeStart) + R"({"time_ms":5001,"no)";
  EXPECT_EQ(merge_text(torn).events.size(), 1);
  EXPECT_EQ(merge_text(torn + kNodeStart + kAbandon).events.size(), 3);
  expect_merge_error(torn + kAbandon, "node.jsonl: line 2: not valid JSON");
  expect_merge_error(torn + "\n" + kAbandon, "node.jsonl: line 2: not valid JSON");
}

TEST_F(RecordFileTest, LeavesOutRequestsThatOtherClientsBeganBeforeTheRun) {
  std::string text = kNodeStart;
  for (const auto& [time_ms, request_id] :
       {std::pair{4500, "earlier"}, {4999, "r"}, {5100, "earlier"}, {5200, "later"}}) {
    text += fmt::format(R"({{"time_ms":{},"node":"decode/0","event":"admit","request_id":"{}"}})"
                        "\n",
                        time_ms, request_id);
  }
  const Record record = merge_text(text);
  std::vector<std::string_view> request_ids;
  request_ids.reserve(record.events.size());
  for (const EventRecord& event : record.events) request_ids.push_back(event.request_id);
  EXPECT_THAT(request_ids, testing::ElementsAre("", "r", "later"));
}

TEST_F(RecordFileTest, ReadsACompressedEventFileUnlessItIsCut) {
  const std::string text = std::string(kNodeStart) + kAbandon;
  const fs::path path = directory_ / "node.jsonl.2.gz";
  gzFile file = ::gzopen(path.c_str(), "wb");
  ASSERT_EQ(::gzputs(file, text.c_str()), text.size());
  ASSERT_EQ(::gzclose(file), Z_OK);
  const auto merge_file = [&] {
    return merge_event_files(directory_, {path}, directory_ / "events.jsonl");
  };
  EXPECT_EQ(merge_file().events.size(), 2);
  fs::resize_file(path, fs::file_size(path) - 20);
  EXPECT_THAT(merge_file, throws_error("node.jsonl.2.gz: unexpected end of file"));
}

TEST_F(RecordFileTest, CountsTheEventsOfCopiesOfOneFileOnce) {
  const auto format_file = [](std::initializer_list<int> times_ms) {
    std::string text = kNodeStart;
    for (const int time_ms : times_ms) {
      text += fmt::format(R"({{"time_ms":{},"node":"decode/0","event":"view"}})", time_ms) + '\n';
    }
    return text;
  };
  // Three copies of a growing file, in which one event occurs twice, and the file after it.
  const std::vector<fs::path> paths = {
      write_file("node.jsonl.2", format_file({5001})),
      write_file("node.jsonl.1", format_file({5001, 5002, 5002, 5003})),
      write_file("node.jsonl.1.gz", format_file({5001, 5002})),
      write_file("node.jsonl", format_file({5004}))};
  const Record record = merge_event_files(directory_, paths, directory_ / "events.jsonl");
  std::vector<double> times_ms;
  for (const EventRecord& event : record.events) {
    if (event.event == "view") times_ms.push_back(event.time_ms);
  }
  EXPECT_THAT(times_ms, testing::ElementsAre(1, 2, 2, 3, 4));
}

TEST_F(RecordFileTest, RejectsEventFileWithoutNodeStart) {
  expect_merge_error(kAbandon, "line 1: the first event must be node_start");
}

TEST_F(RecordFileTest, EventsMayPrecedeOnlyTheRepeatedStartOfTheirOwnProcess) {
  const auto format_file = [](const char* node, int time_ms) {
    return fmt::format(R"({{"time_ms":{},"node":"{}","event":"view"}})", time_ms, node) + '\n' +
           kNodeStart;
  };
  EXPECT_EQ(merge_text(format_file("decode/0", 5001)).events.back().time_ms, 1);
  expect_merge_error(format_file("decode/0", 0), "the first event must be node_start");
  expect_merge_error(format_file("decode/1", 5001), "the first event must be node_start");
}

TEST_F(RecordFileTest, KeepsStartOfNodeWhoseWallClockIsPastTheEnd) {
  const Record record = merge_text(R"({"time_ms":77,"node":"tracker/0","event":"node_start",)"
                                   R"("clock_id":"b","wall_time_ms":1000000060000})");
  EXPECT_EQ(record.events.size(), 1);
}

TEST_F(RecordFileTest, EstimatesOtherClockFromWallTime) {
  const Record record = merge_text(R"({"time_ms":77,"node":"tracker/0","event":"node_start",)"
                                   R"("clock_id":"b","wall_time_ms":999999999700})");
  EXPECT_EQ(record.events.at(0).time_ms, -300);
  EXPECT_GT(record.events.at(0).uncertainty_ms, 60'000);
}

}  // namespace
}  // namespace kvhandoff::check
