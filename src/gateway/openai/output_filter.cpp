#include "gateway/openai/output_filter.h"

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <limits>

#include "gateway/openai/engine_request.h"
#include "http/request_fields.h"
#include "library/assertion.h"

namespace kvhandoff::gateway {
namespace {

namespace json = boost::json;
using State = OutputStatus::State;
using TokenIds = boost::container::small_vector<Token, 8>;
using http::find_field;
using http::find_string_field;

constexpr std::string_view kDataPrefix = "data: ";
constexpr std::string_view kEventEnd = "\n\n";
/// Closes a choice, the array of choices and the chunk.
constexpr std::string_view kChunkEnd = "}]}";
/// Holds the parsed form of a usual chunk, so that parsing allocates nothing.
constexpr std::size_t kChunkBufferBytes = 4096;
constexpr const char* kUnprovenDetail = "it did not prove that it continued the stream";

json::object* find_object(json::object& fields, std::string_view key) {
  json::value* value = fields.if_contains(key);
  return value == nullptr ? nullptr : value->if_object();
}

/// Some named events wrap a whole response.
json::object& get_payload(json::object& event) {
  for (const char* key : {"response", "message"}) {
    if (json::object* payload = find_object(event, key)) return *payload;
  }
  return event;
}

/// An instance that shuts down ends its requests with status 200 and the usual last event.
bool is_aborted(json::object& fields) {
  if (const json::value* choices = find_field(fields, "choices"); choices && choices->is_array()) {
    return std::ranges::any_of(choices->get_array(), [](const json::value& choice) {
      const std::string_view reason = find_string_field(choice.if_object(), "finish_reason");
      return reason == "abort" || reason == "error";
    });
  }
  const std::string_view type = find_string_field(&fields, "type");
  if (type == "message" || type == "message_delta") {
    const json::object* message = type == "message" ? &fields : find_object(fields, "delta");
    return find_string_field(message, "stop_reason").empty();
  }
  const std::string_view status = find_string_field(&get_payload(fields), "status");
  return status == "cancelled" || status == "failed";
}

/// Parses a response or a chunk, and records in `status` what it says about the request.
json::value inspect_output(std::string_view text, json::storage_ptr storage, OutputStatus& status) {
  json::parse_options options;
  options.max_depth = http::kMaxJsonDepth;
  json::error_code error;
  json::value document = json::parse(text, error, std::move(storage), options);
  json::object* fields = document.if_object();
  if (fields == nullptr) {
    status = {State::kEngineFailed, "its output is not a JSON object"};
    return document;
  }
  if (find_field(*fields, "error") != nullptr || find_string_field(fields, "type") == "error") {
    const json::value* code = document.find_pointer("/error/code", error);
    const json::object* details = find_object(*fields, "error");
    status = (code != nullptr ? *code == 400
                              : find_string_field(details, "type") == "invalid_request_error")
                 ? OutputStatus{State::kRejected, std::string(text)}
                 : OutputStatus{State::kEngineFailed,
                                std::string(find_string_field(details, "message"))};
  } else if (is_aborted(*fields)) {
    status = {State::kEngineFailed, "it aborted"};
  }
  return document;
}

/// Removes kv_transfer_params, and replaces the usage unless `usage` is null.
std::string edit_members(std::string_view text, const json::object* usage) {
  JsonMembers members(text);
  members.remove_member(kTransferParameters);
  if (usage != nullptr) members.set_member("usage", *usage);
  return members.serialize();
}

/// Copies the field `key` of `fields` to `token_ids`, and erases it unless `keeps_field`. Returns
/// whether it was an array of token ids.
bool extract_token_ids(json::object& fields, std::string_view key, bool keeps_field,
                       TokenIds& token_ids) {
  auto* const field = fields.find(key);
  if (field == fields.end()) return false;
  bool is_valid = field->value().is_array();
  if (is_valid) {
    for (const json::value& id : field->value().get_array()) {
      json::error_code error;
      token_ids.push_back(id.to_number<Token>(error));
      is_valid = is_valid && !error;
    }
  }
  if (!keeps_field) fields.erase(field);
  return is_valid;
}

/// Parses the long array `prompt_token_ids` of `chunk` by itself, and leaves an empty one. `chunk`
/// then refers to `storage`. If that array is spaced differently or invalid, the result is empty.
std::vector<Token> remove_prompt_token_ids(std::string_view& chunk, std::string& storage) {
  constexpr std::string_view kMemberStart = R"("prompt_token_ids":)";
  const std::size_t member_offset = chunk.find(kMemberStart);
  if (member_offset == std::string_view::npos) return {};
  const std::string_view prefix = chunk.substr(0, member_offset + kMemberStart.size());
  std::string_view suffix = chunk.substr(prefix.size());
  std::optional<std::vector<Token>> token_ids = http::consume_token_ids(suffix);
  if (!token_ids) return {};
  chunk = storage.append(prefix).append("[]").append(suffix);
  return std::move(*token_ids);
}

/// Returns the offset of `,"token_ids":[...]` in the valid JSON `data`, if only `kChunkEnd` follows
/// that member. vLLM ends every chunk in this way, apart from the first and those with usage.
std::optional<std::size_t> find_trailing_token_ids(std::string_view data) {
  constexpr std::string_view kMemberStart = R"(,"token_ids":[)";
  if (!data.ends_with(kChunkEnd)) return std::nullopt;
  data.remove_suffix(kChunkEnd.size());
  if (!data.ends_with(']')) return std::nullopt;
  data = data.substr(0, data.find_last_not_of("0123456789,", data.size() - 2) + 1);
  if (!data.ends_with(kMemberStart)) return std::nullopt;
  return data.size() - kMemberStart.size();
}

std::int64_t* find_count(json::object* fields, std::string_view key) {
  json::value* value = fields == nullptr ? nullptr : fields->if_contains(key);
  return value == nullptr ? nullptr : value->if_int64();
}

/// Returns the usage of `fields` if it was edited, or else null.
const json::object* replace_cached_tokens(json::object& fields,
                                          std::optional<std::size_t> cached_tokens) {
  json::object* usage = find_object(fields, "usage");
  if (usage == nullptr || !cached_tokens) return nullptr;
  const auto hit_count = static_cast<std::int64_t>(*cached_tokens);
  for (const char* key : {"prompt_tokens_details", "input_tokens_details"}) {
    if (std::int64_t* count = find_count(find_object(*usage, key), "cached_tokens")) {
      *count = hit_count;
      return usage;
    }
  }
  // In /v1/messages, input_tokens excludes the cached ones.
  std::int64_t* count = find_count(usage, "cache_read_input_tokens");
  std::int64_t* input_count = find_count(usage, "input_tokens");
  if (count == nullptr || input_count == nullptr) return nullptr;
  *input_count = static_cast<std::int64_t>(static_cast<std::size_t>(*input_count) +
                                           static_cast<std::size_t>(*count) - *cached_tokens);
  *count = hit_count;
  return usage;
}

/// Counts the output tokens in the prompt of a resumed attempt as output.
void correct_usage(json::object& usage, const GenerationReport& report) {
  const auto resumed_count = static_cast<std::int64_t>(report.resumed_token_count);
  auto prompt_count = static_cast<std::int64_t>(report.prompt_token_count) - resumed_count;
  if (std::int64_t* count = find_count(&usage, "prompt_tokens")) *count = prompt_count;
  if (std::int64_t* count = find_count(&usage, "completion_tokens")) {
    *count =
        std::min(*count, std::numeric_limits<std::int64_t>::max() - resumed_count) + resumed_count;
  }
  // These count consecutive ranges of the prompt, from its start.
  for (const char* key : {"cached_tokens", "created_cache_tokens"}) {
    if (std::int64_t* count = find_count(find_object(usage, "prompt_tokens_details"), key)) {
      *count = std::clamp<std::int64_t>(*count, 0, prompt_count);
      prompt_count -= *count;
    }
  }
}

json::object* find_first_choice(json::object& chunk) {
  json::value* choices = chunk.if_contains("choices");
  if (choices == nullptr || !choices->is_array() || choices->get_array().empty()) return nullptr;
  return choices->get_array().front().if_object();
}

/// Returns the events that an engine would have sent so far if `max_tokens` had been larger. The
/// result is empty unless that limit has ended `stream`.
std::string remove_stream_end(std::string_view stream) {
  for (std::size_t offset = 0; stream.substr(offset).starts_with(kDataPrefix);) {
    const std::size_t begin = offset + kDataPrefix.size();
    const std::size_t end = stream.find(kEventEnd, begin);
    OutputStatus status;
    json::value document = inspect_output(stream.substr(begin, end - begin), {}, status);
    if (end == std::string_view::npos || status.state != State::kOpen) break;
    json::object* choice = find_first_choice(document.get_object());
    if (choice != nullptr && find_string_field(choice, "finish_reason") == "length") {
      (*choice)["finish_reason"] = nullptr;
      if (choice->contains("delta")) choice->erase("stop_reason");
      document.get_object().erase("system_fingerprint");
      return std::string(stream.substr(0, begin))
          .append(json::serialize(document))
          .append(kEventEnd);
    }
    offset = end + kEventEnd.size();
  }
  return {};
}

}  // namespace

OutputStatus filter_response(std::string& body, std::optional<std::size_t> cached_tokens) {
  OutputStatus status{State::kComplete};
  json::monotonic_resource memory;
  json::value document = inspect_output(body, &memory, status);
  if (status.state != State::kComplete) return status;
  const json::object* usage = replace_cached_tokens(document.get_object(), cached_tokens);
  if (usage != nullptr || document.get_object().contains(kTransferParameters)) {
    body = edit_members(body, usage);
  }
  return status;
}

const OutputStatus& StreamFilter::filter_events(std::string& input, std::string& output) {
  history_.prefetch_output();
  std::size_t offset = 0;
  while (status_.state == State::kOpen) {
    const std::size_t end = input.find(kEventEnd, offset);
    if (end == std::string::npos) break;
    std::string_view event = std::string_view(input).substr(offset, end - offset);
    offset = end + kEventEnd.size();
    const bool is_named = event.starts_with("event: ");
    field_line_ =
        is_named || event.starts_with("id: ") ? event.substr(0, event.find('\n') + 1) : "";
    event.remove_prefix(field_line_.size());
    if (event == "data: [DONE]") {
      if (!history_.can_finish()) {
        status_ = {State::kEngineFailed, kUnprovenDetail};
        break;
      }
      status_.state = State::kComplete;
      field_line_.clear();
      append_event(output, "[DONE]");
    } else if (event.starts_with(kDataPrefix)) {
      event.remove_prefix(kDataPrefix.size());
      is_named ? filter_named_event(event, output) : filter_chunk(event, output);
    } else if (!event.starts_with(':') || event.find('\n') != std::string_view::npos) {
      status_ = {State::kEngineFailed,
                 "its stream has an event that is neither data nor a comment"};
    } else if (has_output_) {
      // A keep-alive comment. Before the first token it would commit the response to status 200.
      output.append(event).append(kEventEnd);
    }
  }
  input.erase(0, offset);
  // Only the first chunk has the prompt, and a stream can last for minutes.
  if (input.empty() && input.capacity() > kChunkBufferBytes) input.shrink_to_fit();
  return status_;
}

const OutputStatus& StreamFilter::record_report(std::string_view text) {
  const StreamHistory::Verdict verdict =
      history_.record_report(parse_report(text).value_or(GenerationReport{}));
  if (verdict == StreamHistory::Verdict::kCorrected) {
    status_.state = State::kResumeCorrected;
  } else if (verdict == StreamHistory::Verdict::kRejected) {
    status_.state = State::kEngineFailed;
    status_.detail = "its model, sampling parameters or tokenizer differ from those of the stream";
  }
  return status_;
}

void StreamFilter::filter_early_token(std::string_view report, std::string_view stream,
                                      std::string& output) {
  if (has_output_ ||
      !history_.allows_early_token(parse_report(report).value_or(GenerationReport{}))) {
    return;
  }
  StreamFilter filter = *this;
  std::string input = remove_stream_end(stream);
  std::string events;
  if (filter.filter_events(input, events).state != State::kOpen) return;
  if (!filter.history_.expect_early_token()) return;
  *this = std::move(filter);
  expects_prompt_ = true;
  output += events;
}

std::optional<ResumePoint> StreamFilter::start_next_attempt() {
  KVHANDOFF_ASSERT(can_continue());
  status_ = {};
  held_events_.clear();
  expects_prompt_ = true;
  if (has_output_) return history_.start_resume();
  history_ = {};
  return std::nullopt;
}

void StreamFilter::filter_chunk(std::string_view data, std::string& output) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): the parser writes before it reads.
  std::array<unsigned char, kChunkBufferBytes> buffer;
  json::monotonic_resource memory(buffer.data(), buffer.size());
  std::string first_chunk;
  std::vector<Token> prompt;
  if (tracks_tokens_ && !keeps_token_ids_ && expects_prompt_) {
    prompt = remove_prompt_token_ids(data, first_chunk);
  }
  json::value document = inspect_output(data, &memory, status_);
  if (status_.state != State::kOpen) return;
  json::object& chunk = document.get_object();
  const json::object* usage = replace_cached_tokens(chunk, cached_tokens_);
  const bool has_edits = usage != nullptr || chunk.contains(kTransferParameters);
  if (!tracks_tokens_) {
    if (has_edits) return append_event(output, edit_members(data, usage));
    return append_event(output, data);
  }
  if (has_edits) chunk.erase(kTransferParameters);
  const bool has_other_edits = has_edits || expects_prompt_ || has_other_creation_time_ ||
                               history_.is_repeating() || history_.get_expected_report();
  if (!track_chunk(chunk, std::move(prompt))) return;
  // Serializing would double the cost of a chunk.
  const auto ids_offset =
      has_other_edits || keeps_token_ids_ ? std::nullopt : find_trailing_token_ids(data);
  if (ids_offset) return append_event(output, data.substr(0, *ids_offset), kChunkEnd);
  append_event(output, json::serialize(chunk));
}

void StreamFilter::filter_named_event(std::string_view data, std::string& output) {
  json::monotonic_resource memory;
  json::value document = inspect_output(data, &memory, status_);
  if (status_.state != State::kOpen) return;
  if (tracks_tokens_) {
    status_ = {State::kEngineFailed, "its completion stream has a named event"};
    return;
  }
  json::object& payload = get_payload(document.get_object());
  bool has_edits = payload.erase(kTransferParameters) > 0;
  has_edits |= replace_cached_tokens(payload, cached_tokens_) != nullptr;
  held_events_.append(field_line_).append(kDataPrefix);
  held_events_.append(has_edits ? json::serialize(document) : data).append(kEventEnd);
  const std::string_view type = find_string_field(document.if_object(), "type");
  if (type == "message_start" || type == "response.created" || type == "response.in_progress") {
    return;
  }
  has_output_ = true;
  output += held_events_;
  held_events_.clear();
  if (type == "message_stop" || type == "response.completed" || type == "response.incomplete") {
    status_.state = State::kComplete;
  }
}

void StreamFilter::append_event(std::string& output, std::string_view data,
                                std::string_view data_suffix) {
  has_output_ = true;
  output.append(field_line_).append(kDataPrefix).append(data).append(data_suffix).append(kEventEnd);
}

bool StreamFilter::track_chunk(json::object& chunk, std::vector<Token> prompt) {
  json::object* choice = find_first_choice(chunk);
  // A chat has the prompt in its first chunk, which announces the role. A text has it in the
  // choice.
  const bool is_chat = choice == nullptr || choice->contains("delta");
  const bool is_first = std::exchange(expects_prompt_, false);
  if (is_first) {
    const json::value* created = chunk.if_contains("created");
    has_other_creation_time_ = has_output_ && created != nullptr && *created != creation_time_;
    TokenIds token_ids;
    if (!extract_token_ids(is_chat ? chunk : *choice, "prompt_token_ids",
                           keeps_token_ids_ && !has_output_, token_ids)) {
      prompt.clear();
    } else if (!token_ids.empty()) {
      prompt.assign(token_ids.begin(), token_ids.end());
    }
    if (!history_.record_prompt(std::move(prompt))) {
      return reject_chunk("it did not continue from the tokens that the client has");
    }
  }
  json::object* delta = is_first && choice != nullptr ? find_object(*choice, "delta") : nullptr;
  const bool is_role = is_chat && is_first && find_string_field(delta, "content").empty();
  if (delta != nullptr && has_output_) delta->erase("role");
  if (choice != nullptr && !is_role && !track_choice(*choice)) return false;
  if (!has_output_ && chunk.contains("created")) creation_time_ = chunk["created"];
  if (has_other_creation_time_) chunk["created"] = creation_time_;
  if (const std::optional<GenerationReport>& report = history_.get_expected_report()) {
    chunk.erase("metrics");  // They time only this attempt.
    if (json::object* usage = find_object(chunk, "usage")) correct_usage(*usage, *report);
  }
  return !is_role || !has_output_;
}

bool StreamFilter::track_choice(json::object& choice) {
  TokenIds token_ids;
  bool is_plain = extract_token_ids(choice, "token_ids", keeps_token_ids_, token_ids);
  json::object* delta = find_object(choice, "delta");
  if (delta != nullptr) {
    // Reasoning and tool calls come from a parser, whose state a new request would not have.
    for (const auto& [key, value] : *delta) {
      if (key != "content" && key != "role" && !value.is_null()) is_plain = false;
    }
  }
  json::object& text_fields = delta != nullptr ? *delta : choice;
  const std::string_view text_key = delta != nullptr ? "content" : "text";
  const std::string_view text = find_string_field(&text_fields, text_key);
  const bool is_repeating = history_.is_repeating();
  // The next attempt would generate these tokens again, and the client would get their ids twice.
  if (keeps_token_ids_ && (text.empty() || is_repeating)) is_plain = false;
  const std::optional<std::string_view> new_text =
      is_repeating && !is_plain
          ? std::nullopt
          : history_.record_output({token_ids.data(), token_ids.size()}, text);
  if (!new_text) {
    return reject_chunk("it did not repeat the text that the client has");
  }
  const bool is_last = find_field(choice, "finish_reason") != nullptr;
  if (is_last && !history_.can_finish()) {
    history_.forbid_resume();  // It has recorded text that the client does not receive.
    return reject_chunk(kUnprovenDetail);
  }
  if (is_last || !is_plain) history_.forbid_resume();
  // vLLM sends an empty delta only to carry the token ids, which the client did not request.
  const bool is_redundant =
      (is_repeating && new_text->empty()) || (delta != nullptr && delta->empty());
  if (new_text->size() != text.size()) text_fields[text_key] = std::string(*new_text);
  return is_last || !is_redundant;
}

bool StreamFilter::reject_chunk(const char* detail) {
  // Rounding can make two healthy instances choose different tokens.
  status_ = {history_.expects_early_token() ? State::kResumeCorrected : State::kEngineFailed,
             detail};
  return false;
}

}  // namespace kvhandoff::gateway
