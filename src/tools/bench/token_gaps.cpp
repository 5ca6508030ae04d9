#include "tools/bench/token_gaps.h"

#include <algorithm>
#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>
#include <cmath>

#include "tools/bench/files.h"
#include "tools/bench/json_fields.h"
#include "tools/bench/json_format.h"
#include "tools/bench/progress.h"

namespace kvhandoff::bench {

namespace json = boost::json;

TokenGapWriter::TokenGapWriter(const std::filesystem::path& output_directory)
    : path_(output_directory / kTokenGapFileName) {}

void TokenGapWriter::add_gap(std::string_view path, double now_ms, double gap_ms) {
  if (now_ms >= interval_start_ms_ + kTokenGapIntervalMs) {
    end_interval();
    interval_start_ms_ = std::floor(now_ms / kTokenGapIntervalMs) * kTokenGapIntervalMs;
  }
  auto entry = histograms_by_path_.find(path);
  if (entry == histograms_by_path_.end()) {
    entry = histograms_by_path_.emplace(path, Histogram()).first;
  }
  entry->second.add_value(gap_ms);
}

void TokenGapWriter::write_intervals() {
  end_interval();
  append_optional_lines(path_, lines_);
}

void TokenGapWriter::end_interval() {
  for (const auto& [path, histogram] : histograms_by_path_) {
    const json::object line{{"time_ms", interval_start_ms_},
                            {"path", path},
                            {"buckets", json::value_from(histogram.get_buckets())}};
    lines_ += format_json(line) + '\n';
  }
  histograms_by_path_.clear();
}

void reserve_token_gap_space(const std::filesystem::path& output_directory, double duration_ms,
                             std::size_t writer_count, std::size_t gap_count) {
  constexpr std::size_t kBytesPerInterval = 2048;
  const auto interval_count = static_cast<std::size_t>(duration_ms / kTokenGapIntervalMs);
  // An interval without a gap has no line.
  os::preallocate_appends(output_directory / kTokenGapFileName,
                          std::min(writer_count * interval_count, gap_count) * kBytesPerInterval);
}

std::vector<TokenGapInterval> read_token_gaps(const std::filesystem::path& output_directory) {
  return parse_file(output_directory / kTokenGapFileName, [](std::string_view text) {
    if (!text.empty() && !text.ends_with('\n') && !text.ends_with('}')) {
      text = text.substr(0, text.rfind('\n') + 1);
      print_progress(std::string("warning: the last line of ")
                         .append(kTokenGapFileName)
                         .append(" is cut short, as by a full disk, and was left out"));
    }
    std::vector<TokenGapInterval> intervals;
    visit_json_lines(text, [&](const json::value& value, std::size_t line) {
      JsonFields fields(value, "line " + std::to_string(line) + ": ");
      intervals.push_back({fields.get_number("time_ms", kTimeRangeMs), fields.get_string("path"),
                           json::value_to<HistogramBuckets>(value.at("buckets"))});
      return true;
    });
    return intervals;
  });
}

}  // namespace kvhandoff::bench
