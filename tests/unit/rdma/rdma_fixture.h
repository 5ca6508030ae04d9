// A source and a loader with the RDMA transport. They use the mock, or in the guest of tests/rdma
// its two Soft-RoCE devices. No timeout is so short that a busy machine reaches it.
#pragma once

#include <gmock/gmock.h>

#include "library/rdma/context.h"
#include "unit/rdma/mock_verbs.h"
#include "unit/transport/socket_handoff.h"

namespace kvhandoff::rdma {

using transport::EventRecorder;
using transport::Signal;
using transport::wait_until;

inline constexpr std::size_t kBlockBytes = std::size_t{64} << 10;
inline constexpr std::size_t kMebibyte = std::size_t{1} << 20;
inline constexpr Duration kLongTimeout = std::chrono::minutes(2);

/// Blocks the thread of a runtime while it exists, as SIGSTOP would. The device keeps working.
class RuntimePause {
 public:
  explicit RuntimePause(Runtime& runtime) {
    const Signal paused;
    runtime.post([signal = paused.make_task(), resume = resume_.get_future().share()] {
      signal();
      resume.wait();
    });
    EXPECT_TRUE(paused.wait_for());
  }
  ~RuntimePause() { resume_.set_value(); }

 private:
  std::promise<void> resume_;
};

class RdmaFixture : public testing::Test {
 protected:
  struct Handoff {
    Offer offer;
    /// Whether the offer was delivered.
    std::future<bool> release;
    LoadId load_id = 0;
    std::future<LoadResult> result{};
  };

  RdmaFixture();
  ~RdmaFixture() override;

  /// Starts both nodes with the options below.
  void start_nodes();
  /// Also makes a first transfer, and waits for the link.
  void start_connected_nodes();
  void stop_nodes();

  [[nodiscard]] Handoff create_offer(BlockList blocks, const ColumnOrder& column_order = {});
  /// `on_done` runs on the loader's thread, before the result is set. A null `loader` is `loader_`.
  void start_load(Handoff& handoff, BlockList destination, const LoadOptions& options = {},
                  const std::function<void(const LoadResult&)>& on_done = nullptr,
                  Loader* loader = nullptr);
  /// Starts a load between the two pools, of the pattern `seed`, and publishes all of it.
  [[nodiscard]] Handoff start_handoff(std::size_t byte_count, std::uint32_t seed,
                                      Loader* loader = nullptr);
  /// Publishes all bytes, and destroys the offer's handle.
  static void publish_offer(Handoff& handoff);
  /// Expects that the load has the pattern `seed` from `offset` on, and is released as delivered.
  static void expect_delivery(Handoff& handoff, std::uint32_t seed, std::size_t offset = 0);
  /// Returns when the source has handled the credits for the chunks that it announced first.
  void wait_for_credits(const Handoff& handoff);

  void drop_packets(bool is_dropping);
  [[nodiscard]] PeerTransport get_peer() const;
  /// Counts `value` in `blocks`, which the device may be writing.
  [[nodiscard]] std::size_t count_bytes(std::span<const MutableBytes> blocks, char value) const;

  /// Empty in the guest.
  std::optional<MockFabric> mock_;
  Verbs verbs_{};
  EventRecorder events_;
  EventLoopOptions source_loop_options_;
  EventLoopOptions loader_loop_options_;
  SourceOptions source_options_;
  LoaderOptions loader_options_;
  std::optional<BlockPool> source_pool_;
  std::optional<BlockPool> loader_pool_;
  std::unique_ptr<Runtime> source_runtime_;
  std::unique_ptr<Runtime> loader_runtime_;
  std::optional<Source> source_;
  std::optional<Loader> loader_;
};

/// For the faults and limits that only the mock has.
class MockFixture : public RdmaFixture {
 protected:
  void SetUp() override {
    if (!mock_) GTEST_SKIP() << "it needs the mock";
  }
};

[[nodiscard]] std::vector<MutableBytes> list_blocks(const BlockList& blocks);
void write_pattern(const BlockList& blocks, std::uint32_t seed);

}  // namespace kvhandoff::rdma
