// Authentication and the limits of a connection.
#include "kvhandoff/liveness.pb.h"
#include "kvhandoff/transfer.pb.h"
#include "library/timeouts.h"
#include "unit/library/scripted_peer.h"
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr const char* kSecret = "the cluster secret of these tests";

class Channel : public Testbed {
 protected:
  Channel() : Testbed({.split_probability = 0.5}) {}

  template <typename Incoming>
  ScriptedPeer<Incoming> connect_peer(const Address& address, Traffic traffic,
                                      std::string secret = "") {
    return {client_, client_.connect(address, traffic), net::Side::kClient, std::move(secret)};
  }
  std::string get_last_rejection() {
    world_.run_for(100ms);
    const auto rejections = events_.find_events("connection_rejected");
    return rejections.empty() ? "" : rejections.back().event.detail;
  }

  Process& client_ = world_.start_process("client");
};

TEST_F(Channel, OnlyTheSameSecretReadsBlocks) {
  Rank& rank = start_rank({.secret = kSecret});
  EXPECT_EQ(transfer_request(rank, start_consumer({.secret = kSecret})), std::nullopt);
  for (const char* secret : {"another secret of the same length", ""}) {
    Consumer& consumer = start_consumer({.secret = secret});
    EXPECT_EQ(transfer_request(rank, consumer), FallbackReason::kConnectionFailed);
    EXPECT_THAT(consumer.process.get_node().last_payload_times, IsEmpty());
    EXPECT_THAT(get_last_rejection(), HasSubstr("secret"));
  }
}

TEST_F(Channel, ConsumerWithASecretRefusesASourceWithoutOne) {
  EXPECT_EQ(transfer_request(start_rank(), start_consumer({.secret = kSecret})),
            FallbackReason::kConnectionFailed);
}

TEST_F(Channel, RankWithoutTheSecretCannotReplaceALiveOne) {
  tracker_options_.secret = kSecret;
  start_trackers(1);
  start_rank({.secret = kSecret});
  world_.run_for(1s);
  const Source unauthenticated_source(
      client_, {.domain = {"host/0", "pod/0"}, .trackers = tracker_options_.trackers});
  world_.run_for(1s);
  EXPECT_FALSE(unauthenticated_source.is_registered());
  EXPECT_EQ(events_.count_events("vote"), 0);
  EXPECT_EQ(trackers_[0]->tracker->get_pods().at(0).verdict, Verdict::kHealthy);
}

TEST_F(Channel, AddressBeyondLoopbackRequiresASecret) {
  const Address address{.host = "192.0.2.1"};
  EXPECT_THROW(Source(client_, {.listen_address = address, .domain = {"host", "pod"}}),
               std::invalid_argument);
  EXPECT_THROW(Tracker(client_, {.listen_address = address}), std::invalid_argument);
  EXPECT_NO_THROW(
      Source(client_, {.listen_address = address, .domain = {"host", "pod"}, .secret = kSecret}));
}

TEST_F(Channel, PeerThatSendsNoHandshakeIsDisconnected) {
  const auto stream = client_.connect(start_rank().options.listen_address, Traffic::kData);
  world_.run_for(timeouts::kHandshakeTimeout - 200ms);
  EXPECT_EQ(get_last_rejection(), "");
  world_.run_for(200ms);
  EXPECT_THAT(get_last_rejection(), HasSubstr("timed out"));
}

TEST_F(Channel, OtherProtocolIsRejectedAtOnce) {
  const auto stream = client_.connect(start_rank().options.listen_address, Traffic::kData);
  world_.run_for(1ms);
  for (ConstBytes rest = std::as_bytes(std::span("GET / HTTP/1.1\r\n")); !rest.empty();) {
    rest = rest.subspan(stream->write_some({&rest, 1}, WriteMode::kMessage).byte_count);
  }
  EXPECT_THAT(get_last_rejection(), HasSubstr("limit"));
}

TEST_F(Channel, MessageSizeIsLimited) {
  auto peer =
      connect_peer<proto::SourceMessage>(start_rank().options.listen_address, Traffic::kData);
  proto::ConsumerMessage message;
  message.mutable_read()->set_read_id(1);
  message.mutable_read()->mutable_request_id()->resize(net::kMaxMessageBytes - 10);
  ASSERT_EQ(message.ByteSizeLong(), net::kMaxMessageBytes);
  peer.send(message);
  EXPECT_EQ(get_last_rejection(), "");
  EXPECT_TRUE(peer.messages.at(0).has_unavailable());
  message.mutable_read()->mutable_request_id()->push_back('x');
  peer.send(message);
  EXPECT_THAT(get_last_rejection(), HasSubstr("limit"));
  EXPECT_TRUE(peer.is_closed);
}

TEST_F(Channel, AcknowledgementOfUnsentBytesIsRejected) {
  auto peer =
      connect_peer<proto::SourceMessage>(start_rank().options.listen_address, Traffic::kData);
  proto::ConsumerMessage message;
  message.mutable_acknowledge()->set_payload_bytes(1);
  peer.send(message);
  EXPECT_THAT(get_last_rejection(), HasSubstr("acknowledged 1 bytes"));
}

TEST_F(Channel, MalformedRegistrationIsRejected) {
  start_trackers(1);
  auto peer = connect_peer<proto::TrackerMessage>(tracker_options_.trackers[0], Traffic::kControl);
  proto::ClientMessage message;
  message.mutable_registration()->set_rank_count(1'000'000);
  peer.send(message);
  EXPECT_THAT(get_last_rejection(), HasSubstr("registration"));
  EXPECT_THAT(trackers_[0]->tracker->get_pods(), IsEmpty());
}

}  // namespace
}  // namespace kvhandoff::simulation
