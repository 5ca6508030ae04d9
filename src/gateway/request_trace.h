#pragma once

#include "gateway/dispatch_record.h"
#include "http/message.h"
#include "kvhandoff/runtime.h"
#include "tools/telemetry/span.h"

namespace kvhandoff::gateway {

/// The spans of one request: a server span below the client's, and below that one for each phase
/// and each dispatch. An engine's own span is a child of its dispatch. No span has any text of the
/// request or its response.
class RequestTrace {
 public:
  /// `runtime` and `sink` must outlive it.
  RequestTrace(Runtime& runtime, telemetry::SpanSink& sink, const http::Request& request);

  /// Allocates the span of `record`, and makes it the parent of the engine's span for `request`.
  void add_dispatch(DispatchRecord& record, http::Request& request);
  void add_attribute(telemetry::Span::Attribute attribute) {
    if (is_sampled()) root_.attributes.push_back(std::move(attribute));
  }
  /// Ends the request now. `error` is as `Span::error`.
  void export_spans(const DispatchRecords& records, std::span<const serving::PhaseInterval> phases,
                    std::string_view error);

  [[nodiscard]] bool is_sampled() const { return root_.context.is_sampled; }
  [[nodiscard]] std::string format_trace_id() const { return root_.context.format_trace_id(); }

 private:
  [[nodiscard]] std::uint64_t generate_id() const;
  [[nodiscard]] telemetry::Span create_dispatch_span(const DispatchRecord& record) const;

  Runtime& runtime_;
  telemetry::SpanSink& sink_;
  telemetry::Span root_;
};

}  // namespace kvhandoff::gateway
