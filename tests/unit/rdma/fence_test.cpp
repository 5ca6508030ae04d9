// Memory is reused at once after its release, while the device still has packets to deliver.
#include <random>

#include "unit/rdma/rdma_fixture.h"

namespace kvhandoff::rdma {
namespace {

using namespace std::chrono_literals;
using transport::fill_blocks;

/// Several retransmission timeouts of a device. A shorter time can only hide a violation.
constexpr auto kLateByteTime = 500ms;

/// The mutant of the fence: the verbs that destroy an object take effect only after the test.
class DeferredDestruction {
 public:
  static void apply_to(Verbs& verbs) {
    original = verbs;
    verbs.destroy_qp = defer_call<&Verbs::destroy_qp>;
    verbs.destroy_cq = defer_call<&Verbs::destroy_cq>;
    verbs.destroy_comp_channel = defer_call<&Verbs::destroy_comp_channel>;
  }
  static void run_calls() {
    for (const Task& call : std::exchange(calls, {})) call();
  }

 private:
  template <auto Function, typename Object>
  static int defer_call(Object* object) {
    const std::scoped_lock lock(mutex);
    calls.emplace_back([object] { (original.*Function)(object); });
    return 0;
  }

  static inline Verbs original{};
  static inline std::mutex mutex;
  static inline std::vector<Task> calls;
};

/// With the parameter true, the tests run the mutant and expect to see its violation.
class RdmaFence : public RdmaFixture, public testing::WithParamInterface<bool> {
 protected:
  RdmaFence() {
    if (GetParam()) DeferredDestruction::apply_to(verbs_);
  }
  ~RdmaFence() override {
    setup_resume_.set_value();
    stop_nodes();
    DeferredDestruction::run_calls();
  }

  /// Starts a load of 'S' into 'D', whose sends and receives are posted and whose packets are lost.
  Handoff start_blocked_handoff(const std::function<void(const LoadResult&)>& on_done = nullptr) {
    // A setup thread destroys each queue pair a little later, which would hide a missing fence.
    for (Runtime* runtime : {source_runtime_.get(), loader_runtime_.get()}) {
      runtime->get_rdma_context()->post_setup_task([resumed = setup_resumed_] { resumed.wait(); });
    }
    drop_packets(true);
    Handoff handoff = create_offer(*source_pool_->allocate(kMebibyte));
    fill_blocks(handoff.offer.get_blocks(), 'S');
    source_blocks_ = list_blocks(handoff.offer.get_blocks());
    BlockList destination = *loader_pool_->allocate(kMebibyte);
    fill_blocks(destination, 'D');
    destination_blocks_ = list_blocks(destination);
    start_load(handoff, std::move(destination), {}, on_done);
    publish_offer(handoff);
    wait_for_credits(handoff);
    return handoff;
  }

  /// Lets the packets pass. Only the mutant may then write `value` to the destination.
  void expect_no_late_bytes(char value) {
    drop_packets(false);
    const auto has_late_bytes = [&] { return count_bytes(destination_blocks_, value) > 0; };
    if (!GetParam()) std::this_thread::sleep_for(kLateByteTime);
    EXPECT_EQ(GetParam() ? wait_until(has_late_bytes) : has_late_bytes(), GetParam());
  }

  void reuse_source_blocks() {
    for (const MutableBytes block : source_blocks_) std::ranges::fill(block, std::byte{'N'});
  }

  std::promise<void> setup_resume_;
  std::shared_future<void> setup_resumed_ = setup_resume_.get_future();
  std::vector<MutableBytes> source_blocks_;
  std::vector<MutableBytes> destination_blocks_;
};

TEST_P(RdmaFence, CancelledLoadReceivesNothingFromAPausedSource) {
  start_connected_nodes();
  Handoff handoff = start_blocked_handoff();
  const RuntimePause pause(*source_runtime_);
  loader_->cancel_load(handoff.load_id);
  EXPECT_EQ(handoff.result.get().fallback_reason, FallbackReason::kCancelled);
  expect_no_late_bytes('S');
}

TEST_P(RdmaFence, DestroyedLoaderReceivesNothingFromAPausedSource) {
  start_connected_nodes();
  const Handoff handoff = start_blocked_handoff();
  const RuntimePause pause(*source_runtime_);
  loader_.reset();
  expect_no_late_bytes('S');
}

TEST_P(RdmaFence, SourceSendsNothingAfterItsReleaseFromAPausedConsumer) {
  source_options_.consumer_timeout = mock_ ? 2s : 6s;
  start_connected_nodes();
  Handoff handoff = start_blocked_handoff();
  const RuntimePause pause(*loader_runtime_);
  EXPECT_FALSE(handoff.release.get());
  reuse_source_blocks();
  EXPECT_EQ(events_.count_events("release revoked"), 1);
  expect_no_late_bytes('N');
}

TEST_P(RdmaFence, DestroyedSourceSendsNothingToAPausedConsumer) {
  start_connected_nodes();
  Handoff handoff = start_blocked_handoff();
  const RuntimePause pause(*loader_runtime_);
  source_.reset();
  EXPECT_FALSE(handoff.release.get());
  reuse_source_blocks();
  expect_no_late_bytes('N');
}

INSTANTIATE_TEST_SUITE_P(, RdmaFence, testing::Bool(), [](const auto& parameter) {
  return parameter.param ? "MutantViolatesIt" : "Product";
});

/// `ibv_destroy_qp` blocks until `resume_destruction`, as Soft-RoCE's can for seconds.
class SlowFence : public RdmaFence {
 protected:
  SlowFence() {
    destroy_queue_pair = verbs_.destroy_qp;
    blocked_count = 0;
    is_blocking = true;
    verbs_.destroy_qp = [](ibv_qp* queue_pair) {
      ++blocked_count;
      is_blocking.wait(true);
      return destroy_queue_pair(queue_pair);
    };
  }
  ~SlowFence() override { resume_destruction(); }

  static void resume_destruction() {
    is_blocking = false;
    is_blocking.notify_all();
  }

  static void expect_responsive_loop(Runtime& runtime) {
    ASSERT_TRUE(wait_until([] { return blocked_count > 0; }));
    const Signal has_run;
    runtime.post(has_run.make_task());
    EXPECT_TRUE(has_run.wait_for());
  }

  static inline decltype(Verbs::destroy_qp) destroy_queue_pair = nullptr;
  static inline std::atomic<bool> is_blocking = false;
  static inline std::atomic<int> blocked_count = 0;
};

TEST_P(SlowFence, DelaysOnlyTheEndOfTheCancelledLoad) {
  start_connected_nodes();
  Handoff handoff = start_blocked_handoff();
  const RuntimePause pause(*source_runtime_);
  loader_->cancel_load(handoff.load_id);
  expect_responsive_loop(*loader_runtime_);
  EXPECT_EQ(handoff.result.wait_for(kLateByteTime), std::future_status::timeout);
  resume_destruction();
  EXPECT_EQ(handoff.result.get().fallback_reason, FallbackReason::kCancelled);
  expect_no_late_bytes('S');
}

TEST_P(SlowFence, DelaysOnlyTheReleaseOfTheSourcesBlocks) {
  source_options_.consumer_timeout = mock_ ? 2s : 6s;
  start_connected_nodes();
  Handoff handoff = start_blocked_handoff();
  const RuntimePause pause(*loader_runtime_);
  expect_responsive_loop(*source_runtime_);
  EXPECT_EQ(handoff.release.wait_for(kLateByteTime), std::future_status::timeout);
  EXPECT_LE(source_pool_->get_free_block_count() + source_blocks_.size(),
            source_pool_->get_block_count());
  resume_destruction();
  EXPECT_FALSE(handoff.release.get());
  reuse_source_blocks();
  expect_no_late_bytes('N');
}

INSTANTIATE_TEST_SUITE_P(, SlowFence, testing::Values(false));

using RdmaReuse = RdmaFixture;
using MockReuse = MockFixture;

TEST_F(RdmaReuse, LoadsThatEndInMidTransferLeaveTheirBlocksAndOtherLoadsIntact) {
  start_connected_nodes();
  std::mt19937 random(1);
  for (std::uint32_t round = 0; round < 30; ++round) {
    Handoff ended = create_offer(*source_pool_->allocate(4 * kMebibyte));
    fill_blocks(ended.offer.get_blocks(), 'S');
    start_load(ended, *loader_pool_->allocate(4 * kMebibyte), {},
               [](const LoadResult& result) { fill_blocks(result.blocks, 'R'); });
    ASSERT_TRUE(wait_until([&] { return get_peer().transport == Transport::kRdma; }));
    const Ticket ticket = ended.offer.get_ticket();
    const std::uint64_t end_bytes = get_peer().rdma_bytes + random() % (2 * kMebibyte);
    Handoff other = start_handoff(kMebibyte, round);
    publish_offer(ended);
    while (get_peer().rdma_bytes < end_bytes) std::this_thread::yield();
    round % 2 == 0 ? loader_->cancel_load(ended.load_id) : source_->cancel_offer(ticket);
    const LoadResult result = ended.result.get();
    EXPECT_NE(result.fallback_reason, FallbackReason::kChecksumMismatch);
    expect_delivery(other, round);
    ended.release.wait();
    EXPECT_EQ(count_bytes(list_blocks(result.blocks), 'R'), 4 * kMebibyte);
  }
  EXPECT_EQ(source_pool_->get_free_block_count(), source_pool_->get_block_count());
  EXPECT_EQ(get_peer().detail, "");
}

TEST_F(MockReuse, ConsumersAcknowledgementReleasesNothingBeforeTheSendCompletes) {
  start_connected_nodes();
  mock_->drops_acknowledgements = true;
  Handoff handoff = start_handoff(kMebibyte, 1);
  handoff.result.wait();
  EXPECT_EQ(handoff.release.wait_for(kLateByteTime), std::future_status::timeout);
  mock_->drops_acknowledgements = false;
  expect_delivery(handoff, 1);
  EXPECT_EQ(get_peer().transport, Transport::kRdma);
}

TEST_F(MockReuse, SendThatNeverCompletesIsFenced) {
  source_options_.consumer_timeout = 4s;
  start_connected_nodes();
  mock_->drops_acknowledgements = true;
  Handoff handoff = start_handoff(kMebibyte, 1);
  expect_delivery(handoff, 1);
  EXPECT_TRUE(wait_until([&] { return events_.count_events("rdma_failover link_error") == 1; }));
}

}  // namespace
}  // namespace kvhandoff::rdma
