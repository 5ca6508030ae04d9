#include <gmock/gmock.h>

#include "tools/bench/files.h"
#include "tools/bench/load_generator.h"
#include "unit/test_support.h"

namespace kvhandoff::bench {
namespace {

TEST(OptionalFilesTest, AppendsNothingAfterACutLine) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "lines.jsonl";
  append_optional_lines(path, "{}\n");
  append_optional_lines(path, "{\"time");
  append_optional_lines(path, "{}\n");
  EXPECT_EQ(os::read_file(path), "{}\n{\"time");
}

TEST(OptionalFilesTest, WriteToAFullDiskDoesNotThrow) {
  EXPECT_NO_THROW(append_optional_lines("/dev/full", "{}\n"));
}

TEST(OptionalFilesTest, ReservationCoversTheLongestResponseButNotItsTimeout) {
  const Trace trace{
      {.timestamp_ms = 1000, .output_length = 2000, .timeout_ms = 1e9},
      {.timestamp_ms = 2000, .output_length = 9000, .timeout_ms = 1e9, .cancel_after_ms = 10}};
  EXPECT_EQ(estimate_last_response_end_ms(trace),
            1000 + kDefaultFirstTokenTimeoutMs + get_generation_time_ms(2000));
}

}  // namespace
}  // namespace kvhandoff::bench
