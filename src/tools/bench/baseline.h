#pragma once

#include <cstdint>
#include <filesystem>
#include <unordered_map>
#include <vector>

#include "tools/bench/output_directory.h"
#include "tools/check/record.h"

namespace kvhandoff::bench {

/// The figures of the same run without faults.
struct Baseline {
  std::uint64_t refused_count = 0;
  /// From the requests.jsonl beside the report. Empty if that file is absent.
  std::unordered_map<std::uint64_t, double> ttfts_ms_by_line{};
  std::vector<check::RequestRecord> requests{};
  /// The prefill time of the tokens that were computed for each correct response. Empty unless the
  /// whole record is beside the report.
  std::unordered_map<std::uint64_t, double> prefill_times_ms_by_line{};
  /// Identifies the run. 0 unless the whole record is beside the report.
  double zero_unix_ms = 0;
};

/// The field of report.json that has `Baseline::zero_unix_ms`, or null without a baseline.
inline constexpr std::string_view kBaselineZeroKey = "baseline_zero_unix_ms";

/// Reads a report.json. Throws std::invalid_argument unless it has `request_count` requests, sent
/// or not, and no fault episode.
[[nodiscard]] Baseline read_baseline(const std::filesystem::path& report_file,
                                     std::uint64_t request_count);

/// The baseline of the report.json in `directory`, if that has one. Throws std::invalid_argument if
/// it has one that is not in no-faults/.
[[nodiscard]] std::optional<Baseline> read_paired_baseline(const OutputDirectory& directory,
                                                           std::uint64_t request_count);

}  // namespace kvhandoff::bench
