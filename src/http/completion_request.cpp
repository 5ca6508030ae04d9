#include "http/completion_request.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/json/monotonic_resource.hpp>

#include "http/request_fields.h"

namespace kvhandoff::http {
namespace {

namespace json = boost::json;
using Tokens = std::vector<Token>;

constexpr std::array<std::string_view, 6> kRoles = {"system",    "developer", "user",
                                                    "assistant", "tool",      "function"};

[[noreturn]] void reject_field(const std::string& field, std::string_view requirement) {
  throw RequestError(400, "invalid_value", field, fmt::format("{} {}", field, requirement));
}

std::optional<std::uint32_t> to_integer(const json::value& value, std::uint32_t min,
                                        std::uint32_t max) {
  json::error_code error;
  const auto integer = value.to_number<std::int64_t>(error);
  if (error || integer < min || integer > max) return std::nullopt;
  return static_cast<std::uint32_t>(integer);
}

/// `path` leads to `object`: it is empty, or ends with a dot.
std::optional<bool> read_boolean(const json::object& object, const std::string& path,
                                 const char* key) {
  const json::value* value = find_field(object, key);
  if (value == nullptr) return std::nullopt;
  if (!value->is_bool()) reject_field(path + key, "must be true or false");
  return value->get_bool();
}

std::string_view read_string(const json::object& object, const std::string& path, const char* key) {
  const json::value* value = find_field(object, key);
  if (value == nullptr || !value->is_string()) reject_field(path + key, "must be a string");
  return value->get_string();
}

const json::object& require_object(const json::value& value, const std::string& field) {
  if (!value.is_object()) reject_field(field, "must be an object");
  return value.get_object();
}

void append_content_tokens(const TextModel& model, const json::value& content,
                           const std::string& field, Tokens& tokens) {
  if (content.is_string()) {
    model.append_text_tokens(content.get_string(), tokens);
    return;
  }
  if (!content.is_array()) reject_field(field, "must be a string or an array of content parts");
  for (std::size_t index = 0; const json::value& element : content.get_array()) {
    const std::string part_field = fmt::format("{}[{}]", field, index++);
    const json::object& part = require_object(element, part_field);
    if (read_string(part, part_field + '.', "type") != "text") {
      reject_field(part_field + ".type", "must be \"text\"");
    }
    model.append_text_tokens(read_string(part, part_field + '.', "text"), tokens);
  }
}

void check_prompt_length(const TextModel& model, std::size_t token_count,
                         const std::string& field) {
  if (token_count == 0) reject_field(field, "must contain at least one token");
  if (token_count > model.get_max_prompt_tokens()) {
    throw RequestError(400, "context_length_exceeded", field,
                       fmt::format("{} has {} tokens, and the limit is {}", field, token_count,
                                   model.get_max_prompt_tokens()));
  }
}

Tokens read_messages(const TextModel& model, const json::object& body) {
  const json::value* messages = find_field(body, "messages");
  if (messages == nullptr || !messages->is_array()) reject_field("messages", "must be an array");
  Tokens tokens;
  for (std::size_t index = 0; const json::value& element : messages->get_array()) {
    const std::string field = fmt::format("messages[{}]", index++);
    const json::object& message = require_object(element, field);
    const std::string_view role = read_string(message, field + '.', "role");
    if (std::find(kRoles.begin(), kRoles.end(), role) == kRoles.end()) {
      reject_field(field + ".role", fmt::format("must be one of {}", fmt::join(kRoles, ", ")));
    }
    model.append_role_tokens(role, tokens);
    if (const json::value* content = find_field(message, "content")) {
      append_content_tokens(model, *content, field + ".content", tokens);
    } else if (role != "assistant") {  // An assistant's tool call has no content.
      reject_field(field + ".content", "is required");
    }
  }
  check_prompt_length(model, tokens.size(), "messages");
  return tokens;
}

Tokens read_token_ids(const TextModel& model, const json::array& ids, const std::string& field) {
  const Token max_token = model.get_vocabulary_size() - 1;
  Tokens tokens;
  tokens.reserve(ids.size());
  for (const json::value& id : ids) {
    // `to_integer` also accepts forms such as 1.0, at several times the cost.
    if (id.is_int64() && id.get_int64() >= 0 && id.get_int64() <= max_token) {
      tokens.push_back(static_cast<Token>(id.get_int64()));
      continue;
    }
    const auto token = to_integer(id, 0, max_token);
    if (!token) {
      reject_field(fmt::format("{}[{}]", field, tokens.size()),
                   fmt::format("must be a token id from 0 to {}", max_token));
    }
    tokens.push_back(*token);
  }
  return tokens;
}

bool is_batch(const json::value& prompt) {
  const json::array* array = prompt.if_array();
  return array != nullptr && !array->empty() &&
         (array->front().is_string() || array->front().is_array());
}

Tokens read_prompt(const TextModel& model, const json::value& prompt, const std::string& field) {
  if (!prompt.is_string() && !prompt.is_array()) {
    reject_field(field, "must be a string or an array of token ids");
  }
  Tokens tokens;
  if (prompt.is_array()) {
    tokens = read_token_ids(model, prompt.get_array(), field);
  } else {
    model.append_text_tokens(prompt.get_string(), tokens);
  }
  check_prompt_length(model, tokens.size(), field);
  return tokens;
}

std::vector<Tokens> read_prompts(const TextModel& model, const json::object& body, bool is_chat) {
  std::vector<Tokens> prompts;
  const json::value* prompt = find_field(body, "prompt");
  if (is_chat) {
    prompts.push_back(read_messages(model, body));
  } else if (prompt == nullptr) {
    reject_field("prompt", "is required");
  } else if (!is_batch(*prompt)) {
    prompts.push_back(read_prompt(model, *prompt, "prompt"));
  } else if (prompt->get_array().size() > kMaxBatchPrompts) {
    reject_field("prompt", fmt::format("must be a batch of at most {} prompts", kMaxBatchPrompts));
  } else {
    for (const json::value& element : prompt->get_array()) {
      prompts.push_back(read_prompt(model, element, fmt::format("prompt[{}]", prompts.size())));
    }
  }
  return prompts;
}

void check_model(const TextModel& model, const json::object& body) {
  if (find_field(body, "model") != nullptr && read_string(body, "", "model") != model.get_name()) {
    throw RequestError(
        404, "model_not_found", "model",
        fmt::format("model does not exist; the only model is {:?}", model.get_name()));
  }
}

/// Refuses the options that would change the shape of the response.
void check_unsupported_options(const json::object& body) {
  const json::value* choice_count = find_field(body, "n");
  if (choice_count != nullptr && !to_integer(*choice_count, 1, 1)) {
    reject_field("n", "must be 1; multiple choices are not supported");
  }
  if (read_boolean(body, "", "echo").value_or(false)) reject_field("echo", "is not supported");
}

std::uint32_t read_max_tokens(const json::object& body) {
  for (const char* field : {"max_completion_tokens", "max_tokens"}) {
    const json::value* value = find_field(body, field);
    if (value == nullptr) continue;
    if (const auto max_tokens = to_integer(*value, 1, kMaxOutputTokens)) return *max_tokens;
    reject_field(field, fmt::format("must be an integer from 1 to {}", kMaxOutputTokens));
  }
  return kDefaultMaxTokens;
}

bool read_include_usage(const json::object& body) {
  const json::value* options = find_field(body, "stream_options");
  return options != nullptr && read_boolean(require_object(*options, "stream_options"),
                                            "stream_options.", "include_usage")
                                   .value_or(false);
}

}  // namespace

CompletionRequest parse_completion_request(const TextModel& model, std::string_view body,
                                           std::optional<CompletionKind> kind) {
  json::monotonic_resource memory;
  const json::object fields = parse_json_object(body, &memory);
  check_model(model, fields);
  check_unsupported_options(fields);
  const bool is_chat =
      kind ? kind == CompletionKind::kChat : find_field(fields, "messages") != nullptr;
  return {.kind = is_chat ? CompletionKind::kChat : CompletionKind::kText,
          .prompts = read_prompts(model, fields, is_chat),
          .max_tokens = read_max_tokens(fields),
          .is_streaming = read_boolean(fields, "", "stream").value_or(false),
          .includes_usage = read_include_usage(fields),
          .includes_event_ids = read_boolean(fields, "", "include_event_ids"),
          .has_repetition_penalty = fields.contains("repetition_penalty")};
}

}  // namespace kvhandoff::http
