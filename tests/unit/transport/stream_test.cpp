// The contract of `Stream`, for each transport.
#include <algorithm>
#include <thread>

#include "library/transfer/pool_storage.h"
#include "unit/transport/stream_test_support.h"

namespace kvhandoff::transport {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMebibyte = std::size_t{1} << 20;

struct TransportCase {
  const char* name;
  Transport transport;
};

void PrintTo(const TransportCase& transport_case, std::ostream* output) {
  *output << transport_case.name;
}

class StreamTest : public testing::TestWithParam<TransportCase> {
 protected:
  std::unique_ptr<Runtime> server_runtime_ = start_event_loop({.transport = GetParam().transport});
  std::unique_ptr<Runtime> client_runtime_ = start_event_loop({.transport = GetParam().transport});
  Connection connection_{*server_runtime_, *client_runtime_};
  BlockingStream& server_ = *connection_.server;
  BlockingStream& client_ = *connection_.client;
};

TEST_P(StreamTest, KeepsTheOrderOfWritesInEveryMode) {
  const std::vector<std::byte> expected = make_pattern(48 * kMebibyte);
  const std::jthread writer([&] {
    constexpr std::array kModes{WriteMode::kMessage, WriteMode::kMessageBeforePayload,
                                WriteMode::kCopyPayload, WriteMode::kBorrowPayload};
    constexpr std::array<std::size_t, 5> kSizes{1, 70'001, 4099, 5 * kMebibyte + 3, 300'000};
    ConstBytes rest = expected;
    for (std::size_t index = 0; !rest.empty(); ++index) {
      const std::size_t size = std::min(rest.size(), kSizes[index % kSizes.size()]);
      ASSERT_EQ(server_.write(rest.first(size), kModes[index % kModes.size()]).byte_count, size);
      rest = rest.subspan(size);
    }
  });
  std::vector<std::byte> actual(expected.size());
  EXPECT_EQ(client_.read(actual).byte_count, expected.size());
  EXPECT_TRUE(actual == expected);
}

TEST_P(StreamTest, CarriesMessagesToTheAcceptingSide) {
  const std::vector<std::byte> expected = make_pattern(1000);
  ASSERT_EQ(client_.write(expected, WriteMode::kMessage).byte_count, expected.size());
  std::vector<std::byte> actual(expected.size());
  server_.read(actual);
  EXPECT_EQ(actual, expected);
}

TEST_P(StreamTest, CopiedPayloadMayChangeAfterTheWrite) {
  const std::vector<std::byte> expected = make_pattern(60'000);
  std::vector<std::byte> bytes = expected;
  ASSERT_EQ(server_.write(bytes, WriteMode::kCopyPayload).byte_count, bytes.size());
  std::ranges::fill(bytes, std::byte{0});
  client_.read(bytes);
  EXPECT_TRUE(bytes == expected);
}

TEST_P(StreamTest, ReaderThatStopsBlocksOnlyItsOwnWriter) {
  const std::vector<std::byte> unread = make_pattern(128 * kMebibyte, 1);
  const IoResult blocked = server_.write(unread, WriteMode::kBorrowPayload, 200ms);
  EXPECT_FALSE(blocked.error);
  EXPECT_LT(blocked.byte_count, unread.size());

  // On TCP both connections share one pipe, which must hold nothing of the blocked write.
  Connection other(*server_runtime_, *client_runtime_);
  const std::vector<std::byte> expected = make_pattern(60'000, 2);
  other.server->write(expected, WriteMode::kBorrowPayload);
  std::vector<std::byte> actual(expected.size());
  other.client->read(actual);
  EXPECT_TRUE(actual == expected);
  server_.close();
}

TEST_P(StreamTest, ReadLeavesItsBufferAloneAfterItReturns) {
  std::vector<std::byte> buffer(60'000);
  EXPECT_EQ(client_.read(buffer, 10ms).byte_count, 0);
  const std::vector<std::byte> payload = make_pattern(buffer.size());
  server_.write(payload, WriteMode::kBorrowPayload);
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(std::ranges::count(buffer, std::byte{0}), buffer.size());
  server_.close();
}

TEST_P(StreamTest, ReportsTheEndAfterTheLastMessage) {
  server_.write(make_pattern(10), WriteMode::kMessage);
  server_.close();
  std::vector<std::byte> buffer(20);
  const IoResult result = client_.read(buffer);
  EXPECT_EQ(result.byte_count, 10);
  EXPECT_TRUE(result.error);
}

TEST_P(StreamTest, ReaderSeesAWriterCloseDuringATransfer) {
  const std::vector<std::byte> payload = make_pattern(64 * kMebibyte);
  server_.write(payload, WriteMode::kBorrowPayload, 50ms);
  server_.close();
  std::vector<std::byte> actual(payload.size() + 1);
  const IoResult result = client_.read(actual);
  EXPECT_TRUE(result.error);
  EXPECT_TRUE(std::ranges::equal(std::span(actual).first(result.byte_count),
                                 std::span(payload).first(result.byte_count)));
}

TEST_P(StreamTest, WriterSeesAReaderCloseDuringATransfer) {
  const std::vector<std::byte> payload = make_pattern(64 * kMebibyte);
  server_.write(payload, WriteMode::kBorrowPayload, 50ms);
  std::vector<std::byte> buffer(1000);
  client_.read(buffer);
  client_.close();
  EXPECT_TRUE(server_.read(buffer).error);
  EXPECT_TRUE(server_.write(payload, WriteMode::kBorrowPayload).error);
  server_.close();
}

TEST_P(StreamTest, EitherSideMayCloseWhileThePayloadPathIsSetUp) {
  const std::vector<std::byte> payload = make_pattern(60'000);
  std::vector<std::byte> buffer(payload.size() + 1);
  for (int iteration = 0; iteration < 120; ++iteration) {
    Connection connection(*server_runtime_, *client_runtime_);
    const bool closes_server = iteration % 2 == 0;
    BlockingStream& closing_side = closes_server ? *connection.server : *connection.client;
    BlockingStream& other_side = closes_server ? *connection.client : *connection.server;
    connection.server->write(payload, WriteMode::kBorrowPayload);
    connection.client->read(buffer, std::chrono::microseconds(iteration / 2 % 20 * 10));
    closing_side.close();
    ASSERT_TRUE(other_side.read(buffer).error) << iteration;
  }
}

TEST_P(StreamTest, ReportsARefusedConnection) {
  Address address;
  server_runtime_->run_and_wait([&] {
    address = server_runtime_->listen({}, Traffic::kData, [](auto /*stream*/) {})->get_address();
  });
  BlockingStream stream(*client_runtime_, address);
  std::vector<std::byte> buffer(1);
  EXPECT_EQ(stream.read(buffer).error, std::errc::connection_refused);
  EXPECT_TRUE(stream.write(buffer, WriteMode::kMessage).error);
}

TEST_P(StreamTest, ResolvesHostNames) {
  Connection connection(*server_runtime_, *client_runtime_, "localhost");
  std::vector<std::byte> buffer(1);
  connection.client->write(buffer, WriteMode::kMessage);
  EXPECT_EQ(connection.server->read(buffer).byte_count, 1);
}

INSTANTIATE_TEST_SUITE_P(Transports, StreamTest,
                         testing::Values(TransportCase{"tcp", Transport::kTcp}),
                         testing::PrintToStringParamName());

/// Sends a pooled block, closes, gives the block to another request, and only then reads it.
std::size_t count_bytes_of_next_request(bool should_detach) {
  constexpr std::size_t kBlockBytes = 48 << 10;
  const auto runtime = start_event_loop();
  Connection connection(*runtime, *runtime);
  BlockPool pool({.block_bytes = kBlockBytes, .capacity_bytes = kBlockBytes, .is_unpinned = true});
  std::optional<BlockList> blocks = pool.allocate(kBlockBytes);
  std::ranges::fill(blocks->get_block(0), std::byte{'A'});
  connection.server->write(blocks->get_block(0), WriteMode::kBorrowPayload);
  connection.server->close();
  EXPECT_EQ(should_detach && PooledBlocks(*blocks).detach_blocks(0, 1), should_detach);
  blocks.reset();

  blocks = pool.allocate(kBlockBytes);
  std::ranges::fill(blocks->get_block(0), std::byte{'B'});
  std::vector<std::byte> received(kBlockBytes);
  EXPECT_EQ(connection.client->read(received).byte_count, kBlockBytes);
  return kBlockBytes - std::ranges::count(received, std::byte{'A'});
}

TEST(BorrowedPayloadTest, DetachingProtectsASlowReader) {
  EXPECT_EQ(count_bytes_of_next_request(/*should_detach=*/true), 0);
  if (count_bytes_of_next_request(/*should_detach=*/false) == 0) {
    GTEST_SKIP() << "the payload was copied, so there was nothing to protect";
  }
}

}  // namespace
}  // namespace kvhandoff::transport
