// A source and a loader on real sockets, whose consumer can be paused.
#pragma once

#include <algorithm>
#include <mutex>

#include "kvhandoff/loader.h"
#include "kvhandoff/source.h"
#include "unit/transport/private_network.h"
#include "unit/transport/single_cpu.h"
#include "unit/transport/stream_test_support.h"

namespace kvhandoff::transport {

inline constexpr BlockLayout kHandoffLayout{.block_bytes = 64 << 10, .total_bytes = 1 << 20};
/// A running consumer may be silent for 200 ms, and a pause of the source adds up to as much.
inline constexpr auto kConsumerTimeout = std::chrono::milliseconds(800);

/// Collects events from any thread, each as "name reason".
class EventRecorder {
 public:
  [[nodiscard]] EventSink create_sink() {
    return [this](const Event& event) {
      const std::lock_guard lock(mutex_);
      events_.push_back(std::string(event.name) + " " + std::string(event.reason));
    };
  }
  [[nodiscard]] std::ptrdiff_t count_events(const std::string& event) const {
    const std::lock_guard lock(mutex_);
    return std::ranges::count(events_, event);
  }

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> events_;
};

inline void fill_blocks(const BlockList& blocks, char value) {
  for (std::size_t index = 0; index < blocks.get_layout().get_block_count(); ++index) {
    std::ranges::fill(blocks.get_block(index), static_cast<std::byte>(value));
  }
}

class SocketHandoff {
 public:
  explicit SocketHandoff(SourceOptions options = {}, const EventLoopOptions& loop_options = {})
      : source_runtime_(start_event_loop(pin_to_test_cpu(loop_options))),
        loader_runtime_(start_event_loop(pin_to_test_cpu(loop_options))) {
    options.domain = {"host", "pod"};
    options.secret = kSecret;
    options.consumer_timeout = kConsumerTimeout;
    options.progress_timeout = kTestTimeout;
    options.on_event = events.create_sink();
    source.emplace(*source_runtime_, options);
    loader_.emplace(*loader_runtime_, LoaderOptions{.secret = kSecret,
                                                    .silence_timeout = kTestTimeout,
                                                    .stall_timeout = kTestTimeout});
  }
  ~SocketHandoff() { resume_consumer(); }

  /// Offers `blocks` and lets the consumer claim them, but publishes nothing.
  void start_load(BlockList blocks) {
    release_ = {};
    offer_ = source->create_offer(
        "request", 1, blocks.get_layout(),
        {.on_released = [signal = release_.make_task()](bool /*delivered*/) { signal(); }});
    offer_->attach(std::move(blocks));
    const auto promise = std::make_shared<std::promise<std::optional<FallbackReason>>>();
    load_result_ = promise->get_future();
    std::ranges::fill(destination, std::byte{'-'});
    loader_->start_load(
        offer_->get_ticket(), BlockList(destination, kHandoffLayout.block_bytes), {},
        [promise](const LoadResult& result) { promise->set_value(result.fallback_reason); });
    wait_for_round_trip();
  }

  void publish_offer() {
    offer_->publish(kHandoffLayout.total_bytes);
    offer_.reset();
  }

  /// Returns whether `blocks` were loaded and released.
  bool transfer_blocks(BlockList blocks) {
    start_load(std::move(blocks));
    publish_offer();
    return !wait_for_load() && wait_for_release();
  }

  /// Leaves the whole of `blocks` unread in the sockets.
  void send_to_paused_consumer(BlockList blocks) {
    start_load(std::move(blocks));
    const Signal paused;
    resume_.emplace();
    loader_runtime_->post([signal = paused.make_task(), resume = resume_->get_future().share()] {
      signal();
      resume.wait();
    });
    ASSERT_TRUE(paused.wait_for());
    publish_offer();
  }

  void resume_consumer() {
    if (resume_) std::exchange(resume_, std::nullopt)->set_value();
  }
  [[nodiscard]] std::optional<FallbackReason> wait_for_load() { return load_result_.get(); }
  [[nodiscard]] bool wait_for_release(Duration timeout = std::chrono::seconds(3)) const {
    return wait_for_running_time(release_, timeout);
  }
  [[nodiscard]] std::size_t count_received_bytes(char value) const {
    return std::ranges::count(destination, static_cast<std::byte>(value));
  }

  EventRecorder events;
  std::vector<std::byte> destination{kHandoffLayout.total_bytes};

 private:
  static constexpr const char* kSecret = "the secret of this test";

  /// Loads an unknown offer. The source answers after it has handled the loader's earlier messages.
  void wait_for_round_trip() {
    Ticket ticket = offer_->get_ticket();
    ticket.stripes.front().capability = {};
    const Signal refused;
    loader_->start_load(ticket, BlockList(destination, kHandoffLayout.block_bytes), {},
                        [signal = refused.make_task()](const LoadResult& /*result*/) { signal(); });
    EXPECT_TRUE(refused.wait_for());
  }

  std::unique_ptr<Runtime> source_runtime_;
  std::unique_ptr<Runtime> loader_runtime_;

 public:
  std::optional<Source> source;

 private:
  std::optional<Loader> loader_;
  std::optional<Offer> offer_;
  Signal release_;
  std::future<std::optional<FallbackReason>> load_result_;
  std::optional<std::promise<void>> resume_;
};

/// Returns whether the source gave up its connection.
inline bool wait_for_disconnect(const SocketHandoff& handoff) {
  const std::string command =
      "ss -Htn state established sport = :" + std::to_string(handoff.source->get_address().port);
  return wait_until([&] { return run_command(command).empty(); });
}

}  // namespace kvhandoff::transport
