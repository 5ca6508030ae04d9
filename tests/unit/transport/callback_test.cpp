// Callbacks that throw, or that call another node.
#include <atomic>
#include <stdexcept>

#include "kvhandoff/fleet_watcher.h"
#include "kvhandoff/tracker.h"
#include "unit/transport/socket_handoff.h"

namespace kvhandoff::transport {
namespace {

using namespace std::chrono_literals;

void throw_from_sink(const Event& /*event*/) {
  throw std::runtime_error("from on_event");
}

class CallbackTest : public testing::Test {
 protected:
  /// Returns a task that counts its calls in `call_count`, and then throws.
  static auto create_throwing_callback(std::atomic<int>& call_count) {
    return [&call_count](const auto&... /*arguments*/) {
      ++call_count;
      throw std::runtime_error("from a callback");
    };
  }
  std::ptrdiff_t count_failed_tasks() {
    runtime_->run_and_wait([] {});
    return loop_events_.count_events("task_failed ");
  }

  std::vector<std::byte> memory_{kHandoffLayout.total_bytes};
  std::vector<std::byte> destination_{kHandoffLayout.total_bytes};
  std::atomic<int> done_count_ = 0;
  std::atomic<int> release_count_ = 0;
  EventRecorder loop_events_;
  std::unique_ptr<Runtime> runtime_ = start_event_loop({.on_event = loop_events_.create_sink()});
};

TEST_F(CallbackTest, ThrowingEventSinksLoseNoCompletion) {
  Source source(*runtime_, {.domain = {"host", "pod"}, .on_event = throw_from_sink});
  Loader loader(*runtime_, {.on_event = throw_from_sink});
  {
    Offer offer = source.create_offer("request", 1, kHandoffLayout,
                                      {.on_released = [this](bool) { ++release_count_; }});
    offer.attach({memory_, kHandoffLayout.block_bytes});
    offer.publish(kHandoffLayout.total_bytes);
    loader.start_load(offer.get_ticket(), {destination_, kHandoffLayout.block_bytes}, {},
                      [this](const LoadResult& /*result*/) { ++done_count_; });
  }
  EXPECT_TRUE(wait_until([this] { return done_count_ == 1 && release_count_ == 1; }));
  EXPECT_GE(count_failed_tasks(), 4);
}

TEST_F(CallbackTest, ThrowingCallbacksRunOnceWhenTheirNodesAreDestroyed) {
  {
    Source source(*runtime_, {.domain = {"host", "pod"}, .progress_timeout = 1h});
    std::vector<Offer> unpublished_offers;
    Loader loader(*runtime_, {.failure_scope = FailureScope::kConnection});
    for (int index = 0; index < 2; ++index) {
      Offer offer = source.create_offer("request", 1, kHandoffLayout,
                                        {.on_released = create_throwing_callback(release_count_)});
      offer.attach({memory_, kHandoffLayout.block_bytes});
      offer.publish(kHandoffLayout.total_bytes);
      unpublished_offers.push_back(source.create_offer("request", 1, kHandoffLayout));
      loader.start_load(unpublished_offers.back().get_ticket(),
                        {destination_, kHandoffLayout.block_bytes}, {},
                        create_throwing_callback(done_count_));
    }
  }
  EXPECT_EQ(done_count_, 2);
  EXPECT_EQ(release_count_, 2);
  EXPECT_EQ(count_failed_tasks(), 4);
}

TEST_F(CallbackTest, ThrowingSinksAndSubscribersLoseNoVerdict) {
  const Tracker tracker(*runtime_, {.on_event = throw_from_sink});
  FleetWatcher watcher(*runtime_,
                       {.trackers = {tracker.get_address()}, .on_event = throw_from_sink});
  std::atomic<int> failure_count = 0;
  std::atomic<Verdict> verdict = Verdict::kUnknown;
  const auto failing = watcher.subscribe({.on_pod = create_throwing_callback(failure_count)});
  const auto later =
      watcher.subscribe({.on_pod = [&](const PodStatus& status) { verdict = status.verdict; }});
  {
    const Source source(*runtime_,
                        {.domain = {"host", "pod"}, .trackers = {tracker.get_address()}});
    ASSERT_TRUE(wait_until([&] { return verdict == Verdict::kHealthy; }));
  }
  EXPECT_TRUE(wait_until([&] { return verdict == Verdict::kDead; }));
  EXPECT_GE(failure_count, 2);
}

TEST_F(CallbackTest, SubscriberMayCallALoaderOnAnotherRuntime) {
  const Tracker tracker(*runtime_, {});
  FleetWatcher watcher(*runtime_, {.trackers = {tracker.get_address()}});
  const auto loader_runtime = start_event_loop();
  Loader loader(*loader_runtime, {.fleet_watcher = &watcher});
  const auto subscription = watcher.subscribe({.on_pod = [&](const PodStatus& status) {
    if (status.verdict != Verdict::kHealthy) return;
    std::ignore = loader.check_domain(status.domain);
    loader.report_failure(status.domain, status.ranks[0].data_address, FallbackReason::kSilent);
    ++done_count_;
  }});
  const Source source(*runtime_, {.domain = {"host", "pod"}, .trackers = {tracker.get_address()}});
  EXPECT_TRUE(wait_until([this] { return done_count_ > 0; }));
}

}  // namespace
}  // namespace kvhandoff::transport
