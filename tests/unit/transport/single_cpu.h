// Real-time tests on a machine that loses CPU time in bursts.
#pragma once

#include <sched.h>

#include <algorithm>
#include <future>

#include "kvhandoff/event_loop.h"
#include "unit/transport/stream_test_support.h"

namespace kvhandoff::transport {

/// Returns `options` with the same one CPU for every loop of this process. A loss of that CPU then
/// pauses them together, so that none takes the pause for its peer's silence.
inline EventLoopOptions pin_to_test_cpu(EventLoopOptions options = {}) {
  static const int cpu_index = ::sched_getcpu();
  options.cpu_affinity = {cpu_index};
  return options;
}

/// Moves the calling thread, and those that it starts, to the CPU of `pin_to_test_cpu`.
inline void pin_thread_to_test_cpu() {
  cpu_set_t cpu_set{};
  CPU_SET(pin_to_test_cpu().cpu_affinity.front(), &cpu_set);
  ::sched_setaffinity(0, sizeof(cpu_set), &cpu_set);
}

/// Like `signal.wait_for(timeout)`, but counts at most 20 ms of each pause of the test's CPU.
inline bool wait_for_running_time(const Signal& signal, Duration timeout) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(5);
  constexpr Duration kMaxCountedInterval = std::chrono::milliseconds(20);
  const auto poll_signal = [&] {
    pin_thread_to_test_cpu();
    while (timeout > Duration::zero()) {
      const TimePoint poll_time = std::chrono::steady_clock::now();
      if (signal.wait_for(kPollInterval)) return true;
      timeout -=
          std::min<Duration>(std::chrono::steady_clock::now() - poll_time, kMaxCountedInterval);
    }
    return false;
  };
  return signal.wait_for(Duration::zero()) || std::async(std::launch::async, poll_signal).get();
}

}  // namespace kvhandoff::transport
