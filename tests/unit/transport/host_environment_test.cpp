// The event loop inside an engine's process: its host's settings, affinity, forks and exceptions.
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "unit/transport/private_network.h"
#include "unit/transport/socket_handoff.h"

namespace kvhandoff::transport {
namespace {

using namespace std::chrono_literals;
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

TEST(HostEnvironment, DataSocketsKeepTheHostsCongestionControlExceptOnLoopback) {
  run_in_private_network([] {
    const std::string algorithm = run_command(
        "cd /proc/sys/net/ipv4; for name in reno cubic bbr; do "
        "(echo $name > tcp_congestion_control) 2> /dev/null; done; "
        "tr -d '\\n' < tcp_congestion_control");
    if (algorithm == "reno") GTEST_SKIP() << "the kernel allows no other algorithm";
    SocketHandoff remote_handoff({.listen_address = {.host = kRemoteHost}});
    SocketHandoff local_handoff;
    std::vector<std::byte> memory(kHandoffLayout.total_bytes);
    ASSERT_TRUE(remote_handoff.transfer_blocks({memory, kHandoffLayout.block_bytes}));
    ASSERT_TRUE(local_handoff.transfer_blocks({memory, kHandoffLayout.block_bytes}));
    EXPECT_THAT(run_command("ss -Htni dst 192.0.2.0/24"),
                AllOf(HasSubstr(algorithm), Not(HasSubstr("reno"))));
    EXPECT_THAT(run_command("ss -Htni dst 127.0.0.1"),
                AllOf(HasSubstr("reno"), Not(HasSubstr(algorithm))));
  });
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
  EXPECT_TRUE(connection.server->read(buffer, 2s).error);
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
