#include "backends/fake/completion_request.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/json/monotonic_resource.hpp>

#include "backends/fake/tokenizer.h"
#include "http/json_body.h"
#include "http/request_fields.h"
#include "kvhandoff/agent/agent.h"

namespace kvhandoff::model {
namespace {

namespace json = boost::json;
using http::find_field;
using http::RequestError;
using Tokens = std::vector<Token>;

constexpr std::size_t kUsualBytesPerToken = 4;
constexpr std::string_view kTransferPath = "kv_transfer_params.";
constexpr std::string_view kResumedTokensParameter = "generated_token_ids";
constexpr std::string_view kResumedCountParameter = "generated_token_count";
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

void append_content_tokens(const json::value& content, const std::string& field, Tokens& tokens) {
  if (content.is_string()) {
    append_text_tokens(content.get_string(), tokens);
    return;
  }
  if (!content.is_array()) reject_field(field, "must be a string or an array of content parts");
  for (std::size_t index = 0; const json::value& element : content.get_array()) {
    const std::string part_field = fmt::format("{}[{}]", field, index++);
    const json::object& part = require_object(element, part_field);
    if (read_string(part, part_field + '.', "type") != "text") {
      reject_field(part_field + ".type", "must be \"text\"");
    }
    append_text_tokens(read_string(part, part_field + '.', "text"), tokens);
  }
}

void check_prompt_length(std::size_t token_count, const std::string& field) {
  if (token_count == 0) reject_field(field, "must contain at least one token");
  if (token_count > kMaxPromptTokens) {
    throw RequestError(
        400, "context_length_exceeded", field,
        fmt::format("{} has {} tokens, and the limit is {}", field, token_count, kMaxPromptTokens));
  }
}

Tokens read_messages(const json::object& body, std::size_t body_bytes) {
  const json::value* messages = find_field(body, "messages");
  if (messages == nullptr || !messages->is_array()) reject_field("messages", "must be an array");
  Tokens tokens;
  tokens.reserve(std::min(body_bytes / kUsualBytesPerToken, kMaxPromptTokens));
  for (std::size_t index = 0; const json::value& element : messages->get_array()) {
    const std::string field = fmt::format("messages[{}]", index++);
    const json::object& message = require_object(element, field);
    const std::string_view role = read_string(message, field + '.', "role");
    if (std::find(kRoles.begin(), kRoles.end(), role) == kRoles.end()) {
      reject_field(field + ".role", fmt::format("must be one of {}", fmt::join(kRoles, ", ")));
    }
    append_role_token(role, tokens);
    if (const json::value* content = find_field(message, "content")) {
      append_content_tokens(*content, field + ".content", tokens);
    } else if (role != "assistant") {  // An assistant's tool call has no content.
      reject_field(field + ".content", "is required");
    }
  }
  return tokens;
}

Tokens validate_token_ids(Tokens tokens, const std::string& field) {
  const auto invalid = std::ranges::find_if(tokens, [](Token id) { return id >= kVocabularySize; });
  if (invalid != tokens.end()) {
    reject_field(fmt::format("{}[{}]", field, invalid - tokens.begin()),
                 fmt::format("must be a token id from 0 to {}", kVocabularySize - 1));
  }
  return tokens;
}

Tokens read_token_ids(const json::array& ids, const std::string& field) {
  Tokens tokens;
  for (const json::value& id : ids) {
    tokens.push_back(to_integer(id, 0, kVocabularySize).value_or(kVocabularySize));
  }
  return validate_token_ids(std::move(tokens), field);
}

bool is_batch(const json::value& prompt) {
  const json::array* array = prompt.if_array();
  return array != nullptr && !array->empty() &&
         (array->front().is_string() || array->front().is_array());
}

Tokens read_prompt(const json::value& prompt, const std::string& field) {
  if (!prompt.is_string() && !prompt.is_array()) {
    reject_field(field, "must be a string or an array of token ids");
  }
  Tokens tokens;
  if (prompt.is_array()) {
    tokens = read_token_ids(prompt.get_array(), field);
  } else {
    append_text_tokens(prompt.get_string(), tokens);
  }
  return tokens;
}

std::vector<Tokens> read_prompts(const json::object& body, Tokens prompt_token_ids, bool is_chat,
                                 std::size_t body_bytes) {
  std::vector<Tokens> prompts;
  const json::value* prompt = find_field(body, "prompt");
  if (is_chat) {
    prompts.push_back(read_messages(body, body_bytes));
  } else if (!prompt_token_ids.empty()) {
    prompts.push_back(validate_token_ids(std::move(prompt_token_ids), "prompt"));
  } else if (prompt == nullptr) {
    reject_field("prompt", "is required");
  } else if (!is_batch(*prompt)) {
    prompts.push_back(read_prompt(*prompt, "prompt"));
  } else if (prompt->get_array().size() > kMaxBatchPrompts) {
    reject_field("prompt", fmt::format("must be a batch of at most {} prompts", kMaxBatchPrompts));
  } else {
    for (const json::value& element : prompt->get_array()) {
      prompts.push_back(read_prompt(element, fmt::format("prompt[{}]", prompts.size())));
    }
  }
  return prompts;
}

std::string_view read_model(const json::object& body, std::span<const std::string_view> names) {
  if (find_field(body, "model") == nullptr) return names.front();
  const auto entry = std::ranges::find(names, read_string(body, "", "model"));
  if (entry != names.end()) return *entry;
  throw RequestError(
      404, "model_not_found", "model",
      fmt::format("model does not exist; this instance serves {:?}", fmt::join(names, ", ")));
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

/// `token_ids` count against the body's token limit.
void read_resumed_tokens(const json::value& token_ids, CompletionRequest& request) {
  const std::string field = fmt::format("{}{}", kTransferPath, kResumedTokensParameter);
  const std::size_t max_count = request.prompts.size() > 1 ? 0 : request.max_tokens - 1;
  if (!token_ids.is_array() || token_ids.get_array().size() > max_count) {
    reject_field(field, fmt::format("must be an array of at most {} token ids", max_count));
  }
  request.resumed_tokens = read_token_ids(token_ids.get_array(), field);
  request.max_tokens -= static_cast<std::uint32_t>(request.resumed_tokens.size());
  request.reports_prompt_digest = true;
}

/// Moves the last `count` tokens of the only prompt to `resumed_tokens`. Gateways of earlier
/// releases resume a stream in this way.
void split_resumed_tokens(const json::value& count, CompletionRequest& request) {
  Tokens& prompt = request.prompts.front();
  const std::size_t max_count =
      request.prompts.size() > 1
          ? 0
          : std::min<std::size_t>(prompt.size(), kMaxOutputTokens - request.max_tokens);
  const std::optional<std::uint32_t> token_count = to_integer(count, 0, max_count);
  if (!token_count) {
    reject_field(fmt::format("{}{}", kTransferPath, kResumedCountParameter),
                 fmt::format("must be an integer from 0 to {}", max_count));
  }
  request.resumed_tokens.assign(prompt.end() - *token_count, prompt.end());
  prompt.resize(prompt.size() - *token_count);
}

void read_transfer_parameters(const json::object& parameters, CompletionRequest& request) {
  const std::string path(kTransferPath);
  const json::value* ids = find_field(parameters, "prompt_token_ids");
  if (ids != nullptr && request.kind == CompletionKind::kChat) {
    request.prompts.front() = read_prompt(*ids, path + "prompt_token_ids");
  }
  if (const json::value* count = find_field(parameters, kResumedCountParameter)) {
    split_resumed_tokens(*count, request);
  } else if (const json::value* token_ids = find_field(parameters, kResumedTokensParameter)) {
    read_resumed_tokens(*token_ids, request);
  }
  request.omits_prompt_token_ids =
      read_boolean(parameters, path, "omits_prompt_token_ids").value_or(false);
  if (find_field(parameters, agent::kDispatchParameter) != nullptr) {
    request.dispatch = read_string(parameters, path, agent::kDispatchParameter.data());
  }
  request.is_prefill_only = read_boolean(parameters, path, "do_remote_decode").value_or(false);
  request.is_proxied = read_boolean(parameters, path, "is_proxied").value_or(false);
}

}  // namespace

CompletionRequest parse_completion_request(std::string_view body,
                                           std::optional<CompletionKind> kind,
                                           std::span<const std::string_view> model_names,
                                           std::size_t padding_bytes) {
  json::monotonic_resource memory;
  http::JsonBody parsed = http::parse_json_body(body, &memory, padding_bytes);
  const json::object& fields = parsed.fields;
  const std::string_view model = read_model(fields, model_names);
  check_unsupported_options(fields);
  const bool is_chat =
      kind ? kind == CompletionKind::kChat : find_field(fields, "messages") != nullptr;
  const bool is_prompt_tokenized = !is_chat && !parsed.prompt_token_ids.empty();
  CompletionRequest request{
      .kind = is_chat ? CompletionKind::kChat : CompletionKind::kText,
      .model = model,
      .prompts = read_prompts(fields, std::move(parsed.prompt_token_ids), is_chat, body.size()),
      .max_tokens = read_max_tokens(fields),
      .is_streaming = read_boolean(fields, "", "stream").value_or(false),
      .includes_usage = read_include_usage(fields),
      .includes_event_ids = read_boolean(fields, "", "include_event_ids").value_or(false),
      .returns_token_ids = read_boolean(fields, "", "return_token_ids").value_or(false),
      .is_prompt_tokenized = is_prompt_tokenized};
  if (const json::value* parameters = find_field(fields, "kv_transfer_params")) {
    read_transfer_parameters(require_object(*parameters, "kv_transfer_params"), request);
  }
  for (std::size_t index = 0; index < request.prompts.size(); ++index) {
    check_prompt_length(request.prompts[index].size(), request.prompts.size() > 1
                                                           ? fmt::format("prompt[{}]", index)
                                                           : request.get_prompt_field());
  }
  return request;
}

}  // namespace kvhandoff::model
