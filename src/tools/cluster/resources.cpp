#include "tools/cluster/resources.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <stdexcept>

#include "os/limits.h"

namespace kvhandoff::cluster {
namespace {

// journal/pool-sizing.md explains these values.
constexpr std::uint64_t kMebibyte = std::uint64_t{1} << 20;
constexpr std::uint64_t kGibibyte = std::uint64_t{1} << 30;
constexpr std::uint64_t kPoolMemoryPercent = 60;
constexpr std::uint64_t kMaxPoolMemoryPercent = 85;
constexpr std::uint64_t kDecodeWorkerWeight = 2;
constexpr std::uint64_t kTypicalPromptTokens = 2400;
constexpr std::uint64_t kMinTypicalPromptCount = 4;
constexpr std::uint64_t kMaxGuaranteedPromptBytes = 2 * kGibibyte;
constexpr std::uint64_t kMaxPoolBytes = 32 * kGibibyte;
constexpr std::uint64_t kMaxPoolTokens = 32 * model::kDefaultContextTokens;
constexpr std::uint64_t kPrefaultBytesPerCpu = 1280 * kMebibyte;
constexpr std::uint64_t kMaxTotalPrefaultBytes = 4 * kGibibyte;
constexpr std::uint64_t kLongPromptTokens = 8192;
constexpr std::uint64_t kMaxWorkingSetPromptCount = 4;
/// A rank recycles delivered blocks, so it touches only what it computes ahead of its consumers.
constexpr std::uint64_t kRankWorkingSetBytes = 128 * kMebibyte;
/// About what one connection takes to move 1 GiB on a busy machine.
constexpr Duration kGibibyteTransferTime = std::chrono::milliseconds(400);
/// From this size of a typical handoff on, first-touch page faults can cost a request seconds.
constexpr std::uint64_t kLargeHandoffBytes = 64 * kMebibyte;
constexpr std::uint64_t kMaxLargeTotalPrefaultBytes = 32 * kGibibyte;
constexpr std::uint32_t kMaxReceiveThreadCount = 4;

/// The pool bytes that a prompt occupies: whole blocks.
std::uint64_t get_allocation_size(const Settings& settings, std::uint64_t token_count) {
  const std::uint64_t state_bytes = token_count * settings.kv_bytes_per_token;
  return (state_bytes + settings.block_bytes - 1) / settings.block_bytes * settings.block_bytes;
}

std::uint64_t get_pool_count(const Settings& settings) {
  return settings.get_rank_count() + settings.decode_workers;
}

/// The memory that all pools together may occupy under a memory limit.
std::uint64_t get_pool_budget(const MachineResources& machine) {
  return machine.memory_bytes / 100 * kMaxPoolMemoryPercent;
}

[[noreturn]] void throw_memory_error(const Settings& settings, const MachineResources& machine,
                                     std::string_view need, std::uint64_t total_bytes) {
  throw std::invalid_argument(fmt::format(
      "the pools of {} ranks and {} decode workers need {} MiB {}, which is more than {}% of the "
      "cgroup's memory limit of {} MiB; raise the limit, or set a lower pool_bytes, "
      "kv_bytes_per_token or node count",
      settings.get_rank_count(), settings.decode_workers, total_bytes / kMebibyte, need,
      kMaxPoolMemoryPercent, machine.memory_bytes / kMebibyte));
}

/// The capacity of a default pool whose share of the memory is smaller than that.
std::uint64_t get_minimum_capacity(const Settings& settings, const MachineResources& machine) {
  const std::uint64_t typical_bytes = get_allocation_size(settings, kTypicalPromptTokens);
  const std::uint64_t context_bytes = get_allocation_size(settings, model::kDefaultContextTokens);
  std::uint64_t typical_count = kMinTypicalPromptCount;
  bool must_fit_context =
      model::kDefaultContextTokens * settings.kv_bytes_per_token <= kMaxGuaranteedPromptBytes;
  if (machine.has_memory_limit) {
    const std::uint64_t total_bytes = typical_bytes * get_pool_count(settings);
    typical_count = std::min(typical_count, get_pool_budget(machine) / total_bytes);
    if (typical_count == 0) {
      throw_memory_error(settings, machine, "to hold one 2,400-token prompt each", total_bytes);
    }
    // Such a prompt occupies a rank and a decode worker, beside the shares of all pools.
    must_fit_context &= 2 * context_bytes <=
                        machine.memory_bytes / 100 * (kMaxPoolMemoryPercent - kPoolMemoryPercent);
  }
  return std::max(typical_count * typical_bytes, must_fit_context ? context_bytes : 0);
}

/// A rank that computes faster than it can send gets up to a whole prompt ahead of its consumer.
std::uint64_t estimate_rank_lead(const Settings& settings) {
  const bool outruns_transfer =
      settings.get_model_options().get_prefill_time(kGibibyte) < kGibibyteTransferTime;
  return kRankWorkingSetBytes +
         (outruns_transfer ? get_allocation_size(settings, kTypicalPromptTokens) : 0);
}

/// The bytes that a busy node touches. A decode worker holds the state that its share of the ranks
/// is computing, and that of a local prefill. A rank holds all of a history that it loads.
std::uint64_t estimate_working_set(const Settings& settings, PoolOwner owner) {
  const std::uint64_t prompt_bytes = get_allocation_size(settings, kLongPromptTokens);
  if (owner == PoolOwner::kRank) {
    const bool loads_histories = settings.history_transfer && settings.prefix_cache_tokens > 0;
    return loads_histories ? prompt_bytes : std::min(prompt_bytes, estimate_rank_lead(settings));
  }
  return std::min(prompt_bytes + prompt_bytes * settings.get_rank_count() / settings.decode_workers,
                  kMaxWorkingSetPromptCount * prompt_bytes);
}

/// Every node's working set, or the same fraction of each if start-up would take too long.
std::uint64_t get_default_prefault_bytes(const Settings& settings, PoolOwner owner,
                                         const MachineResources& machine) {
  const bool has_large_handoffs =
      get_allocation_size(settings, kTypicalPromptTokens) >= kLargeHandoffBytes;
  const std::uint64_t budget_bytes =
      std::min(kPrefaultBytesPerCpu * machine.cpu_count,
               has_large_handoffs ? kMaxLargeTotalPrefaultBytes : kMaxTotalPrefaultBytes);
  const std::uint64_t total_bytes =
      settings.get_rank_count() * estimate_working_set(settings, PoolOwner::kRank) +
      settings.decode_workers * estimate_working_set(settings, PoolOwner::kDecodeWorker);
  const double fraction = static_cast<double>(budget_bytes) / static_cast<double>(total_bytes);
  return static_cast<std::uint64_t>(std::min(fraction, 1.0) *
                                    static_cast<double>(estimate_working_set(settings, owner)));
}

}  // namespace

MachineResources get_machine_resources() {
  const std::uint64_t physical_bytes = os::get_physical_memory_bytes();
  const std::uint64_t limit_bytes = os::get_memory_limit();
  return {.cpu_count = os::get_cpu_count(),
          .memory_bytes = std::min(physical_bytes, limit_bytes),
          .has_memory_limit = limit_bytes < physical_bytes};
}

BlockPoolOptions get_pool_options(const Settings& settings, PoolOwner owner,
                                  const MachineResources& machine) {
  const bool is_decode_worker = owner == PoolOwner::kDecodeWorker;
  // The nodes whose pools share the memory.
  Settings sharers = settings;
  if (machine.has_one_role) (is_decode_worker ? sharers.pods : sharers.decode_workers) = 0;
  // An unpinned pool rounds each block up to whole pages, which would exceed the capacity.
  BlockPoolOptions options{
      .block_bytes = settings.block_bytes,
      .is_unpinned = settings.transport == Transport::kTcp &&
                     settings.block_bytes % static_cast<std::size_t>(::sysconf(_SC_PAGESIZE)) == 0};
  const std::optional<std::uint64_t> configured_bytes =
      is_decode_worker && settings.decode_pool_bytes ? settings.decode_pool_bytes
                                                     : settings.pool_bytes;
  if (configured_bytes) {
    options.capacity_bytes = options.resident_bytes = *configured_bytes;
  } else {
    // Small prompts take a whole block each, however few bytes a token has.
    const std::uint64_t useful_bytes =
        std::max(get_allocation_size(settings, kMaxPoolTokens), 4096 * settings.block_bytes);
    const std::uint64_t total_weight =
        sharers.get_rank_count() + kDecodeWorkerWeight * sharers.decode_workers;
    const std::uint64_t share = machine.memory_bytes / 100 * kPoolMemoryPercent / total_weight *
                                (is_decode_worker ? kDecodeWorkerWeight : 1);
    options.resident_bytes =
        std::min({share, kMaxPoolBytes, useful_bytes, kMaxBlockCount * settings.block_bytes});
    options.capacity_bytes =
        std::max(options.resident_bytes, get_minimum_capacity(sharers, machine));
    // RDMA pins the whole capacity, so it cannot overcommit the memory.
    if (settings.transport == Transport::kRdma) {
      options.capacity_bytes = std::max(options.resident_bytes, settings.block_bytes);
    }
  }
  const std::uint64_t default_prefault_bytes =
      std::min(get_default_prefault_bytes(settings, owner, machine), options.resident_bytes);
  options.prefault_bytes =
      std::min(settings.prefault_bytes.value_or(default_prefault_bytes), options.capacity_bytes);
  const std::uint64_t total_prefault_bytes = options.prefault_bytes * get_pool_count(sharers);
  if (machine.has_memory_limit && settings.prefault_bytes &&
      total_prefault_bytes > get_pool_budget(machine)) {
    throw_memory_error(sharers, machine, "for prefault_bytes", total_prefault_bytes);
  }
  options.resident_bytes = std::max(options.resident_bytes, options.prefault_bytes);
  return options;
}

std::uint32_t get_bulk_thread_count(const Settings& settings, const MachineResources& machine) {
  if (get_allocation_size(settings, kTypicalPromptTokens) < kLargeHandoffBytes) return 0;
  return std::clamp<std::uint32_t>(machine.cpu_count / 2, 1, kMaxReceiveThreadCount);
}

std::uint32_t get_gateway_thread_count(const Settings& settings, const MachineResources& machine,
                                       bool shares_machine) {
  // The turns of more streams would fill the thread that places them.
  constexpr std::uint32_t kMaxDefaultCount = 16;
  if (settings.gateway_threads) return *settings.gateway_threads;
  // Engines and clients need three quarters of a shared machine. Otherwise the thread that places
  // requests gets a CPU, unless that would leave only one.
  const std::uint32_t count =
      shares_machine ? machine.cpu_count / 4 / settings.gateways
                     : std::max(machine.cpu_count - 1, std::min(machine.cpu_count, 2U));
  return std::clamp(count, 1U, kMaxDefaultCount);
}

std::uint32_t get_receive_thread_count(const Settings& settings, const MachineResources& machine) {
  if (settings.receive_threads) return *settings.receive_threads;
  // Several ranks send to a worker at once, and one thread receives a large state no faster than
  // one rank computes it.
  if (const std::uint32_t count = get_bulk_thread_count(settings, machine); count >= 2)
    return count;
  // One stream for each stripe, or else for each two of the ranks that a worker serves on average.
  const std::uint64_t useful_count =
      settings.sharding == Sharding::kStriped
          ? settings.ranks_per_pod
          : (settings.get_rank_count() / settings.decode_workers + 2) / 2;
  // Half of the cores stay for the ranks. A single extra thread would add a hop and no parallelism.
  const auto count = std::min<std::uint64_t>(
      {machine.cpu_count / 2 / settings.decode_workers, useful_count, kMaxReceiveThreadCount});
  return count >= 2 ? count : 0;
}

}  // namespace kvhandoff::cluster
