#include "http/completion_request.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parser.hpp>

#include "backends/fake/tokenizer.h"
#include "http/message.h"

namespace kvhandoff::http {
namespace {

namespace json = boost::json;
using Tokens = std::vector<model::Token>;

constexpr std::array<std::string_view, 6> kRoles = {"system",    "developer", "user",
                                                    "assistant", "tool",      "function"};

[[noreturn]] void reject_field(const std::string& field, std::string_view requirement) {
  throw RequestError(400, "invalid_value", field, fmt::format("{} {}", field, requirement));
}

json::value parse_json(std::string_view body, json::storage_ptr storage) {
  json::parse_options options;
  options.max_depth = kMaxJsonDepth;
  json::parser parser({}, options);
  parser.reset(std::move(storage));
  json::error_code error;
  const std::size_t parsed_bytes = parser.write(body, error);
  if (!error) return parser.release();
  throw RequestError(400, "invalid_json", "",
                     error == json::error::too_deep
                         ? fmt::format("the body is nested deeper than {} levels", kMaxJsonDepth)
                         : fmt::format("the body is not valid JSON: {} at byte {}", error.message(),
                                       parsed_bytes));
}

/// Clients send null for fields that are not set, so null means absent.
const json::value* find_field(const json::object& object, std::string_view key) {
  const json::value* value = object.if_contains(key);
  return value == nullptr || value->is_null() ? nullptr : value;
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

void append_content_tokens(const json::value& content, const std::string& field, Tokens& tokens) {
  if (content.is_string()) {
    model::append_text_tokens(content.get_string(), tokens);
    return;
  }
  if (!content.is_array()) reject_field(field, "must be a string or an array of content parts");
  for (std::size_t index = 0; const json::value& element : content.get_array()) {
    const std::string part_field = fmt::format("{}[{}]", field, index++);
    const json::object& part = require_object(element, part_field);
    if (read_string(part, part_field + '.', "type") != "text") {
      reject_field(part_field + ".type", "must be \"text\"");
    }
    model::append_text_tokens(read_string(part, part_field + '.', "text"), tokens);
  }
}

Tokens read_messages(const json::object& body) {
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
    model::append_role_token(role, tokens);
    if (const json::value* content = find_field(message, "content")) {
      append_content_tokens(*content, field + ".content", tokens);
    } else if (role != "assistant") {  // An assistant's tool call has no content.
      reject_field(field + ".content", "is required");
    }
  }
  return tokens;
}

Tokens read_token_ids(const json::array& ids) {
  Tokens tokens;
  tokens.reserve(ids.size());
  for (const json::value& id : ids) {
    const auto token = to_integer(id, 0, model::kVocabularySize - 1);
    if (!token) {
      reject_field(fmt::format("prompt[{}]", tokens.size()),
                   fmt::format("must be a token id from 0 to {}", model::kVocabularySize - 1));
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

Tokens read_prompt(const json::object& body) {
  const json::value* prompt = find_field(body, "prompt");
  if (prompt == nullptr) reject_field("prompt", "is required");
  if (is_batch(*prompt)) {
    if (prompt->get_array().size() > 1) {
      reject_field("prompt", "must be a single prompt; batches are not supported");
    }
    prompt = &prompt->get_array().front();
  }
  if (prompt->is_array()) return read_token_ids(prompt->get_array());
  if (!prompt->is_string()) reject_field("prompt", "must be a string or an array of token ids");
  Tokens tokens;
  model::append_text_tokens(prompt->get_string(), tokens);
  return tokens;
}

void check_prompt_length(std::size_t token_count, const char* field) {
  if (token_count == 0) reject_field(field, "must contain at least one token");
  if (token_count > model::kMaxPromptTokens) {
    throw RequestError(400, "context_length_exceeded", field,
                       fmt::format("{} has {} tokens, and the limit is {}", field, token_count,
                                   model::kMaxPromptTokens));
  }
}

void check_model(const json::object& body) {
  if (find_field(body, "model") != nullptr && read_string(body, "", "model") != kModelName) {
    throw RequestError(404, "model_not_found", "model",
                       fmt::format("model does not exist; the only model is {:?}", kModelName));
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

CompletionRequest parse_completion_request(std::string_view body,
                                           std::optional<CompletionKind> kind) {
  json::monotonic_resource memory;
  const json::value document = parse_json(body, &memory);
  if (!document.is_object()) {
    throw RequestError(400, "invalid_json", "", "the body must be a JSON object");
  }
  const json::object& fields = document.get_object();
  check_model(fields);
  check_unsupported_options(fields);
  const bool is_chat =
      kind ? kind == CompletionKind::kChat : find_field(fields, "messages") != nullptr;
  CompletionRequest request{
      .kind = is_chat ? CompletionKind::kChat : CompletionKind::kText,
      .prompt = is_chat ? read_messages(fields) : read_prompt(fields),
      .max_tokens = read_max_tokens(fields),
      .is_streaming = read_boolean(fields, "", "stream").value_or(false),
      .includes_usage = read_include_usage(fields),
      .includes_event_ids = read_boolean(fields, "", "include_event_ids").value_or(true)};
  check_prompt_length(request.prompt.size(), is_chat ? "messages" : "prompt");
  return request;
}

}  // namespace kvhandoff::http
