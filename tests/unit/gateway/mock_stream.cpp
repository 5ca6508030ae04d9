#include "unit/gateway/mock_stream.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>

namespace kvhandoff::gateway {
namespace {

namespace json = boost::json;

json::value to_array(std::span<const Token> tokens) {
  return json::value_from(Tokens(tokens.begin(), tokens.end()));
}

class Generation {
 public:
  Generation(const MockServer& server, std::string_view body)
      : server_(server), body_(json::parse(body).as_object()) {
    if (const json::value* limit = body_.if_contains("max_tokens")) {
      max_tokens_ = std::min(max_tokens_, limit->to_number<std::size_t>());
    }
  }

  [[nodiscard]] json::object create_report() const {
    std::size_t token_count = 0;
    std::size_t text_bytes = 0;
    if (const json::value* client_text = parameters_.if_contains("resumed_text")) {
      const std::size_t first_index =
          prompt_size_ - parameters_.at("generated_token_count").to_number<std::size_t>();
      Detokenizer detokenizer{std::span(tokens_).first(first_index)};
      for (std::size_t index = first_index; index < prompt_size_; ++index) {
        const std::string text = detokenizer.decode_token(tokens_[index]);
        if (!client_text->as_string().subview(text_bytes).starts_with(text)) break;
        text_bytes += text.size();
        if (!text.empty()) token_count = index + 1 - first_index;
      }
    }
    return {{"prompt_token_count", prompt_size_},
            {"max_tokens", max_tokens_},
            {"is_resumable", !server_.model.has_presence_penalty},
            {"allows_early_token", !server_.model.has_presence_penalty && !is_sampled_},
            {"sampling_digest", fmt::format("top_k={}", server_.model.top_k)},
            {"resumed_token_count", token_count},
            {"resumed_text_bytes", text_bytes}};
  }

  std::vector<std::string> generate_events(std::mt19937& random) {
    if (is_chat_) {
      json::object fields;
      if (returns_token_ids_) fields["prompt_token_ids"] = to_array(tokens_);
      add_event({{"delta", {{"role", "assistant"}, {"content", ""}}}}, fields);
    }
    for (;;) {
      auto noise = static_cast<std::uint32_t>(is_sampled_ ? random() : 0);
      if (tokens_.size() == prompt_size_ && !parameters_.contains("resumed_text")) {
        noise += server_.first_token_noise;
      }
      tokens_.push_back(server_.model.sample_token(tokens_, prompt_size_, noise));
      text_ += detokenizer_.decode_token(tokens_.back());
      if (tokens_.back() == kEndToken || tokens_.size() - prompt_size_ == max_tokens_) break;
      if (tokens_.size() - sent_size_ <= random() % server_.max_chunk_tokens) continue;
      const json::object choice = take_choice(/*is_last=*/false);
      if (choice != json::object{{"delta", json::object()}}) add_event(choice, {});
    }
    // vLLM replaces an incomplete character at the end of a response.
    if (is_prefill_ && text_.empty()) text_ = "\uFFFD";
    json::object choice = take_choice(/*is_last=*/true);
    choice["finish_reason"] = tokens_.back() == kEndToken ? "stop" : "length";
    const json::object usage{
        {"prompt_tokens", prompt_size_},
        {"total_tokens", tokens_.size()},
        {"completion_tokens", tokens_.size() - prompt_size_},
        {"prompt_tokens_details", json::object{{"cached_tokens", prompt_size_}}}};
    json::object fields{{"usage", usage}, {"kv_transfer_params", nullptr}};
    if (is_prefill_) fields.erase("usage");
    add_event(choice, fields);
    events_.emplace_back("data: [DONE]\n\n");
    return std::move(events_);
  }

 private:
  [[nodiscard]] Tokens read_prompt() const {
    const json::value* ids = parameters_.if_contains("prompt_token_ids");
    if (ids != nullptr && !server_.ignores_prompt_token_ids) return json::value_to<Tokens>(*ids);
    const json::value& prompt =
        is_chat_ ? body_.at("messages").at(0).at("content") : body_.at("prompt");
    return prompt.is_string() ? tokenize_text(prompt.get_string()) : json::value_to<Tokens>(prompt);
  }

  /// Returns the output since the previous call.
  [[nodiscard]] json::object take_choice(bool is_last) {
    using enum MockServer::ToolParser;
    const MockServer::ToolParser parser = is_chat_ ? server_.tool_parser : kNone;
    std::string text = std::exchange(text_, {});
    if (parser == kWithholdsMarker && !is_last && text.ends_with('<')) {
      text.pop_back();
      text_.push_back('<');
    }
    json::object choice;
    if (is_chat_) {
      json::object& delta = choice["delta"].emplace_object();
      if (parser == kNone || !text.empty()) delta["content"] = text;
    } else {
      choice["text"] = text;
    }
    const std::size_t first_index = std::exchange(sent_size_, tokens_.size());
    if (!returns_token_ids_) return choice;
    if (first_index == prompt_size_ && !is_chat_) {
      choice["prompt_token_ids"] = to_array(std::span(tokens_).first(prompt_size_));
    }
    choice["token_ids"] = to_array(std::span(tokens_).subspan(first_index));
    return choice;
  }

  void add_event(const json::object& choice, json::object fields) {
    // It differs between attempts, as a time would.
    fields["created"] = prompt_size_ + server_.clock_offset;
    fields["choices"] = json::array(1, choice);
    events_.push_back("data: " + json::serialize(fields) + "\n\n");
  }

  const MockServer& server_;
  const json::object body_;
  const json::object& parameters_ = body_.at("kv_transfer_params").as_object();
  const bool is_prefill_ = parameters_.contains("do_remote_decode");
  const bool is_chat_ = body_.contains("messages");
  const bool is_sampled_ = body_.contains("temperature") && body_.at("temperature") != 0;
  const bool returns_token_ids_ = body_.contains("return_token_ids");
  Tokens tokens_ = read_prompt();
  const std::size_t prompt_size_ = tokens_.size();
  /// How many of `tokens_` are in the prompt or in a chunk.
  std::size_t sent_size_ = prompt_size_;
  std::size_t max_tokens_ = server_.model.max_new_tokens;
  Detokenizer detokenizer_{tokens_};
  std::string text_;
  std::vector<std::string> events_;
};

}  // namespace

MockStream generate_stream(const MockServer& server, std::string_view body, std::mt19937& random) {
  Generation generation(server, body);
  return {server.has_report ? json::serialize(generation.create_report()) : "",
          generation.generate_events(random)};
}

}  // namespace kvhandoff::gateway
