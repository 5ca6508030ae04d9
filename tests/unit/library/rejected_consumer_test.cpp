// The release of memory after the source has rejected its consumer.
#include "kvhandoff/transfer.pb.h"
#include "unit/library/scripted_peer.h"
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class RejectedConsumer : public Testbed {
 protected:
  RejectedConsumer() : Testbed({.is_one_sided = true}) {}
};

TEST_F(RejectedConsumer, HoldsNoBlocks) {
  Rank& rank = start_rank();
  TestOffer& offer = rank.create_offer();
  Process& consumer = world_.start_process("consumer");
  ScriptedPeer<proto::SourceMessage> peer(
      consumer, consumer.connect(rank.source->get_address(), Traffic::kData), net::Side::kClient,
      "");
  proto::ConsumerMessage message;
  proto::ConsumerMessage::Read& read = *message.mutable_read();
  read.set_read_id(1);
  read.set_request_id(offer.ticket.request_id);
  read.set_attempt(offer.ticket.attempt);
  read.set_capability(offer.ticket.stripes[0].capability.data(), sizeof(Capability));
  read.set_block_bytes(kLayout.block_bytes);
  read.set_total_bytes(kLayout.total_bytes);
  peer.send(message);
  world_.run_for(10ms);

  offer.offer->publish(kLayout.total_bytes);
  offer.offer.reset();
  message.mutable_acknowledge()->set_payload_bytes(2 * kLayout.total_bytes);
  peer.send(message);
  consumer.pause();
  world_.run_for(1s);
  EXPECT_EQ(events_.count_events("connection_rejected"), 1);
  EXPECT_EQ(events_.count_events("release", "copied"), 1);
  EXPECT_EQ(rank.pool.get_free_block_count(), kPoolBlocks);
}

}  // namespace
}  // namespace kvhandoff::simulation
