#pragma once

#include <cstdint>
#include <filesystem>
#include <unordered_map>
#include <vector>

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
};

/// Reads a report.json. Throws std::invalid_argument unless it has `request_count` requests, sent
/// or not, and no fault episode.
[[nodiscard]] Baseline read_baseline(const std::filesystem::path& report_file,
                                     std::uint64_t request_count);

}  // namespace kvhandoff::bench
