#include "gateway/request_trace.h"

#include "library/net/random.h"

namespace kvhandoff::gateway {
namespace {

using telemetry::kTraceparentHeader;
using telemetry::Span;
using telemetry::SpanContext;

/// In the order of `DispatchRecord::Kind`.
constexpr std::array kDispatchSpanNames{"prefill_dispatch", "decode_dispatch", "history_dispatch"};

}  // namespace

RequestTrace::RequestTrace(Runtime& runtime, telemetry::SpanSink& sink,
                           const http::Request& request)
    : runtime_(runtime), sink_(sink) {
  const std::optional<SpanContext> parent =
      SpanContext::parse(request.find_header(kTraceparentHeader).value_or(""));
  SpanContext& context = root_.context;
  context.trace_id = parent ? parent->trace_id : std::array{generate_id(), generate_id()};
  context.span_id = generate_id();
  context.is_sampled = sink.get_sampler().is_sampled(parent, context.trace_id);
  root_.parent_id = parent ? parent->span_id : 0;
  if (!is_sampled()) return;
  root_.name = request.method + ' ' + request.path;
  root_.kind = Span::Kind::kServer;
  root_.start_time = runtime.get_time();
  root_.attributes = {{"http.request.method", request.method}, {"http.route", request.path}};
}

std::uint64_t RequestTrace::generate_id() const {
  return std::max<std::uint64_t>(net::generate_random<std::uint64_t>(runtime_), 1);
}

// An unsampled request has the header too, or each engine would start a trace of its own.
void RequestTrace::add_dispatch(DispatchRecord& record, http::Request& request) {
  SpanContext context = root_.context;
  context.span_id = record.span_id = generate_id();
  // A tracestate is valid only with its traceparent.
  std::erase_if(request.headers, [&](const http::Header& header) {
    return header.name == kTraceparentHeader ||
           (header.name == "tracestate" && root_.parent_id == 0);
  });
  request.headers.push_back({kTraceparentHeader, context.to_traceparent()});
}

Span RequestTrace::create_dispatch_span(const DispatchRecord& record) const {
  return {.context = {root_.context.trace_id, record.span_id},
          .parent_id = root_.context.span_id,
          .name = kDispatchSpanNames.at(static_cast<std::size_t>(record.kind)),
          .kind = Span::Kind::kClient,
          .start_time = record.start_time,
          .end_time = record.end_time.value_or(root_.end_time),
          .attributes = {{"kvhandoff.instance", record.instance_name},
                         {"kvhandoff.attempt", record.attempt}},
          .error =
              std::string(record.refusal != nullptr ? record.refusal->name : record.rescue_reason)};
}

void RequestTrace::export_spans(const DispatchRecords& records,
                                std::span<const serving::PhaseInterval> phases,
                                std::string_view error) {
  if (!is_sampled()) return;
  root_.end_time = runtime_.get_time();
  root_.error = error;
  std::vector<Span> spans;
  spans.reserve(records.size() + phases.size() + 1);
  for (const DispatchRecord& record : records) spans.push_back(create_dispatch_span(record));
  for (const auto& [phase, start_time, end_time] : phases) {
    spans.push_back({.context = {root_.context.trace_id, generate_id()},
                     .parent_id = root_.context.span_id,
                     .name = std::string(to_string(phase)),
                     .start_time = std::max(start_time, root_.start_time),
                     .end_time = end_time});
  }
  spans.push_back(std::move(root_));
  sink_.add_spans(std::move(spans));
}

}  // namespace kvhandoff::gateway
