// Chooses the CPUs of an I/O thread.
#pragma once

#include <span>
#include <thread>

namespace kvhandoff::transport {

/// Restricts `thread` to `cpus`, or to the default that `EventLoopOptions::cpu_affinity` describes
/// if `cpus` is empty. Throws std::invalid_argument if the process may use none of `cpus`.
void set_cpu_affinity(std::thread& thread, std::span<const int> cpus);

}  // namespace kvhandoff::transport
