#pragma once

#include <memory>
#include <string>

#include "http/completion_format.h"
#include "http/server.h"
#include "serving/generation.h"

namespace kvhandoff::http {

/// `prompt_field` is the request's field that holds the prompt.
[[nodiscard]] RequestError to_request_error(const serving::GenerationError& error,
                                            const char* prompt_field);

/// Turns one generation into an HTTP response. Destroying it cancels the generation.
class CompletionResponse final : public PendingResponse, public serving::GenerationObserver {
 public:
  CompletionResponse(Responder& responder, const CompletionRequest& request, std::string request_id,
                     std::int64_t created_seconds);

  /// If `request.first_token_index` is `max_tokens`, the client already has every token, and the
  /// response ends without a generation.
  void start(serving::Generator& generator, serving::GenerationRequest request);

  void on_start(bool used_transfer, const std::string& pod) override;
  void on_token(std::uint32_t token_index, model::Token token) override;
  void on_error(const serving::GenerationError& error, const std::string& pod) override;

 private:
  void finish_response();
  void record_pod(const std::string& pod);
  [[nodiscard]] Response create_response(std::string body);

  Responder& responder_;
  CompletionFormat format_;
  bool is_streaming_;
  bool has_sent_header_ = false;
  /// Streaming: the events of the next write. Otherwise: the text so far.
  std::string buffer_;
  std::vector<Header> headers_;
  const char* prompt_field_;
  std::unique_ptr<serving::Generation> generation_;
};

}  // namespace kvhandoff::http
