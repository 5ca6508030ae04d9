#pragma once

#include "gateway/dispatch_record.h"
#include "gateway/gateway.h"
#include "gateway/instance.h"

namespace kvhandoff::gateway {

/// Records what happens to one request, for events and metrics. No decision depends on it.
class RequestRecorder {
 public:
  /// The arguments must outlive it.
  RequestRecorder(Runtime& runtime, const GatewayOptions& options, const std::string& request_id)
      : runtime_(runtime), options_(options), request_id_(request_id) {}

  /// The result stays valid until it has an `end_time`.
  [[nodiscard]] DispatchRecord& add_dispatch(const Instance& instance,
                                             const proto::Dispatch& message);
  /// The request leaves the prefill `attempt` on `domain`, for a second attempt or local prefill.
  void record_rescue(std::uint32_t attempt, const FailureDomain& domain, std::string_view reason);
  /// Call it when the client's stream has output, or the engine of another response has a token.
  /// Only the first call counts.
  void record_first_token(const DispatchRecord& decode, std::size_t cached_token_count);
  /// Call one of these two, at the end of a stream or with any other response.
  void record_output(std::size_t token_count) const;
  void record_response(std::string_view body) const;

  /// Why an instance has last refused the request.
  [[nodiscard]] const serving::Cause& get_refusal_cause() const;

 private:
  Runtime& runtime_;
  const GatewayOptions& options_;
  const std::string& request_id_;
  const TimePoint arrival_time_ = runtime_.get_time();
  DispatchRecords dispatches_;
  /// Empty until the first token.
  std::vector<serving::PhaseInterval> phases_;
};

}  // namespace kvhandoff::gateway
