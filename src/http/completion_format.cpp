#include "http/completion_format.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "backends/fake/tokenizer.h"

namespace kvhandoff::http {
namespace {

namespace json = boost::json;

std::string format_object_prefix(const CompletionRequest& request, std::string_view request_id,
                                 std::int64_t created_seconds) {
  const bool is_chat = request.kind == CompletionKind::kChat;
  const char* chat_type = request.is_streaming ? "chat.completion.chunk" : "chat.completion";
  std::string prefix = json::serialize(
      json::object{{"id", fmt::format("{}-{}", is_chat ? "chatcmpl" : "cmpl", request_id)},
                   {"object", is_chat ? chat_type : "text_completion"},
                   {"created", created_seconds},
                   {"model", kModelName}});
  prefix.pop_back();
  return prefix + R"(,"choices":)";
}

}  // namespace

CompletionFormat::CompletionFormat(const CompletionRequest& request, std::string_view request_id,
                                   std::int64_t created_seconds)
    : object_prefix_(format_object_prefix(request, request_id, created_seconds)),
      prompt_token_count_(static_cast<std::uint32_t>(request.prompt.size())),
      max_tokens_(request.max_tokens),
      is_chat_(request.kind == CompletionKind::kChat),
      includes_usage_(request.includes_usage),
      includes_event_ids_(request.includes_event_ids) {}

void CompletionFormat::append_token_event(std::uint32_t token_index, model::Token token,
                                          bool is_first, std::string& output) const {
  if (includes_event_ids_) {
    const fmt::format_int id(token_index);
    output.append("id: ").append(id.data(), id.size()).append("\n");
  }
  output.append("data: ").append(object_prefix_).append(R"([{"index":0,)");
  if (is_chat_) {
    output += is_first ? R"("delta":{"role":"assistant","content":")" : R"("delta":{"content":")";
  } else {
    output += R"("text":")";
  }
  model::append_token_text(token, output);
  output += is_chat_ ? R"("},"finish_reason":)" : R"(","finish_reason":)";
  output += is_last_token(token_index) ? "\"length\"}]}\n\n" : "null}]}\n\n";
}

void CompletionFormat::append_final_events(std::string& output) const {
  if (includes_usage_) {
    output += fmt::format("data: {}[],\"usage\":{}}}\n\n", object_prefix_, format_usage());
  }
  output += "data: [DONE]\n\n";
}

std::string CompletionFormat::format_completion(std::string_view text) const {
  json::object choice{{"index", 0}, {"logprobs", nullptr}, {"finish_reason", "length"}};
  if (is_chat_) {
    choice["message"] = json::object{{"role", "assistant"}, {"content", text}};
  } else {
    choice["text"] = text;
  }
  return fmt::format("{}[{}],\"usage\":{}}}", object_prefix_, json::serialize(choice),
                     format_usage());
}

std::string CompletionFormat::format_usage() const {
  return json::serialize(json::object{{"prompt_tokens", prompt_token_count_},
                                      {"completion_tokens", max_tokens_},
                                      {"total_tokens", prompt_token_count_ + max_tokens_}});
}

}  // namespace kvhandoff::http
