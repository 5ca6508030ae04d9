#include "os/child_processes.h"

#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <stdexcept>
#include <thread>
#include <tuple>

#include "os/files.h"
#include "os/signals.h"

namespace kvhandoff::os {
namespace {

/// A blocking wait for any child would also reap those that belong to other objects.
constexpr auto kPollInterval = std::chrono::milliseconds(50);

}  // namespace

ChildProcesses::~ChildProcesses() {
  for (const int pid : pids_) ::kill(pid, SIGKILL);
  for (const int pid : pids_) ::waitpid(pid, nullptr, 0);
}

void ChildProcesses::start_process(const Task& body) {
  const int parent_pid = ::getpid();
  const int pid = check_system_call(::fork(), fmt::format("cannot start a {} process", name_));
  if (pid != 0) {
    pids_.insert(pid);
    return;
  }
  set_parent_death_signal(parent_pid);
  try {
    body();
  } catch (const std::exception& error) {
    // An exception from `fmt::print` would run the parent's destructors in this process.
    std::ignore = std::fputs(fmt::format("error: {}: {}\n", name_, error.what()).c_str(), stderr);
    ::_exit(EXIT_FAILURE);
  }
  ::_exit(EXIT_SUCCESS);
}

bool ChildProcesses::poll_completion() {
  int failure_status = 0;
  std::erase_if(pids_, [&](int pid) {
    int status = 0;
    const bool has_exited = ::waitpid(pid, &status, WNOHANG) != 0;
    if (status != 0) failure_status = status;
    return has_exited;
  });
  if (failure_status != 0) {
    throw std::runtime_error(fmt::format("a {} process {}", name_, describe_exit(failure_status)));
  }
  return pids_.empty();
}

void ChildProcesses::wait_for_completion() {
  while (!poll_completion()) std::this_thread::sleep_for(kPollInterval);
}

}  // namespace kvhandoff::os
