#include "http/flush_queue.h"

#include <gtest/gtest.h>

#include <optional>

#include "simulation/world/world.h"

namespace kvhandoff::http {
namespace {

using namespace std::chrono_literals;

/// Each flush appends `name` to `log`.
class LoggingEntry final : public FlushQueue::Entry {
 public:
  LoggingEntry(char name, std::string& log) : name_(name), log_(log) {}
  void flush_output() override { log_ += name_; }

 private:
  char name_;
  std::string& log_;
};

class FlushQueueTest : public testing::Test {
 protected:
  /// Returns the names of the flushed entries, in order.
  std::string flush_entries(std::initializer_list<LoggingEntry*> entries) {
    for (LoggingEntry* entry : entries) queue.add_entry(*entry);
    world.run_for(1ms);
    return std::exchange(log, {});
  }

  simulation::World world;
  FlushQueue queue{world.start_process("server")};
  std::string log;
  LoggingEntry entry_a{'a', log};
  LoggingEntry entry_b{'b', log};
  LoggingEntry entry_c{'c', log};
};

TEST_F(FlushQueueTest, FlushesTheLeastRecentlyFlushedEntryFirst) {
  EXPECT_EQ(flush_entries({&entry_a, &entry_b, &entry_a}), "ab");
  EXPECT_EQ(flush_entries({&entry_b, &entry_a, &entry_c}), "cab");
  EXPECT_EQ(flush_entries({&entry_c}), "c");
  EXPECT_EQ(flush_entries({&entry_c, &entry_b, &entry_a}), "abc");
}

TEST_F(FlushQueueTest, SkipsAnEntryThatHasLeftOrIsDestroyed) {
  std::optional<LoggingEntry> destroyed_entry(std::in_place, 'd', log);
  queue.add_entry(*destroyed_entry);
  queue.add_entry(entry_a);
  destroyed_entry.reset();
  entry_a.leave_queue();
  EXPECT_EQ(flush_entries({&entry_b}), "b");
  EXPECT_EQ(flush_entries({&entry_a}), "a");
}

}  // namespace
}  // namespace kvhandoff::http
