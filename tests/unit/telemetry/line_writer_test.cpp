#include "tools/telemetry/line_writer.h"

#include <gmock/gmock.h>

#include <chrono>
#include <thread>

#include "os/files.h"
#include "unit/test_support.h"

namespace kvhandoff::telemetry {
namespace {

namespace fs = std::filesystem;

/// Returns whether `condition` held within a minute.
template <typename Condition>
bool wait_until(const Condition& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (!condition() && std::chrono::steady_clock::now() < deadline) std::this_thread::yield();
  return condition();
}

TEST(LineWriterTest, FileThatIsTruncatedDuringABatchGetsTheHeaderAgain) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "events.jsonl";
  // It takes 1,024 writes.
  std::string batch;
  for (int index = 0; index < 1024; ++index) batch += std::string(4000, 'x') + '\n';
  LineWriter writer(path, "header\n");
  for (int round = 0; round < 10; ++round) {
    const std::uintmax_t initial_size = fs::file_size(path);
    writer.append_line(batch);
    ASSERT_TRUE(wait_until([&] { return fs::file_size(path) > initial_size + 4000; }));
    fs::resize_file(path, 0);
    const std::string marker = "marker " + std::to_string(round) + '\n';
    writer.append_line(marker);
    ASSERT_TRUE(wait_until([&] { return os::read_file(path).ends_with(marker); }));
    ASSERT_NE(os::read_file(path).find("header\n"), std::string::npos) << round;
  }
}

TEST(LineWriterTest, SuccessorOfARotatedFileGetsTheHeaderWithoutAFurtherLine) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "events.jsonl";
  const LineWriter writer(path, "header\n");
  const auto has_header = [&] { return fs::exists(path) && os::read_file(path) == "header\n"; };
  ASSERT_TRUE(wait_until(has_header));
  fs::rename(path, directory.get_path() / "events.jsonl.1");
  ASSERT_TRUE(wait_until(has_header));
  fs::resize_file(path, 0);
  EXPECT_TRUE(wait_until(has_header));
}

}  // namespace
}  // namespace kvhandoff::telemetry
