#include "tools/telemetry/otlp_exporter.h"

#include <spdlog/spdlog.h>

#include <boost/json.hpp>

namespace kvhandoff::telemetry {
namespace {

namespace json = boost::json;

constexpr Duration kCheckInterval = std::chrono::milliseconds(200);
constexpr Duration kRetryDelay = std::chrono::seconds(1);
/// A batch ends with the request that reaches this count. It then has about 400 KB.
constexpr std::size_t kBatchSpanCount = 1024;
constexpr int kErrorStatusCode = 2;

// OTLP's JSON has its 64-bit integers in strings, and its ids in hexadecimal.
void add_attribute(json::array& attributes, const Span::Attribute& attribute) {
  json::object& object = attributes.emplace_back(json::object_kind).get_object();
  object["key"] = attribute.first;
  json::object& value = object["value"].emplace_object();
  if (const auto* text = std::get_if<std::string>(&attribute.second)) {
    value["stringValue"] = *text;
  } else {
    value["intValue"] = std::to_string(std::get<std::uint64_t>(attribute.second));
  }
}

/// `unix_offset` converts the runtime's time to Unix time.
void encode_span(const Span& span, Duration unix_offset, json::object& object) {
  const auto format_time = [&](TimePoint time) {
    return std::to_string(std::chrono::nanoseconds(time.time_since_epoch() + unix_offset).count());
  };
  object["traceId"] = span.context.format_trace_id();
  object["spanId"] = fmt::format("{:016x}", span.context.span_id);
  if (span.parent_id != 0) object["parentSpanId"] = fmt::format("{:016x}", span.parent_id);
  object["name"] = span.name;
  object["kind"] = static_cast<int>(span.kind);
  object["startTimeUnixNano"] = format_time(span.start_time);
  object["endTimeUnixNano"] = format_time(span.end_time);
  json::array& attributes = object["attributes"].emplace_array();
  for (const Span::Attribute& attribute : span.attributes) add_attribute(attributes, attribute);
  if (!span.error.empty()) object["status"] = {{"code", kErrorStatusCode}, {"message", span.error}};
}

std::string encode_batch(const OtlpOptions& options, const std::vector<std::vector<Span>>& traces,
                         Duration unix_offset) {
  json::monotonic_resource memory;
  json::value document(&memory);
  json::array& attributes = document.emplace_object()["resourceSpans"]
                                .emplace_array()
                                .emplace_back(json::object_kind)
                                .get_object()["resource"]
                                .emplace_object()["attributes"]
                                .emplace_array();
  for (const auto& [key, value] : options.resource) add_attribute(attributes, {key, value});
  json::object& scope = document.at("resourceSpans")
                            .at(0)
                            .get_object()["scopeSpans"]
                            .emplace_array()
                            .emplace_back(json::object_kind)
                            .get_object();
  scope["scope"] = {{"name", "kvhandoff"}};
  json::array& spans = scope["spans"].emplace_array();
  for (const std::vector<Span>& trace : traces) {
    for (const Span& span : trace) {
      encode_span(span, unix_offset, spans.emplace_back(json::object_kind).get_object());
    }
  }
  return json::serialize(document);
}

}  // namespace

OtlpExporter::OtlpExporter(Runtime& runtime, OtlpOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      client_(http::create_client(runtime, options_.address)),
      timer_(runtime, kCheckInterval, [this] { check_batch(); }) {
  timer_.start();
}

void OtlpExporter::add_spans(std::vector<Span> spans) {
  const std::lock_guard lock(queue_mutex_);
  if (open_span_count_ + spans.size() > kMaxQueuedSpanCount) {
    dropped_span_count_ += spans.size();
    return;
  }
  open_span_count_ += spans.size();
  queue_.push_back(std::move(spans));
}

void OtlpExporter::check_batch() {
  const TimePoint now = runtime_.get_time();
  if (batch_span_count_ > 0 && now >= batch_deadline_) end_batch(last_error_);
  if (batch_span_count_ == 0) return start_batch();
  if (!exchange_ && now >= retry_time_) send_batch();
}

void OtlpExporter::start_batch() {
  std::vector<std::vector<Span>> traces;
  {
    const std::lock_guard lock(queue_mutex_);
    for (; !queue_.empty() && batch_span_count_ < kBatchSpanCount; queue_.pop_front()) {
      batch_span_count_ += traces.emplace_back(std::move(queue_.front())).size();
    }
  }
  if (traces.empty()) return;
  const TimePoint now = runtime_.get_time();
  batch_body_ =
      encode_batch(options_, traces,
                   std::chrono::system_clock::now().time_since_epoch() - now.time_since_epoch());
  batch_deadline_ = now + options_.timeout;
  last_error_ = "no response arrived within the timeout";
  send_batch();
}

void OtlpExporter::send_batch() {
  exchange_ = client_->start_exchange({"POST", options_.path, options_.headers, batch_body_},
                                      [this] { handle_response(); });
}

void OtlpExporter::handle_response() {
  const unsigned status = exchange_->get_response().status;
  if (exchange_->get_error().empty() && !exchange_->is_complete()) return;
  // The status states the outcome, even if the connection ends within the body.
  const bool has_failed = status == 0;
  last_error_ = has_failed ? exchange_->get_error() : fmt::format("status {}", status);
  // These are the statuses that OTLP defines as retryable.
  if (has_failed || status == 429 || (status >= 502 && status <= 504)) {
    exchange_.reset();
    retry_time_ = runtime_.get_time() + kRetryDelay;
    return;
  }
  end_batch(status / 100 == 2 ? "" : last_error_);
  if (open_span_count_ >= kBatchSpanCount) start_batch();
}

void OtlpExporter::end_batch(const std::string& error) {
  exchange_.reset();
  if (!error.empty()) dropped_span_count_ += batch_span_count_;
  open_span_count_ -= std::exchange(batch_span_count_, 0);
  if (!std::exchange(has_logged_error_, !error.empty()) && has_logged_error_) {
    spdlog::warn("span_export_failed peer={:?} detail={:?}", options_.address.to_string(), error);
  }
}

}  // namespace kvhandoff::telemetry
