#include "cluster/resources.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <stdexcept>

#include "cluster/files.h"

namespace kvhandoff::cluster {
namespace {

// journal/pool-sizing.md explains these values.
constexpr std::uint64_t kMebibyte = std::uint64_t{1} << 20;
constexpr std::uint64_t kGibibyte = std::uint64_t{1} << 30;
constexpr std::uint64_t kPoolMemoryPercent = 60;
constexpr std::uint64_t kDecodeWorkerWeight = 2;
constexpr std::uint64_t kTypicalPromptTokens = 2400;
constexpr std::uint64_t kMinTypicalPromptCount = 4;
constexpr std::uint64_t kMaxGuaranteedPromptBytes = 2 * kGibibyte;
constexpr std::uint64_t kMaxPoolBytes = 32 * kGibibyte;
constexpr std::uint64_t kMaxPoolTokens = 32 * model::kMaxPromptTokens;
constexpr std::uint64_t kPrefaultBytesPerCpu = 1280 * kMebibyte;
constexpr std::uint64_t kMaxTotalPrefaultBytes = 4 * kGibibyte;
constexpr std::uint64_t kMaxPrefaultTokens = 8192;
/// From this size of a typical handoff on, first-touch page faults can cost a request seconds.
constexpr std::uint64_t kLargeHandoffBytes = 64 * kMebibyte;
constexpr std::uint64_t kMaxLargeTotalPrefaultBytes = 24 * kGibibyte;
constexpr std::uint32_t kMaxReceiveThreadCount = 4;

/// The lowest value of `file_name` in `group` and its ancestors. A missing file or "max" is no
/// limit.
std::uint64_t read_cgroup_limit(const std::filesystem::path& mount, std::filesystem::path group,
                                std::string_view file_name) {
  std::uint64_t lowest_limit = UINT64_MAX;
  for (;; group = group.parent_path()) {
    std::ifstream file(mount / group.relative_path() / file_name);
    if (std::uint64_t limit = 0; file >> limit) lowest_limit = std::min(lowest_limit, limit);
    if (!group.has_relative_path()) return lowest_limit;
  }
}

std::uint64_t get_memory_limit() {
  auto limit = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  std::ifstream groups("/proc/self/cgroup");
  std::string hierarchy;
  std::string controllers;
  std::string group;
  while (std::getline(groups, hierarchy, ':') && std::getline(groups, controllers, ':') &&
         std::getline(groups, group)) {
    if (controllers.empty()) {
      limit = std::min(limit, read_cgroup_limit("/sys/fs/cgroup", group, "memory.max"));
    } else if (controllers == "memory") {
      limit = std::min(limit,
                       read_cgroup_limit("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes"));
    }
  }
  return limit;
}

/// The pool bytes that a prompt occupies: whole blocks.
std::uint64_t get_allocation_size(const Settings& settings, std::uint64_t token_count) {
  const std::uint64_t state_bytes = token_count * settings.kv_bytes_per_token;
  return (state_bytes + settings.block_bytes - 1) / settings.block_bytes * settings.block_bytes;
}

std::uint64_t get_minimum_capacity(const Settings& settings) {
  const bool must_fit_longest_prompt =
      model::kMaxPromptTokens * settings.kv_bytes_per_token <= kMaxGuaranteedPromptBytes;
  return std::max(
      kMinTypicalPromptCount * get_allocation_size(settings, kTypicalPromptTokens),
      must_fit_longest_prompt ? get_allocation_size(settings, model::kMaxPromptTokens) : 0);
}

}  // namespace

std::uint32_t get_cpu_count() {
  cpu_set_t cpus;
  check_system_call(::sched_getaffinity(0, sizeof(cpus), &cpus), "sched_getaffinity");
  return static_cast<std::uint32_t>(CPU_COUNT(&cpus));
}

MachineResources get_machine_resources() {
  return {.cpu_count = get_cpu_count(), .memory_bytes = get_memory_limit()};
}

void raise_file_limit(std::uint64_t required_count) {
  rlimit limit{};
  check_system_call(::getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  if (limit.rlim_max < required_count) {
    throw std::runtime_error(fmt::format(
        "this topology needs {} file descriptors in one process, but the hard RLIMIT_NOFILE is {}; "
        "raise it (ulimit -Hn) or use fewer nodes",
        required_count, limit.rlim_max));
  }
  limit.rlim_cur = limit.rlim_max;
  check_system_call(::setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

BlockPoolOptions get_pool_options(const Settings& settings, PoolOwner owner,
                                  const MachineResources& machine) {
  const bool is_decode_worker = owner == PoolOwner::kDecodeWorker;
  const std::uint64_t weight = is_decode_worker ? kDecodeWorkerWeight : 1;
  const std::uint64_t total_weight = std::uint64_t{settings.pods} * settings.ranks_per_pod +
                                     kDecodeWorkerWeight * settings.decode_workers;
  const auto get_share = [&](std::uint64_t total) { return total / total_weight * weight; };

  BlockPoolOptions options{.block_bytes = settings.block_bytes};
  const std::optional<std::uint64_t> configured_bytes =
      is_decode_worker && settings.decode_pool_bytes ? settings.decode_pool_bytes
                                                     : settings.pool_bytes;
  if (configured_bytes) {
    options.capacity_bytes = options.resident_bytes = *configured_bytes;
  } else {
    // Small prompts take a whole block each, however few bytes a token has.
    const std::uint64_t useful_bytes =
        std::max(get_allocation_size(settings, kMaxPoolTokens), 4096 * settings.block_bytes);
    options.resident_bytes =
        std::min({get_share(machine.memory_bytes / 100 * kPoolMemoryPercent), kMaxPoolBytes,
                  useful_bytes, kMaxBlockCount * settings.block_bytes});
    options.capacity_bytes = std::max(options.resident_bytes, get_minimum_capacity(settings));
  }
  const bool has_large_handoffs =
      get_allocation_size(settings, kTypicalPromptTokens) >= kLargeHandoffBytes;
  const std::uint64_t total_prefault_bytes =
      std::min(kPrefaultBytesPerCpu * machine.cpu_count,
               has_large_handoffs ? kMaxLargeTotalPrefaultBytes : kMaxTotalPrefaultBytes);
  const std::uint64_t default_prefault_bytes =
      std::min({get_share(total_prefault_bytes), options.resident_bytes,
                weight * get_allocation_size(settings, kMaxPrefaultTokens)});
  options.prefault_bytes =
      std::min(settings.prefault_bytes.value_or(default_prefault_bytes), options.capacity_bytes);
  options.resident_bytes = std::max(options.resident_bytes, options.prefault_bytes);
  return options;
}

std::uint32_t get_receive_thread_count(const Settings& settings, const MachineResources& machine) {
  if (settings.receive_threads) return *settings.receive_threads;
  if (settings.sharding != Sharding::kStriped) return 0;
  // Half of the cores stay for the ranks. A single extra thread would add a hop and no parallelism.
  const std::uint32_t count = std::min({machine.cpu_count / 2 / settings.decode_workers,
                                        settings.ranks_per_pod, kMaxReceiveThreadCount});
  return count >= 2 ? count : 0;
}

}  // namespace kvhandoff::cluster
