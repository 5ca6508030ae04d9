// token_gaps.jsonl: histograms of the time between tokens, for each interval of a run and each
// path.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "tools/bench/statistics.h"

namespace kvhandoff::bench {

inline constexpr std::string_view kTokenGapFileName = "token_gaps.jsonl";
inline constexpr double kTokenGapIntervalMs = 250;

/// Appends its lines in one write at the end, so several processes can share one file, and a disk
/// that is full during the traffic loses none.
class TokenGapWriter {
 public:
  explicit TokenGapWriter(const std::filesystem::path& output_directory);

  /// Adds a gap that ended at `now_ms`, which never decreases.
  void add_gap(std::string_view path, double now_ms, double gap_ms);
  /// Call it once, at the end. A failed write is only a warning.
  void write_intervals();

 private:
  void end_interval();

  std::filesystem::path path_;
  std::string lines_;
  double interval_start_ms_ = 0;
  std::map<std::string, Histogram, std::less<>> histograms_by_path_;
};

/// Reserves disk space for `writer_count` writers and at most `gap_count` gaps that end within
/// `duration_ms`.
void reserve_token_gap_space(const std::filesystem::path& output_directory, double duration_ms,
                             std::size_t writer_count, std::size_t gap_count);

/// One line of the file. It counts the gaps that ended in [time_ms, time_ms + kTokenGapIntervalMs).
struct TokenGapInterval {
  double time_ms = 0;
  std::string path;
  HistogramBuckets buckets;
};

[[nodiscard]] std::vector<TokenGapInterval> read_token_gaps(
    const std::filesystem::path& output_directory);

}  // namespace kvhandoff::bench
