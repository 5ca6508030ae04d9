// One vLLM instance as the gateway sees it, and the requests that wait for it.
#pragma once

#include <memory>
#include <string>
#include <unordered_set>

#include "backends/vllm/api_monitor.h"

namespace kvhandoff::vllm {

class EngineExchange;

class Engine {
 public:
  /// `name` is that of a pod or a consumer. `on_change` runs when its API server starts or stops
  /// answering, and must not destroy the engine.
  Engine(Runtime& runtime, std::string name, std::string fingerprint, Address api_address,
         Task on_change);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] const std::string& get_fingerprint() const { return fingerprint_; }
  [[nodiscard]] const Address& get_api_address() const { return monitor_.get_address(); }
  /// Why requests should leave it, as the reason of a `fallback` event. Empty if it is available.
  [[nodiscard]] std::string_view get_fault() const;
  [[nodiscard]] bool is_available() const { return get_fault().empty(); }
  /// `fault` is what the trackers report. It is a string literal, and empty if they report none.
  void set_reported_fault(std::string_view fault);

 private:
  friend class EngineExchange;

  void notify_exchanges();

  Runtime& runtime_;
  std::string name_;
  std::string fingerprint_;
  std::string_view reported_fault_;
  std::unordered_set<EngineExchange*> exchanges_;
  ApiMonitor monitor_;
};

/// One request to an engine. Destroying it makes the engine abort the request.
class EngineExchange {
 public:
  /// `on_change` runs when input arrives, when the exchange ends, when `engine.get_fault` may have
  /// changed, and at the time given to `schedule_check`. It may destroy the exchange.
  EngineExchange(std::shared_ptr<Engine> engine, const http::Request& request, Task on_change);
  ~EngineExchange();
  EngineExchange(const EngineExchange&) = delete;
  EngineExchange& operator=(const EngineExchange&) = delete;

  [[nodiscard]] http::Response& get_response() { return exchange_.get_response(); }
  [[nodiscard]] bool is_complete() const { return exchange_.is_complete(); }
  [[nodiscard]] const std::string& get_error() const { return exchange_.get_error(); }
  /// The time since the last input, or since the start.
  [[nodiscard]] Duration get_silence() const;
  /// Runs `on_change` after `delay`, unless a check is already due sooner.
  void schedule_check(Duration delay);

 private:
  void handle_progress();

  std::shared_ptr<Engine> engine_;
  Task on_change_;
  TimePoint last_input_time_;
  TimePoint check_time_ = TimePoint::max();
  std::unique_ptr<Timer> timer_;
  http::ClientExchange exchange_;
};

}  // namespace kvhandoff::vllm
