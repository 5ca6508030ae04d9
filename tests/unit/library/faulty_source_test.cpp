// A loader against a mock source that breaks the protocol. No such load may succeed.
#include "kvhandoff/transfer.pb.h"
#include "library/transfer/block_checksummer.h"
#include "unit/library/scripted_peer.h"
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class FaultySource : public Testbed {
 protected:
  FaultySource() {
    listener_ = process_.listen({}, Traffic::kData, [this](std::unique_ptr<Stream> stream) {
      if (!peer_) peer_.emplace(process_, std::move(stream), net::Side::kServer, "");
    });
    ticket_.stripes = {{.address = listener_->get_address()}};
    fill_blocks(blocks_, 1);
    load_ = &consumer_.start_load(ticket_);
    world_.run_for(10ms);
    read_id_ = peer_.value().messages.at(0).read().read_id();
  }

  /// The header that a correct source of `ticket` would send for one block.
  [[nodiscard]] proto::SourceMessage create_chunk(std::size_t block_index,
                                                  const Ticket& ticket) const {
    std::vector<std::uint32_t> checksums;
    transfer::BlockChecksummer(transfer::get_identity(ticket, 0), transfer::BlockStripe(blocks_))
        .advance_to(kLayout.total_bytes, checksums);
    proto::SourceMessage message;
    proto::SourceMessage::Chunk& chunk = *message.mutable_chunk();
    chunk.set_read_id(read_id_);
    chunk.set_offset(block_index * kBlockBytes);
    chunk.set_published_bytes(chunk.offset() + kLayout.get_block_size(block_index));
    chunk.add_checksums(checksums.at(block_index));
    return message;
  }
  void send_chunk(const proto::SourceMessage& message, std::size_t block_index) {
    peer_->send_with_payload(message, {blocks_.get_block(block_index)}, WriteMode::kCopyPayload);
    world_.run_for(1ms);
  }
  void send_blocks(std::initializer_list<std::size_t> block_indexes) {
    for (const std::size_t index : block_indexes) send_chunk(create_chunk(index, ticket_), index);
  }
  /// Calls `send_message` every 20 ms until the load ends, and returns how long that took.
  Duration repeat_until_load_ends(const Task& send_message) {
    const TimePoint start_time = world_.get_time();
    while (!load_->end_time && world_.get_time() < start_time + 1min) {
      send_message();
      world_.run_for(20ms);
    }
    return world_.get_time() - start_time;
  }
  void send_pong() {
    proto::SourceMessage message;
    message.mutable_pong();
    peer_->send(message);
  }

  Process& process_ = world_.start_process("mock");
  Consumer& consumer_ = start_consumer();
  std::vector<std::byte> memory_ = std::vector<std::byte>(kLayout.total_bytes);
  BlockList blocks_{memory_, kBlockBytes};
  Ticket ticket_{
      .request_id = "request", .attempt = 2, .domain = {"host", "pod"}, .layout = kLayout};
  std::unique_ptr<Listener> listener_;
  std::optional<ScriptedPeer<proto::ConsumerMessage>> peer_;
  TestLoad* load_ = nullptr;
  std::uint64_t read_id_ = 0;
};

TEST_F(FaultySource, MockSucceedsWhenItFollowsTheProtocol) {
  send_blocks({0, 1, 2, 3});
  EXPECT_TRUE(load_->has_succeeded() && load_->content == copy_bytes(blocks_));
}

TEST_F(FaultySource, MissingBlock) {
  send_blocks({0, 1, 3});
  EXPECT_EQ(load_->fallback_reason, FallbackReason::kConnectionFailed);
}

TEST_F(FaultySource, ChunkByColumnForAReadByRow) {
  proto::SourceMessage chunk = create_chunk(0, ticket_);
  chunk.mutable_chunk()->set_is_by_column(true);
  send_chunk(chunk, 0);
  EXPECT_EQ(load_->fallback_reason, FallbackReason::kConnectionFailed);
}

TEST_F(FaultySource, RepeatedBlock) {
  send_blocks({0, 1, 1});
  EXPECT_EQ(load_->fallback_reason, FallbackReason::kConnectionFailed);
}

TEST_F(FaultySource, AlteredLastBlock) {
  send_blocks({0, 1, 2});
  const proto::SourceMessage chunk = create_chunk(3, ticket_);
  memory_.back() ^= std::byte{1};
  send_chunk(chunk, 3);
  EXPECT_EQ(load_->fallback_reason, FallbackReason::kChecksumMismatch);
}

TEST_F(FaultySource, BlockOfAnotherIndexWithItsOwnChecksum) {
  proto::SourceMessage message = create_chunk(1, ticket_);
  message.mutable_chunk()->set_offset(0);
  send_chunk(message, 1);
  EXPECT_EQ(load_->fallback_reason, FallbackReason::kChecksumMismatch);
}

TEST_F(FaultySource, BlockOfAnotherRequest) {
  ticket_.request_id = "other";
  send_blocks({0});
  EXPECT_EQ(load_->fallback_reason, FallbackReason::kChecksumMismatch);
}

TEST_F(FaultySource, BlockOfAnEarlierAttempt) {
  --ticket_.attempt;
  send_blocks({0});
  EXPECT_EQ(load_->fallback_reason, FallbackReason::kChecksumMismatch);
}

TEST_F(FaultySource, BlockWithoutAChecksum) {
  proto::SourceMessage message = create_chunk(0, ticket_);
  message.mutable_chunk()->clear_checksums();
  send_chunk(message, 0);
  EXPECT_EQ(load_->fallback_reason, FallbackReason::kChecksumMismatch);
}

TEST_F(FaultySource, ChunkPastTheEndOfTheDestination) {
  send_blocks({0, 1, 2});
  send_chunk(create_chunk(3, ticket_), 0);
  EXPECT_EQ(load_->fallback_reason, FallbackReason::kConnectionFailed);
}

TEST_F(FaultySource, ConnectionEndsBeforeTheLastBlock) {
  send_blocks({0, 1, 2});
  peer_.reset();
  wait_for_load(*load_);
  EXPECT_EQ(load_->fallback_reason, FallbackReason::kConnectionFailed);
}

TEST_F(FaultySource, PongsAreNoProgress) {
  send_blocks({0});
  EXPECT_LT(repeat_until_load_ends([&] { send_pong(); }), 2s);
  EXPECT_EQ(load_->fallback_reason, FallbackReason::kStalled);
}

TEST_F(FaultySource, PayloadOfAnotherReadIsNoProgress) {
  send_blocks({0});
  consumer_.loader->cancel_load(consumer_.start_load(ticket_).id);
  ++read_id_;
  EXPECT_LT(repeat_until_load_ends([&] { send_blocks({1}); }), 2s);
  EXPECT_EQ(load_->fallback_reason, FallbackReason::kStalled);
}

TEST_F(FaultySource, ChunkOfAReadThatHasNotStarted) {
  ++read_id_;
  send_blocks({0});
  EXPECT_EQ(load_->fallback_reason, FallbackReason::kConnectionFailed);
}

TEST_F(FaultySource, PongsAreNoProgressForAReadWithPublishedBytes) {
  const auto send_ready_pong = [&] {
    proto::SourceMessage message;
    message.mutable_pong()->set_ping_time_us(UINT64_MAX);
    message.mutable_pong()->set_last_read_id(read_id_);
    message.mutable_pong()->add_ready_read_ids(read_id_);
    peer_->send(message);
  };
  EXPECT_LT(repeat_until_load_ends(send_ready_pong), 2s);
}

TEST_F(FaultySource, AnnouncedBlocksThatDoNotComeTakeTheFastPath) {
  proto::SourceMessage message = create_chunk(0, ticket_);
  message.mutable_chunk()->set_published_bytes(kLayout.total_bytes);
  send_chunk(message, 0);
  EXPECT_LT(repeat_until_load_ends([&] { send_pong(); }), 500ms);
  EXPECT_EQ(load_->fallback_reason, FallbackReason::kSilent);
}

}  // namespace
}  // namespace kvhandoff::simulation
