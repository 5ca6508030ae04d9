#include "gateway/request_recorder.h"

#include <fmt/format.h>

#include <charconv>

#include "library/net/units.h"
#include "tools/telemetry/request_metrics.h"

namespace kvhandoff::gateway {
namespace {

/// Beyond this count, a new dispatch replaces an ended one other than the first.
constexpr std::size_t kMaxDispatchCount = 32;

}  // namespace

void RequestRecorder::start_trace(const http::Request& request) {
  if (options_.spans == nullptr) return;
  trace_ = std::make_unique<RequestTrace>(runtime_, *options_.spans, request);
}

std::string RequestRecorder::describe_trace() const {
  return trace_ && trace_->is_sampled() ? "trace " + trace_->format_trace_id() : "";
}

void RequestRecorder::finish_request(std::string_view outcome, std::string_view cause) {
  if (!trace_) return;
  trace_->add_attribute({"kvhandoff.request_id", request_id_});
  trace_->add_attribute({"kvhandoff.outcome", std::string(outcome)});
  if (!cause.empty()) trace_->add_attribute({"error.type", std::string(cause)});
  // By OpenTelemetry's conventions, a client's own error is none of the server.
  trace_->export_spans(dispatches_, phases_, outcome == "rejected" ? "" : cause);
}

DispatchRecord& RequestRecorder::add_dispatch(const Instance& instance,
                                              const proto::Dispatch& message) {
  using enum DispatchRecord::Kind;
  if (dispatches_.size() >= kMaxDispatchCount) {
    const auto ended = std::find_if(std::next(dispatches_.begin()), dispatches_.end(),
                                    [](const DispatchRecord& record) { return record.end_time; });
    if (ended != dispatches_.end()) dispatches_.erase(ended);
  }
  const DispatchRecord::Kind role = instance.get_hello().is_prefill() ? kPrefill : kDecode;
  return dispatches_.emplace_back(
      DispatchRecord{.kind = message.is_offer_only() ? kHistoryOffer : role,
                     .attempt = message.attempt(),
                     .instance_name = instance.get_listing().domain.pod,
                     .start_time = runtime_.get_time()});
}

void RequestRecorder::record_rescue(std::uint32_t attempt, const FailureDomain& domain,
                                    std::string_view reason) {
  for (DispatchRecord& record : dispatches_) {
    if (record.kind == DispatchRecord::Kind::kPrefill && record.attempt == attempt) {
      record.rescue_reason = reason;
    }
  }
  options_.on_event({.name = "rescue",
                     .time = runtime_.get_time(),
                     .request_id = request_id_,
                     .attempt = attempt,
                     .domain = domain,
                     .reason = reason});
}

void RequestRecorder::record_first_token(const DispatchRecord& decode,
                                         std::size_t cached_token_count) {
  if (!phases_.empty()) return;
  const TimePoint now = runtime_.get_time();
  phases_ = divide_first_token_time(dispatches_, decode, arrival_time_, now);
  if (options_.metrics != nullptr) {
    options_.metrics->record_first_token(decode.delivering_attempt.has_value(), phases_);
    options_.metrics->record_prompt(decode.prompt_token_count,
                                    std::min(cached_token_count, decode.prompt_token_count));
  }
  if (trace_) {
    trace_->add_attribute({"gen_ai.usage.input_tokens", decode.prompt_token_count});
    trace_->add_attribute({"gen_ai.usage.cache_read.input_tokens", cached_token_count});
  }
  const auto durations = serving::sum_phases(phases_);
  Event event{
      .name = "first_output",
      .time = now,
      .request_id = request_id_,
      .reason = serving::kPhases.at(std::ranges::max_element(durations) - durations.begin()).name,
      .peer = decode.instance_name,
      .token_count = decode.prompt_token_count};
  for (std::size_t index = 0; index < durations.size(); ++index) {
    if (const std::int64_t time_ms = net::to_milliseconds(durations.at(index)); time_ms > 0) {
      fmt::format_to(std::back_inserter(event.detail), "{}{} {} ms",
                     event.detail.empty() ? "" : ", ", serving::kPhases.at(index).name, time_ms);
    }
  }
  if (const DispatchRecord* prefill = find_delivering_prefill(dispatches_, decode)) {
    event.domain.pod = prefill->instance_name;
  }
  options_.on_event(event);
}

void RequestRecorder::record_output(std::size_t token_count) {
  if (trace_) trace_->add_attribute({"gen_ai.usage.output_tokens", token_count});
  if (options_.metrics != nullptr) options_.metrics->record_output(token_count);
}

// `usage` follows the output, and no JSON string contains these keys with their unescaped quotes.
void RequestRecorder::record_response(std::string_view body) {
  for (const std::string_view key : {R"("completion_tokens":)", R"("output_tokens":)"}) {
    const std::size_t offset = body.rfind(key);
    if (offset == std::string_view::npos) continue;
    std::size_t token_count = 0;
    std::from_chars(body.begin() + offset + key.size(), body.end(), token_count);
    return record_output(token_count);
  }
}

const serving::Cause& RequestRecorder::get_refusal_cause() const {
  const serving::Cause* cause = &serving::causes::kDecodeCapacity;
  TimePoint latest_time = TimePoint::min();
  for (const DispatchRecord& record : dispatches_) {
    const TimePoint time = record.end_time.value_or(TimePoint::max());
    if (record.refusal == nullptr || time < latest_time) continue;
    cause = record.refusal;
    latest_time = time;
  }
  return *cause;
}

}  // namespace kvhandoff::gateway
