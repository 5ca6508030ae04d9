#pragma once

#include <memory>
#include <string>
#include <vector>

#include "http/completion_format.h"
#include "http/server.h"
#include "serving/generation.h"

namespace kvhandoff::http {

/// `prompt_field` is the request's field that holds the prompt.
[[nodiscard]] RequestError to_request_error(const serving::GenerationError& error,
                                            const char* prompt_field);

/// Turns the generations of one request, one for each prompt, into an HTTP response. Destroying it
/// cancels them.
class CompletionResponse final : public PendingResponse {
 public:
  CompletionResponse(Responder& responder, const TextModel& model, const CompletionRequest& request,
                     std::string request_id, std::int64_t created_seconds);
  ~CompletionResponse() override;

  /// If the only request's `first_token_index` is its `max_tokens`, the client already has every
  /// token, and the response ends without a generation.
  void start_generations(serving::Generator& generator,
                         std::vector<serving::GenerationRequest> requests);

 private:
  class Choice;

  void record_start(std::size_t choice_index, bool used_transfer, const std::string& pod);
  void append_token(std::size_t choice_index, std::uint32_t token_index, Token token,
                    bool is_first);
  void fail_response(const serving::GenerationError& error, const std::string& pod);
  void finish_response();
  [[nodiscard]] Response create_response(std::string body);

  Responder& responder_;
  const TextModel& model_;
  CompletionFormat format_;
  bool is_streaming_;
  bool has_sent_header_ = false;
  bool has_failed_ = false;
  std::size_t started_count_ = 0;
  std::size_t finished_count_ = 0;
  /// The events of the next write, if the response is a stream.
  std::string events_;
  /// For each choice, its text so far; in a stream, the text of its latest token.
  std::vector<std::string> texts_;
  std::string request_id_;
  /// X-KV-Path and X-KV-Pod describe the first prompt.
  std::vector<Header> path_headers_;
  const char* prompt_field_;
  std::vector<std::unique_ptr<Choice>> choices_;
};

}  // namespace kvhandoff::http
