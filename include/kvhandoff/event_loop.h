#pragma once

#include <memory>
#include <string>

#include "kvhandoff/runtime.h"

namespace kvhandoff {

enum class Transport { kTcp, kUcx };

struct EventLoopOptions {
  /// Carries `Traffic::kData`. Both ends of a connection use the same one.
  Transport transport = Transport::kTcp;
  /// The algorithm for data sockets. If it is empty or the kernel refuses it, the host's default
  /// stays in force.
  std::string congestion_control = "reno";
};

/// Starts one I/O thread and returns its runtime. Destroying the runtime, from another thread, runs
/// the tasks that were already posted and joins the thread. The thread blocks all asynchronous
/// signals, SIGPIPE included. Throws std::exception if `options.transport` is unavailable.
[[nodiscard]] std::unique_ptr<Runtime> start_event_loop(const EventLoopOptions& options = {});

}  // namespace kvhandoff
