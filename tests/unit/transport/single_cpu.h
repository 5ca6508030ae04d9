// Real-time tests on a machine that loses CPU time in bursts.
#pragma once

#include <sched.h>

#include "kvhandoff/event_loop.h"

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

}  // namespace kvhandoff::transport
