#pragma once

#include <pthread.h>

#include <csignal>
#include <initializer_list>

namespace kvhandoff::os {

/// Every signal but those that report a fault of the thread itself.
[[nodiscard]] inline sigset_t get_asynchronous_signals() {
  sigset_t signals;
  sigfillset(&signals);
  for (const int signal : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP}) {
    sigdelset(&signals, signal);
  }
  return signals;
}

/// Blocks `signals` in the calling thread while it exists. Threads that start meanwhile inherit
/// that mask.
class ScopedSignalMask {
 public:
  explicit ScopedSignalMask(const sigset_t& signals) {
    pthread_sigmask(SIG_BLOCK, &signals, &previous_);
  }
  ScopedSignalMask(const ScopedSignalMask&) = delete;
  ScopedSignalMask& operator=(const ScopedSignalMask&) = delete;
  ~ScopedSignalMask() { pthread_sigmask(SIG_SETMASK, &previous_, nullptr); }

 private:
  sigset_t previous_{};
};

}  // namespace kvhandoff::os
