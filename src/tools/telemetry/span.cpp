#include "tools/telemetry/span.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>

namespace kvhandoff::telemetry {

std::optional<SpanContext> SpanContext::parse(std::string_view traceparent) {
  constexpr std::string_view kPattern = "xx-xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx-xxxxxxxxxxxxxxxx-xx";
  const auto matches_pattern = [](char character, char expected) {
    return expected == '-'
               ? character == '-'
               : std::string_view("0123456789abcdef").find(character) != std::string_view::npos;
  };
  if (!std::ranges::equal(traceparent.substr(0, kPattern.size()), kPattern, matches_pattern)) {
    return std::nullopt;
  }
  const auto read_number = [&](std::size_t offset, std::size_t digit_count) {
    std::uint64_t number = 0;
    std::from_chars(traceparent.begin() + offset, traceparent.begin() + offset + digit_count,
                    number, 16);
    return number;
  };
  const std::uint64_t version = read_number(0, 2);
  // Only a later version may have further fields.
  const bool has_valid_end =
      traceparent.size() == kPattern.size() || (version > 0 && traceparent[kPattern.size()] == '-');
  const SpanContext context{.trace_id = {read_number(3, 16), read_number(19, 16)},
                            .span_id = read_number(36, 16),
                            .is_sampled = (read_number(53, 2) & 1U) != 0};
  const bool has_ids = (context.trace_id[0] | context.trace_id[1]) != 0 && context.span_id != 0;
  return version != 0xff && has_valid_end && has_ids ? std::optional(context) : std::nullopt;
}

std::string SpanContext::to_traceparent() const {
  return fmt::format("00-{}-{:016x}-{:02d}", format_trace_id(), span_id, is_sampled ? 1 : 0);
}

std::string SpanContext::format_trace_id() const {
  return fmt::format("{:016x}{:016x}", trace_id[0], trace_id[1]);
}

// OpenTelemetry's Python SDK, and so vLLM, compares the same 64 bits.
bool Sampler::is_sampled(const std::optional<SpanContext>& parent,
                         const std::array<std::uint64_t, 2>& trace_id) const {
  if (parent && follows_parent) return parent->is_sampled;
  return ratio >= 1 || static_cast<double>(trace_id[1]) < std::ldexp(ratio, 64);
}

}  // namespace kvhandoff::telemetry
