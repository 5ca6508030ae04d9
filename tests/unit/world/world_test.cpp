// The simulator is the oracle of other tests, so its own model of TCP is tested here.
#include "simulation/world/world.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "library/transfer/pool_storage.h"

namespace kvhandoff::simulation {
namespace {

using namespace std::chrono_literals;
using ::testing::IsEmpty;
using ::testing::SizeIs;

const Address kAddress{.port = 1};

/// A connected client and server.
struct StreamPair {
  explicit StreamPair(const NetworkOptions& options = {}) : world(1, options) {
    listener = server.listen(kAddress, Traffic::kData,
                             [this](auto stream) { server_stream = std::move(stream); });
    client_stream = client.connect(kAddress, Traffic::kData);
    world.run_for(1s);
  }

  IoResult write_bytes(ConstBytes bytes, WriteMode mode = WriteMode::kMessage) const {
    return client_stream->write_some({&bytes, 1}, mode);
  }
  IoResult write_text(std::string_view text) const {
    return write_bytes(std::as_bytes(std::span(text)));
  }
  /// Returns what the server can read after a second, or "error".
  std::string read_text() {
    world.run_for(1s);
    std::string text(4096, '\0');
    const MutableBytes buffer = std::as_writable_bytes(std::span(text));
    const IoResult result = server_stream->read_some({&buffer, 1});
    return result.error ? "error" : text.substr(0, result.byte_count);
  }

  World world;
  Network& network = world.get_network();
  Process& client = world.start_process("client");
  Process& server = world.start_process("server");
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Stream> client_stream;
  std::unique_ptr<Stream> server_stream;
};

TEST(World, ConnectionToAnUnboundAddressIsRefusedEvenIfAListenerFollows) {
  StreamPair pair;
  const Address address{.port = 2};
  const auto stream = pair.client.connect(address, Traffic::kData);
  const auto listener =
      pair.server.listen(address, Traffic::kData, [](auto /*stream*/) { ADD_FAILURE(); });
  pair.world.run_for(1s);
  EXPECT_EQ(stream->read_some({}).error, std::errc::connection_refused);
}

TEST(World, PausedProcessRunsDueTimersOnResume) {
  World world;
  Process& process = world.start_process("process");
  const auto timer = process.create_timer();
  bool has_fired = false;
  timer->start(1ms, [&] { has_fired = true; });
  process.pause();
  world.run_for(1s);
  EXPECT_FALSE(has_fired);
  process.resume();
  world.run_for(0s);
  EXPECT_TRUE(has_fired);
}

TEST(World, SplitAndLostSegmentsArriveInOrder) {
  StreamPair pair({.max_delay = 5ms,
                   .loss_probability = 0.3,
                   .retransmission_delay = 200ms,
                   .split_probability = 0.9});
  const std::string text = "the quick brown fox jumps over the lazy dog";
  for (std::string_view rest = text; !rest.empty();) {
    rest.remove_prefix(pair.write_text(rest).byte_count);
  }
  EXPECT_EQ(pair.read_text(), text);
}

TEST(World, FullBufferBlocksWritesUntilThePeerReads) {
  StreamPair pair({.data_buffer_bytes = 4});
  EXPECT_EQ(pair.write_text("abcdef").byte_count, 4);
  bool is_writable = false;
  pair.client_stream->wait_writable([&] { is_writable = true; });
  pair.world.run_for(1s);
  EXPECT_FALSE(is_writable);
  EXPECT_EQ(pair.read_text(), "abcd");
  pair.world.run_for(0s);
  EXPECT_TRUE(is_writable);
}

TEST(World, PartitionHoldsBytesUntilItHeals) {
  StreamPair pair;
  pair.network.block_link(&pair.client.get_node(), nullptr);
  pair.write_text("held");
  EXPECT_EQ(pair.read_text(), "");
  pair.network.unblock_link(&pair.client.get_node(), nullptr);
  EXPECT_EQ(pair.read_text(), "held");
}

TEST(World, ThrottleLimitsTheRate) {
  StreamPair pair;
  pair.network.set_data_conditions(pair.client.get_node(), {.bytes_per_second = 500});
  pair.write_text(std::string(2000, 'x'));
  EXPECT_NEAR(static_cast<double>(pair.read_text().size()), 500, 10);
}

TEST(World, KillEndsTheStreamAfterItsBytes) {
  StreamPair pair;
  pair.write_text("last");
  pair.client.kill();
  EXPECT_EQ(pair.read_text(), "last");
  EXPECT_EQ(pair.read_text(), "error");
}

TEST(World, PowerLossIsSilentUntilTheRestartedNodeIsContacted) {
  StreamPair pair;
  pair.client.cut_power();
  pair.world.start_process("client");
  EXPECT_EQ(pair.read_text(), "");
  const ConstBytes ping = std::as_bytes(std::span("ping"));
  pair.server_stream->write_some({&ping, 1}, WriteMode::kMessage);
  EXPECT_EQ(pair.read_text(), "error");
}

/// Sends a pooled block of 'a' without a copy, overwrites it with 'b', and returns what arrives.
std::string overwrite_borrowed_block(StreamPair& pair, bool detaches) {
  BlockPool pool({.block_bytes = 4096, .capacity_bytes = 4096, .is_unpinned = true});
  BlockList blocks = pool.allocate(4).value();
  std::ranges::fill(blocks.get_block(0), std::byte{'a'});
  pair.write_bytes(blocks.get_block(0), WriteMode::kBorrowPayload);
  pair.client_stream.reset();
  EXPECT_EQ(detaches && PooledBlocks(blocks).detach_blocks(0, 1), detaches);
  std::ranges::fill(blocks.get_block(0), std::byte{'b'});
  return pair.read_text();
}

TEST(World, ReuseOfBorrowedMemoryIsDetected) {
  StreamPair pair;
  EXPECT_EQ(overwrite_borrowed_block(pair, false), "bbbb");
  EXPECT_THAT(pair.network.get_reuse_violations(), SizeIs(1));
}

TEST(World, DetachProtectsATcpReader) {
  StreamPair pair;
  EXPECT_EQ(overwrite_borrowed_block(pair, true), "aaaa");
  EXPECT_THAT(pair.network.get_reuse_violations(), IsEmpty());
}

TEST(World, DetachDoesNotProtectAOneSidedReader) {
  StreamPair pair({.is_one_sided = true});
  EXPECT_EQ(overwrite_borrowed_block(pair, true), "bbbb");
  EXPECT_THAT(pair.network.get_reuse_violations(), SizeIs(1));
}

}  // namespace
}  // namespace kvhandoff::simulation
