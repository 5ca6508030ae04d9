// The defaults that follow from the machine's CPUs and memory.
#pragma once

#include <cstdint>

#include "kvhandoff/blocks.h"
#include "tools/cluster/settings.h"

namespace kvhandoff::cluster {

struct MachineResources {
  std::uint32_t cpu_count = 1;
  std::uint64_t memory_bytes = 0;
  /// Whether `memory_bytes` is the limit of a cgroup, in which the pools must fit together.
  bool has_memory_limit = false;
  /// Whether only the role that asks uses `memory_bytes`, as in a container of its own.
  bool has_one_role = false;
};

[[nodiscard]] MachineResources get_machine_resources();

enum class PoolOwner { kRank, kDecodeWorker };

/// Sizes one pool as if every rank and decode worker of `settings` ran on `machine`. Throws
/// std::invalid_argument if the pools cannot fit its memory limit.
[[nodiscard]] BlockPoolOptions get_pool_options(const Settings& settings, PoolOwner owner,
                                                const MachineResources& machine);

/// The number of a gateway's threads that relay streams. With 1, that is the thread which places
/// requests. `shares_machine` says that the whole topology of `settings` runs on this machine.
[[nodiscard]] std::uint32_t get_gateway_thread_count(const Settings& settings,
                                                     const MachineResources& machine,
                                                     bool shares_machine);

/// The number of additional receiving threads in each decode worker.
[[nodiscard]] std::uint32_t get_receive_thread_count(const Settings& settings,
                                                     const MachineResources& machine);

/// How many threads of a decode worker share a pass over one state. 0 if handoffs are small.
[[nodiscard]] std::uint32_t get_bulk_thread_count(const Settings& settings,
                                                  const MachineResources& machine);

}  // namespace kvhandoff::cluster
