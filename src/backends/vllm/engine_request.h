#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "backends/vllm/json_members.h"
#include "http/message.h"
#include "http/text_model.h"

namespace kvhandoff::vllm {

inline constexpr std::string_view kTransferParameters = "kv_transfer_params";
inline constexpr const char* kChatPath = "/v1/chat/completions";

/// The headers of a client's request that an engine receives too.
[[nodiscard]] std::vector<http::Header> select_forwarded_headers(const http::Request& request);

/// A client's completion request, and the requests to engines that follow from it. It validates
/// nothing but the JSON syntax: the engine judges the fields, and its answer reaches the client.
class EngineRequest {
 public:
  /// Throws `http::RequestError` unless the body is a JSON object.
  EngineRequest(const http::Request& request, const std::string& request_id);
  EngineRequest(const EngineRequest&) = delete;
  EngineRequest& operator=(const EngineRequest&) = delete;

  /// The length of the prompt. It is exact for token ids, and a guess from the size of text.
  [[nodiscard]] std::size_t get_estimated_token_count() const { return estimated_token_count_; }
  [[nodiscard]] bool is_streaming() const { return is_streaming_; }
  /// Whether it is one sequence whose prefill another instance can do.
  [[nodiscard]] bool is_transferable() const { return is_transferable_; }
  /// Whether it is a stream whose next token depends on nothing but the tokens before it, so that
  /// a request with those tokens as its prompt continues it.
  [[nodiscard]] bool is_resumable() const { return is_resumable_; }

  /// Makes the next requests continue after `token_ids`, which are the prompt and the first
  /// `generated_count` output tokens. Requires `is_resumable`.
  void set_resume_point(std::span<const http::Token> token_ids, std::size_t generated_count);

  /// Asks for one token and no stream. `parameters` become its kv_transfer_params.
  [[nodiscard]] http::Request create_prefill_request(boost::json::object parameters) const;
  [[nodiscard]] http::Request create_decode_request(boost::json::object parameters,
                                                    bool returns_token_ids) const;

 private:
  void inspect_fields(const boost::json::object& fields);
  [[nodiscard]] http::Request create_request(JsonMembers members,
                                             boost::json::object parameters) const;

  std::string path_;
  std::vector<http::Header> headers_;
  std::string body_;
  /// Refers to `body_`.
  std::optional<JsonMembers> members_;
  std::size_t estimated_token_count_ = 0;
  bool is_streaming_ = false;
  bool is_transferable_ = false;
  bool is_resumable_ = false;
  /// The client's limits on the number of output tokens.
  std::optional<std::int64_t> max_tokens_;
  std::optional<std::int64_t> min_tokens_;
  /// The prompt of a resumed chat. Empty otherwise.
  boost::json::array chat_token_ids_;
};

}  // namespace kvhandoff::vllm
