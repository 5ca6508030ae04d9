#include "simulation/cluster/client.h"

#include <fmt/format.h>

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>

#include "backends/fake/event_id.h"
#include "backends/fake/tokenizer.h"

namespace kvhandoff::simulation {
namespace {

namespace json = boost::json;

std::string format_chat_content(const ClientRequest& request) {
  return fmt::format("{}", fmt::join(std::span(request.prompt).subspan(1), " "));
}

std::vector<model::Token> get_prompt_tokens(const ClientRequest& request) {
  if (!request.is_chat || !request.messages.empty()) return request.prompt;
  std::vector<model::Token> tokens;
  model::append_role_token("user", tokens);
  model::append_text_tokens(format_chat_content(request), tokens);
  return tokens;
}

http::Request format_request(const ClientRequest& request, const Topology& topology) {
  const std::string prompt =
      !request.messages.empty() ? fmt::format(R"("messages":[{}])", request.messages)
      : request.is_chat         ? fmt::format(R"("messages":[{{"role":"user","content":"{}"}}])",
                                              format_chat_content(request))
                                : fmt::format(R"("prompt":[{}])", fmt::join(request.prompt, ","));
  const bool is_resumed = request.first_token_index > 0;
  // With `ignore_eos` the response has `max_tokens` tokens, as it would from any engine. With the
  // vLLM profile, neither the gateway nor the agent learns that length.
  const std::string_view length_member =
      topology.has_vllm_profile ? kOutputLengthMember : R"("ignore_eos":true,"max_tokens":)";
  http::Request result{
      .method = "POST",
      .path = request.is_chat ? "/v1/chat/completions" : "/v1/completions",
      .headers = request.extra_headers,
      .body = fmt::format(R"({{{}{}{}{},{}{},"stream":{}}})", request.extra_fields,
                          request.is_sampled ? kSampledMember : "",
                          is_resumed ? R"("include_event_ids":true,)" : "", prompt, length_member,
                          request.max_tokens, request.is_streaming)};
  result.headers.push_back({"X-Request-Id", request.request_id});
  if (is_resumed) {
    http::Header& header = result.headers.emplace_back(http::Header{.name = "Last-Event-ID"});
    model::append_event_id(request.first_token_index - 1,
                           model::compute_stream_digest(topology.model, get_prompt_tokens(request)),
                           header.value);
  }
  if (request.timeout) {
    result.headers.push_back(
        {"X-Request-Timeout-Ms", std::to_string(*request.timeout / std::chrono::milliseconds(1))});
  }
  return result;
}

std::string get_header(const http::Response& response, std::string_view name) {
  const auto header = std::ranges::find(response.headers, name, &http::Header::name);
  return header == response.headers.end() ? "" : header->value;
}

std::string_view get_string(const json::value& document, std::string_view pointer) {
  json::error_code error;
  const json::value* value = document.find_pointer(pointer, error);
  return value != nullptr && value->is_string() ? std::string_view(value->get_string()) : "";
}

}  // namespace

Client::Client(Fleet& fleet, const Member& gateway, const ClientRequest& request,
               ViolationSink on_violation)
    : runtime_(fleet.get_client_runtime()),
      gateway_(gateway),
      request_(request),
      prompt_(get_prompt_tokens(request)),
      reference_(model::compute_reference(fleet.get_topology().model, prompt_)),
      on_violation_(std::move(on_violation)),
      next_token_index_(request.first_token_index) {
  if (!gateway.is_alive()) {
    end_request(State::kDisconnected);
    return;
  }
  exchange_ = http::create_client(runtime_, gateway.address)
                  ->start_exchange(format_request(request, fleet.get_topology()),
                                   [this] { read_response(); });
}

void Client::disconnect() {
  if (!has_ended()) end_request(State::kDisconnected);
}

void Client::read_response() {
  http::Response& response = exchange_->get_response();
  if (state_ == State::kWaiting) pod_ = get_header(response, "X-KV-Pod");
  if (response.status == 200 && request_.is_streaming) {
    read_events(response.body);
  } else if (exchange_->is_complete()) {
    read_object(response.body);
  }
  if (!exchange_->get_error().empty()) {
    expect(false, "a live gateway broke the connection");
    end_request(State::kDisconnected);
  } else if (exchange_->is_complete()) {
    const bool looks_complete =
        next_token_index_ == request_.max_tokens && has_done_event_ == request_.is_streaming;
    expect(error_kind_ ? !has_done_event_ : looks_complete, "the response has no clear end");
    end_request(error_kind_ ? State::kError : State::kCompleted);
  }
}

void Client::read_events(std::string& body) {
  constexpr std::string_view kDataField = "data: ";
  std::size_t offset = 0;
  for (std::size_t end = 0; (end = body.find("\n\n", offset)) != std::string::npos;
       offset = end + 2) {
    const std::string_view event = std::string_view(body).substr(offset, end - offset);
    if (constexpr std::string_view kPathComment = ": X-KV-Path: ";
        event.starts_with(kPathComment)) {
      exchange_->get_response().headers.push_back(
          {"X-KV-Path", std::string(event.substr(kPathComment.size()))});
    }
    const std::size_t data_offset = event.find(kDataField);
    if (data_offset == std::string_view::npos) continue;
    expect(!has_done_event_ && !error_kind_, "an event came after the last one");
    const std::string_view data = event.substr(data_offset + kDataField.size());
    has_done_event_ = data == "[DONE]";
    if (!has_done_event_) read_object(data);
    if (data_offset == 0) continue;
    expect(event.starts_with(fmt::format("id: {}-", next_token_index_ - 1)),
           "an event's id is not the index of its last token");
  }
  body.erase(0, offset);
}

void Client::read_object(std::string_view text) {
  json::monotonic_resource memory;
  json::error_code error;
  const json::value document = json::parse(text, error, &memory);
  if (!document.is_object()) return expect(false, "the response is not a JSON object");
  if (document.get_object().contains("error")) {
    record_error(get_string(document, "/error/code"));
    return expect(error_kind_.has_value(), fmt::format("unexpected error {}", text));
  }
  for (const char* pointer :
       {"/choices/0/text", "/choices/0/delta/content", "/choices/0/message/content"}) {
    check_tokens(get_string(document, pointer));
  }
}

void Client::check_tokens(std::string_view text) {
  if (text.empty()) return;
  const TimePoint now = runtime_.get_time();
  if (state_ == State::kWaiting) {
    const std::string path = get_header(exchange_->get_response(), "X-KV-Path");
    used_transfer_ = path == "transfer";
    expect(used_transfer_ || path == "local_prefill", "X-KV-Path is missing");
    state_ = State::kStreaming;
    first_token_time_ = last_token_time_ = now;
  }
  max_token_gap_ = std::max(max_token_gap_, now - std::exchange(last_token_time_, now));
  const std::optional<std::string> words =
      request_.is_sampled ? sampler_.remove_suffixes(text) : std::string(text);
  if (!words) return expect(false, "the text does not continue the sample");
  std::string expected_text;
  while (expected_text.size() < words->size() && next_token_index_ < request_.max_tokens) {
    model::append_token_text(reference_.get_token(next_token_index_++), expected_text);
  }
  expect(*words == expected_text, "the text differs from the reference");
}

void Client::record_error(std::string_view code) {
  const http::Response& response = exchange_->get_response();
  const bool is_retryable = !get_header(response, "Retry-After").empty();
  const auto matches = [&](unsigned status, std::string_view expected_code) {
    return response.status == status && code == expected_code && is_retryable == (status >= 429);
  };
  if (matches(413, "prompt_too_large")) error_kind_ = ErrorKind::kPromptTooLarge;
  if (matches(400, "timeout_too_short")) error_kind_ = ErrorKind::kTimeoutTooShort;
  if (matches(429, "overloaded")) error_kind_ = ErrorKind::kOverloaded;
  if (matches(503, "no_decode_worker")) error_kind_ = ErrorKind::kNoDecodeWorker;
  if (matches(404, "engine_error")) error_kind_ = ErrorKind::kInjected;
  if (response.status == 500 && code == "engine_error" && !is_retryable) {
    error_kind_ = ErrorKind::kInternalError;
  }
  if (matches(503, "generation_failed") || matches(200, "generation_failed")) {
    error_kind_ = ErrorKind::kFailed;
  }
}

void Client::expect(bool condition, std::string_view message) {
  if (condition) return;
  on_violation_(fmt::format("output: {}: request {}, token {}", message, request_.request_id,
                            next_token_index_));
}

void Client::end_request(State state) {
  state_ = state;
  end_time_ = runtime_.get_time();
  exchange_.reset();
}

}  // namespace kvhandoff::simulation
