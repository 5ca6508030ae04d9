#pragma once

#include <optional>
#include <string>

#include "simulation/cluster/fleet.h"
#include "simulation/cluster/vllm_profile.h"

namespace kvhandoff::simulation {

/// Receives a description of a broken promise.
using ViolationSink = std::function<void(std::string)>;

struct ClientRequest {
  std::string request_id;
  /// A chat request has one word for each of these but the first, so it has as many tokens.
  std::vector<model::Token> prompt;
  std::uint32_t max_tokens = 1;
  /// Above 0, the request resumes a stream with Last-Event-ID.
  std::uint32_t first_token_index = 0;
  /// For the whole response. Empty selects the default.
  std::optional<Duration> timeout{};
  bool is_streaming = true;
  bool is_chat = false;
  /// It needs `Topology::has_vllm_profile`.
  bool is_sampled = false;
  /// Further members of the body, each followed by a comma.
  std::string extra_fields{};
  std::vector<http::Header> extra_headers{};
  /// If set, these JSON objects are the messages of a chat request, and `prompt` has their tokens.
  std::string messages{};
};

enum class ErrorKind {
  kPromptTooLarge,
  kTimeoutTooShort,
  kOverloaded,
  kNoDecodeWorker,
  /// The request was accepted, and then lost.
  kFailed,
  /// The gateway has relayed a 404 that an `ApiServer` injected.
  kInjected,
  /// The gateway has relayed a 500 from the API servers.
  kInternalError,
};

/// Sends one request to a gateway over HTTP, and checks each token against the reference model. Its
/// connection has no delay and no faults.
class Client {
 public:
  enum class State { kWaiting, kStreaming, kCompleted, kError, kDisconnected };

  Client(Fleet& fleet, const Member& gateway, const ClientRequest& request,
         ViolationSink on_violation);

  /// Closes the connection, which cancels the request.
  void disconnect();

  [[nodiscard]] const Member& get_gateway() const { return gateway_; }
  [[nodiscard]] const std::string& get_request_id() const { return request_.request_id; }
  [[nodiscard]] const ClientRequest& get_request() const { return request_; }
  /// The tokens that an engine derives from the request.
  [[nodiscard]] std::span<const model::Token> get_prompt() const { return prompt_; }
  [[nodiscard]] std::size_t get_prompt_token_count() const { return prompt_.size(); }
  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] bool has_ended() const { return state_ >= State::kCompleted; }
  [[nodiscard]] bool has_output() const { return next_token_index_ > request_.first_token_index; }
  [[nodiscard]] bool has_used_transfer() const { return used_transfer_; }
  [[nodiscard]] const std::string& get_pod() const { return pod_; }
  [[nodiscard]] std::uint32_t get_next_token_index() const { return next_token_index_; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  [[nodiscard]] TimePoint get_first_token_time() const { return first_token_time_; }
  [[nodiscard]] TimePoint get_end_time() const { return end_time_; }
  [[nodiscard]] Duration get_max_token_gap() const { return max_token_gap_; }
  [[nodiscard]] std::optional<ErrorKind> get_error_kind() const { return error_kind_; }

 private:
  void read_response();
  void read_events(std::string& body);
  /// `text` is the body of a response without a stream, or the data of one event.
  void read_object(std::string_view text);
  void check_tokens(std::string_view text);
  void record_error(std::string_view code);
  void expect(bool condition, std::string_view message);
  void end_request(State state);

  Runtime& runtime_;
  const Member& gateway_;
  const ClientRequest request_;
  const std::vector<model::Token> prompt_;
  const model::Decoder reference_;
  const ViolationSink on_violation_;
  std::unique_ptr<http::Exchange> exchange_;
  Sampler sampler_;
  State state_ = State::kWaiting;
  std::uint32_t next_token_index_;
  bool has_done_event_ = false;
  bool used_transfer_ = false;
  std::string pod_;
  const TimePoint start_time_ = runtime_.get_time();
  TimePoint first_token_time_;
  TimePoint last_token_time_;
  TimePoint end_time_;
  Duration max_token_gap_{};
  std::optional<ErrorKind> error_kind_;
};

}  // namespace kvhandoff::simulation
