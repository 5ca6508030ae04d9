#include "tools/bench/trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <stdexcept>

#include "http/completion_request.h"
#include "tools/bench/files.h"
#include "tools/bench/json_fields.h"
#include "tools/bench/run_clock.h"

namespace kvhandoff::bench {
namespace {

/// Keeps the seeds of a request's own blocks apart from the small hash ids that traces use.
constexpr std::uint64_t kUniqueBlockSeed = 0xB5AD'4ECE'0000'0000;
constexpr std::size_t kMaxBlockCount = model::kMaxPromptTokens / kHashBlockTokens;
constexpr Range kRecordedLengthRange{1, 1e9};

std::uint32_t read_length(JsonFields& fields, std::string_view key, double scale,
                          std::optional<std::uint32_t> limit, std::size_t supported_maximum) {
  const auto recorded = static_cast<double>(fields.get_integer(key, kRecordedLengthRange));
  double length = std::max(1.0, std::round(recorded * scale));
  if (limit) length = std::min<double>(length, *limit);
  if (length > static_cast<double>(supported_maximum)) {
    fields.throw_error(key, fmt::format("is {}, above the limit of {}; scale or limit the lengths",
                                        length, supported_maximum));
  }
  return static_cast<std::uint32_t>(length);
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

TraceRequest read_request(const boost::json::value& value, std::size_t line,
                          const TraceOptions& options) {
  JsonFields fields(value, fmt::format("line {}: ", line));
  TraceRequest request{.line = line};
  request.timestamp_ms = fields.get_number("timestamp", kTimeRangeMs) * options.time_scale;
  request.input_length = read_length(fields, "input_length", options.input_length_scale,
                                     options.max_input_length, model::kMaxPromptTokens);
  request.output_length = read_length(fields, "output_length", options.output_length_scale,
                                      options.max_output_length, http::kMaxOutputTokens);
  request.hash_ids = read_hash_ids(fields);
  request.timeout_ms = std::ceil(
      fields.find_number("timeout_ms", kPositiveTimeRangeMs)
          .value_or(kDefaultFirstTokenTimeoutMs + get_generation_time_ms(request.output_length)));
  request.cancel_after_ms = fields.find_number("cancel_after_ms", kTimeRangeMs);
  return request;
}

}  // namespace

Trace parse_trace(std::string_view text, const TraceOptions& options) {
  Trace trace;
  visit_json_lines(text, [&](const boost::json::value& value, std::size_t line) {
    trace.push_back(read_request(value, line, options));
    return trace.size() < options.max_request_count;
  });
  if (trace.empty()) throw std::invalid_argument("the trace has no requests");
  std::stable_sort(trace.begin(), trace.end(), [](const auto& left, const auto& right) {
    return left.timestamp_ms < right.timestamp_ms;
  });
  return trace;
}

std::vector<model::Token> build_prompt(const TraceRequest& request) {
  std::vector<model::Token> prompt(request.input_length);
  for (std::size_t begin = 0; begin < prompt.size(); begin += kHashBlockTokens) {
    const std::size_t block_index = begin / kHashBlockTokens;
    std::mt19937_64 random(block_index < request.hash_ids.size()
                               ? request.hash_ids[block_index]
                               : kUniqueBlockSeed + request.line * kMaxBlockCount + block_index);
    const std::size_t end = std::min(prompt.size(), begin + kHashBlockTokens);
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
