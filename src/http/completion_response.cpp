#include "http/completion_response.h"

#include <utility>

#include "http/request_fields.h"

namespace kvhandoff::http {
namespace {

/// The status of a streamed batch waits until every prompt has started, so that a refusal is an
/// HTTP error, or until this many bytes of events have accumulated.
constexpr std::size_t kMaxDeferredEventBytes = std::size_t{64} << 10;

}  // namespace

RequestError to_request_error(const serving::GenerationError& error, const char* prompt_field) {
  using Kind = serving::GenerationError::Kind;
  const auto retry_delay = std::chrono::ceil<std::chrono::milliseconds>(error.retry_delay);
  switch (error.kind) {
    case Kind::kPromptTooLarge:
      return {413, "prompt_too_large", prompt_field, error.message};
    case Kind::kTimeoutTooShort:
      return {400, "timeout_too_short", kTimeoutHeader, error.message};
    case Kind::kOverloaded:
      return {429, "overloaded", "", error.message, retry_delay};
    case Kind::kNoDecodeWorker:
      return {503, "no_decode_worker", "", error.message, retry_delay};
    case Kind::kFailed:
      break;
  }
  return {503, "generation_failed", "", error.message};
}

/// The generation of one prompt.
class CompletionResponse::Choice final : public serving::GenerationObserver {
 public:
  Choice(CompletionResponse& response, std::size_t index, serving::Generator& generator,
         serving::GenerationRequest request)
      : response_(response),
        index_(index),
        generation_(generator.start_generation(std::move(request), *this)) {}

  void on_start(bool used_transfer, const std::string& pod) override {
    response_.record_start(index_, used_transfer, pod);
  }
  void on_token(std::uint32_t token_index, Token token) override {
    response_.append_token(index_, token_index, token, std::exchange(is_first_token_, false));
  }
  void on_error(const serving::GenerationError& error, const std::string& pod) override {
    response_.fail_response(error, pod);
  }

 private:
  CompletionResponse& response_;
  std::size_t index_;
  bool is_first_token_ = true;
  std::unique_ptr<serving::Generation> generation_;
};

CompletionResponse::CompletionResponse(Responder& responder, const TextModel& model,
                                       const CompletionRequest& request, std::string request_id,
                                       std::int64_t created_seconds)
    : responder_(responder),
      model_(model),
      format_(request, model.get_name(), request_id, created_seconds),
      is_streaming_(request.is_streaming),
      texts_(request.prompts.size()),
      request_id_(std::move(request_id)),
      prompt_field_(request.kind == CompletionKind::kChat ? "messages" : "prompt") {}

CompletionResponse::~CompletionResponse() = default;

void CompletionResponse::start_generations(serving::Generator& generator,
                                           std::vector<serving::GenerationRequest> requests) {
  if (requests.front().first_token_index == requests.front().max_tokens) {
    finish_response();
    return;
  }
  for (serving::GenerationRequest& request : requests) {
    choices_.push_back(
        std::make_unique<Choice>(*this, choices_.size(), generator, std::move(request)));
  }
}

void CompletionResponse::record_start(std::size_t choice_index, bool used_transfer,
                                      const std::string& pod) {
  ++started_count_;
  if (choice_index != 0) return;
  path_headers_.push_back({"X-KV-Path", used_transfer ? "transfer" : "local_prefill"});
  if (!pod.empty()) path_headers_.push_back({"X-KV-Pod", pod});
}

void CompletionResponse::append_token(std::size_t choice_index, std::uint32_t token_index,
                                      Token token, bool is_first) {
  if (has_failed_) return;
  std::string& text = texts_[choice_index];
  if (is_streaming_) text.clear();
  model_.append_token_text(token, text);
  if (is_streaming_) format_.append_token_event(choice_index, token_index, text, is_first, events_);
  if (format_.is_last_token(token_index) && ++finished_count_ == texts_.size()) {
    finish_response();
  } else if (has_sent_header_) {
    responder_.write_chunk(events_);
    events_.clear();
  } else if (is_streaming_ &&
             (started_count_ == texts_.size() || events_.size() > kMaxDeferredEventBytes)) {
    has_sent_header_ = true;
    responder_.start_stream(create_response(std::exchange(events_, {})));
  }
}

void CompletionResponse::fail_response(const serving::GenerationError& error,
                                       const std::string& pod) {
  if (std::exchange(has_failed_, true)) return;
  Response response = to_request_error(error, prompt_field_).to_response();
  if (has_sent_header_) {
    responder_.end_stream(format_error_event(response));
    return;
  }
  response.headers = {{kRequestIdHeader, request_id_}};
  if (!pod.empty()) response.headers.push_back({"X-KV-Pod", pod});
  responder_.send_response(response);
}

void CompletionResponse::finish_response() {
  if (!is_streaming_) {
    responder_.send_response(create_response(format_.format_completion(texts_)));
    return;
  }
  format_.append_final_events(events_);
  if (has_sent_header_) {
    responder_.end_stream(events_);
  } else {
    responder_.send_response(create_response(events_));
  }
}

Response CompletionResponse::create_response(std::string body) {
  Response response{.headers = std::exchange(path_headers_, {}), .body = std::move(body)};
  response.headers.push_back({kRequestIdHeader, request_id_});
  if (is_streaming_) mark_event_stream(response);
  return response;
}

}  // namespace kvhandoff::http
