#pragma once

#include <optional>
#include <string>

#include "simulation/cluster/fleet.h"

namespace kvhandoff::simulation {

/// Receives a description of a broken promise.
using ViolationSink = std::function<void(std::string)>;

/// Sends one request to a gateway, and checks each token against the reference model.
class Client final : private serving::GenerationObserver {
 public:
  enum class State { kWaiting, kStreaming, kCompleted, kError, kDisconnected };

  Client(World& world, const Member& gateway, const model::ModelOptions& model,
         serving::GenerationRequest request, ViolationSink on_violation);

  /// Cancels the request as soon as the gateway runs.
  void cancel_request();
  /// Breaks the connection now, because the gateway ends.
  void disconnect();

  [[nodiscard]] const Member& get_gateway() const { return gateway_; }
  [[nodiscard]] const std::string& get_request_id() const { return request_id_; }
  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] bool has_ended() const { return state_ >= State::kCompleted; }
  [[nodiscard]] bool has_used_transfer() const { return used_transfer_; }
  [[nodiscard]] const std::string& get_pod() const { return pod_; }
  [[nodiscard]] std::uint32_t get_next_token_index() const { return next_token_index_; }
  [[nodiscard]] TimePoint get_first_token_time() const { return first_token_time_; }
  [[nodiscard]] std::optional<serving::GenerationError::Kind> get_error_kind() const {
    return error_kind_;
  }

 private:
  void on_start(bool used_transfer, const std::string& pod) override;
  void on_token(std::uint32_t token_index, model::Token token) override;
  void on_error(const serving::GenerationError& error, const std::string& pod) override;
  void expect(bool condition, std::string_view message);
  void end_request(State state);

  World& world_;
  const Member& gateway_;
  Process& process_;
  const std::string request_id_;
  const std::uint32_t max_tokens_;
  const model::Decoder reference_;
  const ViolationSink on_violation_;
  std::unique_ptr<serving::Generation> generation_;
  State state_ = State::kWaiting;
  std::uint32_t next_token_index_;
  bool used_transfer_ = false;
  std::string pod_;
  TimePoint first_token_time_;
  std::optional<serving::GenerationError::Kind> error_kind_;
};

}  // namespace kvhandoff::simulation
