#include "tools/bench/trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <random>
#include <stdexcept>
#include <unordered_map>

#include "backends/fake/completion_request.h"
#include "tools/bench/csv_trace.h"
#include "tools/bench/files.h"
#include "tools/bench/json_fields.h"
#include "tools/bench/run_clock.h"
#include "tools/bench/trace_sessions.h"

namespace kvhandoff::bench {
namespace {

/// Keeps the seeds of a request's own blocks apart from the small hash ids that traces use.
constexpr std::uint64_t kUniqueBlockSeed = 0xB5AD'4ECE'0000'0000;
constexpr std::size_t kBailianHashBlockTokens = 16;
constexpr double kSecondMs = 1000;
constexpr double kMaxRecordedLength = 1e9;

/// The first bytes of files that are often passed by mistake, and what to do about each.
constexpr std::array<std::pair<std::string_view, std::string_view>, 6> kForeignFileSignatures{{
    {"\x1F\x8B", "the file is compressed; unpack it with gunzip"},
    {"PK\x03\x04", "the file is a ZIP archive or a spreadsheet; unpack it, or save it as CSV"},
    {"\xFF\xFE", "the file is in UTF-16; save it as UTF-8"},
    {"\xFE\xFF", "the file is in UTF-16; save it as UTF-8"},
    {"version https://git-lfs", "the file is a Git LFS pointer; fetch the trace with git lfs pull"},
    {"PAR1", "the file is in Parquet; convert it to CSV or JSON Lines"},
}};

/// Scales and limits the lengths that the file gave for `request`, and sets its default timeout.
void set_lengths(TraceRequest& request, std::uint64_t input_length, std::uint64_t output_length,
                 const TraceOptions& options) {
  const auto scale_length = [&](std::string_view name, std::uint64_t recorded, double scale,
                                std::optional<std::uint32_t> limit, std::size_t supported_maximum) {
    double length = std::max(1.0, std::round(static_cast<double>(recorded) * scale));
    if (limit) length = std::min<double>(length, *limit);
    if (length > static_cast<double>(supported_maximum)) {
      throw std::invalid_argument(fmt::format(
          "line {0}: {1}_length is {2}, above the limit of {3}; use --{1}-length-scale or "
          "--max-{1}-length",
          request.line, name, length, supported_maximum));
    }
    return static_cast<std::uint32_t>(length);
  };
  request.input_length = scale_length("input", input_length, options.input_length_scale,
                                      options.max_input_length, model::kMaxPromptTokens);
  request.output_length = scale_length("output", output_length, options.output_length_scale,
                                       options.max_output_length, model::kMaxOutputTokens);
  request.timeout_ms =
      std::ceil(kDefaultFirstTokenTimeoutMs + get_generation_time_ms(request.output_length));
}

std::vector<std::uint64_t> read_hash_ids(JsonFields& fields) {
  const boost::json::value* value = fields.find_value("hash_ids");
  if (value == nullptr) return {};
  if (!value->is_array()) fields.throw_error("hash_ids", "must be an array of integers");
  std::vector<std::uint64_t> hash_ids;
  for (const boost::json::value& element : value->get_array()) {
    boost::json::error_code error;
    hash_ids.push_back(element.is_uint64() ? element.get_uint64()
                                           : element.to_number<std::int64_t>(error));
    if (error) fields.throw_error("hash_ids", "must be an array of integers");
  }
  return hash_ids;
}

/// Reads Mooncake's and Qwen-Bailian's JSON Lines, which have the same field names, but differ in
/// the unit of `timestamp` and in the size of a hashed block.
class JsonTraceReader {
 public:
  explicit JsonTraceReader(const TraceOptions& options) : options_(options) {}

  Trace read_trace(std::string_view text) {
    Trace trace;
    visit_json_lines(text, [&](const boost::json::value& value, std::size_t line) {
      trace.push_back(read_request(value, line));
      return trace.size() < options_.max_request_count;
    });
    const bool has_small_blocks = fits_small_blocks_ && exceeds_large_blocks_;
    if (has_small_blocks && is_bailian_ == false && !options_.timestamp_unit_ms) {
      throw std::invalid_argument(
          "the unit of timestamp is ambiguous: the fields are those of Mooncake's format, in "
          "milliseconds, but hash_ids has one id for each 16 tokens, as in Qwen-Bailian's format, "
          "in seconds; pass --timestamp-unit ms or --timestamp-unit s");
    }
    for (TraceRequest& request : trace) {
      request.timestamp_ms *= options_.time_scale * options_.timestamp_unit_ms.value_or(
                                                        is_bailian_ == true ? kSecondMs : 1);
      if (has_small_blocks) request.hash_block_tokens = kBailianHashBlockTokens;
    }
    sessions_.link_turns(trace, options_.time_scale);
    return trace;
  }

 private:
  TraceRequest read_request(const boost::json::value& value, std::size_t line) {
    JsonFields fields(value, fmt::format("line {}: ", line));
    const bool is_bailian = fields.find_value("parent_chat_id") != nullptr;
    if (is_bailian_.value_or(is_bailian) != is_bailian && !options_.timestamp_unit_ms) {
      fields.throw_error("parent_chat_id",
                         "is in some lines only, so the file mixes Qwen-Bailian's timestamps, in "
                         "seconds, with Mooncake's, in milliseconds; pass --timestamp-unit");
    }
    is_bailian_ = is_bailian;
    TraceRequest request{.line = line};
    sessions_.read_timing(fields, request);
    const Range length_range{0, kMaxRecordedLength};
    const std::uint64_t input_length = fields.get_integer("input_length", length_range);
    set_lengths(request, input_length, fields.get_integer("output_length", length_range), options_);
    request.hash_ids = read_hash_ids(fields);
    request.timeout_ms = std::ceil(
        fields.find_number("timeout_ms", kPositiveTimeRangeMs).value_or(request.timeout_ms));
    request.cancel_after_ms = fields.find_number("cancel_after_ms", kTimeRangeMs);

    // A partial last block may have an id or not.
    const std::size_t id_count = request.hash_ids.size();
    const std::size_t small_block_count = input_length / kBailianHashBlockTokens;
    exceeds_large_blocks_ |= id_count > input_length / kHashBlockTokens + 1;
    fits_small_blocks_ &=
        is_bailian || id_count == small_block_count || id_count == small_block_count + 1;
    return request;
  }

  const TraceOptions& options_;
  TraceSessions sessions_;
  /// Empty before the first line.
  std::optional<bool> is_bailian_;
  /// Whether `hash_ids` of every line so far has one id for each 16 tokens.
  bool fits_small_blocks_ = true;
  /// Whether any line has more ids than its prompt has blocks of 512 tokens.
  bool exceeds_large_blocks_ = false;
};

/// The earliest request of the result is at time 0.
Trace read_csv_trace(std::string_view text, const TraceOptions& options) {
  Trace trace;
  double start_ms = std::numeric_limits<double>::infinity();
  visit_csv_trace(text, options.timestamp_unit_ms.value_or(kSecondMs), [&](const CsvTraceRow& row) {
    trace.push_back({.line = row.line, .timestamp_ms = row.time_ms});
    set_lengths(trace.back(), row.input_length, row.output_length, options);
    start_ms = std::min(start_ms, row.time_ms);
    return trace.size() < options.max_request_count;
  });
  for (TraceRequest& request : trace) {
    request.timestamp_ms = (request.timestamp_ms - start_ms) * options.time_scale;
  }
  return trace;
}

}  // namespace

Trace parse_trace(std::string_view text, const TraceOptions& options) {
  for (const auto& [signature, message] : kForeignFileSignatures) {
    if (text.starts_with(signature)) throw std::invalid_argument(std::string(message));
  }
  const std::size_t offset = text.find_first_not_of(" \t\r\n\xEF\xBB\xBF");
  const char first_character = offset == std::string_view::npos ? '{' : text[offset];
  if (first_character == '[') {
    throw std::invalid_argument(
        "the file is a JSON array, but a trace has one object on each line; convert it with jq -c "
        "'.[]'");
  }
  Trace trace = first_character == '{' ? JsonTraceReader(options).read_trace(text)
                                       : read_csv_trace(text, options);
  if (trace.empty()) throw std::invalid_argument("the trace has no requests");
  sort_trace(trace);
  if (const TraceRequest& last = trace.back(); last.timestamp_ms > kTimeRangeMs.maximum) {
    throw std::invalid_argument(fmt::format(
        "line {}: the request is due after {:.0f} days, but a run lasts at most 30; use "
        "--time-scale or --max-requests",
        last.line, last.timestamp_ms / 86'400e3));
  }
  return trace;
}

void sort_trace(Trace& trace) {
  std::ranges::stable_sort(trace, {}, &TraceRequest::timestamp_ms);
  // The index and the number of each conversation's latest turn.
  std::unordered_map<std::size_t, std::pair<std::optional<std::size_t>, std::uint32_t>> last_turns;
  for (std::size_t index = 0; index < trace.size(); ++index) {
    std::optional<Turn>& turn = trace[index].turn;
    if (!turn) continue;
    auto& [last_index, last_number] = last_turns[turn->conversation];
    turn->previous_index = std::exchange(last_index, index);
    turn->number = ++last_number;
  }
}

std::uint64_t get_unique_block_seed(const TraceRequest& request, std::size_t block_index) {
  const std::size_t max_block_count = model::kMaxPromptTokens / request.hash_block_tokens + 1;
  return kUniqueBlockSeed + request.line * max_block_count + block_index;
}

std::vector<model::Token> build_prompt(const TraceRequest& request) {
  std::vector<model::Token> prompt(request.input_length);
  const std::size_t block_tokens = request.hash_block_tokens;
  for (std::size_t begin = 0; begin < prompt.size(); begin += block_tokens) {
    const std::size_t block_index = begin / block_tokens;
    std::mt19937_64 random(block_index < request.hash_ids.size()
                               ? request.hash_ids[block_index]
                               : get_unique_block_seed(request, block_index));
    const std::size_t end = std::min(prompt.size(), begin + block_tokens);
    for (std::size_t index = begin; index < end; ++index) {
      prompt[index] = static_cast<model::Token>(random() % model::kVocabularySize);
    }
  }
  return prompt;
}

double get_generation_time_ms(std::uint32_t output_length) {
  return Milliseconds(model::kDecodeStepInterval).count() * output_length;
}

double get_prefill_time_ms(const model::ModelOptions& model, std::size_t input_length) {
  return Milliseconds(model.get_prefill_time(input_length * model.kv_bytes_per_token)).count();
}

}  // namespace kvhandoff::bench
