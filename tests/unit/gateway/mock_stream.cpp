#include "unit/gateway/mock_stream.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "http/request_fields.h"

namespace kvhandoff::gateway {
namespace {

namespace json = boost::json;
using http::find_field;

/// Applies to a completion whose `max_tokens` is absent or null.
constexpr std::size_t kDefaultMaxTokens = 16;

class Generation {
 public:
  Generation(const MockServer& server, std::string_view body, std::mt19937& random)
      : server_(server), random_(random), body_(json::parse(body).as_object()) {
    const json::value* limit = find_field(body_, "max_tokens");
    if (limit != nullptr && limit->is_number()) {
      max_tokens_ = std::min(max_tokens_, limit->to_number<std::size_t>());
    } else if (!is_chat_) {
      max_tokens_ = std::min(max_tokens_, kDefaultMaxTokens);
    }
  }

  [[nodiscard]] json::object create_report() const {
    return {{"prompt_token_count", prompt_size_},
            {"max_tokens", max_tokens_},
            {"model_digest", server_.model_digest},
            {"is_repeatable", !is_sampled_},
            {"is_resumable", false},
            {"resumed_token_count", 0}};
  }

  std::vector<std::string> generate_events() {
    if (is_chat_) add_choice({{"delta", {{"role", "assistant"}, {"content", ""}}}});
    for (std::size_t chunk_size = 1;; ++chunk_size) {
      auto noise = static_cast<std::uint32_t>(is_sampled_ ? random_() : 0);
      if (tokens_.size() - prompt_size_ == server_.perturbed_token_index) ++noise;
      tokens_.push_back(server_.model.sample_token(tokens_, prompt_size_, noise));
      text_ += detokenizer_.decode_token(tokens_.back());
      if (tokens_.size() == prompt_size_ + 1 && server_.strips_leading_space &&
          text_.starts_with(' ')) {
        text_.erase(0, 1);
      }
      if (tokens_.back() == kEndToken || tokens_.size() - prompt_size_ == max_tokens_) break;
      if (chunk_size <= random_() % server_.max_chunk_tokens) continue;
      chunk_size = 0;
      const json::object choice = take_choice(/*is_last=*/false);
      if (choice != json::object{{"delta", json::object()}}) add_choice(choice);
    }
    json::object choice = take_choice(/*is_last=*/true);
    choice["finish_reason"] = tokens_.back() == kEndToken ? "stop" : "length";
    const json::object usage{{"prompt_tokens", prompt_size_},
                             {"completion_tokens", tokens_.size() - prompt_size_}};
    add_choice(choice, {{"usage", usage}, {"kv_transfer_params", nullptr}});
    events_.emplace_back("data: [DONE]\n\n");
    return std::move(events_);
  }

 private:
  /// Returns the output since the previous call.
  [[nodiscard]] json::object take_choice(bool is_last) {
    std::string text = std::exchange(text_, {});
    if (is_chat_) return {{"delta", parse_text(std::move(text), is_last)}};
    json::object choice{{"text", text}, {"logprobs", nullptr}};
    // As in vLLM, false means 0 alternatives.
    if (find_field(body_, "logprobs") != nullptr) {
      choice["logprobs"] = json::object{{"text_offset", text_offset_}};
    }
    text_offset_ += text.size();
    return choice;
  }

  [[nodiscard]] json::object parse_text(std::string text, bool is_last) {
    using enum MockServer::Parser;
    if (server_.parser == kNone) return {{"content", text}};
    if (!is_last && text.ends_with('<')) {
      text.pop_back();
      text_.push_back('<');
    }
    std::string reasoning;
    std::string content;
    json::object delta;
    for (const char character : text) {
      if (character == '<' && ++marker_count_ == 2 && server_.parser == kToolCall) {
        delta["tool_calls"] = json::array(1, json::object{{"id", random_()}});
      }
      if (marker_count_ >= 2 && server_.parser == kToolCall) continue;
      (marker_count_ == 0 && server_.parser >= kReasoning ? reasoning : content) += character;
    }
    if (!content.empty()) delta["content"] = content;
    if (!reasoning.empty()) delta["reasoning"] = reasoning;
    return delta;
  }

  void add_choice(json::object choice, json::object fields = {}) {
    choice["index"] = 0;
    fields["created"] = server_.creation_time;
    fields["choices"] = json::array(1, choice);
    events_.push_back("data: " + json::serialize(fields) + "\n\n");
  }

  const MockServer& server_;
  std::mt19937& random_;
  const json::object body_;
  const bool is_chat_ = body_.contains("messages");
  const bool is_sampled_ = body_.contains("temperature") && body_.at("temperature") == 1;
  Tokens tokens_ = tokenize_text(
      (is_chat_ ? body_.at("messages").at(0).at("content") : body_.at("prompt")).as_string());
  const std::size_t prompt_size_ = tokens_.size();
  std::size_t max_tokens_ = server_.model.max_new_tokens;
  Detokenizer detokenizer_{tokens_};
  std::string text_;
  std::size_t text_offset_ = 0;
  std::size_t marker_count_ = 0;
  std::vector<std::string> events_;
};

}  // namespace

MockStream generate_stream(const MockServer& server, std::string_view body, std::mt19937& random) {
  Generation generation(server, body, random);
  return {server.has_report ? json::serialize(generation.create_report()) : "",
          generation.generate_events()};
}

}  // namespace kvhandoff::gateway
