// What the UCX transport exposes to the network, and what it changes in its process.
#include <gmock/gmock.h>

#include <cstdlib>

#include "unit/transport/private_network.h"
#include "unit/transport/socket_handoff.h"

namespace kvhandoff::transport {
namespace {

const EventLoopOptions kUcxLoop{.transport = Transport::kUcx};

TEST(Ucx, OpensNoPortButTheSourcesWhateverTheEnvironmentSelects) {
  ::setenv("UCX_TLS", "tcp", 1);
  run_in_private_network([] {
    std::vector<std::byte> memory(kHandoffLayout.total_bytes);
    SocketHandoff handoff({}, kUcxLoop);
    ASSERT_TRUE(handoff.transfer_blocks({memory, kHandoffLayout.block_bytes}));
    EXPECT_EQ(run_command("ss -Hltun | awk '{print $5}'"),
              handoff.source->get_address().to_string() + "\n");
  });
  ::unsetenv("UCX_TLS");
}

TEST(Ucx, SourceRefusesAnAddressOtherThanLoopback) {
  run_in_private_network([] {
    EXPECT_THAT(
        [] { const SocketHandoff handoff({.listen_address = {.host = kRemoteHost}}, kUcxLoop); },
        testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr("transport ucx")));
  });
}

TEST(Ucx, PooledBlocksAreReleasedDespiteAPausedConsumer) {
  BlockPool pool(
      {.block_bytes = kHandoffLayout.block_bytes, .capacity_bytes = kHandoffLayout.total_bytes});
  SocketHandoff handoff({}, kUcxLoop);
  ASSERT_TRUE(handoff.transfer_blocks(*pool.allocate(kHandoffLayout.total_bytes)));
  handoff.send_to_paused_consumer(*pool.allocate(kHandoffLayout.total_bytes));
  ASSERT_TRUE(handoff.wait_for_release());
  EXPECT_EQ(handoff.events.count_events("release copied"), 1);
  fill_blocks(*pool.allocate(kHandoffLayout.total_bytes), 'N');
  handoff.resume_consumer();
  EXPECT_NE(handoff.wait_for_load(), FallbackReason::kChecksumMismatch);
  EXPECT_EQ(handoff.count_received_bytes('N'), 0);
}

}  // namespace
}  // namespace kvhandoff::transport
