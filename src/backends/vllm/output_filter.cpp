#include "backends/vllm/output_filter.h"

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "backends/vllm/engine_request.h"
#include "http/request_fields.h"
#include "library/assertion.h"

namespace kvhandoff::vllm {
namespace {

namespace json = boost::json;
using State = OutputStatus::State;
using http::find_field;

constexpr std::string_view kDataPrefix = "data: ";
constexpr std::string_view kEventEnd = "\n\n";

std::string_view find_string(const json::value& document, std::string_view pointer) {
  json::error_code error;
  const json::value* value = document.find_pointer(pointer, error);
  return value != nullptr && value->is_string() ? std::string_view(value->get_string()) : "";
}

/// Parses a response or a chunk, and records in `status` what it says about the request.
json::value inspect_output(std::string_view text, json::storage_ptr storage, OutputStatus& status) {
  json::parse_options options;
  options.max_depth = http::kMaxJsonDepth;
  json::error_code error;
  json::value document = json::parse(text, error, std::move(storage), options);
  const json::object* fields = document.if_object();
  if (fields == nullptr) {
    status = {State::kEngineFailed, "its output is not a JSON object"};
  } else if (fields->contains("error")) {
    const json::value* code = document.find_pointer("/error/code", error);
    status = code != nullptr && *code == 400
                 ? OutputStatus{State::kRejected, std::string(text)}
                 : OutputStatus{State::kEngineFailed,
                                std::string(find_string(document, "/error/message"))};
  } else if (const json::value* choices = find_field(*fields, "choices");
             choices != nullptr && choices->is_array()) {
    // An instance that shuts down ends its requests in this way, with status 200 and "[DONE]".
    for (const json::value& choice : choices->get_array()) {
      const std::string_view reason = find_string(choice, "/finish_reason");
      if (reason == "abort" || reason == "error") status = {State::kEngineFailed, "it aborted"};
    }
  }
  const std::string_view kv_path = find_string(document, "/kv_transfer_params/kv_path");
  if (!kv_path.empty()) status.kv_path = kv_path;
  return document;
}

std::string remove_transfer_parameters(std::string_view text) {
  JsonMembers members(text);
  members.remove_member(kTransferParameters);
  return members.serialize();
}

/// Removes the field `key` from `fields`, and returns its token ids if it has any.
std::optional<std::vector<http::Token>> extract_token_ids(json::object& fields,
                                                          std::string_view key) {
  std::optional<std::vector<http::Token>> token_ids;
  if (const json::value* value = find_field(fields, key); value != nullptr && value->is_array()) {
    token_ids.emplace();
    for (const json::value& id : value->get_array()) {
      json::error_code error;
      token_ids->push_back(id.to_number<http::Token>(error));
    }
  }
  fields.erase(key);
  return token_ids;
}

void add_to_field(json::object& fields, std::string_view key, std::int64_t increment) {
  if (json::value* value = fields.if_contains(key); value != nullptr && value->is_int64()) {
    value->get_int64() += increment;
  }
}

json::object* find_first_choice(json::object& chunk) {
  json::value* choices = chunk.if_contains("choices");
  if (choices == nullptr || !choices->is_array() || choices->get_array().empty()) return nullptr;
  return choices->get_array().front().if_object();
}

}  // namespace

OutputStatus filter_response(std::string& body) {
  OutputStatus status{State::kComplete};
  json::monotonic_resource memory;
  const json::value document = inspect_output(body, &memory, status);
  if (status.state == State::kComplete && document.get_object().contains(kTransferParameters)) {
    body = remove_transfer_parameters(body);
  }
  return status;
}

const OutputStatus& StreamFilter::filter_events(std::string& input, std::string& output) {
  std::size_t offset = 0;
  while (status_.state == State::kOpen) {
    const std::size_t end = input.find(kEventEnd, offset);
    if (end == std::string::npos) break;
    const std::string_view event = std::string_view(input).substr(offset, end - offset);
    offset = end + kEventEnd.size();
    if (event.starts_with(kDataPrefix)) {
      filter_data(event.substr(kDataPrefix.size()), output);
    } else if (!event.starts_with(':') || event.find('\n') != std::string_view::npos) {
      status_ = {State::kEngineFailed,
                 "its stream has an event that is neither data nor a comment"};
    } else if (has_output_) {
      // A keep-alive comment. Before the first token it would commit the response to status 200.
      output.append(event).append(kEventEnd);
    }
  }
  input.erase(0, offset);
  return status_;
}

void StreamFilter::filter_data(std::string_view data, std::string& output) {
  std::string new_data;
  if (data == "[DONE]") {
    status_.state = State::kComplete;
  } else {
    json::monotonic_resource memory;
    json::value document = inspect_output(data, &memory, status_);
    if (status_.state != State::kOpen) return;
    json::object& chunk = document.get_object();
    if (tracks_tokens_) {
      if (!track_chunk(chunk)) return;
      chunk.erase(kTransferParameters);
      data = new_data = json::serialize(chunk);
    } else if (chunk.contains(kTransferParameters)) {
      data = new_data = remove_transfer_parameters(data);
    }
  }
  has_output_ = true;
  output.append(kDataPrefix).append(data).append(kEventEnd);
}

void StreamFilter::start_next_attempt() {
  KVHANDOFF_ASSERT(can_continue());
  status_ = {};
  pending_token_ids_.clear();
  expects_prompt_ = true;
  if (has_output_) resumed_count_ = get_generated_count();
}

bool StreamFilter::track_chunk(json::object& chunk) {
  json::object* choice = find_first_choice(chunk);
  // A chat has the prompt in its first chunk, which announces the role. A text has it in the
  // choice.
  const bool is_chat = choice == nullptr || choice->contains("delta");
  json::object& prompt_fields = is_chat ? chunk : *choice;
  const bool is_first = std::exchange(expects_prompt_, false);
  if (is_first && !track_prompt(prompt_fields)) return false;
  prompt_fields.erase("prompt_token_ids");
  if (choice != nullptr && !(is_chat && is_first)) track_choice(*choice);
  if (!has_output_) creation_time_ = chunk["created"];
  if (!resumed_count_) return true;

  chunk["created"] = creation_time_;
  if (json::value* usage = chunk.if_contains("usage"); usage != nullptr && usage->is_object()) {
    const auto resumed_count = static_cast<std::int64_t>(*resumed_count_);
    add_to_field(usage->get_object(), "prompt_tokens", -resumed_count);
    add_to_field(usage->get_object(), "completion_tokens", resumed_count);
  }
  return !(is_chat && is_first);
}

bool StreamFilter::track_prompt(json::object& fields) {
  const auto prompt = extract_token_ids(fields, "prompt_token_ids");
  if (!resumed_count_) {
    token_ids_ = prompt.value_or(std::vector<http::Token>());
    prompt_size_ = token_ids_.size();
    is_plain_ = prompt_size_ > 0;
  } else if (prompt != token_ids_) {
    status_ = {State::kEngineFailed, "it did not continue from the tokens that the client has"};
    is_plain_ = false;
  }
  return status_.state == State::kOpen;
}

void StreamFilter::track_choice(json::object& choice) {
  const auto token_ids = extract_token_ids(choice, "token_ids");
  const json::value* text = find_field(choice, "text");
  if (const json::value* delta = find_field(choice, "delta");
      delta != nullptr && delta->is_object()) {
    // Reasoning and tool calls come from a parser, whose state a new request would not have.
    for (const auto& [key, value] : delta->get_object()) {
      if (key != "content" && !value.is_null()) is_plain_ = false;
    }
    text = find_field(delta->get_object(), "content");
  }
  if (!token_ids || text == nullptr || find_field(choice, "finish_reason") != nullptr) {
    is_plain_ = false;
    return;
  }
  pending_token_ids_.insert(pending_token_ids_.end(), token_ids->begin(), token_ids->end());
  if (*text == "") return;
  token_ids_.insert(token_ids_.end(), pending_token_ids_.begin(), pending_token_ids_.end());
  pending_token_ids_.clear();
}

}  // namespace kvhandoff::vllm
