// What this process may use of the machine.
#pragma once

#include <cstdint>

namespace kvhandoff::os {

/// The size of the affinity mask.
[[nodiscard]] std::uint32_t get_cpu_count();
/// The lowest of the physical memory and the limits of this process's cgroups, in bytes.
[[nodiscard]] std::uint64_t get_memory_limit();

/// Raises the soft RLIMIT_NOFILE to the hard limit, and returns it. Throws std::runtime_error if
/// that is below `required_count`.
std::uint64_t raise_descriptor_limit(std::uint64_t required_count = 0);

}  // namespace kvhandoff::os
