#include "unit/rdma/rdma_fixture.h"

#include <cstdlib>
#include <cstring>

namespace kvhandoff::rdma {
namespace {

constexpr const char* kSecret = "the secret of this test";

bool has_pattern(const BlockList& blocks, std::uint32_t seed, std::size_t offset) {
  const std::vector<std::byte> pattern =
      transport::make_pattern(offset + blocks.get_layout().total_bytes, seed);
  return std::ranges::all_of(list_blocks(blocks), [&](ConstBytes block) {
    return std::memcmp(block.data(), &pattern[std::exchange(offset, offset + block.size())],
                       block.size()) == 0;
  });
}

}  // namespace

std::vector<MutableBytes> list_blocks(const BlockList& blocks) {
  std::vector<MutableBytes> list(blocks.get_layout().get_block_count());
  for (std::size_t index = 0; index < list.size(); ++index) list[index] = blocks.get_block(index);
  return list;
}

void write_pattern(const BlockList& blocks, std::uint32_t seed) {
  const std::vector<std::byte> pattern =
      transport::make_pattern(blocks.get_layout().total_bytes, seed);
  std::size_t offset = 0;
  for (const MutableBytes block : list_blocks(blocks)) {
    std::memcpy(block.data(), &pattern[std::exchange(offset, offset + block.size())], block.size());
  }
}

RdmaFixture::RdmaFixture() {
  if (std::getenv("KVHANDOFF_RDMA_GUEST") == nullptr) mock_.emplace();
  verbs_ = mock_ ? MockFabric::get_verbs() : load_verbs();
  source_loop_options_ =
      loader_loop_options_ = {.transport = Transport::kRdma, .on_event = events_.create_sink()};
  loader_loop_options_.rdma.rank = 1;
  source_options_ = {.domain = {"host", "pod"},
                     .secret = kSecret,
                     .progress_timeout = kLongTimeout,
                     .claim_timeout = kLongTimeout,
                     .consumer_timeout = kLongTimeout,
                     .on_event = events_.create_sink()};
  loader_options_ = {.secret = kSecret,
                     .silence_timeout = kLongTimeout,
                     .stall_timeout = kLongTimeout,
                     .on_event = events_.create_sink()};
  const BlockPoolOptions pool_options{.block_bytes = kBlockBytes, .capacity_bytes = 24 * kMebibyte};
  source_pool_.emplace(pool_options);
  loader_pool_.emplace(pool_options);
}

RdmaFixture::~RdmaFixture() {
  stop_nodes();
  drop_packets(false);
  EXPECT_EQ(events_.count_events("task_failed "), 0);
  EXPECT_EQ(events_.count_events("connection_rejected "), 0);
}

void RdmaFixture::start_nodes() {
  const auto start_runtime = [this](const EventLoopOptions& options) {
    return options.transport == Transport::kRdma ? start_event_loop(options, verbs_)
                                                 : kvhandoff::start_event_loop(options);
  };
  source_runtime_ = start_runtime(source_loop_options_);
  loader_runtime_ = start_runtime(loader_loop_options_);
  source_.emplace(*source_runtime_, source_options_);
  loader_.emplace(*loader_runtime_, loader_options_);
}

void RdmaFixture::start_connected_nodes() {
  start_nodes();
  Handoff handoff = start_handoff(1, 0);
  expect_delivery(handoff, 0);
  ASSERT_TRUE(wait_until([this] { return get_peer().transport == Transport::kRdma; }))
      << get_peer().detail;
}

void RdmaFixture::stop_nodes() {
  loader_.reset();
  source_.reset();
  loader_runtime_.reset();
  source_runtime_.reset();
}

RdmaFixture::Handoff RdmaFixture::create_offer(BlockList blocks, const ColumnOrder& column_order) {
  const auto release = std::make_shared<std::promise<bool>>();
  const OfferCallbacks callbacks{
      .on_released = [release](bool delivered) { release->set_value(delivered); }};
  const BlockLayout layout = blocks.get_layout();
  Handoff handoff{
      column_order.empty()
          ? source_->create_offer("request", 1, layout, callbacks)
          : source_->create_offer(Ticket::create(source_->get_endpoint(), "request", 1, layout),
                                  callbacks, std::nullopt, column_order),
      release->get_future()};
  handoff.offer.attach(std::move(blocks));
  return handoff;
}

void RdmaFixture::start_load(Handoff& handoff, BlockList destination, const LoadOptions& options,
                             const std::function<void(const LoadResult&)>& on_done,
                             Loader* loader) {
  const auto promise = std::make_shared<std::promise<LoadResult>>();
  handoff.result = promise->get_future();
  LoadOptions load_options = options;
  load_options.timeout = kLongTimeout;
  handoff.load_id = (loader != nullptr ? *loader : *loader_)
                        .start_load(handoff.offer.get_ticket(), std::move(destination),
                                    load_options, [promise, on_done](LoadResult result) {
                                      if (on_done) on_done(result);
                                      promise->set_value(std::move(result));
                                    });
}

RdmaFixture::Handoff RdmaFixture::start_handoff(std::size_t byte_count, std::uint32_t seed,
                                                Loader* loader) {
  Handoff handoff = create_offer(source_pool_->allocate(byte_count).value());
  write_pattern(handoff.offer.get_blocks(), seed);
  start_load(handoff, loader_pool_->reserve(byte_count).value(), {}, nullptr, loader);
  publish_offer(handoff);
  return handoff;
}

void RdmaFixture::publish_offer(Handoff& handoff) {
  Offer offer = std::move(handoff.offer);
  offer.publish(offer.get_ticket().layout.total_bytes);
}

void RdmaFixture::expect_delivery(Handoff& handoff, std::uint32_t seed, std::size_t offset) {
  const LoadResult result = handoff.result.get();
  ASSERT_FALSE(result.fallback_reason) << to_string(*result.fallback_reason) << result.detail;
  EXPECT_TRUE(has_pattern(result.blocks, seed, offset));
  EXPECT_TRUE(handoff.release.get());
}

void RdmaFixture::wait_for_credits(const Handoff& handoff) {
  ASSERT_TRUE(
      wait_until([&] { return loader_->get_progress(handoff.load_id)->published_bytes > 0; }));
  // The source refuses this load after it has handled the loader's earlier messages.
  Handoff refused = create_offer(source_pool_->allocate(1).value());
  refused.offer.cancel();
  start_load(refused, loader_pool_->allocate(1).value());
  EXPECT_EQ(refused.result.get().fallback_reason, FallbackReason::kOfferUnavailable);
}

void RdmaFixture::drop_packets(bool is_dropping) {
  if (mock_) {
    mock_->drops_packets = is_dropping;
    return;
  }
  for (const std::string device : {"fabric0", "fabric1"}) {
    transport::run_command("tc qdisc replace dev " + device + " root netem loss " +
                           (is_dropping ? "100%" : "0%"));
  }
}

PeerTransport RdmaFixture::get_peer() const {
  return list_peer_transports({loader_runtime_.get()}).at(0);
}

std::size_t RdmaFixture::count_bytes(std::span<const MutableBytes> blocks, char value) const {
  std::size_t byte_count = 0;
  const auto count_all = [&] {
    for (const MutableBytes block : blocks) {
      byte_count += std::ranges::count(block, static_cast<std::byte>(value));
    }
  };
  mock_ ? mock_->pause_device_during(count_all) : count_all();
  return byte_count;
}

}  // namespace kvhandoff::rdma
