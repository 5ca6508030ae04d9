#pragma once

#include <optional>

#include "backends/vllm/engine_request.h"
#include "backends/vllm/output_filter.h"
#include "backends/vllm/route.h"

namespace kvhandoff::vllm {

/// Receives the results of an attempt. No call is made inline by its constructor.
class AttemptObserver {
 public:
  virtual ~AttemptObserver() = default;
  /// Whether the request could go to another decode instance now.
  [[nodiscard]] virtual bool can_move() = 0;
  /// The first token has arrived. If the response is no stream, the token is only assumed to exist,
  /// and `is_observed` is false.
  virtual void on_first_token(bool is_observed) = 0;
  /// Events of a stream that goes on.
  virtual void on_events(std::string_view events) = 0;
  // Exactly one of the following is the last call. It may destroy the attempt.
  virtual void on_last_events(std::string_view events) = 0;
  /// A response that is no stream: the whole result, or the engine's objection to the request.
  virtual void on_response(http::Response response) = 0;
  /// The decode instance failed or refused.
  virtual void on_failure(std::string detail) = 0;
};

struct AttemptContext {
  Runtime& runtime;
  RoutePlanner& planner;
  const EventSink& on_event;
  const std::string& request_id;
  const EngineRequest& request;
  StreamFilter& filter;
  AttemptObserver& observer;
};

/// Runs a request on one decode instance, after at most one prefill instance. Whatever happens to
/// the prefill instance, the decode instance receives the request exactly once: with the tickets of
/// its state, or for local prefill. Destroying the attempt aborts the request on both.
class Attempt {
 public:
  /// `attempt_number` counts from 1.
  Attempt(const AttemptContext& context, Route route, std::uint32_t attempt_number);
  ~Attempt();
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;

  [[nodiscard]] const Route& get_route() const { return assignment_.get_route(); }
  /// Whether the decode instance received tickets, and has not reported that it recomputed.
  [[nodiscard]] bool uses_transfer() const { return uses_transfer_; }

 private:
  void start_prefill();
  void check_prefill();
  void handle_prefill_reply();
  void fall_back(std::string_view reason, policy::HandoffOutcome outcome, std::string detail = {});
  void start_decode(boost::json::object parameters, Duration first_token_delay);
  void check_decode();
  void relay_stream();
  void relay_response();
  void check_decode_engine();
  void record_first_token(bool is_observed);
  void record_output(const OutputStatus& status);
  void fail_attempt(std::string detail);
  [[nodiscard]] boost::json::object add_identity(boost::json::object parameters) const;
  void emit_event(Event event) const;

  AttemptContext context_;
  std::uint32_t attempt_number_;
  Assignment assignment_;
  /// With the prefill instance, and afterwards with the decode instance.
  std::optional<EngineExchange> exchange_;
  bool uses_transfer_ = false;
  bool has_first_token_ = false;
  bool has_completed_ = false;
  /// Stands in for the first token of a response that is no stream.
  std::unique_ptr<Timer> first_token_timer_;
  std::string events_;
};

}  // namespace kvhandoff::vllm
