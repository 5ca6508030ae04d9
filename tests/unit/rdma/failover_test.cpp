// A fault of the fabric costs no load, and is no evidence against the source.
#include "kvhandoff/default_timeouts.h"
#include "library/rdma/peer_table.h"
#include "library/timeouts.h"
#include "unit/rdma/rdma_fixture.h"

namespace kvhandoff::rdma {
namespace {

using namespace std::chrono_literals;
using RdmaFailover = RdmaFixture;
using MockFailover = MockFixture;

TEST_F(RdmaFailover, LoadsContinueOverTcpDuringAnOutageAndReturnToRdma) {
  loader_options_.silence_timeout = mock_ ? 6s : 15s;
  start_connected_nodes();
  Handoff first = create_offer(*source_pool_->allocate(12 * kMebibyte));
  write_pattern(first.offer.get_blocks(), 1);
  start_load(first, *loader_pool_->reserve(12 * kMebibyte));
  first.offer.publish(kMebibyte + 100);
  ASSERT_TRUE(wait_until([&] { return get_peer().rdma_bytes > kMebibyte; }));

  drop_packets(true);
  publish_offer(first);
  Handoff second = start_handoff(3 * kMebibyte, 2);
  expect_delivery(first, 1);
  expect_delivery(second, 2);
  EXPECT_EQ(events_.count_events("rdma_failover no_progress"), 1);
  EXPECT_EQ(get_peer().transport, Transport::kTcp);
  EXPECT_THAT(get_peer().detail, testing::Not(testing::IsEmpty()));
  EXPECT_FALSE(loader_->check_domain(source_options_.domain));

  drop_packets(false);
  const std::uint64_t rdma_bytes = get_peer().rdma_bytes;
  EXPECT_TRUE(wait_until([&] {
    Handoff handoff = start_handoff(kBlockBytes, 3);
    expect_delivery(handoff, 3);
    return get_peer().rdma_bytes > rdma_bytes;
  }));
  EXPECT_EQ(get_peer().detail, "");
}

TEST_F(RdmaFailover, LinkThatCannotPassItsTestDelaysNoLoad) {
  drop_packets(true);
  start_nodes();
  for (std::uint32_t seed = 0; seed < 10; ++seed) {
    Handoff handoff = start_handoff(kMebibyte, seed);
    expect_delivery(handoff, seed);
  }
  EXPECT_EQ(get_peer().transport, Transport::kTcp);
  EXPECT_EQ(get_peer().tcp_bytes, 10 * kMebibyte);
}

TEST_F(RdmaFailover, SilentSourceFailsItsLoadAndNotTheLink) {
  loader_options_.silence_timeout = mock_ ? 3s : 8s;
  start_connected_nodes();
  drop_packets(true);
  Handoff handoff = create_offer(*source_pool_->allocate(kMebibyte));
  {
    const RuntimePause pause(*source_runtime_);
    start_load(handoff, *loader_pool_->allocate(kMebibyte));
    EXPECT_EQ(handoff.result.get().fallback_reason, FallbackReason::kSilent);
  }
  EXPECT_EQ(events_.count_events("rdma_failover no_progress"), 0);
  EXPECT_EQ(events_.count_events("suspect silent"), 1);
}

TEST_F(RdmaFailover, CancellationMovesTheOtherLoadsToTcpWithoutABackoff) {
  start_connected_nodes();
  drop_packets(true);
  Handoff cancelled = start_handoff(2 * kMebibyte, 1);
  Handoff other = start_handoff(2 * kMebibyte, 2);
  wait_for_credits(other);
  loader_->cancel_load(cancelled.load_id);
  EXPECT_EQ(cancelled.result.get().fallback_reason, FallbackReason::kCancelled);
  EXPECT_FALSE(cancelled.release.get());
  expect_delivery(other, 2);
  EXPECT_EQ(get_peer().detail, "");
}

TEST_F(MockFailover, CancelledLoadWithoutACreditIsSkippedAndTheLinkStays) {
  start_connected_nodes();
  const std::uint64_t tcp_bytes = get_peer().tcp_bytes;
  drop_packets(true);
  // Its blocks are so small that they fill the receive queue.
  std::vector<std::byte> source_memory(kBlockBytes);
  std::vector<std::byte> loader_memory(kBlockBytes);
  Handoff first = create_offer({source_memory, 16});
  write_pattern(first.offer.get_blocks(), 1);
  start_load(first, {loader_memory, 16});
  publish_offer(first);
  wait_for_credits(first);
  Handoff cancelled = start_handoff(kMebibyte, 2);
  wait_for_credits(cancelled);
  loader_->cancel_load(cancelled.load_id);
  EXPECT_EQ(cancelled.result.get().fallback_reason, FallbackReason::kCancelled);
  drop_packets(false);
  expect_delivery(first, 1);
  cancelled.release.wait();
  EXPECT_EQ(get_peer().tcp_bytes, tcp_bytes);
  EXPECT_LE(get_peer().rdma_bytes, kBlockBytes + 1);
  EXPECT_EQ(events_.count_events("rdma_connect "), 1);
}

TEST_F(MockFailover, FailedWorkRequestMovesTheLoadToTcp) {
  start_connected_nodes();
  drop_packets(true);
  Handoff handoff = start_handoff(10 * kMebibyte, 1);
  wait_for_credits(handoff);
  mock_->fail_queue_pairs();
  expect_delivery(handoff, 1);
  EXPECT_EQ(events_.count_events("rdma_failover link_error"), 1);
}

// The phase of a timer could decide, so this repeats it. A pause of the test can end one load.
TEST_F(MockFailover, FailoverIsInTimeWithTheShortestSilenceTimeout) {
  loader_options_.silence_timeout = kMinSilenceTimeout;
  start_nodes();
  const auto run_handoff = [this] {
    Handoff handoff = start_handoff(kBlockBytes, 1);
    return handoff.result.get().fallback_reason;
  };
  int outage_count = 0;
  int fallback_count = 0;
  ASSERT_TRUE(wait_until([&] {
    // A new loader has no back-off and no suspicion.
    drop_packets(false);
    stop_nodes();
    start_nodes();
    if (run_handoff()) return false;
    std::this_thread::sleep_for(50ms);
    if (get_peer().transport != Transport::kRdma) return false;
    drop_packets(true);
    if (run_handoff()) ++fallback_count;
    return ++outage_count == 12;
  }));
  EXPECT_LE(fallback_count, 1);
}

TEST(RdmaPeerTable, RetryDelayDoublesUpToItsLimitAndIsForgottenLater) {
  PeerTable table;
  TimePoint now{};
  std::shared_ptr<Peer> peer = table.get_peer({"192.0.2.1", 1}, now);
  for (const Duration expected : {1s, 2s, 4s, 8s, 16s, 32s, 64s, 64s}) {
    ASSERT_TRUE(peer->record_failure(now, "failed", 0));
    EXPECT_EQ(peer->retry_time - now, expected);
    EXPECT_FALSE(peer->record_failure(peer->retry_time - 1ms, "failed again", 0));
    now = peer->retry_time;
  }
  peer.reset();
  EXPECT_EQ(table.list_peers(now).at(0).detail, "failed");
  now += timeouts::kMaxRdmaRetryDelay;
  EXPECT_THAT(table.list_peers(now), testing::IsEmpty());
  peer = table.get_peer({"192.0.2.1", 1}, now);
  ASSERT_TRUE(peer->record_failure(now, "failed", UINT64_MAX));
  EXPECT_THAT(peer->retry_time - now, testing::AllOf(testing::Gt(750ms), testing::Lt(1s)));
}

}  // namespace
}  // namespace kvhandoff::rdma
