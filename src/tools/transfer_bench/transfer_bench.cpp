#include "tools/transfer_bench/transfer_bench.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <boost/json.hpp>
#include <stdexcept>

#include "os/child_processes.h"
#include "tools/transfer_bench/pair_processes.h"

namespace kvhandoff::transfer_bench {
namespace {

void validate_handoff_size(const Settings& settings, std::string_view flag,
                           std::size_t total_bytes) {
  const BlockLayout layout{settings.block_bytes, total_bytes};
  layout.validate();
  if (layout.get_block_count() < settings.rank_count) {
    throw std::invalid_argument(fmt::format("{} {} gives fewer blocks than --ranks {}", flag,
                                            total_bytes, settings.rank_count));
  }
}

void validate_memory_size(const Settings& settings) {
  const auto page_bytes = static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
  const std::size_t block_count =
      BlockLayout{settings.block_bytes, settings.handoff_bytes}.get_block_count();
  // In floating point, because the product of the flags can overflow.
  double pair_bytes = 2.0 * static_cast<double>(settings.handoffs_per_round) *
                      static_cast<double>(block_count * std::max(settings.block_bytes, page_bytes));
  if (settings.background_count > 0) {
    pair_bytes += static_cast<double>((settings.rank_count + 1) * kBackgroundMemoryBytes);
  }
  const double required_bytes = pair_bytes * static_cast<double>(settings.pair_count);
  const auto machine_bytes = static_cast<double>(page_bytes * ::sysconf(_SC_PHYS_PAGES));
  if (required_bytes > 0.9 * machine_bytes) {
    throw std::invalid_argument(
        fmt::format("the buffers need {:.1f} GB of this machine's {:.1f} GB: lower --pairs, "
                    "--handoffs-per-round or --handoff-bytes",
                    required_bytes / 1e9, machine_bytes / 1e9));
  }
}

double get_gigabytes_per_second(const Result& result, Duration time) {
  return static_cast<double>(result.verified_bytes) / static_cast<double>(time.count());
}

double to_milliseconds(Duration time) {
  return std::chrono::duration<double, std::milli>(time).count();
}

}  // namespace

void validate_settings(const Settings& settings) {
  validate_handoff_size(settings, "--handoff-bytes", settings.handoff_bytes);
  if (settings.background_count > 0) {
    validate_handoff_size(settings, "--background-bytes", settings.background_bytes);
  }
  if (settings.memory_mode == MemoryMode::kPool &&
      (settings.is_scattered || settings.use_small_pages)) {
    throw std::invalid_argument("--scatter and --small-pages need --memory caller");
  }
  if (settings.background_count > 0 && settings.event_loop.transport == Transport::kRdma) {
    throw std::invalid_argument("--background needs --transport tcp");
  }
  validate_memory_size(settings);
}

SourceOptions create_source_options(const Settings& settings) {
  SourceOptions options{.domain = {.host = "host", .pod = "pod"},
                        .rank_count = static_cast<std::uint32_t>(settings.rank_count),
                        .progress_timeout = 10 * kTimeout,
                        .claim_timeout = 10 * kTimeout,
                        .consumer_timeout = kTimeout};
  if (settings.window_bytes > 0) options.window_bytes = settings.window_bytes;
  return options;
}

void add_load_times(std::span<const LoadInterval> loads, std::size_t loads_per_round,
                    Result& result) {
  std::vector<Duration> handoff_times;
  for (; !loads.empty(); loads = loads.subspan(loads_per_round)) {
    LoadInterval round{TimePoint::max(), TimePoint::min()};
    for (const LoadInterval& load : loads.first(loads_per_round)) {
      round = {std::min(round.start, load.start), std::max(round.end, load.end)};
      handoff_times.push_back(load.end - load.start);
    }
    result.wall_time += round.end - round.start;
  }
  std::sort(handoff_times.begin(), handoff_times.end());
  result.median_handoff_time = handoff_times[handoff_times.size() / 2];
  result.p99_handoff_time = handoff_times[handoff_times.size() * 99 / 100];
  result.max_handoff_time = handoff_times.back();
}

Result run_benchmark(const Settings& settings) {
  validate_settings(settings);
  const SharedState shared_state(settings);
  os::ChildProcesses processes("benchmark");
  for (std::size_t pair_index = 0; pair_index < settings.pair_count; ++pair_index) {
    for (std::size_t rank = 0; rank < settings.rank_count; ++rank) {
      processes.start_process(
          [&] { run_source_process(settings, shared_state, pair_index, rank); });
    }
    processes.start_process([&] { run_loader_process(settings, shared_state, pair_index); });
  }
  processes.wait_for_completion();
  return shared_state.get_result();
}

std::string format_json(const Settings& settings, const Result& result) {
  return boost::json::serialize(boost::json::object{
      {"pairs", settings.pair_count},
      {"block_bytes", settings.block_bytes},
      {"handoff_bytes", settings.handoff_bytes},
      {"verified_bytes", result.verified_bytes},
      {"gigabytes_per_second", get_gigabytes_per_second(result, result.wall_time)},
      {"gigabytes_per_cpu_second", get_gigabytes_per_second(result, result.transfer_cpu_time)},
      {"gigabytes_per_cpu_second_with_source_checksum",
       get_gigabytes_per_second(result, result.transfer_cpu_time + result.publish_cpu_time)},
      {"handoff_ms",
       {{"p50", to_milliseconds(result.median_handoff_time)},
        {"p99", to_milliseconds(result.p99_handoff_time)},
        {"max", to_milliseconds(result.max_handoff_time)}}}});
}

std::string format_text(const Result& result) {
  return fmt::format(
      "{:.1f} GB/s, {:.2f} GB per CPU-second ({:.2f} with the source's checksum pass)\n"
      "{:.2f} GB verified; one handoff took {:.2f} ms at p50, {:.2f} ms at p99, {:.2f} ms at most",
      get_gigabytes_per_second(result, result.wall_time),
      get_gigabytes_per_second(result, result.transfer_cpu_time),
      get_gigabytes_per_second(result, result.transfer_cpu_time + result.publish_cpu_time),
      static_cast<double>(result.verified_bytes) / 1e9, to_milliseconds(result.median_handoff_time),
      to_milliseconds(result.p99_handoff_time), to_milliseconds(result.max_handoff_time));
}

}  // namespace kvhandoff::transfer_bench
