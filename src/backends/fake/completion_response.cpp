#include "backends/fake/completion_response.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <utility>

#include "backends/fake/event_id.h"
#include "backends/fake/tokenizer.h"
#include "http/json_body.h"

namespace kvhandoff::model {
namespace {

namespace json = boost::json;

/// Holds a usual event without its prompt.
constexpr std::size_t kEventBytes = 512;

void append_integer(std::size_t value, std::string& output) {
  const fmt::format_int text(value);
  output.append(text.data(), text.size());
}

std::string format_object_prefix(const CompletionRequest& request, Duration wall_time) {
  const bool is_chat = request.kind == CompletionKind::kChat;
  const char* chat_type = request.is_streaming ? "chat.completion.chunk" : "chat.completion";
  std::string prefix = json::serialize(
      json::object{{"id", fmt::format("{}-{}", is_chat ? "chatcmpl" : "cmpl", request.request_id)},
                   {"object", is_chat ? chat_type : "text_completion"},
                   {"created", std::chrono::floor<std::chrono::seconds>(wall_time).count()},
                   {"model", request.model}});
  prefix.back() = ',';
  return prefix;
}

/// As in vLLM, the tokens of earlier attempts count as prompt. The gateway corrects that.
std::string format_usage(const CompletionRequest& request) {
  std::size_t prompt_count = request.resumed_tokens.size();
  for (const std::vector<Token>& prompt : request.prompts) prompt_count += prompt.size();
  const std::size_t completion_count = request.prompts.size() * request.max_tokens;
  return json::serialize(json::object{{"prompt_tokens", prompt_count},
                                      {"completion_tokens", completion_count},
                                      {"total_tokens", prompt_count + completion_count}});
}

}  // namespace

CompletionResponse::CompletionResponse(http::Responder& responder, const CompletionRequest& request,
                                       Duration wall_time)
    : responder_(responder),
      object_prefix_(format_object_prefix(request, wall_time)),
      usage_(format_usage(request)),
      stream_digest_(request.stream_digest),
      begin_index_(request.resumed_tokens.size() + request.skipped_token_count),
      next_index_(begin_index_),
      end_index_(request.resumed_tokens.size() + request.max_tokens),
      is_chat_(request.kind == CompletionKind::kChat),
      is_streaming_(request.is_streaming),
      includes_usage_(request.includes_usage),
      includes_event_ids_(request.includes_event_ids && request.prompts.size() == 1),
      returns_token_ids_(request.returns_token_ids),
      is_role_pending_(request.resumed_tokens.empty()) {
  if (!returns_token_ids_ || request.omits_prompt_token_ids) return;
  unsent_prompts_ = request.prompts;
  std::vector<Token>& first_prompt = unsent_prompts_.front();
  first_prompt.insert(first_prompt.end(), request.resumed_tokens.begin(),
                      request.resumed_tokens.end());
}

void CompletionResponse::append_prompt_member(std::size_t choice_index, std::string& text) {
  if (unsent_prompts_.empty()) return;
  http::append_token_ids(unsent_prompts_[choice_index], text += R"("prompt_token_ids":)");
  text += ',';
  if (choice_index + 1 == unsent_prompts_.size()) unsent_prompts_.clear();
}

bool CompletionResponse::write_step(std::span<const Decoder> decoders) {
  // The allocator gives each stream the same buffer, which stays in the CPU's cache.
  std::string events;
  if (next_index_ < end_index_) {
    for (std::size_t index = 0; is_streaming_ && index < decoders.size(); ++index) {
      append_token_event(index, decoders[index].get_token(next_index_), events);
    }
    ++next_index_;
  }
  const bool is_last = next_index_ == end_index_;
  if (is_streaming_) {
    write_events(std::move(events), is_last);
  } else if (is_last) {
    send_completion(decoders);
  }
  return is_last;
}

// A chat has `prompt_token_ids` in the object, and a text has it in each choice.
void CompletionResponse::append_token_event(std::size_t choice_index, Token token,
                                            std::string& events) {
  events.reserve(events.size() + kEventBytes);
  if (includes_event_ids_) {
    append_event_id(next_index_, stream_digest_, events += "id: ");
    events += '\n';
  }
  events.append("data: ").append(object_prefix_);
  if (is_chat_) {
    append_prompt_member(choice_index, events);
    events += R"("choices":[{"index":0,"delta":{)";
    if (std::exchange(is_role_pending_, false)) events += R"("role":"assistant",)";
    append_token_text(token, events += R"("content":")");
    events += R"("},)";
  } else {
    append_integer(choice_index, events += R"("choices":[{"index":)");
    append_token_text(token, events += R"(,"text":")");
    append_prompt_member(choice_index, events += R"(",)");
  }
  events +=
      next_index_ + 1 == end_index_ ? R"("finish_reason":"length")" : R"("finish_reason":null)";
  if (returns_token_ids_) {
    append_integer(token, events += R"(,"token_ids":[)");
    events += ']';
  }
  events += "}]}\n\n";
}

void CompletionResponse::write_events(std::string events, bool is_last) {
  if (is_last && includes_usage_) {
    events += fmt::format("data: {}\"choices\":[],\"usage\":{}}}\n\n", object_prefix_, usage_);
  }
  if (is_last) events += "data: [DONE]\n\n";
  if (std::exchange(has_sent_header_, true)) {
    return is_last ? responder_.end_stream(events) : responder_.write_chunk(events);
  }
  http::Response response{.body = std::move(events)};
  http::mark_event_stream(response);
  is_last ? responder_.send_response(response) : responder_.start_stream(response);
}

void CompletionResponse::send_completion(std::span<const Decoder> decoders) {
  std::string body = object_prefix_;
  if (is_chat_) append_prompt_member(0, body);
  body += R"("choices":[)";
  for (std::size_t choice_index = 0; choice_index < decoders.size(); ++choice_index) {
    const Decoder& decoder = decoders[choice_index];
    json::object choice{
        {"index", choice_index}, {"logprobs", nullptr}, {"finish_reason", "length"}};
    const std::string text = generate_text(decoder, begin_index_, end_index_);
    if (is_chat_) {
      choice["message"] = json::object{{"role", "assistant"}, {"content", text}};
    } else {
      choice["text"] = text;
    }
    if (returns_token_ids_) {
      json::array& token_ids = choice["token_ids"].emplace_array();
      for (std::uint32_t index = begin_index_; index < end_index_; ++index) {
        token_ids.emplace_back(decoder.get_token(index));
      }
    }
    append_prompt_member(choice_index, body += choice_index == 0 ? "{" : ",{");
    body.append(json::serialize(choice), 1);
  }
  body.append(R"(],"usage":)").append(usage_) += '}';
  responder_.send_response({.body = std::move(body)});
}

void CompletionResponse::send_transfer_parameters(const json::object& parameters) {
  responder_.send_response({.body = fmt::format(R"({}"choices":[],"kv_transfer_params":{}}})",
                                                object_prefix_, json::serialize(parameters))});
}

void CompletionResponse::send_error(const http::RequestError& error) {
  const http::Response response = error.to_response();
  has_sent_header_ ? responder_.end_stream(http::format_error_event(response))
                   : responder_.send_response(response);
}

}  // namespace kvhandoff::model
