// Measures the library alone, between process pairs on this machine.
#pragma once

#include <span>
#include <string>

#include "kvhandoff/event_loop.h"
#include "kvhandoff/source.h"

namespace kvhandoff::transfer_bench {

/// An oversubscribed machine should give a low figure, not a fallback.
inline constexpr auto kTimeout = std::chrono::seconds(60);

enum class MemoryMode {
  kPool,
  /// Caller-owned memory with the default options.
  kCaller,
};

/// `kvhandoff bench-transfer --help` describes each setting under the name of its flag.
struct Settings {
  std::size_t pair_count = 1;
  /// Source processes in each pair. Every handoff is striped over them.
  std::size_t rank_count = 1;
  std::size_t receive_thread_count = 1;
  std::size_t block_bytes = std::size_t{2} << 20;
  std::size_t handoff_bytes = std::size_t{300} << 20;
  std::size_t handoffs_per_round = 3;
  std::size_t round_count = 8;
  /// Starts each load after the previous one has ended, to measure latency.
  bool is_sequential = false;
  MemoryMode memory_mode = MemoryMode::kPool;
  /// These two apply to caller-owned memory only.
  bool is_scattered = false;
  bool use_small_pages = false;
  /// Unmeasured loads that occupy the same connections for the whole of each round.
  std::size_t background_count = 0;
  std::size_t background_bytes = 11'000'000'000;
  /// 0 keeps the library's default.
  std::size_t window_bytes = 0;
  EventLoopOptions event_loop;
  /// The source and the loader are separate commands.
  bool is_remote = false;
};

/// Totals over all pairs and rounds, without the warm-up round.
struct Result {
  std::size_t verified_bytes = 0;
  /// From the first `start_load` of a round to its last completed load.
  Duration wall_time{};
  /// User and kernel time of both ends, until the sources have released every offer.
  Duration transfer_cpu_time{};
  /// The sources' time in creating and publishing offers, which is mostly the checksum pass.
  Duration publish_cpu_time{};
  Duration median_handoff_time{};
  Duration p99_handoff_time{};
  Duration max_handoff_time{};
};

struct LoadInterval {
  TimePoint start;
  TimePoint end;
};

/// Throws std::invalid_argument.
void validate_settings(const Settings& settings);
[[nodiscard]] SourceOptions create_source_options(const Settings& settings);
/// Sets the wall time and the percentiles of `result` from the loads of all timed rounds.
void add_load_times(std::span<const LoadInterval> loads, std::size_t loads_per_round,
                    Result& result);

/// Forks, so the process must have only one thread. Throws std::invalid_argument on bad settings,
/// and std::runtime_error if a load falls back or a byte differs.
[[nodiscard]] Result run_benchmark(const Settings& settings);

[[nodiscard]] std::string format_json(const Settings& settings, const Result& result);
[[nodiscard]] std::string format_text(const Result& result);

}  // namespace kvhandoff::transfer_bench
