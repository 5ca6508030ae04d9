// What this process may use of the machine, and the defaults that follow from it.
#pragma once

#include <cstdint>

#include "cluster/settings.h"
#include "kvhandoff/blocks.h"

namespace kvhandoff::cluster {

struct MachineResources {
  std::uint32_t cpu_count = 1;
  std::uint64_t memory_bytes = 0;
};

/// The size of the affinity mask.
[[nodiscard]] std::uint32_t get_cpu_count();
/// Memory is the lowest of the physical memory and the limits of this process's cgroups.
[[nodiscard]] MachineResources get_machine_resources();

/// Raises the soft RLIMIT_NOFILE to the hard limit. Throws std::runtime_error if that is below
/// `required_count`.
void raise_file_limit(std::uint64_t required_count = 0);

enum class PoolOwner { kRank, kDecodeWorker };

/// Sizes one pool as if every rank and decode worker of `settings` ran on `machine`.
[[nodiscard]] BlockPoolOptions get_pool_options(const Settings& settings, PoolOwner owner,
                                                const MachineResources& machine);

/// The number of additional receiving threads in each decode worker.
[[nodiscard]] std::uint32_t get_receive_thread_count(const Settings& settings,
                                                     const MachineResources& machine);

}  // namespace kvhandoff::cluster
