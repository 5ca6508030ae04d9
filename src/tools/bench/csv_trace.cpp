#include "tools/bench/csv_trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/tokenizer.hpp>
#include <charconv>
#include <cmath>
#include <ctime>
#include <optional>
#include <stdexcept>
#include <vector>

namespace kvhandoff::bench {
namespace {

using Cells = std::vector<std::string>;

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
/// A title or a comment may precede the header.
constexpr std::size_t kMaxHeaderLine = 20;
constexpr std::size_t kMaxQuotedBytes = 80;

struct CsvFormat {
  /// The time, the input length and the output length.
  std::array<std::string_view, 3> column_names;
  /// Whether the time is a date and a time of day, rather than a number.
  bool has_dates = false;
};

constexpr CsvFormat kAzureFormat{{"TIMESTAMP", "ContextTokens", "GeneratedTokens"}, true};
constexpr CsvFormat kBurstGptFormat{{"Timestamp", "Request tokens", "Response tokens"}, false};

struct CsvHeader {
  CsvFormat format;
  char delimiter = ',';
  std::size_t column_count = 0;
  /// In the order of `format.column_names`.
  std::array<std::size_t, 3> column_indices{};
};

Cells split_line(std::string_view line, char delimiter) {
  using Separator = boost::escaped_list_separator<char>;
  Cells cells;
  for (const std::string& cell : boost::tokenizer<Separator, std::string_view::const_iterator>(
           line, Separator("", {delimiter}, "\""))) {
    cells.push_back(boost::trim_copy(cell));
  }
  return cells;
}

/// Returns the first row of `text`, which has several lines if a quoted cell does.
std::string_view find_row(std::string_view text, char delimiter, char line_end,
                          std::size_t line_number) {
  std::size_t cell_offset = 0;
  bool is_quoted = false;
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    if (text[offset] == '"' && text[cell_offset] == '"') is_quoted = !is_quoted;
    if (is_quoted) continue;
    if (text[offset] == line_end) return text.substr(0, offset);
    if (text[offset] == delimiter) cell_offset = offset + 1;
  }
  if (!is_quoted) return text;
  throw std::invalid_argument(fmt::format("line {}: a quoted cell does not end", line_number));
}

std::optional<CsvHeader> parse_header(std::string_view line) {
  for (const char delimiter : {',', ';', '\t'}) {
    const Cells cells = split_line(line, delimiter);
    for (const CsvFormat& format : {kAzureFormat, kBurstGptFormat}) {
      CsvHeader header{format, delimiter, cells.size()};
      std::ranges::transform(format.column_names, header.column_indices.begin(), [&](auto name) {
        const auto has_name = [&](const std::string& cell) { return boost::iequals(cell, name); };
        if (std::ranges::count_if(cells, has_name) > 1) {
          throw std::invalid_argument(fmt::format("the header has several columns named {}", name));
        }
        return static_cast<std::size_t>(std::ranges::find_if(cells, has_name) - cells.begin());
      });
      if (std::ranges::max(header.column_indices) < cells.size()) return header;
    }
  }
  return std::nullopt;
}

std::optional<double> parse_number(std::string_view text) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  const bool is_valid =
      error == std::errc() && end == text.end() && std::isfinite(number) && number >= 0;
  return is_valid ? std::optional(number) : std::nullopt;
}

/// Accepts "12.0" and "1.2E+01", as data frames and spreadsheets write them, but not "12.000",
/// which may mean 12,000.
std::optional<std::uint32_t> parse_token_count(std::string_view text) {
  const std::optional<double> count = parse_number(text);
  if (!count || std::trunc(*count) != *count || *count > UINT32_MAX || text.ends_with(".000")) {
    return std::nullopt;
  }
  return static_cast<std::uint32_t>(*count);
}

/// Parses an ISO 8601 time, with an optional fraction and zone, to Unix time in milliseconds.
std::optional<double> parse_date_ms(const std::string& text) {
  std::tm fields{};
  const char* end = ::strptime(text.c_str(), "%Y-%m-%d %H:%M:%S", &fields);
  if (end == nullptr) end = ::strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &fields);
  // "%Y" also takes the first number of a date such as 16-11-23.
  if (end == nullptr || text.find('-') != 4) return std::nullopt;
  double fraction = 0;
  if (*end == '.')
    end = std::from_chars(end, text.c_str() + text.size(), fraction, std::chars_format::fixed).ptr;
  std::tm zone{};
  if (*end != '\0') end = ::strptime(end, "%z", &zone);
  if (end == nullptr || *end != '\0') return std::nullopt;
  return static_cast<double>(::timegm(&fields) - zone.tm_gmtoff) * 1000 + fraction * 1000;
}

CsvTraceRow parse_row(const Cells& cells, std::size_t line, const CsvHeader& header,
                      double number_unit_ms) {
  if (cells.size() != header.column_count) {
    throw std::invalid_argument(fmt::format("line {} has {} columns, but the header has {}", line,
                                            cells.size(), header.column_count));
  }
  const auto parse_cell = [&](std::size_t column, const auto& parse, std::string_view expected) {
    const std::string& cell = cells[header.column_indices.at(column)];
    if (const auto value = parse(cell)) return *value;
    throw std::invalid_argument(fmt::format("line {}: {} must be {}, got {:?}", line,
                                            header.format.column_names.at(column), expected,
                                            cell.substr(0, kMaxQuotedBytes)));
  };
  constexpr std::string_view kTokenCount = "a whole number without separators";
  return {.line = line,
          .time_ms = header.format.has_dates
                         ? parse_cell(0, parse_date_ms, "a time such as 2023-11-16 18:15:46.68")
                         : parse_cell(0, parse_number, "a number such as 1234.5") * number_unit_ms,
          .input_length = parse_cell(1, parse_token_count, kTokenCount),
          .output_length = parse_cell(2, parse_token_count, kTokenCount)};
}

}  // namespace

void visit_csv_trace(std::string_view text, double number_unit_ms,
                     const std::function<bool(const CsvTraceRow&)>& on_row) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  const std::string_view first_line =
      text.substr(0, std::min(text.find_first_of("\r\n"), kMaxQuotedBytes));
  const char line_end = text.find('\n') == std::string_view::npos ? '\r' : '\n';
  std::optional<CsvHeader> header;
  for (std::size_t line_number = 1; !text.empty() && (header || line_number <= kMaxHeaderLine);
       ++line_number) {
    const std::string_view line = header ? find_row(text, header->delimiter, line_end, line_number)
                                         : text.substr(0, text.find(line_end));
    text.remove_prefix(std::min(text.size(), line.size() + 1));
    if (!header) {
      header = parse_header(line);
      continue;
    }
    const Cells cells = split_line(line, header->delimiter);
    const bool is_blank = std::ranges::all_of(cells, &std::string::empty);
    if (!is_blank && !on_row(parse_row(cells, line_number, *header, number_unit_ms))) return;
    line_number += static_cast<std::size_t>(std::ranges::count(line, line_end));
  }
  if (header) return;
  throw std::invalid_argument(fmt::format(
      "the format is unknown: the file starts with {:?}, and is neither JSON Lines nor CSV with "
      "Azure's columns ({}) or BurstGPT's ({})",
      first_line, fmt::join(kAzureFormat.column_names, ", "),
      fmt::join(kBurstGptFormat.column_names, ", ")));
}

}  // namespace kvhandoff::bench
