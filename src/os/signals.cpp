#include "os/signals.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

namespace kvhandoff::os {

sigset_t get_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT, SIGQUIT}) sigaddset(&signals, signal);
  return signals;
}

sigset_t get_node_signals() {
  sigset_t signals = get_stop_signals();
  sigaddset(&signals, SIGUSR1);
  return signals;
}

void block_signals(const sigset_t& signals) {
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

std::optional<int> wait_for_signal(const sigset_t& signals, std::optional<Duration> timeout) {
  const Duration delay = timeout.value_or(Duration::zero());
  const timespec interval{.tv_sec = delay / std::chrono::seconds(1),
                          .tv_nsec = (delay % std::chrono::seconds(1)).count()};
  while (true) {
    const int signal = ::sigtimedwait(&signals, nullptr, timeout ? &interval : nullptr);
    if (signal > 0) return signal;
    // SIGSTOP followed by SIGCONT interrupts the wait.
    if (errno != EINTR) return std::nullopt;
  }
}

void set_parent_death_signal(int parent_pid) {
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent_pid) ::_exit(EXIT_FAILURE);
}

std::string describe_exit(int wait_status) {
  if (WIFEXITED(wait_status)) return fmt::format("exited with status {}", WEXITSTATUS(wait_status));
  const char* name = ::sigabbrev_np(WTERMSIG(wait_status));
  return name != nullptr ? fmt::format("was killed by SIG{}", name)
                         : fmt::format("was killed by signal {}", WTERMSIG(wait_status));
}

}  // namespace kvhandoff::os
