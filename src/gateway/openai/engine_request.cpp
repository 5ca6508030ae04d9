#include "gateway/openai/engine_request.h"

#include <algorithm>
#include <array>
#include <boost/beast/core/string.hpp>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/serialize.hpp>
#include <cstring>

#include "gateway/openai/python_json.h"
#include "gateway/openai/request_headers.h"
#include "http/request_fields.h"
#include "kvhandoff/agent/agent.h"

namespace kvhandoff::gateway {
namespace {

namespace json = boost::json;
using http::find_field;
using namespace std::string_view_literals;

/// The gateway's own thread sends a shorter body for less than it takes to wake a relay thread.
constexpr std::size_t kMinRelayedBodyBytes = std::size_t{64} << 10;
/// About 300 members. Each request to an engine copies the index, which can exceed the body.
constexpr std::size_t kMaxMemberIndexBytes = std::size_t{20} << 10;
/// The members that a request to an engine may lack, or have with another value.
constexpr std::array kEditedFields = {kTransferParameters,
                                      kEncoderTransferParameters,
                                      "max_completion_tokens"sv,
                                      "max_output_tokens"sv,
                                      "max_tokens"sv,
                                      "min_tokens"sv,
                                      "return_token_ids"sv,
                                      "store"sv,
                                      "stream"sv,
                                      "stream_options"sv};
/// For these fields 0 is a value, and not the same as null.
constexpr std::array kFieldsWithZeroValue = {"logprobs"sv, "prompt_logprobs"sv, "seed"sv};
constexpr std::array kFalseStrings = {"0"sv, "f"sv, "false"sv, "n"sv, "no"sv, "off"sv};

bool is_zero(const json::value& value) {
  return value.is_number() && value.to_number<double>() == 0;
}

bool is_set(const json::object& fields, std::string_view key) {
  const json::value* value = find_field(fields, key);
  if (value == nullptr || *value == false || *value == json::array()) return false;
  return !is_zero(*value) || std::ranges::count(kFieldsWithZeroValue, key) > 0;
}

/// vLLM converts strings to the type of a boolean field.
bool is_true(const json::object& fields, std::string_view key) {
  const std::string_view text = http::find_string_field(&fields, key);
  return is_set(fields, key) && std::ranges::none_of(kFalseStrings, [&](std::string_view word) {
           return boost::beast::iequals(text, word);
         });
}

/// An engine prefers the header to the body's `request_id`. So without a header from the client,
/// that field becomes the header. The result is empty if no header can hold it unchanged.
std::optional<std::string_view> select_id_header(const http::Request& request,
                                                 const json::object& fields,
                                                 std::string_view request_id) {
  const std::string_view body_id = http::find_string_field(&fields, "request_id");
  if (body_id.empty() || request.find_header(http::kRequestIdHeader) ||
      request.path == kMessagesPath) {
    return request_id;
  }
  const bool fits_header =
      http::is_valid_request_id(body_id) && body_id.front() != ' ' && body_id.back() != ' ';
  return fits_header ? std::optional(body_id) : std::nullopt;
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
        if (is_media_member(key, member)) {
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

bool requests_beam_search(const http::Request& request) {
  constexpr std::string_view kKey = "use_beam_search";
  // The search for the name spares other requests a second parse.
  if ((request.path != kCompletionsPath && request.path != kChatPath) ||
      ::memmem(request.body.data(), request.body.size(), kKey.data(), kKey.size()) == nullptr) {
    return false;
  }
  const std::unique_lock lock = lock_dense_body(request.body);
  return is_true(parse_python_json(request.body).fields, kKey);
}

bool has_hosted_tool(std::string_view path, const json::object& fields) {
  const json::value* tools = find_field(fields, "tools");
  if (path != kResponsesPath || tools == nullptr || !tools->is_array()) return false;
  return std::ranges::any_of(tools->get_array(), [](const json::value& tool) {
    const std::string_view type = http::find_string_field(tool.if_object(), "type");
    return type != "function" && type != "custom" && type != "namespace";
  });
}

bool needs_abort_check(std::string_view path, const json::object& fields, bool is_filtered) {
  // The filter's proof there is kv_transfer_params. Without the check, an earlier turn's value
  // remains after a tool call, and a sequence that a stop string ends has none.
  if (path == kResponsesPath)
    return !is_filtered || has_hosted_tool(path, fields) || is_set(fields, "stop");
  if (path == kMessagesPath) return !is_filtered;
  return path == kCoherePath || is_true(fields, "use_beam_search");
}

EngineRequest::EngineRequest(const http::Request& request, const std::string& request_id,
                             bool hashes_prefixes, json::object router_parameters)
    : path_(request.path),
      headers_(select_forwarded_headers(request)),
      relay_thread_(request.relay_thread),
      router_parameters_(std::move(router_parameters)),
      body_bytes_(request.body.size()) {
  const http::SharedText body = request.share_body();
  const std::unique_lock lock = lock_dense_body(body.text);
  // The resource would round its own buffer up to a power of 2, which malloc maps anew much sooner.
  const std::size_t buffer_bytes = body.text.size() + body.text.size() / 4;
  // NOLINTNEXTLINE(*-avoid-c-arrays): a vector would write all bytes.
  const auto buffer = std::make_unique_for_overwrite<unsigned char[]>(buffer_bytes);
  json::monotonic_resource memory(buffer.get(), buffer_bytes);
  const bool is_shared = body.text.data() == request.body.data();
  const http::JsonBody parsed = parse_python_json(
      body.text, &memory, is_shared ? request.body.capacity() - request.body.size() : 0);
  inspect_fields(parsed.fields);
  model_ = select_model(request, parsed.fields);
  estimated_token_count_ += parsed.prompt_token_ids.size();
  if (hashes_prefixes) {
    prefixes_ = hash_prefixes(parsed.fields, parsed.prompt_token_ids,
                              request.find_header(kSessionHeader).value_or(""));
  }
  std::erase_if(headers_,
                [](const http::Header& header) { return header.name == http::kRequestIdHeader; });
  if (const auto id = select_id_header(request, parsed.fields, request_id)) {
    headers_.push_back({http::kRequestIdHeader, std::string(*id)});
  }
  members_.emplace(parsed, body.owner);
  if (members_->count_index_bytes() > kMaxMemberIndexBytes) {
    members_->merge_members(kEditedFields);
    body_bytes_ = members_->count_text_bytes();
  }
  if (!router_parameters_.empty()) {
    router_parameters_["is_proxied"] = true;
    return;
  }
  // Like kv_transfer_params, which `create_request` replaces, it makes an engine connect to an
  // address of the client's choice.
  members_->remove_member(kEncoderTransferParameters);
}

void EngineRequest::inspect_fields(const json::object& fields) {
  for (const char* key : {"background", "previous_response_id"}) {
    if (path_ == kResponsesPath && is_set(fields, key)) {
      throw http::RequestError(
          400, "invalid_value", key,
          std::string(key) + " is not supported: instances share no stored responses");
    }
  }
  PromptSize size;
  for (const char* key : kPromptFields) {
    if (const json::value* value = find_field(fields, key)) size.add_value(*value);
  }
  estimated_token_count_ = size.get_token_count();
  has_media_ = size.media_count > 0;
  is_streaming_ = is_true(fields, "stream");
  returns_token_ids_ = is_true(fields, "return_token_ids");
  needs_abort_check_ = gateway::needs_abort_check(path_, fields, /*is_filtered=*/true);

  const bool is_one_sequence = !is_batch(fields) && !is_set(fields, "use_beam_search") &&
                               (!is_set(fields, "n") || find_integer(fields, "n") == 1);
  // The probabilities of the prompt's tokens exist only where the prompt is computed.
  const bool needs_prompt_logits =
      is_set(fields, "prompt_logprobs") || (is_set(fields, "echo") && is_set(fields, "logprobs"));
  is_transferable_ = is_one_sequence && !needs_prompt_logits && !is_set(fields, "prompt_embeds");
  // The engine decides on the sampling parameters, but its plugin does not see these fields.
  is_replayable_ = is_streaming_ && !is_batch(fields) && !is_true(fields, "return_weight_versions");

  for (const char* key : {"logprobs", "top_logprobs", "prompt_logprobs"}) {
    // -1 asks for the whole vocabulary, and becomes the largest value.
    logprob_count_ =
        std::max(logprob_count_, static_cast<std::size_t>(find_integer(fields, key).value_or(0)));
  }
  max_tokens_ = std::max<std::int64_t>(
      find_integer(fields, path_ == kResponsesPath ? "max_output_tokens" : "max_completion_tokens")
          .value_or(find_integer(fields, "max_tokens").value_or(0)),
      0);
}

http::Request EngineRequest::create_prefill_request(std::string_view dispatch) const {
  JsonMembers members = *members_;
  for (const char* key : {"min_tokens", "max_completion_tokens", "stream", "stream_options"}) {
    members.remove_member(key);
  }
  members.set_member(path_ == kResponsesPath ? "max_output_tokens" : "max_tokens", 1);
  if (path_ == kResponsesPath) members.set_member("store", false);
  http::Request request = create_request(
      std::move(members), {{"do_remote_decode", true}, {agent::kDispatchParameter, dispatch}});
  std::erase_if(request.headers,
                [](const http::Header& header) { return header.name == http::kLastEventIdHeader; });
  return request;
}

http::Request EngineRequest::create_decode_request(std::string_view dispatch, bool tracks_tokens,
                                                   std::string_view replay_records,
                                                   std::span<const Token> resumed_tokens) const {
  JsonMembers members = *members_;
  json::object parameters{{agent::kDispatchParameter, dispatch}};
  if (tracks_tokens) {
    members.set_member("return_token_ids", true);
    parameters["generated_token_ids"] = json::array(resumed_tokens.begin(), resumed_tokens.end());
    parameters["omits_prompt_token_ids"] = !returns_token_ids_ || !resumed_tokens.empty();
  } else if (is_replayable_) {
    parameters["replay"] = replay_records;
  }
  http::Request request = create_request(std::move(members), std::move(parameters));
  if (is_streaming_) request.relay_thread = relay_thread_;
  return request;
}

std::string EngineRequest::format_error_event(const http::Response& error) const {
  if (!has_named_events()) return http::format_error_event(error);
  // Anthropic's clients skip an event without a name, and would take the stream for complete.
  JsonMembers members(error.body);
  members.set_member("type", "error");
  return "event: error\n" + http::format_error_event({.body = members.serialize()});
}

http::Request EngineRequest::create_request(JsonMembers members, json::object parameters) const {
  parameters.insert(router_parameters_.begin(), router_parameters_.end());
  http::Request request{.method = "POST", .path = path_, .headers = headers_, .body = "{"};
  members.set_member(kTransferParameters, parameters);
  members.append_members(request);
  if (request.count_body_bytes() >= kMinRelayedBodyBytes) request.relay_thread = relay_thread_;
  return request;
}

}  // namespace kvhandoff::gateway
