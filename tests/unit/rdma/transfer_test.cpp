// Which transport the payload takes, and that it arrives intact.
#include <fmt/format.h>
#include <sys/wait.h>

#include <numeric>
#include <random>

#include "kvhandoff/paged_cache.h"
#include "unit/rdma/rdma_fixture.h"

namespace kvhandoff::rdma {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using RdmaTransfer = RdmaFixture;
using MockTransfer = MockFixture;

/// Two layers in separate allocations, with pages of `page_bytes` in each.
class TestCache {
 public:
  static constexpr std::int64_t kPageCount = 600;

  explicit TestCache(std::int64_t page_bytes)
      : memory_(2, std::vector<std::byte>(kPageCount * page_bytes)),
        cache_(std::vector<CacheLayer>{
            {memory_[0].data(), 1, {kPageCount, page_bytes}, {page_bytes, 1}},
            {memory_[1].data(), 1, {kPageCount, page_bytes}, {page_bytes, 1}}}) {}

  [[nodiscard]] BlockList select_shuffled_pages(std::size_t page_count, std::uint32_t seed) const {
    std::vector<std::int64_t> indices(kPageCount);
    std::iota(indices.begin(), indices.end(), 0);
    std::shuffle(indices.begin(), indices.end(), std::mt19937(seed));
    return cache_.select_pages(std::span(indices).first(page_count));
  }

 private:
  std::vector<std::vector<std::byte>> memory_;
  PagedCache cache_;
};

TEST_F(RdmaTransfer, NoPayloadByteUsesTcpOnceTheLinkIsReady) {
  start_connected_nodes();
  PeerTransport expected = get_peer();
  for (const std::size_t byte_count : {std::size_t{1}, kBlockBytes + 1, 20 * kMebibyte - 3}) {
    Handoff handoff = start_handoff(byte_count, byte_count);
    expect_delivery(handoff, byte_count);
    expected.rdma_bytes += byte_count;
  }
  EXPECT_EQ(get_peer().rdma_bytes, expected.rdma_bytes);
  EXPECT_EQ(get_peer().tcp_bytes, expected.tcp_bytes);
  EXPECT_EQ(events_.count_events("release acknowledged"), 4);
  EXPECT_EQ(events_.count_events("rdma_connect "), 1);
}

TEST_F(RdmaTransfer, ColumnsArriveOnTheLinkAndOverTcpAfterItsFailure) {
  constexpr std::size_t kPageBytes = 8192;
  loader_options_.silence_timeout = std::chrono::seconds(mock_ ? 6 : 15);
  start_connected_nodes();
  const PeerTransport before = get_peer();
  const TestCache source_cache(kPageBytes);
  const TestCache loader_cache(kPageBytes);
  Handoff handoff = create_offer(source_cache.select_shuffled_pages(200, 1), {1, 0});
  write_pattern(handoff.offer.get_blocks(), 7);
  const Signal first_column;
  start_load(handoff, loader_cache.select_shuffled_pages(195, 2),
             {.first_block_index = 10,
              .column_order = {1, 0},
              .on_columns = [signal = first_column.make_task()](std::size_t) { signal(); }});
  handoff.offer.publish(200 * kPageBytes);
  ASSERT_TRUE(first_column.wait_for(kLongTimeout));
  drop_packets(true);
  publish_offer(handoff);
  expect_delivery(handoff, 7, 10 * kPageBytes);
  EXPECT_EQ(get_peer().rdma_bytes - before.rdma_bytes, 195 * kPageBytes);
  EXPECT_EQ(get_peer().tcp_bytes - before.tcp_bytes, 195 * kPageBytes);
}

class RdmaPages : public RdmaFixture, public testing::WithParamInterface<std::int64_t> {};

TEST_P(RdmaPages, ScatteredPagesArriveBehindAPrefixHit) {
  if (mock_) mock_->max_segment_count = 4;
  start_connected_nodes();
  const PeerTransport before = get_peer();
  const TestCache source_cache(GetParam());
  const TestCache loader_cache(GetParam());
  Handoff handoff = create_offer(source_cache.select_shuffled_pages(590, 1));
  write_pattern(handoff.offer.get_blocks(), 7);
  start_load(handoff, loader_cache.select_shuffled_pages(585, 2), {.first_block_index = 10});
  // Chunks that end inside a block.
  for (std::int64_t step = 1; step < 50; ++step)
    handoff.offer.publish(step * (GetParam() + 13) * 3);
  publish_offer(handoff);
  expect_delivery(handoff, 7, 10 * GetParam());
  EXPECT_EQ(get_peer().rdma_bytes - before.rdma_bytes, 585 * 2 * GetParam());
  EXPECT_EQ(get_peer().tcp_bytes, before.tcp_bytes);
}

INSTANTIATE_TEST_SUITE_P(PageBytes, RdmaPages, testing::Values(24, 4096, 9001));

TEST_F(RdmaTransfer, CallerMemoryIsRegisteredForTheLifetimeOfItsList) {
  start_connected_nodes();
  const PeerTransport before = get_peer();
  std::vector<std::byte> source_memory(3 * kMebibyte);
  std::vector<std::byte> loader_memory(source_memory.size());
  Handoff handoff = create_offer({source_memory, 2 * kMebibyte});
  write_pattern(handoff.offer.get_blocks(), 3);
  start_load(handoff, {loader_memory, 2 * kMebibyte});
  publish_offer(handoff);
  expect_delivery(handoff, 3);
  EXPECT_EQ(get_peer().rdma_bytes - before.rdma_bytes, source_memory.size());
  EXPECT_TRUE(!mock_ || mock_->count_regions() == 2) << "only the pools stay registered";
}

TEST_F(RdmaTransfer, UnregisteredMemorySharesTheConnectionOverTcp) {
  start_connected_nodes();
  const PeerTransport before = get_peer();
  BlockPool unpinned_pool(
      {.block_bytes = kBlockBytes, .capacity_bytes = 8 * kMebibyte, .is_unpinned = true});
  EXPECT_THROW(register_memory(*source_runtime_, unpinned_pool), std::invalid_argument);
  std::vector<Handoff> handoffs;
  for (std::uint32_t index = 0; index < 6; ++index) {
    BlockPool& source_pool = index % 3 == 1 ? unpinned_pool : *source_pool_;
    BlockPool& loader_pool = index % 3 == 2 ? unpinned_pool : *loader_pool_;
    Handoff& handoff = handoffs.emplace_back(create_offer(*source_pool.allocate(2 * kMebibyte)));
    write_pattern(handoff.offer.get_blocks(), index);
    start_load(handoff, *loader_pool.allocate(2 * kMebibyte));
  }
  for (std::size_t byte_count = kBlockBytes; byte_count < 2 * kMebibyte; byte_count *= 2) {
    for (Handoff& handoff : handoffs) handoff.offer.publish(byte_count);
  }
  std::ranges::for_each(handoffs, publish_offer);
  for (std::uint32_t index = 0; index < 6; ++index) expect_delivery(handoffs[index], index);
  EXPECT_EQ(get_peer().rdma_bytes - before.rdma_bytes, 4 * kMebibyte);
  EXPECT_EQ(get_peer().tcp_bytes - before.tcp_bytes, 8 * kMebibyte);
  EXPECT_EQ(events_.count_events("fast_path_degraded unregistered_memory"), 2);
}

TEST_F(RdmaTransfer, SourceWithTcpRefusesTheLink) {
  source_loop_options_.transport = Transport::kTcp;
  start_nodes();
  Handoff handoff = start_handoff(kMebibyte, 1);
  expect_delivery(handoff, 1);
  ASSERT_TRUE(wait_until([&] { return !get_peer().detail.empty(); }));
  EXPECT_EQ(get_peer().detail, "at the source: transport is tcp");
  EXPECT_EQ(get_peer().transport, Transport::kTcp);
}

TEST_F(RdmaTransfer, LoaderWithTcpLoadsFromASourceWithRdma) {
  loader_loop_options_.transport = Transport::kTcp;
  start_nodes();
  Handoff handoff = start_handoff(kMebibyte, 1);
  expect_delivery(handoff, 1);
  EXPECT_THAT(list_peer_transports({loader_runtime_.get()}), testing::IsEmpty());
}

TEST_F(RdmaTransfer, ConnectionsBeyondTheQueuePairLimitUseTcp) {
  source_loop_options_.rdma.max_queue_pair_count = 1;
  start_connected_nodes();
  const auto runtime = start_event_loop(loader_loop_options_, verbs_);
  Loader second_loader(*runtime, loader_options_);
  Handoff handoff = create_offer(*source_pool_->allocate(kMebibyte));
  start_load(handoff, *loader_pool_->allocate(kMebibyte), {}, nullptr, &second_loader);
  ASSERT_TRUE(wait_until([&] { return events_.count_events("rdma_failover setup_failed") > 0; }));
  EXPECT_THAT(list_peer_transports({runtime.get()}).at(0).detail,
              HasSubstr("max_queue_pair_count (1)"));
  write_pattern(handoff.offer.get_blocks(), 5);
  publish_offer(handoff);
  expect_delivery(handoff, 5);
  EXPECT_EQ(get_peer().transport, Transport::kRdma);
}

TEST_F(RdmaTransfer, ManyLinksShareTheRegistrationAndCloseWithTheirConnections) {
  start_connected_nodes();
  // With the mock, each link takes four of the process's 1,024 descriptors.
  std::vector<std::unique_ptr<Loader>> loaders(mock_ ? 128 : 512);
  for (std::unique_ptr<Loader>& loader : loaders) {
    loader = std::make_unique<Loader>(*loader_runtime_, loader_options_);
    const std::uint64_t rdma_bytes = get_peer().rdma_bytes;
    ASSERT_TRUE(wait_until([&] {
      Handoff handoff = start_handoff(1000, 1, loader.get());
      expect_delivery(handoff, 1);
      return get_peer().rdma_bytes > rdma_bytes;
    }));
  }
  if (!mock_) return;
  EXPECT_EQ(mock_->count_regions(), 2);
  EXPECT_EQ(mock_->count_queue_pairs(), 2 * (loaders.size() + 1));
  loaders.clear();
  EXPECT_TRUE(wait_until([&] { return mock_->count_queue_pairs() == 2; }));
}

TEST_F(RdmaTransfer, ForkedChildLeavesTheRegistrationOfItsParentIntact) {
  if (mock_) GTEST_SKIP() << "a child has its own copy of the mock";
  start_connected_nodes();
  const pid_t child_id = ::fork();
  if (child_id == 0) {
    loader_pool_.reset();
    ::_exit(0);
  }
  ASSERT_EQ(::waitpid(child_id, nullptr, 0), child_id);
  const std::uint64_t rdma_bytes = get_peer().rdma_bytes;
  Handoff handoff = start_handoff(kMebibyte, 1);
  expect_delivery(handoff, 1);
  EXPECT_EQ(get_peer().rdma_bytes - rdma_bytes, kMebibyte);
}

TEST_F(RdmaTransfer, UnknownDeviceIsAnErrorThatListsThePorts) {
  source_loop_options_.rdma.device = "absent0";
  EXPECT_THAT(
      [&] { start_nodes(); },
      ThrowsMessage<std::runtime_error>(testing::ContainsRegex(
          "no port for rdma_device \"absent0\": the ports are [a-z]+[01]:1, [a-z]+[01]:1")));
}

TEST_F(MockTransfer, ClientWithoutTheSecretGetsNoQueuePair) {
  loader_options_.secret = "another secret of this test";
  source_options_.on_event = ignore_event;
  start_nodes();
  Handoff handoff = start_handoff(1, 1);
  EXPECT_EQ(handoff.result.get().fallback_reason, FallbackReason::kConnectionFailed);
  EXPECT_EQ(mock_->count_queue_pairs(), 0);
}

TEST_F(MockTransfer, RefusedRegistrationIsAnErrorAtStartupAndUsesTcpLater) {
  mock_->max_region_bytes = kMebibyte;
  start_nodes();
  EXPECT_THAT([&] { register_memory(*loader_runtime_, *loader_pool_); },
              ThrowsMessage<std::runtime_error>(
                  HasSubstr(fmt::format("cannot register {} bytes", 24 * kMebibyte))));
  Handoff handoff = start_handoff(kMebibyte, 1);
  expect_delivery(handoff, 1);
  EXPECT_EQ(events_.count_events("fast_path_degraded unregistered_memory"), 1);
  EXPECT_EQ(mock_->count_queue_pairs(), 0);
}

TEST_F(MockTransfer, EventLoopsOfOneDeviceShareARegistration) {
  start_nodes();
  const auto runtime = start_event_loop(loader_loop_options_, verbs_);
  register_memory(*loader_runtime_, *loader_pool_);
  register_memory(*runtime, *loader_pool_);
  EXPECT_EQ(mock_->count_regions(), 1);
}

TEST_F(MockTransfer, CorruptedPayloadFailsItsChecksum) {
  start_connected_nodes();
  mock_->corrupts_payload = true;
  Handoff handoff = start_handoff(4 * kMebibyte, 1);
  EXPECT_EQ(handoff.result.get().fallback_reason, FallbackReason::kChecksumMismatch);
  EXPECT_FALSE(handoff.release.get());
}

}  // namespace
}  // namespace kvhandoff::rdma
