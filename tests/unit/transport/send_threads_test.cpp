// Payload that further threads write, on real sockets.
#include <latch>

#include "kvhandoff/loader.h"
#include "kvhandoff/source.h"
#include "unit/transport/stream_test_support.h"

namespace kvhandoff::transport {
namespace {

constexpr std::size_t kOfferCount = 12;
constexpr BlockLayout kOfferLayout{.block_bytes = 8 << 10, .total_bytes = 3 << 20};

/// One source with send threads, and a loader with several connections.
class SendThreadsTest : public testing::Test {
 protected:
  /// Each offer's memory is overwritten at its release. Every `cancel_interval`-th offer is
  /// cancelled while it is sent. Returns the number of loads that succeeded.
  std::size_t run_loads(std::size_t cancel_interval) {
    std::vector<std::vector<std::byte>> sources;
    std::vector destinations(kOfferCount, std::vector<std::byte>(kOfferLayout.total_bytes));
    std::vector<std::optional<FallbackReason>> failures(kOfferCount);
    std::latch pending_callbacks(2 * kOfferCount);
    std::vector<Offer> offers;
    for (std::size_t index = 0; index < kOfferCount; ++index) {
      const MutableBytes memory =
          sources.emplace_back(make_pattern(kOfferLayout.total_bytes, index));
      const auto reuse_memory = [memory, &pending_callbacks](bool /*delivered*/) {
        std::ranges::fill(memory, std::byte{0});
        pending_callbacks.count_down();
      };
      Offer& offer = offers.emplace_back(
          source_.create_offer("request", 1, kOfferLayout, {.on_released = reuse_memory}));
      offer.attach({memory, kOfferLayout.block_bytes});
      loader_.start_load(offer.get_ticket(), {destinations[index], kOfferLayout.block_bytes}, {},
                         [&, index](const LoadResult& result) {
                           failures[index] = result.fallback_reason;
                           pending_callbacks.count_down();
                         });
    }
    for (std::size_t index = 0; index < kOfferCount; ++index) {
      offers[index].publish(kOfferLayout.total_bytes);
      if ((index + 1) % cancel_interval == 0) offers[index].cancel();
    }
    offers.clear();
    pending_callbacks.wait();
    for (std::size_t index = 0; index < kOfferCount; ++index) {
      EXPECT_EQ(failures[index].value_or(FallbackReason::kOfferUnavailable),
                FallbackReason::kOfferUnavailable);
      EXPECT_TRUE(failures[index] ||
                  destinations[index] == make_pattern(kOfferLayout.total_bytes, index));
    }
    return std::ranges::count(failures, std::optional<FallbackReason>());
  }

  std::unique_ptr<Runtime> source_runtime_ = start_event_loop({.send_thread_count = 2});
  std::array<std::unique_ptr<Runtime>, 3> runtimes_{start_event_loop(), start_event_loop(),
                                                    start_event_loop()};
  Source source_{*source_runtime_,
                 {.domain = {"host", "pod"},
                  .progress_timeout = kTestTimeout,
                  .claim_timeout = kTestTimeout,
                  .consumer_timeout = kTestTimeout}};
  Loader loader_{*runtimes_[0],
                 {.silence_timeout = kTestTimeout,
                  .stall_timeout = kTestTimeout,
                  .receive_runtimes = {runtimes_[0].get(), runtimes_[1].get(), runtimes_[2].get()},
                  .connections_per_source = 3}};
};

TEST_F(SendThreadsTest, ConnectionsDeliverEveryByte) {
  for (int round = 0; round < 2; ++round) EXPECT_EQ(run_loads(SIZE_MAX), kOfferCount);
}

TEST_F(SendThreadsTest, CancelledOffersAreReleasedOnlyAfterTheirWrites) {
  for (int round = 0; round < 2; ++round) EXPECT_GE(run_loads(2), kOfferCount / 2);
}

TEST(ThreadedSend, DestroyedStreamEndsItsWrite) {
  const auto runtime = start_event_loop({.send_thread_count = 1});
  for (int round = 0; round < 50; ++round) {
    std::unique_ptr<Listener> listener;
    const Signal done;
    const auto start_write = [&](std::unique_ptr<Stream> stream) {
      std::vector<std::byte> payload(1 << 20, std::byte{'A'});
      const ConstBytes buffer = payload;
      EXPECT_TRUE(stream->start_write({&buffer, 1}, WriteMode::kCopyPayload,
                                      [](IoResult) { ADD_FAILURE() << "on_done ran"; }));
      std::this_thread::sleep_for(std::chrono::microseconds(round * (round % 2) * 4));
      stream.reset();
      std::ranges::fill(payload, std::byte{'N'});
      done.make_task()();
    };
    runtime->run_and_wait([&] { listener = runtime->listen({}, Traffic::kData, start_write); });
    BlockingStream client(*runtime, listener->get_address());
    ASSERT_TRUE(done.wait_for());
    std::vector<std::byte> received(1 << 20);
    client.read(received);
    EXPECT_EQ(std::ranges::count(received, std::byte{'N'}), 0);
    runtime->run_and_wait([&] { listener.reset(); });
  }
}

}  // namespace
}  // namespace kvhandoff::transport
