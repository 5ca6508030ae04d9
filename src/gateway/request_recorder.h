#pragma once

#include "gateway/dispatch_record.h"
#include "gateway/gateway.h"
#include "gateway/instance.h"
#include "gateway/request_trace.h"

namespace kvhandoff::gateway {

/// Records what happens to one request, for events, metrics and spans. No decision depends on it.
class RequestRecorder {
 public:
  /// The arguments must outlive it.
  RequestRecorder(Runtime& runtime, const GatewayOptions& options, const std::string& request_id)
      : runtime_(runtime), options_(options), request_id_(request_id) {}

  /// Does nothing unless `GatewayOptions::spans` is set. `finish_request` ends the trace.
  void start_trace(const http::Request& request);
  /// Adds the trace's context to the `request` of the dispatch that has `record`.
  void propagate_trace(DispatchRecord& record, http::Request& request) {
    if (trace_) trace_->add_dispatch(record, request);
  }
  /// The arguments are those of the `finish` event.
  void finish_request(std::string_view outcome, std::string_view cause);
  /// Empty unless the request has spans.
  [[nodiscard]] std::string describe_trace() const;

  /// The result stays valid until it has an `end_time`.
  [[nodiscard]] DispatchRecord& add_dispatch(const Instance& instance,
                                             const proto::Dispatch& message);
  /// The request leaves handoff number `attempt` on `domain`, for another pod or local prefill.
  void record_rescue(std::uint32_t attempt, const FailureDomain& domain, std::string_view reason);
  /// Call it when the client's stream has output, or the engine of another response has a token.
  /// Only the first call counts.
  void record_first_token(const DispatchRecord& decode, std::size_t cached_token_count);
  /// Call one of these two, at the end of a stream or with any other response.
  void record_output(std::size_t token_count);
  void record_response(std::string_view body);

  /// Why an instance has last refused the request.
  [[nodiscard]] const serving::Cause& get_refusal_cause() const;

 private:
  Runtime& runtime_;
  const GatewayOptions& options_;
  const std::string& request_id_;
  const TimePoint arrival_time_ = runtime_.get_time();
  DispatchRecords dispatches_;
  std::unique_ptr<RequestTrace> trace_;
  /// Empty until the first token.
  std::vector<serving::PhaseInterval> phases_;
};

}  // namespace kvhandoff::gateway
