// The contract of `Stream` still holds after `Stream::expect_frequent_reads`.
#include <deque>

#include "unit/transport/stream_test_support.h"

namespace kvhandoff::transport {
namespace {

class ReadPollerTest : public testing::Test {
 protected:
  void SetUp() override { add_connection(); }

  Connection& add_connection() {
    Connection& connection = connections_.emplace_back(*reader_runtime_, *writer_runtime_);
    reader_runtime_->run_and_wait(
        [&] { connection.server->get_stream()->expect_frequent_reads(); });
    return connection;
  }
  [[nodiscard]] Signal wait_readable(Connection& connection) {
    Signal signal;
    reader_runtime_->run_and_wait(
        [&] { connection.server->get_stream()->wait_readable(signal.make_task()); });
    return signal;
  }
  /// Returns after the reader's loop has polled its sockets.
  void run_passes() {
    for (int index = 0; index < 4; ++index) reader_runtime_->run_and_wait([] {});
  }

  const std::vector<std::byte> bytes_ = make_pattern(100);
  std::unique_ptr<Runtime> reader_runtime_ = start_event_loop();
  std::unique_ptr<Runtime> writer_runtime_ = start_event_loop();
  std::deque<Connection> connections_;
};

TEST_F(ReadPollerTest, ReportsInputThatArrivedWithoutAWaitOrWasReadInPart) {
  Connection& connection = connections_.front();
  connection.client->write(bytes_, WriteMode::kMessage);
  run_passes();
  std::vector<std::byte> actual(bytes_.size());
  for (std::size_t offset = 0; offset < actual.size(); offset += 50) {
    ASSERT_TRUE(wait_readable(connection).wait_for());
    connection.server->read(std::span(actual).subspan(offset, 50));
  }
  EXPECT_EQ(actual, bytes_);
}

TEST_F(ReadPollerTest, ReportsACloseOrAResetThatArrivedWithTheLastInput) {
  for (const bool is_reset : {false, true}) {
    Connection& connection = add_connection();
    connection.client->write(bytes_, WriteMode::kMessage);
    if (is_reset) {
      writer_runtime_->run_and_wait([&] { connection.client->get_stream()->abort_connection(); });
    }
    connection.client->close();
    run_passes();
    std::vector<std::byte> actual(bytes_.size());
    EXPECT_EQ(connection.server->read(actual).byte_count, bytes_.size());
    ASSERT_TRUE(wait_readable(connection).wait_for());
    EXPECT_TRUE(connection.server->read(actual).error);
  }
}

TEST_F(ReadPollerTest, KeepsAReadWaitWhenAWriteBlocks) {
  Connection& connection = connections_.front();
  const Signal readable = wait_readable(connection);
  const Signal writable;
  reader_runtime_->run_and_wait(
      [&] { connection.server->get_stream()->wait_writable(writable.make_task()); });
  EXPECT_TRUE(writable.wait_for());
  connection.client->write(bytes_, WriteMode::kMessage);
  EXPECT_TRUE(readable.wait_for());
}

TEST_F(ReadPollerTest, TaskMayDestroyTheOtherStreamsOfItsBatchOrThrow) {
  for (int index = 0; index < 7; ++index) add_connection();
  for (Connection& connection : connections_) connection.client->write(bytes_, WriteMode::kMessage);
  int call_count = 0;
  const Signal destroyed;
  reader_runtime_->run_and_wait([&] {
    for (Connection& connection : connections_) {
      connection.server->get_stream()->wait_readable([&] {
        if (++call_count == 1) throw std::runtime_error("the first task fails");
        for (Connection& other : connections_) other.server->get_stream().reset();
        destroyed.make_task()();
      });
    }
  });
  ASSERT_TRUE(destroyed.wait_for());
  run_passes();
  EXPECT_EQ(call_count, 2);
}

}  // namespace
}  // namespace kvhandoff::transport
