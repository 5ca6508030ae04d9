#include "tools/bench/baseline.h"

#include <fmt/format.h>

#include "tools/bench/files.h"
#include "tools/bench/json_fields.h"

namespace kvhandoff::bench {
namespace {

constexpr Range kCountRange{0, 1e15};

std::uint64_t parse_refused_count(std::string_view report_text, std::uint64_t request_count) {
  const boost::json::value document = parse_json(report_text);
  JsonFields fields(document, "");
  const std::uint64_t baseline_count = fields.get_integer("request_count", kCountRange);
  if (baseline_count != request_count) {
    fields.throw_error("request_count", fmt::format("is {}, but this run has {} requests",
                                                    baseline_count, request_count));
  }
  if (!fields.find_objects("episodes").empty()) {
    fields.throw_error("episodes", "is not empty; make the baseline with --no-faults");
  }
  return fields.get_integer("refused", kCountRange);
}

std::unordered_map<std::uint64_t, double> parse_ttfts(std::string_view requests_text) {
  std::unordered_map<std::uint64_t, double> ttfts_ms_by_line;
  visit_json_lines(requests_text, [&](const boost::json::value& value, std::size_t line) {
    JsonFields fields(value, fmt::format("line {}: ", line));
    if (const auto first_token_ms = fields.find_number("first_token_ms", kTimeRangeMs)) {
      ttfts_ms_by_line[fields.get_integer("line", kCountRange)] =
          *first_token_ms - fields.get_number("sent_ms", kTimeRangeMs);
    }
    return true;
  });
  return ttfts_ms_by_line;
}

}  // namespace

Baseline read_baseline(const std::filesystem::path& report_file, std::uint64_t request_count) {
  Baseline baseline{parse_file(report_file, [&](std::string_view text) {
    return parse_refused_count(text, request_count);
  })};
  const std::filesystem::path requests_file = report_file.parent_path() / "requests.jsonl";
  if (std::filesystem::exists(requests_file)) {
    baseline.ttfts_ms_by_line = parse_file(requests_file, parse_ttfts);
  }
  return baseline;
}

}  // namespace kvhandoff::bench
