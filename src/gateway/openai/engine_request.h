#pragma once

#include <array>
#include <boost/json/object.hpp>
#include <optional>
#include <string>
#include <vector>

#include "gateway/openai/json_members.h"
#include "gateway/openai/prefix_hasher.h"
#include "gateway/openai/stream_history.h"
#include "http/message.h"

namespace kvhandoff::gateway {

inline constexpr std::string_view kTransferParameters = "kv_transfer_params";
inline constexpr std::string_view kEncoderTransferParameters = "ec_transfer_params";
inline constexpr const char* kChatPath = "/v1/chat/completions";
inline constexpr const char* kCompletionsPath = "/v1/completions";
inline constexpr const char* kResponsesPath = "/v1/responses";
inline constexpr const char* kMessagesPath = "/v1/messages";
inline constexpr const char* kInvocationsPath = "/invocations";
inline constexpr const char* kCoherePath = "/cohere/v2/chat";
inline constexpr std::array kHandoffPaths = {kChatPath, kCompletionsPath, kResponsesPath,
                                             kMessagesPath};

/// Whether vLLM runs a beam search for `request`. Throws `http::RequestError` if it is malformed.
[[nodiscard]] bool requests_beam_search(const http::Request& request);

/// Whether a request of /v1/responses lists a tool that the client does not run itself.
[[nodiscard]] bool has_hosted_tool(std::string_view path, const boost::json::object& fields);

/// Whether only an instance with `Hello::fails_aborted_requests` reports an abort of the request.
/// Any other response states the finish reason `abort`, or is an error. `is_filtered` says whether
/// the gateway's output filter reads the response.
[[nodiscard]] bool needs_abort_check(std::string_view path, const boost::json::object& fields,
                                     bool is_filtered);

/// A client's completion request, and the requests to engines that follow from it. It validates
/// nothing but the JSON syntax: the engine judges the fields, and its answer reaches the client.
class EngineRequest {
 public:
  /// Throws `http::RequestError` unless the body is a JSON object that needs no stored response.
  /// `router_parameters` are the kv_transfer_params of another router's prefill request.
  EngineRequest(const http::Request& request, const std::string& request_id, bool hashes_prefixes,
                boost::json::object router_parameters = {});
  EngineRequest(EngineRequest&&) = default;

  /// Empty if the request names none.
  [[nodiscard]] const std::string& get_model() const { return model_; }
  /// The length of the prompt. It is exact for token ids, and a guess from the size of text.
  [[nodiscard]] std::size_t get_estimated_token_count() const { return estimated_token_count_; }
  /// 0 if the request states no limit.
  [[nodiscard]] std::size_t get_max_tokens() const { return max_tokens_; }
  /// The most log probabilities that it requests for one token.
  [[nodiscard]] std::size_t get_logprob_count() const { return logprob_count_; }
  /// Empty without `hashes_prefixes`.
  [[nodiscard]] const PromptKeys& get_prefixes() const { return prefixes_; }
  [[nodiscard]] bool is_streaming() const { return is_streaming_; }
  [[nodiscard]] bool has_media() const { return has_media_; }
  /// Whether it is one sequence whose prefill another instance can do.
  [[nodiscard]] bool is_transferable() const { return is_transferable_; }
  [[nodiscard]] bool returns_token_ids() const { return returns_token_ids_; }
  [[nodiscard]] bool needs_abort_check() const { return needs_abort_check_; }
  /// The memory that grows with the body.
  [[nodiscard]] std::size_t count_bytes() const { return body_bytes_; }

  void clear_prefixes() { prefixes_ = {}; }

  /// Asks for one token. `dispatch` is for the instance's agent.
  [[nodiscard]] http::Request create_prefill_request(std::string_view dispatch) const;
  /// With `tracks_tokens`, it asks the engine to resume after `resumed_tokens`, and for the ids of
  /// its further tokens. Any other stream asks it to replay `replay_records`, and for the records
  /// of its further tokens.
  [[nodiscard]] http::Request create_decode_request(
      std::string_view dispatch, bool tracks_tokens, std::string_view replay_records,
      std::span<const Token> resumed_tokens = {}) const;
  /// The last event of a stream that failed, in the format of the request's route.
  [[nodiscard]] std::string format_error_event(const http::Response& error) const;

 private:
  [[nodiscard]] bool has_named_events() const {
    return path_ == kResponsesPath || path_ == kMessagesPath;
  }
  void inspect_fields(const boost::json::object& fields);
  [[nodiscard]] http::Request create_request(JsonMembers members,
                                             boost::json::object parameters) const;

  std::string path_;
  std::vector<http::Header> headers_;
  /// That of the client's connection, or null.
  Runtime* relay_thread_;
  boost::json::object router_parameters_;
  std::optional<JsonMembers> members_;
  std::string model_;
  std::size_t estimated_token_count_ = 0;
  std::size_t max_tokens_ = 0;
  std::size_t logprob_count_ = 0;
  PromptKeys prefixes_;
  bool is_streaming_ = false;
  bool has_media_ = false;
  bool is_transferable_ = false;
  bool is_replayable_ = false;
  bool returns_token_ids_ = false;
  bool needs_abort_check_ = false;
  /// The memory of the client's body, or of what `members_` has kept of it.
  std::size_t body_bytes_ = 0;
};

}  // namespace kvhandoff::gateway
