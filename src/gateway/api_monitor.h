#pragma once

#include <optional>

#include "http/client.h"

namespace kvhandoff::gateway {

/// Finds out whether an instance's API answers. Its agent has another port, and can be in another
/// process, so the agent's answers say nothing about that.
class ApiMonitor {
 public:
  enum class State {
    /// The last probe had an answer, or none has ended yet.
    kResponsive,
    /// It had a connection, but no answer within the timeout.
    kUnresponsive,
    /// Its connection was refused, or not open within that time.
    kUnreachable,
  };

  /// `on_change` runs after each change of the state.
  explicit ApiMonitor(Task on_change) : on_change_(std::move(on_change)) {}

  /// Probes `client` at once. It must stay valid until `stop_probing`.
  void start_probing(http::Client& client);
  void stop_probing();
  /// Probes at the next tick, unless a probe is running or a recent one had an answer.
  void request_probe();
  /// Call it at each tick at which the agent answers. Only these count towards `timeout`.
  void handle_tick(Duration timeout);

  [[nodiscard]] State get_state() const { return state_; }
  /// Whether nothing listened at the last probe. Only that shows that the API server has exited.
  [[nodiscard]] bool is_refused() const { return is_refused_; }
  /// Whether `handle_tick` has anything to do.
  [[nodiscard]] bool needs_ticks() const { return probe_time_ || backoff_time_ > Duration::zero(); }
  [[nodiscard]] bool is_probing() const { return probe_time_.has_value(); }
  /// Why the state is not `kResponsive`.
  [[nodiscard]] const std::string& get_failure() const { return failure_; }

 private:
  void send_probe();
  void handle_probe_progress();
  void finish_probe(State state, std::string failure);

  Task on_change_;
  http::Client* client_ = nullptr;
  std::unique_ptr<http::Exchange> probe_;
  /// The age of the running probe, which can take several exchanges.
  std::optional<Duration> probe_time_;
  /// Until it is zero, `request_probe` does nothing.
  Duration backoff_time_{};
  State state_ = State::kResponsive;
  bool is_refused_ = false;
  std::string failure_;
};

}  // namespace kvhandoff::gateway
