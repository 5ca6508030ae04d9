#include "tools/cluster/run_directory.h"

#include "os/files.h"
#include "unit/test_support.h"

namespace kvhandoff::cluster {
namespace {

TEST(RunDirectoryTest, IsExclusiveWhileClaimed) {
  const TemporaryDirectory directory;
  const auto claim_directory = [&] { return claim_run_directory(directory.get_path()); };
  {
    const os::FileDescriptor lock = claim_directory();
    EXPECT_THAT(claim_directory, throws_error("is in use"));
    write_cluster_state(directory.get_path(), {});
    EXPECT_EQ(read_cluster_state(directory.get_path()).settings, Settings{});
  }
  EXPECT_THAT([&] { return read_cluster_state(directory.get_path()); },
              throws_error("no cluster is running"));
  EXPECT_TRUE(claim_directory().is_open());
}

TEST(RunDirectoryTest, RemovesOnlyTheFilesOfAnEarlierRun) {
  const TemporaryDirectory directory;
  const auto node_log = get_log_file(directory.get_path(), Target::parse("pod/7/rank/1"));
  const auto user_log = node_log.parent_path() / "notes.log";
  std::filesystem::create_directories(node_log.parent_path());
  os::replace_file(node_log, "old");
  os::replace_file(user_log, "kept");
  remove_node_files(directory.get_path());
  EXPECT_FALSE(std::filesystem::exists(node_log));
  EXPECT_EQ(os::read_file(user_log), "kept");
}

}  // namespace
}  // namespace kvhandoff::cluster
