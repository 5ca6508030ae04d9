#include "backends/vllm/engine_request.h"

#include <algorithm>
#include <array>
#include <boost/json/monotonic_resource.hpp>

#include "http/request_fields.h"
#include "library/assertion.h"

namespace kvhandoff::vllm {
namespace {

namespace json = boost::json;
using http::find_field;
using namespace std::string_view_literals;

constexpr std::size_t kBytesPerToken = 4;
/// The assumed length of an image or another part of a message that is not text.
constexpr std::size_t kMediaTokenCount = 1000;
/// vLLM's `max_tokens` for /v1/completions if the field is absent.
constexpr std::int64_t kDefaultMaxTokens = 16;

/// Sampling and output do not depend on where the prompt ends and the output begins if these are
/// the only fields with a value other than null, false, 0 or an empty array.
constexpr std::array kResumableFields = {"model"sv,
                                         "prompt"sv,
                                         "messages"sv,
                                         "max_tokens"sv,
                                         "max_completion_tokens"sv,
                                         "min_tokens"sv,
                                         "stream"sv,
                                         "n"sv,
                                         "user"sv,
                                         "stream_options"sv,
                                         "temperature"sv,
                                         "top_p"sv,
                                         "top_k"sv,
                                         "min_p"sv,
                                         "repetition_penalty"sv,
                                         "logit_bias"sv,
                                         "stop_token_ids"sv,
                                         "ignore_eos"sv,
                                         "priority"sv,
                                         "cache_salt"sv,
                                         kTransferParameters};
/// For these fields 0 is a value, and not the same as null.
constexpr std::array kFieldsWithZeroValue = {"logprobs"sv, "prompt_logprobs"sv, "seed"sv};

bool is_zero(const json::value& value) {
  return value.is_number() && value.to_number<double>() == 0;
}

bool is_set(const json::object& fields, std::string_view key) {
  const json::value* value = find_field(fields, key);
  if (value == nullptr || *value == false || *value == json::array()) return false;
  return !is_zero(*value) || std::ranges::count(kFieldsWithZeroValue, key) > 0;
}

std::optional<std::int64_t> find_integer(const json::object& fields, std::string_view key) {
  const json::value* value = find_field(fields, key);
  return value != nullptr && value->is_int64() ? std::optional(value->get_int64()) : std::nullopt;
}

/// Adds up the prompt, the messages or the tools of a request.
struct PromptSize {
  // NOLINTNEXTLINE(misc-no-recursion): the parser has limited the depth.
  void add_value(const json::value& value) {
    if (const json::string* text = value.if_string()) {
      text_bytes += text->size();
    } else if (const json::array* elements = value.if_array()) {
      for (const json::value& element : *elements) add_value(element);
    } else if (const json::object* members = value.if_object()) {
      for (const auto& [key, member] : *members) {
        if (key.ends_with("_url") || key.ends_with("_embeds") || key == "input_audio") {
          ++media_count;
        } else {
          add_value(member);
        }
      }
    } else {
      ++token_id_count;
    }
  }

  [[nodiscard]] std::size_t get_token_count() const {
    return token_id_count + text_bytes / kBytesPerToken + media_count * kMediaTokenCount;
  }

  std::size_t text_bytes = 0;
  std::size_t token_id_count = 0;
  std::size_t media_count = 0;
};

bool is_batch(const json::object& fields) {
  const json::value* prompt = find_field(fields, "prompt");
  const json::array* elements = prompt == nullptr ? nullptr : prompt->if_array();
  return elements != nullptr && elements->size() > 1 && !elements->front().is_number();
}

}  // namespace

std::vector<http::Header> select_forwarded_headers(const http::Request& request) {
  std::vector<http::Header> headers;
  for (const char* name : {"Authorization", "traceparent", "tracestate"}) {
    if (const auto value = request.find_header(name))
      headers.push_back({name, std::string(*value)});
  }
  return headers;
}

EngineRequest::EngineRequest(const http::Request& request, const std::string& request_id)
    : path_(request.path), headers_(select_forwarded_headers(request)), body_(request.body) {
  json::monotonic_resource memory;
  inspect_fields(http::parse_json_object(body_, &memory));
  headers_.push_back({http::kRequestIdHeader, request_id});
  members_.emplace(body_);
  // Like kv_transfer_params, which `create_request` replaces, it makes an engine connect to an
  // address of the client's choice.
  members_->remove_member("ec_transfer_params");
}

void EngineRequest::inspect_fields(const json::object& fields) {
  PromptSize size;
  for (const char* key : {"prompt", "messages", "tools", "documents"}) {
    if (const json::value* value = find_field(fields, key)) size.add_value(*value);
  }
  estimated_token_count_ = size.get_token_count();
  is_streaming_ = is_set(fields, "stream");

  const bool is_one_sequence = !is_batch(fields) && !is_set(fields, "use_beam_search") &&
                               (!is_set(fields, "n") || find_integer(fields, "n") == 1);
  // The probabilities of the prompt's tokens exist only where the prompt is computed.
  const bool needs_prompt_logits =
      is_set(fields, "prompt_logprobs") || (is_set(fields, "echo") && is_set(fields, "logprobs"));
  is_transferable_ = is_one_sequence && !needs_prompt_logits && !is_set(fields, "prompt_embeds");

  const bool has_chat_limit = path_ == kChatPath && is_set(fields, "max_completion_tokens");
  const char* limit_key = has_chat_limit ? "max_completion_tokens" : "max_tokens";
  max_tokens_ = find_integer(fields, limit_key);
  min_tokens_ = find_integer(fields, "min_tokens");
  if (path_ != kChatPath && !fields.contains(limit_key)) max_tokens_ = kDefaultMaxTokens;
  const bool has_integer_limits =
      (max_tokens_ || !is_set(fields, limit_key)) && (min_tokens_ || !is_set(fields, "min_tokens"));
  const auto allows_resume = [&](const json::key_value_pair& field) {
    return !is_set(fields, field.key()) ||
           std::ranges::count(kResumableFields, std::string_view(field.key())) > 0;
  };
  is_resumable_ = is_streaming_ && is_transferable_ && has_integer_limits &&
                  size.media_count == 0 && std::ranges::all_of(fields, allows_resume);
}

void EngineRequest::set_resume_point(std::span<const http::Token> token_ids,
                                     std::size_t generated_count) {
  KVHANDOFF_ASSERT(is_resumable_ && generated_count < token_ids.size());
  json::array prompt(token_ids.begin(), token_ids.end());
  if (path_ == kChatPath) {
    chat_token_ids_ = std::move(prompt);
  } else {
    members_->set_member("prompt", prompt);
  }
  estimated_token_count_ = token_ids.size();
  const auto count = static_cast<std::int64_t>(generated_count);
  if (max_tokens_) {
    members_->remove_member("max_completion_tokens");
    members_->set_member("max_tokens", *max_tokens_ - count);
  }
  if (min_tokens_) members_->set_member("min_tokens", std::max(*min_tokens_, count) - count);
}

http::Request EngineRequest::create_prefill_request(json::object parameters) const {
  JsonMembers members = *members_;
  for (const char* key : {"stream", "stream_options", "max_completion_tokens", "min_tokens"}) {
    members.remove_member(key);
  }
  members.set_member("max_tokens", 1);
  return create_request(std::move(members), std::move(parameters));
}

http::Request EngineRequest::create_decode_request(json::object parameters,
                                                   bool returns_token_ids) const {
  JsonMembers members = *members_;
  if (returns_token_ids) members.set_member("return_token_ids", true);
  return create_request(std::move(members), std::move(parameters));
}

http::Request EngineRequest::create_request(JsonMembers members, json::object parameters) const {
  // vLLM uses these ids instead of rendering `messages`.
  if (!chat_token_ids_.empty()) parameters["prompt_token_ids"] = chat_token_ids_;
  members.set_member(kTransferParameters, parameters);
  return {.method = "POST", .path = path_, .headers = headers_, .body = members.serialize()};
}

}  // namespace kvhandoff::vllm
