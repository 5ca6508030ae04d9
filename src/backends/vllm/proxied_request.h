#pragma once

#include "backends/vllm/admission_queue.h"
#include "backends/vllm/attempt.h"
#include "http/server.h"

namespace kvhandoff::vllm {

/// What the requests of one gateway share.
struct GatewayContext {
  Runtime& runtime;
  EventSink on_event;
  EngineFleet fleet;
  AdmissionQueue admission;
  RoutePlanner planner{fleet};
  std::size_t open_request_count = 0;
};

/// One completion request, from its admission to the end of its response. It runs one `Attempt` at
/// a time, and starts another if a decode instance is lost. Destroying it cancels the request.
class ProxiedRequest final : public http::PendingResponse, private AttemptObserver {
 public:
  /// Throws `http::RequestError` if `request` is invalid. It may respond inline.
  ProxiedRequest(GatewayContext& context, const http::Request& request, std::string request_id,
                 http::Responder& responder);
  ~ProxiedRequest() override;

 private:
  enum class State {
    kHeld,       ///< It waits for admission.
    kWaiting,    ///< An attempt runs, and the client has nothing yet.
    kStreaming,  ///< The client has the status and some events.
    kFinished,
  };

  void request_admission();
  /// Returns whether the request is still held.
  bool try_start(std::optional<Route> route);
  [[nodiscard]] std::optional<Route> select_route();
  void start_attempt(Route route);
  void start_deadline_timer();
  void handle_deadline();

  [[nodiscard]] bool can_move() override;
  void on_first_token(bool is_observed) override;
  void on_events(std::string_view events) override;
  void on_last_events(std::string_view events) override;
  void on_response(http::Response response) override;
  void on_failure(std::string detail) override;

  void refuse_request(unsigned status, const char* code, const std::string& message);
  void send_error(const http::RequestError& error, std::string_view outcome);
  void add_headers(http::Response& response) const;
  /// `is_sample` says that the time until now is a time to first token with a sound forecast.
  void finish_admission(bool is_sample);
  void finish_request(std::string_view outcome);

  GatewayContext& context_;
  http::Responder& responder_;
  std::string request_id_;
  EngineRequest request_;
  /// From X-Request-Timeout-Ms.
  std::optional<Duration> timeout_;
  TimePoint first_token_deadline_;
  StreamFilter filter_;
  State state_ = State::kHeld;
  /// Set until the first token.
  std::optional<AdmissionQueue::RequestId> admission_id_;
  /// The decode instance of each attempt that failed.
  std::vector<std::string> failed_engines_;
  std::string first_pod_;
  std::unique_ptr<Timer> deadline_timer_;
  std::optional<Attempt> attempt_;
};

}  // namespace kvhandoff::vllm
