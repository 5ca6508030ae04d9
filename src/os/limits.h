// What this process may use of the machine.
#pragma once

#include <cstdint>

namespace kvhandoff::os {

/// The size of the affinity mask, or the CPU quota of this process's cgroups, rounded up, if that
/// is lower.
[[nodiscard]] std::uint32_t get_cpu_count();
[[nodiscard]] std::uint64_t get_physical_memory_bytes();
/// The lowest memory limit of this process's cgroups, in bytes, or UINT64_MAX.
[[nodiscard]] std::uint64_t get_memory_limit();

/// Raises the soft RLIMIT_NOFILE to the hard limit, and returns it. Throws std::runtime_error if
/// that is below `required_count`.
std::uint64_t raise_descriptor_limit(std::uint64_t required_count = 0);

/// Makes malloc reuse freed buffers of up to `max_buffer_bytes`. By default, glibc returns those of
/// a long prompt to the kernel, and the next one faults their pages in again. Each of its arenas
/// may keep twice that size unused.
void retain_freed_buffers(int max_buffer_bytes);

}  // namespace kvhandoff::os
