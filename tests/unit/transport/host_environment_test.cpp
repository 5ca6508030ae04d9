// The event loop inside an engine's process: its host's settings, affinity, forks and exceptions.
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "kvhandoff/paged_cache.h"
#include "unit/transport/private_network.h"
#include "unit/transport/socket_handoff.h"

namespace kvhandoff::transport {
namespace {

using testing::HasSubstr;
using testing::Not;

cpu_set_t get_thread_cpu_set() {
  cpu_set_t cpu_set{};
  ::sched_getaffinity(0, sizeof(cpu_set), &cpu_set);
  return cpu_set;
}

int count_loop_cpus(const EventLoopOptions& options) {
  cpu_set_t cpu_set{};
  start_event_loop(options)->run_and_wait([&] { cpu_set = get_thread_cpu_set(); });
  return CPU_COUNT(&cpu_set);
}

/// Makes `system_call` fail in the calling thread and in the threads that it starts.
void refuse_system_call(unsigned system_call) {
  std::array<sock_filter, 4> instructions{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, system_call, 0, 1),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  ASSERT_EQ(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

TEST(HostEnvironment, SourceChangesFromRenoToTheHostsBbrAfterLossOrQueueingExceptOnLoopback) {
  run_in_private_network([] {
    const std::string algorithm = run_command(
        "cd /proc/sys/net/ipv4; (echo bbr > tcp_congestion_control) 2> /dev/null; "
        "tr -d '\\n' < tcp_congestion_control");
    if (algorithm != "bbr") GTEST_SKIP() << "the kernel does not allow BBR";
    SocketHandoff remote_handoff({.listen_address = {.host = kRemoteHost}});
    SocketHandoff local_handoff;
    std::vector<std::byte> memory(kHandoffLayout.total_bytes);
    const auto has_only = [](const char* name, const char* other_name) {
      return AllOf(HasSubstr(name), Not(HasSubstr(other_name)));
    };
    ASSERT_TRUE(remote_handoff.transfer_blocks({memory, kHandoffLayout.block_bytes}));
    EXPECT_THAT(run_command("ss -Htni src 192.0.2.1"), has_only("reno", "bbr"));

    run_command("ip link set lo mtu 1500 gso_max_segs 1");
    // Some packets early in each transfer, so that no retransmission waits for a timeout.
    for (const std::string host : {kRemoteHost, "127.0.0.1"}) {
      drop_packets("ip saddr " + host + " meta length gt 1000 numgen inc mod 100000 50-59");
    }
    ASSERT_TRUE(remote_handoff.transfer_blocks({memory, kHandoffLayout.block_bytes}));
    ASSERT_TRUE(local_handoff.transfer_blocks({memory, kHandoffLayout.block_bytes}));
    EXPECT_THAT(run_command("ss -Htni dst 192.0.2.0/24"), has_only("bbr", "reno"));
    EXPECT_THAT(run_command("ss -Htni dst 127.0.0.1"), has_only("reno", "bbr"));

    run_command(
        "nft flush chain inet test input && tc qdisc add dev lo root tbf rate 16mbit burst 4k "
        "limit 4m");
    SocketHandoff queued_handoff({.listen_address = {.host = kRemoteHost}});
    queued_handoff.start_load({memory, kHandoffLayout.block_bytes});
    queued_handoff.publish_offer();
    // The send buffer of this socket keeps about 100 ms of datagrams in the queue.
    run_command(
        "nft add rule inet test input udp dport 9 drop && bash -c 'dd if=/dev/zero bs=60000 "
        "count=60 status=none > /dev/udp/127.0.0.1/9'");
    ASSERT_EQ(queued_handoff.wait_for_load(), std::nullopt);
    EXPECT_THAT(run_command("ss -Htni dst 192.0.2.0/24"), has_only("bbr", "reno"));
  });
}

/// A pool for two offers, whose pages the kernel refuses to detach.
class FailedDetach : public testing::Test {
 protected:
  static constexpr std::size_t kTotalBytes = kHandoffLayout.total_bytes;

  /// Runs `check` once the source has given up the paused consumer of an offer filled with 'A'.
  void run_after_consumer_timeout(const std::function<void(SocketHandoff&)>& check) {
    std::thread([&] {
      refuse_system_call(SYS_madvise);
      SocketHandoff handoff;
      BlockList blocks = pool_.allocate(kTotalBytes).value();
      fill_blocks(blocks, 'A');
      handoff.send_to_paused_consumer(std::move(blocks));
      ASSERT_TRUE(wait_for_disconnect(handoff));
      check(handoff);
    }).join();
  }

  /// Overwrites every free block, and only then lets the consumer read its socket.
  void expect_blocks_held_back(SocketHandoff& handoff) {
    EXPECT_FALSE(handoff.wait_for_release(std::chrono::milliseconds(200)));
    EXPECT_EQ(pool_.get_free_block_count(), pool_.get_block_count() / 2);
    fill_blocks(pool_.allocate(pool_.get_free_block_count() * kHandoffLayout.block_bytes).value(),
                'N');
    handoff.resume_consumer();
    EXPECT_NE(handoff.wait_for_load(), FallbackReason::kChecksumMismatch);
    EXPECT_EQ(handoff.count_received_bytes('N'), 0);
  }

  BlockPool pool_{{.block_bytes = kHandoffLayout.block_bytes,
                   .capacity_bytes = 2 * kTotalBytes,
                   .prefault_bytes = 2 * kTotalBytes,
                   .is_unpinned = true}};
};

TEST_F(FailedDetach, HoldsBlocksBackAndIsNotTriedAgain) {
  run_after_consumer_timeout([this](SocketHandoff& handoff) {
    expect_blocks_held_back(handoff);

    SocketHandoff next_handoff;
    next_handoff.send_to_paused_consumer(pool_.allocate(kTotalBytes).value());
    EXPECT_TRUE(next_handoff.wait_for_release());
    EXPECT_EQ(next_handoff.events.count_events("release detached"), 0);
  });
}

TEST_F(FailedDetach, DestroyedSourceKeepsMemoryThatAReaderCanStillSee) {
  run_after_consumer_timeout([this](SocketHandoff& handoff) {
    handoff.source.reset();
    expect_blocks_held_back(handoff);
  });
}

// Without /proc/self/maps, a lookup would count the memory as shared, and it would be copied.
TEST(HostEnvironment, SendingFromAPagedCacheLooksUpNoMapping) {
  std::vector<std::byte> memory(kHandoffLayout.total_bytes);
  constexpr std::int64_t kPageBytes = kHandoffLayout.total_bytes;
  const std::array layers{CacheLayer{memory.data(), 1, {1, kPageBytes}, {kPageBytes, 1}}};
  const PagedCache cache(layers, kHandoffLayout.block_bytes);
  const std::array<std::int64_t, 1> page_indices{0};
  std::thread([&] {
    refuse_system_call(SYS_openat);
    SocketHandoff handoff;
    ASSERT_TRUE(handoff.transfer_blocks(cache.select_pages(page_indices)));
    handoff.send_to_paused_consumer(cache.select_pages(page_indices));
    ASSERT_TRUE(handoff.wait_for_release());
    EXPECT_EQ(handoff.events.count_events("release revoked"), 1);
  }).join();
}

TEST(HostEnvironment, IoThreadDoesNotInheritTheCoreOfAPinnedCreator) {
  const cpu_set_t process_cpu_set = get_thread_cpu_set();
  if (CPU_COUNT(&process_cpu_set) == 1) GTEST_SKIP() << "the process has one CPU";
  std::thread([&] {
    cpu_set_t cpu_set{};
    CPU_SET(::sched_getcpu(), &cpu_set);
    ASSERT_EQ(::sched_setaffinity(0, sizeof(cpu_set), &cpu_set), 0);
    EXPECT_EQ(count_loop_cpus({}), CPU_COUNT(&process_cpu_set));
  }).join();
}

TEST(HostEnvironment, ExplicitAffinityAppliesOrIsRefused) {
  EXPECT_EQ(count_loop_cpus({.cpu_affinity = {::sched_getcpu()}}), 1);
  EXPECT_THROW(count_loop_cpus({.cpu_affinity = {-1}}), std::invalid_argument);
  EXPECT_THROW(count_loop_cpus({.cpu_affinity = {CPU_SETSIZE - 1}}), std::invalid_argument);
}

TEST(HostEnvironment, FailedTaskEventHasTheMessageOfTheException) {
  std::string detail;
  const auto runtime =
      start_event_loop({.on_event = [&](const Event& event) { detail = event.detail; }});
  runtime->post([] { throw std::runtime_error("from a task"); });
  runtime->run_and_wait([] {});
  EXPECT_EQ(detail, "from a task");
}

TEST(HostEnvironment, ExceptionOfATaskOrTimerIsReportedAndLosesNoOtherTask) {
  EventRecorder events;
  const auto runtime = start_event_loop({.on_event = events.create_sink()});
  const Signal later_task;
  std::unique_ptr<Timer> timer;
  runtime->run_and_wait([&] {
    timer = runtime->create_timer();
    timer->start({}, [] { throw std::runtime_error("from a timer"); });
    runtime->post([] { throw std::runtime_error("from a task"); });
    runtime->post(later_task.make_task());
  });
  EXPECT_TRUE(later_task.wait_for());
  runtime->run_and_wait([&] { timer.reset(); });
  EXPECT_EQ(events.count_events("task_failed "), 2);
}

TEST(HostEnvironment, ForkedChildDoesNotKeepAClosedConnectionOpen) {
  const auto runtime = start_event_loop();
  Connection connection(*runtime, *runtime);
  const pid_t child = ::fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    ::pause();
    ::_exit(0);
  }
  connection.client->close();
  std::array<std::byte, 1> buffer{};
  EXPECT_TRUE(connection.server->read(buffer).error);
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
}

TEST(HostEnvironment, RefusedZeroCopyCallIsReportedOnceAndThePayloadIsCopied) {
  for (const auto& refusal : {std::pair<unsigned, std::string>{SYS_vmsplice, "vmsplice_refused"},
                              {SYS_pipe2, "no_pipe"}}) {
    std::thread([&refusal] {
      EventRecorder events;
      refuse_system_call(refusal.first);
      const auto runtime = start_event_loop({.on_event = events.create_sink()});
      Connection connection(*runtime, *runtime);
      const std::vector<std::byte> expected = make_pattern(60'000);
      std::vector<std::byte> actual(expected.size());
      for (int write_count = 0; write_count < 2; ++write_count) {
        connection.server->write(expected, WriteMode::kBorrowPayload);
        connection.client->read(actual);
        EXPECT_TRUE(actual == expected);
      }
      EXPECT_EQ(events.count_events("fast_path_degraded " + refusal.second), 1);
    }).join();
  }
}

}  // namespace
}  // namespace kvhandoff::transport
