// When the memory of an offer is released, with the real kernel's references to its pages.
#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "library/transfer/shared_memory.h"
#include "os/file_descriptor.h"
#include "unit/transport/private_network.h"
#include "unit/transport/socket_handoff.h"

namespace kvhandoff::transport {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kTotalBytes = kHandoffLayout.total_bytes;
const SourceOptions kRemoteSource{.listen_address = {.host = kRemoteHost}};

class MemoryRelease : public testing::Test {
 protected:
  BlockList wrap_memory(char value) {
    BlockList blocks(memory_, kHandoffLayout.block_bytes);
    fill_blocks(blocks, value);
    return blocks;
  }

  /// Gives the memory to another request, and only then lets the consumer read its socket.
  void expect_safe_reuse(SocketHandoff& handoff) {
    std::ranges::fill(memory_, std::byte{'N'});
    handoff.resume_consumer();
    EXPECT_NE(handoff.wait_for_load(), FallbackReason::kChecksumMismatch);
    EXPECT_EQ(handoff.count_received_bytes('N'), 0);
  }

  std::vector<std::byte> memory_{kTotalBytes};
  BlockPoolOptions pool_options_{.block_bytes = kHandoffLayout.block_bytes,
                                 .capacity_bytes = kTotalBytes,
                                 .prefault_bytes = kTotalBytes};
};

TEST_F(MemoryRelease, CallerMemoryIsRevokedFromAPausedLocalConsumer) {
  SocketHandoff handoff;
  ASSERT_TRUE(handoff.transfer_blocks(wrap_memory('A')));
  handoff.send_to_paused_consumer(wrap_memory('B'));
  ASSERT_TRUE(handoff.wait_for_release());
  EXPECT_EQ(handoff.events.count_events("release revoked"), 1);
  expect_safe_reuse(handoff);
}

TEST_F(MemoryRelease, PayloadOfSendThreadsIsRevokedFromAPausedConsumer) {
  const auto run_handoffs = [this](const SourceOptions& options, int warm_up_count) {
    SocketHandoff handoff(options, {.send_thread_count = 2});
    while (warm_up_count-- > 0) ASSERT_TRUE(handoff.transfer_blocks(wrap_memory('A')));
    handoff.send_to_paused_consumer(wrap_memory('B'));
    ASSERT_TRUE(handoff.wait_for_release());
    EXPECT_EQ(handoff.events.count_events("release revoked"), 1);
    expect_safe_reuse(handoff);
  };
  run_handoffs({}, 1);
  run_in_private_network([&] { run_handoffs(kRemoteSource, 0); });
}

TEST_F(MemoryRelease, CallerMemoryIsCopiedUntilTheConsumerPermitsRevocation) {
  SocketHandoff handoff;
  handoff.send_to_paused_consumer(wrap_memory('A'));
  ASSERT_TRUE(handoff.wait_for_release());
  EXPECT_EQ(handoff.events.count_events("release copied"), 1);
  expect_safe_reuse(handoff);
}

TEST_F(MemoryRelease, SharedMemoryIsCopiedBecauseAKilledSourceCouldNotRevokeIt) {
  // Only the last page of the last block is shared.
  const auto page_bytes = static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
  const auto map_memory = [](void* address, std::size_t byte_count, int flags) {
    return static_cast<std::byte*>(
        ::mmap(address, byte_count, PROT_READ | PROT_WRITE, MAP_ANONYMOUS | flags, -1, 0));
  };
  const MutableBytes memory(map_memory(nullptr, kTotalBytes, MAP_PRIVATE), kTotalBytes);
  map_memory(memory.last(page_bytes).data(), page_bytes, MAP_SHARED | MAP_FIXED);
  const std::array<ConstBytes, 2> ranges{memory.first(kTotalBytes - page_bytes), memory};
  for (const auto lookup : {transfer::MappingLookup::kQuery, transfer::MappingLookup::kList}) {
    EXPECT_TRUE(transfer::is_process_private(std::span(ranges).first(1), lookup));
    EXPECT_FALSE(transfer::is_process_private(ranges, lookup));
  }
  {
    SocketHandoff handoff;
    ASSERT_TRUE(handoff.transfer_blocks(wrap_memory('A')));
    handoff.send_to_paused_consumer({memory, kHandoffLayout.block_bytes});
    ASSERT_TRUE(handoff.wait_for_release());
    EXPECT_EQ(handoff.events.count_events("release copied"), 1);
    EXPECT_EQ(handoff.events.count_events("fast_path_degraded shared_mapping"), 1);
  }
  ::munmap(memory.data(), memory.size());
}

TEST_F(MemoryRelease, DestroyedSourceRevokesItsMemory) {
  SocketHandoff handoff;
  ASSERT_TRUE(handoff.transfer_blocks(wrap_memory('A')));
  handoff.send_to_paused_consumer(wrap_memory('B'));
  handoff.source.reset();
  ASSERT_TRUE(handoff.wait_for_release(0s));
  expect_safe_reuse(handoff);
}

TEST_F(MemoryRelease, CallerMemoryIsRevokedFromAPausedConsumerInAnotherNetwork) {
  run_in_private_network([this] {
    SocketHandoff handoff(kRemoteSource);
    handoff.send_to_paused_consumer(wrap_memory('A'));
    ASSERT_TRUE(handoff.wait_for_release());
    EXPECT_EQ(handoff.events.count_events("release revoked"), 1);
    expect_safe_reuse(handoff);
  });
}

TEST_F(MemoryRelease, RevocationWaitsForPacketsInTheQueueOfADevice) {
  run_in_private_network([this] {
    SocketHandoff handoff(kRemoteSource);
    handoff.start_load(wrap_memory('A'));
    run_command("tc qdisc add dev lo root tbf rate 8kbit burst 70k limit 4m");
    handoff.publish_offer();
    ASSERT_TRUE(wait_for_disconnect(handoff));
    EXPECT_FALSE(handoff.wait_for_release(kConsumerTimeout));
    run_command("tc qdisc delete dev lo root");
    EXPECT_TRUE(handoff.wait_for_release());
    EXPECT_EQ(handoff.events.count_events("release revoked"), 1);
  });
}

TEST(KnownIssue, MemoryBehindAThrottledDeviceIsReleasedAfterTheConsumerTimeout) {
  run_in_private_network([] {
    std::vector<std::byte> memory(kTotalBytes);
    SocketHandoff handoff(kRemoteSource);
    handoff.start_load({memory, kHandoffLayout.block_bytes});
    run_command("tc qdisc add dev lo root tbf rate 8kbit burst 70k limit 4m");
    handoff.publish_offer();
    ASSERT_TRUE(wait_for_disconnect(handoff));
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(handoff.wait_for_release(1s)), "wait_for_release");
    run_command("tc qdisc delete dev lo root");
    EXPECT_TRUE(handoff.wait_for_release());
  });
}

TEST_F(MemoryRelease, RouteOnWhichTheKernelCopiesIsReportedAndAvoided) {
  run_in_private_network([this] {
    EventRecorder loop_events;
    SocketHandoff handoff(kRemoteSource, {.on_event = loop_events.create_sink()});
    ASSERT_TRUE(handoff.transfer_blocks(wrap_memory('A')));
    EXPECT_EQ(handoff.count_received_bytes('A'), kTotalBytes);
    EXPECT_EQ(loop_events.count_events("fast_path_degraded kernel_copied"), 1);
    handoff.send_to_paused_consumer(wrap_memory('B'));
    ASSERT_TRUE(handoff.wait_for_release());
    EXPECT_EQ(handoff.events.count_events("release copied"), 1);
  });
}

TEST_F(MemoryRelease, DefaultPoolKeepsThePagesThatADeviceHasPinned) {
  BlockPool pool(pool_options_);
  SocketHandoff handoff;
  ASSERT_TRUE(handoff.transfer_blocks(*pool.allocate(kTotalBytes)));
  // Like a device, a pipe references the pages themselves and not their addresses.
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(::pipe(pipe_ends.data()), 0);
  const os::FileDescriptor read_end(pipe_ends[0]);
  const os::FileDescriptor write_end(pipe_ends[1]);
  const iovec pinned_byte{pool.allocate(kTotalBytes)->get_block(0).data(), 1};
  ASSERT_EQ(::vmsplice(write_end.get(), &pinned_byte, 1, 0), 1);

  handoff.send_to_paused_consumer(*pool.allocate(kTotalBytes));
  ASSERT_TRUE(handoff.wait_for_release());
  fill_blocks(*pool.allocate(kTotalBytes), 'N');
  char pinned_value = 0;
  ASSERT_EQ(::read(read_end.get(), &pinned_value, 1), 1);
  EXPECT_EQ(pinned_value, 'N');
  expect_safe_reuse(handoff);
}

TEST_F(MemoryRelease, LockedPagesOfAnUnpinnedPoolAreDetached) {
  pool_options_.is_unpinned = true;
  BlockPool pool(pool_options_);
  // The sanitizers turn the mlock function into a no-op.
  if (::syscall(SYS_mlock, pool.allocate(1)->get_block(0).data(), kTotalBytes) != 0) {
    GTEST_SKIP() << "RLIMIT_MEMLOCK is too low";
  }
  SocketHandoff handoff;
  handoff.send_to_paused_consumer(*pool.allocate(kTotalBytes));
  ASSERT_TRUE(handoff.wait_for_release());
  EXPECT_EQ(handoff.events.count_events("release detached"), 1);
  fill_blocks(*pool.allocate(kTotalBytes), 'N');
  expect_safe_reuse(handoff);
}

TEST_F(MemoryRelease, ResetByAFirewallExposesNoReusedMemory) {
  run_in_private_network([this] {
    SocketHandoff handoff;
    ASSERT_TRUE(handoff.transfer_blocks(wrap_memory('A')));
    handoff.send_to_paused_consumer(wrap_memory('B'));
    const std::string port = std::to_string(handoff.source->get_address().port);
    ASSERT_TRUE(wait_until([&] {
      return run_command("ss -Htn dport = :" + port + " | awk '$1 != \"ESTAB\" || $2 < 10000'")
          .empty();
    }));
    run_command("nft 'add rule inet test input tcp sport " + port + " reject with tcp reset'");
    ASSERT_TRUE(handoff.wait_for_release());
    run_command("nft flush chain inet test input");
    expect_safe_reuse(handoff);
  });
}

TEST_F(MemoryRelease, SharedMappingIsCopied) {
  void* const mapping =
      ::mmap(nullptr, kTotalBytes, PROT_READ | PROT_WRITE, MAP_ANONYMOUS | MAP_SHARED, -1, 0);
  {
    SocketHandoff handoff;
    ASSERT_TRUE(handoff.transfer_blocks(wrap_memory('A')));
    handoff.send_to_paused_consumer(
        {MutableBytes(static_cast<std::byte*>(mapping), kTotalBytes), kHandoffLayout.block_bytes});
    EXPECT_TRUE(handoff.wait_for_release());
    EXPECT_EQ(handoff.events.count_events("release copied"), 1);
  }
  ::munmap(mapping, kTotalBytes);
}

}  // namespace
}  // namespace kvhandoff::transport
