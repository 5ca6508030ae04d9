#include "http/completion_response.h"

#include "backends/fake/tokenizer.h"
#include "http/openai_api.h"

namespace kvhandoff::http {

RequestError to_request_error(const serving::GenerationError& error, const char* prompt_field) {
  using Kind = serving::GenerationError::Kind;
  switch (error.kind) {
    case Kind::kPromptTooLarge:
      return {413, "prompt_too_large", prompt_field, error.message};
    case Kind::kTimeoutTooShort:
      return {400, "timeout_too_short", kTimeoutHeader, error.message};
    case Kind::kOverloaded:
      return {429, "overloaded", "", error.message};
    case Kind::kNoDecodeWorker:
      return {503, "no_decode_worker", "", error.message};
    case Kind::kFailed:
      break;
  }
  return {503, "generation_failed", "", error.message};
}

CompletionResponse::CompletionResponse(Responder& responder, const CompletionRequest& request,
                                       std::string request_id, std::int64_t created_seconds)
    : responder_(responder),
      format_(request, request_id, created_seconds),
      is_streaming_(request.is_streaming),
      headers_{{kRequestIdHeader, std::move(request_id)}},
      prompt_field_(request.kind == CompletionKind::kChat ? "messages" : "prompt") {}

void CompletionResponse::start(serving::Generator& generator, serving::GenerationRequest request) {
  if (request.first_token_index == request.max_tokens) {
    finish_response();
  } else {
    generation_ = generator.start_generation(std::move(request), *this);
  }
}

void CompletionResponse::on_start(bool used_transfer, const std::string& pod) {
  headers_.push_back({"X-KV-Path", used_transfer ? "transfer" : "local_prefill"});
  record_pod(pod);
}

void CompletionResponse::on_token(std::uint32_t token_index, model::Token token) {
  if (is_streaming_) {
    buffer_.clear();
    format_.append_token_event(token_index, token, !has_sent_header_, buffer_);
  } else {
    model::append_token_text(token, buffer_);
  }
  if (format_.is_last_token(token_index)) {
    finish_response();
  } else if (has_sent_header_) {
    responder_.write_chunk(buffer_);
  } else if (is_streaming_) {
    has_sent_header_ = true;
    responder_.start_stream(create_response(buffer_));
  }
}

void CompletionResponse::on_error(const serving::GenerationError& error, const std::string& pod) {
  Response response = to_request_error(error, prompt_field_).to_response();
  if (has_sent_header_) {
    // No "[DONE]" follows, so a client that ignores this event still sees an incomplete stream.
    responder_.end_stream("data: " + response.body + "\n\n");
    return;
  }
  record_pod(pod);
  response.headers.insert(response.headers.end(), headers_.begin(), headers_.end());
  responder_.send_response(response);
}

void CompletionResponse::finish_response() {
  if (!is_streaming_) {
    responder_.send_response(create_response(format_.format_completion(buffer_)));
    return;
  }
  format_.append_final_events(buffer_);
  if (has_sent_header_) {
    responder_.end_stream(buffer_);
  } else {
    responder_.send_response(create_response(buffer_));
  }
}

void CompletionResponse::record_pod(const std::string& pod) {
  if (!pod.empty()) headers_.push_back({"X-KV-Pod", pod});
}

Response CompletionResponse::create_response(std::string body) {
  Response response{.headers = std::move(headers_), .body = std::move(body)};
  if (is_streaming_) {
    response.content_type = "text/event-stream";
    response.headers.push_back({"Cache-Control", "no-cache"});
    response.headers.push_back({"X-Accel-Buffering", "no"});
  }
  return response;
}

}  // namespace kvhandoff::http
