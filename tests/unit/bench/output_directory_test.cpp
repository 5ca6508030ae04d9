#include "tools/bench/output_directory.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>

#include "os/files.h"
#include "unit/test_support.h"

namespace kvhandoff::bench {
namespace {

void expect_signal_after_commit(int signal_number) {
  const TemporaryDirectory temporary_directory;
  const OutputDirectory directory(temporary_directory.get_path());
  StagedRecord record(directory);
  os::replace_file(record.get_path() / "run.json", R"({"request_count": 1})");

  static std::filesystem::path run_file;
  static volatile std::sig_atomic_t was_record_complete = 0;
  run_file = directory.get_path() / "run.json";
  const auto previous_handler = std::signal(signal_number, [](int /*signal*/) {
    was_record_complete = ::access(run_file.c_str(), F_OK) == 0 ? 1 : 0;
  });
  was_record_complete = 0;
  record.commit([&] {
    EXPECT_EQ(std::raise(signal_number), 0);
    return true;
  });
  std::ignore = std::signal(signal_number, previous_handler);
  EXPECT_EQ(was_record_complete, 1);
}

TEST(StagedRecordTest, InterruptDuringTheCommitTakesEffectAfterIt) {
  expect_signal_after_commit(SIGINT);
}

TEST(StagedRecordTest, FreesOnlyTheSpaceThatAKilledRunHasReserved) {
  const TemporaryDirectory temporary;
  const std::filesystem::path killed = temporary.get_path() / "new-record-abcdef";
  std::filesystem::create_directory(killed);
  os::replace_file(killed / "run.json", "{}");
  os::replace_file(killed / "run.json.kvhandoff-old", "{}");
  os::replace_file(killed / "notes.kvhandoff-1", "{}");
  os::preallocate_replacement(killed / "requests.jsonl", 4096);
  const TemporaryDirectory other;
  os::preallocate_replacement(other.get_path() / "requests.jsonl", 4096);
  std::filesystem::create_directory_symlink(other.get_path(),
                                            temporary.get_path() / "new-record-link");

  const OutputDirectory directory(temporary.get_path());
  const StagedRecord record(directory);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(killed), {}), 3);
  EXPECT_FALSE(std::filesystem::is_empty(other.get_path()));
  EXPECT_EQ(os::read_file(killed / "run.json"), "{}");
}

TEST(StagedRecordTest, HangupDuringTheCommitTakesEffectAfterIt) {
  expect_signal_after_commit(SIGHUP);
}

TEST(StagedRecordTest, ClusterDirectoryMayBeOnAnotherFileSystem) {
  const TemporaryDirectory temporary;
  const OutputDirectory directory(temporary.get_path());
  const std::filesystem::path cluster_path = os::create_unique_directory("/dev/shm/kvhandoff-");
  std::filesystem::create_directory_symlink(cluster_path, directory.get_path() / "cluster");
  for (const char* content : {"first run", "second run"}) {
    StagedRecord record(directory, {.has_cluster = true});
    std::filesystem::create_directories(record.get_path() / "cluster/logs");
    os::replace_file(record.get_path() / "cluster/launcher.lock", "");
    os::replace_file(record.get_path() / "cluster/logs/gateway-0.log", content);
    EXPECT_NO_THROW({
      EXPECT_TRUE(record.commit([] { return true; }));
      EXPECT_EQ(os::read_file(cluster_path / "logs/gateway-0.log"), content);
    });
  }
  std::filesystem::remove_all(cluster_path);
}

TEST(StagedRecordTest, FailedMoveRestoresTheEarlierRecord) {
  const TemporaryDirectory temporary;
  const OutputDirectory directory(temporary.get_path());
  os::replace_file(directory.get_path() / "run.json", "");
  StagedRecord record(directory, {.has_cluster = true});
  std::filesystem::create_directories(record.get_path() / "cluster");
  std::filesystem::create_directories(directory.get_path() / "cluster");
  os::replace_file(record.get_path() / "cluster/launcher.lock", "");
  os::replace_file(record.get_path() / "run.json", "new");
  // A directory cannot replace a symbolic link.
  std::filesystem::create_directory(record.get_path() / "samples.jsonl");
  std::filesystem::create_symlink("absent", directory.get_path() / "samples.jsonl");

  EXPECT_THROW(record.commit([] { return true; }), std::runtime_error);
  EXPECT_EQ(os::read_file(directory.get_path() / "run.json"), "");
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path() / "cluster"));
  EXPECT_EQ(os::read_file(record.get_path() / "run.json"), "new");
}

}  // namespace
}  // namespace kvhandoff::bench
