// Spans, and their propagation in the header of W3C Trace Context.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "kvhandoff/types.h"

namespace kvhandoff::telemetry {

inline constexpr const char* kTraceparentHeader = "traceparent";

struct SpanContext {
  /// Returns nothing unless `traceparent` is a valid value of `kTraceparentHeader`.
  [[nodiscard]] static std::optional<SpanContext> parse(std::string_view traceparent);
  [[nodiscard]] std::string to_traceparent() const;
  [[nodiscard]] std::string format_trace_id() const;

  /// The high half first.
  std::array<std::uint64_t, 2> trace_id{};
  std::uint64_t span_id = 0;
  bool is_sampled = false;
};

struct Span {
  /// The values of OTLP's SpanKind.
  enum class Kind { kInternal = 1, kServer = 2, kClient = 3 };
  /// The key is a string literal.
  using Attribute = std::pair<std::string_view, std::variant<std::string, std::uint64_t>>;

  SpanContext context;
  /// 0 for the root of a trace.
  std::uint64_t parent_id = 0;
  std::string name;
  Kind kind = Kind::kInternal;
  TimePoint start_time;
  TimePoint end_time;
  std::vector<Attribute> attributes{};
  /// If not empty, the span has the status ERROR with this message.
  std::string error{};
};

/// The samplers of OTEL_TRACES_SAMPLER.
struct Sampler {
  /// `parent` is that of the trace `trace_id`, if any.
  [[nodiscard]] bool is_sampled(const std::optional<SpanContext>& parent,
                                const std::array<std::uint64_t, 2>& trace_id) const;

  bool follows_parent = true;
  /// The share of the other traces that is sampled.
  double ratio = 1;
};

class SpanSink {
 public:
  virtual ~SpanSink() = default;
  [[nodiscard]] virtual Sampler get_sampler() const = 0;
  /// It never blocks, and any thread may call it.
  virtual void add_spans(std::vector<Span> spans) = 0;
};

}  // namespace kvhandoff::telemetry
