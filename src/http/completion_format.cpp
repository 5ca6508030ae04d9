#include "http/completion_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

namespace kvhandoff::http {
namespace {

namespace json = boost::json;

std::string format_object_prefix(const CompletionRequest& request, std::string_view model_name,
                                 std::string_view request_id, std::int64_t created_seconds) {
  const bool is_chat = request.kind == CompletionKind::kChat;
  const char* chat_type = request.is_streaming ? "chat.completion.chunk" : "chat.completion";
  std::string prefix = json::serialize(
      json::object{{"id", fmt::format("{}-{}", is_chat ? "chatcmpl" : "cmpl", request_id)},
                   {"object", is_chat ? chat_type : "text_completion"},
                   {"created", created_seconds},
                   {"model", model_name}});
  prefix.pop_back();
  return prefix + R"(,"choices":)";
}

void append_json_string(std::string_view text, std::string& output) {
  const auto needs_escape = [](unsigned char byte) {
    return byte < ' ' || byte == '"' || byte == '\\';
  };
  if (std::ranges::any_of(text, needs_escape)) {
    output += json::serialize(text);
  } else {
    output.append(1, '"').append(text).append(1, '"');
  }
}

}  // namespace

CompletionFormat::CompletionFormat(const CompletionRequest& request, std::string_view model_name,
                                   std::string_view request_id, std::int64_t created_seconds)
    : object_prefix_(format_object_prefix(request, model_name, request_id, created_seconds)),
      completion_token_count_(request.prompts.size() * request.max_tokens),
      max_tokens_(request.max_tokens),
      is_chat_(request.kind == CompletionKind::kChat),
      includes_usage_(request.includes_usage),
      includes_event_ids_(request.includes_event_ids.value_or(true) &&
                          request.prompts.size() == 1) {
  for (const std::vector<Token>& prompt : request.prompts) prompt_token_count_ += prompt.size();
}

void CompletionFormat::append_token_event(std::size_t choice_index, std::uint32_t token_index,
                                          std::string_view text, bool is_first,
                                          std::string& output) const {
  if (includes_event_ids_) {
    const fmt::format_int id(token_index);
    output.append("id: ").append(id.data(), id.size()).append("\n");
  }
  const fmt::format_int index(choice_index);
  output.append("data: ")
      .append(object_prefix_)
      .append(R"([{"index":)")
      .append(index.data(), index.size());
  if (is_chat_) {
    output += is_first ? R"(,"delta":{"role":"assistant","content":)" : R"(,"delta":{"content":)";
  } else {
    output += R"(,"text":)";
  }
  append_json_string(text, output);
  output += is_chat_ ? R"(},"finish_reason":)" : R"(,"finish_reason":)";
  output += is_last_token(token_index) ? "\"length\"}]}\n\n" : "null}]}\n\n";
}

void CompletionFormat::append_final_events(std::string& output) const {
  if (includes_usage_) {
    output += fmt::format("data: {}[],\"usage\":{}}}\n\n", object_prefix_, format_usage());
  }
  output += "data: [DONE]\n\n";
}

std::string CompletionFormat::format_completion(std::span<const std::string> texts) const {
  json::array choices;
  for (const std::string& text : texts) {
    json::object choice{
        {"index", choices.size()}, {"logprobs", nullptr}, {"finish_reason", "length"}};
    if (is_chat_) {
      choice["message"] = json::object{{"role", "assistant"}, {"content", text}};
    } else {
      choice["text"] = text;
    }
    choices.push_back(std::move(choice));
  }
  return fmt::format("{}{},\"usage\":{}}}", object_prefix_, json::serialize(choices),
                     format_usage());
}

std::string CompletionFormat::format_usage() const {
  return json::serialize(
      json::object{{"prompt_tokens", prompt_token_count_},
                   {"completion_tokens", completion_token_count_},
                   {"total_tokens", prompt_token_count_ + completion_token_count_}});
}

}  // namespace kvhandoff::http
