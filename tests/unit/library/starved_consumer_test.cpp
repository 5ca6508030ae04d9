// Loads of a consumer whose thread does not run for longer than the stall timeout.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

/// The first fits into the socket's buffer, but not into the reads of one turn.
constexpr BlockLayout kBufferedLayout{kBlockBytes, 60 * kBlockBytes};
constexpr BlockLayout kLargeLayout{kBlockBytes, 500 * kBlockBytes};

class StarvedConsumer : public Testbed {
 protected:
  void start_load(const BlockLayout& layout) {
    rank_.report_progress_for(1min);
    offer_ = &rank_.create_offer(layout);
    consumer_.loader->start_load(offer_->ticket,
                                 consumer_.pool.allocate(layout.total_bytes).value(), {},
                                 [this](LoadResult result) { result_ = std::move(result); });
    world_.run_for(10ms);
  }

  /// Pauses the consumer for 3 s, and publishes `byte_count` bytes after `delay` of that.
  void publish_during_pause(std::size_t byte_count, Duration delay) {
    consumer_.process.pause();
    world_.run_for(delay);
    offer_->offer->publish(byte_count);
    world_.run_for(3s - delay);
    consumer_.process.resume();
    world_.run_for(5ms);
  }

  Rank& rank_ = start_rank();
  Consumer& consumer_ = start_consumer();
  TestOffer* offer_ = nullptr;
  std::optional<LoadResult> result_;
};

TEST_F(StarvedConsumer, CompletesALoadWhoseBytesArrivedInTime) {
  // With the first delay the socket is ready before the timer, and with the second after it.
  for (const Duration delay : {0ms, 100ms}) {
    start_load(kBufferedLayout);
    publish_during_pause(kBufferedLayout.total_bytes, delay);
    ASSERT_EQ(result_.value().fallback_reason, std::nullopt);
    EXPECT_TRUE(copy_bytes(result_->blocks) == offer_->content);
    result_.reset();
  }
  for (const LoggedEvent& logged : events_.find_events("transfer_end")) {
    EXPECT_LT(logged.event.longest_stall.value(), 200ms);
  }
}

TEST_F(StarvedConsumer, AbandonsALoadWhoseBytesArrivedLate) {
  start_load(kLayout);
  publish_during_pause(kLayout.total_bytes, 2s);
  EXPECT_EQ(result_.value().fallback_reason, FallbackReason::kConsumerStalled);
}

TEST_F(StarvedConsumer, OldBytesDoNotRestartTheStallTimeout) {
  start_load(kLayout);
  consumer_.process.pause();
  offer_->offer->publish(kBlockBytes);
  world_.run_for(1s);
  consumer_.process.resume();
  world_.run_for(750ms);
  EXPECT_EQ(result_.value().fallback_reason, FallbackReason::kConsumerStalled);
}

TEST_F(StarvedConsumer, ReportsAnAbandonAsItsOwnFault) {
  start_load(kLargeLayout);
  publish_during_pause(kLargeLayout.total_bytes, 0ms);
  EXPECT_EQ(result_.value().fallback_reason, FallbackReason::kConsumerStalled);
  EXPECT_THAT(result_->detail, testing::StartsWith("the consumer did not run for 30"));
  EXPECT_EQ(events_.count_events("suspect"), 0);
}

TEST_F(StarvedConsumer, StallWithoutAPauseIsNotTheConsumersFault) {
  start_load(kLayout);
  offer_->offer->publish(kBlockBytes);
  world_.run_for(2s);
  EXPECT_EQ(result_.value().fallback_reason, FallbackReason::kStalled);
}

TEST_F(StarvedConsumer, CompleteReadDoesNotStallWhileItsOutcomeWaits) {
  Process& receive_thread = world_.start_process("receive thread");
  Consumer& consumer = start_consumer({.receive_runtimes = {&receive_thread}});
  TestOffer& offer = rank_.create_offer();
  const TestLoad& load = consumer.start_load(offer.ticket);
  world_.run_for(10ms);
  consumer.process.pause();
  offer.offer->publish(kLayout.total_bytes);
  world_.run_for(3s);
  consumer.process.resume();
  wait_for_load(load);
  ASSERT_TRUE(load.has_succeeded());
  EXPECT_LT(events_.find_events("transfer_end").at(0).event.longest_stall.value(), 200ms);
}

}  // namespace
}  // namespace kvhandoff::simulation
