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
constexpr std::int64_t kNoChoiceIndex = -1;
constexpr const char* kDivergedDetail = "it did not repeat the text that the client has";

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

/// The plugin turns an abort into an error. An API server without it, such as vLLM's Rust frontend,
/// ends an aborted request with status 200 and the usual last event.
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
  // vLLM can call an aborted response completed or incomplete, but only a complete generation has
  // the connector's parameters.
  json::object& payload = get_payload(fields);
  const std::string_view status = find_string_field(&payload, "status");
  return status == "cancelled" || status == "failed" ||
         ((status == "completed" || status == "incomplete") &&
          find_object(payload, kTransferParameters) == nullptr);
}

/// Parses a response or a chunk, and records in `status` what it says about the request.
json::value inspect_output(std::string_view text, json::storage_ptr storage, OutputStatus& status) {
  json::parse_options options;
  options.max_depth = kMaxOutputDepth;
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
    const auto has_status = [&](int status_code, std::string_view type) {
      return code != nullptr ? *code == status_code : find_string_field(details, "type") == type;
    };
    status = has_status(400, "invalid_request_error")
                 ? OutputStatus{State::kRejected, std::string(text)}
                 : OutputStatus{State::kEngineFailed,
                                std::string(find_string_field(details, "message"))};
    if (has_status(500, "api_error")) status.internal_error = text;
    status.is_unavailable = has_status(503, "overloaded_error");
    // tests/connector/test_stream_replay.py fails if the connector changes this text.
    if (status.is_unavailable && status.detail.starts_with("The stream began with max_tokens")) {
      status.state = State::kDiverged;
      status.detail = "it reached a token limit below that of the first instance";
    }
  } else if (is_aborted(*fields)) {
    status = {State::kEngineFailed, "it aborted"};
  }
  return document;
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

/// Returns the offset of `,"token_ids":[...]` in the valid JSON `data`, if only `kChunkEnd` follows
/// that member.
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

/// Sets the count `key` of `fields` if it exists. Returns its decrease, modulo 2^64.
std::size_t replace_count(json::object* fields, std::string_view key, std::size_t new_count) {
  std::int64_t* count = find_count(fields, key);
  if (count == nullptr) return 0;
  return static_cast<std::size_t>(std::exchange(*count, static_cast<std::int64_t>(new_count))) -
         new_count;
}

/// Returns the usage of `fields` if it was edited, or else null.
const json::object* replace_cached_tokens(json::object& fields,
                                          std::optional<CacheUsage> cache_usage) {
  json::object* usage = find_object(fields, "usage");
  if (usage == nullptr || !cache_usage) return nullptr;
  const std::size_t hit_count = cache_usage->hit_count;
  const std::size_t created_count = std::max(cache_usage->stored_count, hit_count) - hit_count;
  for (const auto& [key, created_key] : {std::pair("prompt_tokens_details", "created_cache_tokens"),
                                         {"input_tokens_details", "cache_write_tokens"}}) {
    json::object* details = find_object(*usage, key);
    if (find_count(details, "cached_tokens") == nullptr) continue;
    replace_count(details, "cached_tokens", hit_count);
    replace_count(details, created_key, created_count);
    return usage;
  }
  // In /v1/messages, input_tokens excludes the tokens that were read from or written to the cache.
  std::int64_t* input_count = find_count(usage, "input_tokens");
  if (input_count == nullptr || find_count(usage, "cache_read_input_tokens") == nullptr)
    return nullptr;
  *input_count =
      static_cast<std::int64_t>(static_cast<std::size_t>(*input_count) +
                                replace_count(usage, "cache_read_input_tokens", hit_count) +
                                replace_count(usage, "cache_creation_input_tokens", created_count));
  return usage;
}

/// Counts the `token_count` output tokens in the prompt of a resumed attempt as output.
void correct_usage(json::object& usage, std::size_t token_count) {
  const auto resumed_count = static_cast<std::int64_t>(token_count);
  if (std::int64_t* count = find_count(&usage, "prompt_tokens")) {
    *count = std::max(*count, resumed_count) - resumed_count;
  }
  if (std::int64_t* count = find_count(&usage, "completion_tokens")) {
    *count =
        std::min(*count, std::numeric_limits<std::int64_t>::max() - resumed_count) + resumed_count;
  }
}

json::object* find_only_choice(json::object& chunk) {
  json::value* choices = chunk.if_contains("choices");
  if (choices == nullptr || !choices->is_array() || choices->get_array().size() != 1)
    return nullptr;
  return choices->get_array().front().if_object();
}

bool is_empty(const json::value& value) {
  return value.is_null() || (value.is_array() && value.get_array().empty());
}

/// Whether all members of `fields` other than `keys` are empty.
bool has_only_members(const json::object& fields, std::initializer_list<std::string_view> keys) {
  return std::ranges::all_of(fields, [&](const json::key_value_pair& member) {
    return is_empty(member.value()) || std::ranges::count(keys, std::string_view(member.key())) > 0;
  });
}

/// Whether `chunk` adds nothing but text, token ids and the finish reason of one choice. Only these
/// can be compared with a repetition: tool calls have random ids, and log probabilities vary.
bool has_only_text(json::object& chunk) {
  json::object* choice = find_only_choice(chunk);
  if (choice == nullptr) return false;
  const json::object* delta = find_object(*choice, "delta");
  const auto is_text = [](const json::key_value_pair& member) {
    return member.value().is_string() || is_empty(member.value());
  };
  return has_only_members(chunk, {"id", "object", "created", "model", "choices", "usage",
                                  "system_fingerprint", "prompt_token_ids"}) &&
         has_only_members(*choice, {"index", delta != nullptr ? "delta" : "text", "token_ids",
                                    "prompt_token_ids", "finish_reason", "stop_reason"}) &&
         (delta == nullptr || std::ranges::all_of(*delta, is_text));
}

/// Whether `chunk` is the one that follows all choices with `stream_options.include_usage`.
bool has_only_usage(json::object& chunk) {
  const json::value* choices = chunk.if_contains("choices");
  return choices != nullptr && is_empty(*choices) && find_object(chunk, "usage") != nullptr;
}

}  // namespace

OutputStatus filter_response(std::string& body, std::optional<CacheUsage> cache_usage) {
  OutputStatus status{State::kComplete};
  json::monotonic_resource memory;
  json::value document = inspect_output(http::remove_token_ids(body), &memory, status);
  if (status.state != State::kComplete) return status;
  const json::object* usage = replace_cached_tokens(document.get_object(), cache_usage);
  if (usage != nullptr || document.get_object().contains(kTransferParameters)) {
    JsonMembers members(body);
    members.remove_member(kTransferParameters);
    if (usage != nullptr) members.set_member("usage", *usage);
    body = members.serialize();
  }
  return status;
}

const OutputStatus& StreamParser::filter_events(std::string& input, std::string& output) {
  history_.prefetch_output();
  std::size_t offset = 0;
  while (status_.state == State::kOpen) {
    const std::size_t end = input.find(kEventEnd, offset);
    if (end == std::string::npos) break;
    std::string_view event = std::string_view(input).substr(offset, end - offset);
    offset = end + kEventEnd.size();
    if (is_outdated()) {
      status_ = {State::kDiverged, "another attempt has delivered further output"};
      break;
    }
    consume_replay_records(event);
    const bool is_named = event.starts_with("event: ");
    field_line_ =
        is_named || event.starts_with("id: ") ? event.substr(0, event.find('\n') + 1) : "";
    event.remove_prefix(field_line_.size());
    const bool has_data = event.starts_with(kDataPrefix);
    if (has_data) ++event_count_;
    if (has_data && cursor_.lacks_expected_report()) {
      status_ = {State::kEngineFailed, "it did not report its model"};
    } else if (event == "data: [DONE]" && has_unrepeated_text()) {
      status_ = {State::kDiverged, kDivergedDetail};
    } else if (event == "data: [DONE]") {
      status_.state = State::kComplete;
      field_line_.clear();
      append_event(output, "[DONE]");
    } else if (has_data) {
      event.remove_prefix(kDataPrefix.size());
      cursor_.start_event();
      is_named ? filter_named_event(event, output) : filter_chunk(event, output);
    } else if (!event.starts_with(':') || event.find('\n') != std::string_view::npos) {
      status_ = {State::kEngineFailed,
                 "its stream has an event that is neither data nor a comment"};
    } else if (history_.has_output()) {
      // A keep-alive comment. Before the first token it would commit the response to status 200.
      output.append(event).append(kEventEnd);
    }
  }
  input.erase(0, offset);
  // Only the first chunk can have the prompt, and a stream can last for minutes.
  if (input.empty() && input.capacity() > kChunkBufferBytes) input.shrink_to_fit();
  return status_;
}

void StreamParser::consume_replay_records(std::string_view& event) {
  if (!event.starts_with(kReplayFieldPrefix) || tracks_tokens_) return;
  const std::size_t line_end = event.find('\n');
  if (line_end == std::string_view::npos) return;
  cursor_.add_replay_records(event.substr(0, line_end).substr(kReplayFieldPrefix.size()));
  event.remove_prefix(line_end + 1);
}

bool StreamParser::read_event(json::object& event, std::string_view& data, bool follows_token) {
  if (follows_token && !cursor_.check_replay()) {
    status_ = {State::kDiverged, "it did not confirm the replay of the stream"};
    return false;
  }
  const ReplayCursor::EventKind kind = cursor_.read_event(event, data);
  if (kind == ReplayCursor::EventKind::kDiverged) status_ = {State::kDiverged, kDivergedDetail};
  return kind == ReplayCursor::EventKind::kNew;
}

const OutputStatus& StreamParser::record_report(std::string_view text) {
  if (!cursor_.record_report(parse_report(text).value_or(GenerationReport{}))) {
    status_ = {State::kEngineFailed, "its report does not match that of the stream"};
  }
  return status_;
}

void StreamParser::filter_chunk(std::string_view data, std::string& output) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): the parser writes before it reads.
  std::array<unsigned char, kChunkBufferBytes> buffer;
  json::monotonic_resource memory(buffer.data(), buffer.size());
  json::value document = inspect_output(data, &memory, status_);
  if (status_.state != State::kOpen) return;
  json::object& chunk = document.get_object();
  const bool has_usage_edits = replace_cached_tokens(chunk, cache_usage_) != nullptr;
  if (!tracks_tokens_) return filter_text_chunk(data, chunk, has_usage_edits, output);
  const bool has_other_edits = chunk.erase(kTransferParameters) > 0 || has_usage_edits ||
                               expects_prompt_ || cursor_.get_expected_report();
  if (!track_chunk(chunk)) return;
  // Serializing would double the cost of a chunk.
  const auto ids_offset =
      has_other_edits || keeps_token_ids_ ? std::nullopt : find_trailing_token_ids(data);
  if (ids_offset) return append_event(output, data.substr(0, *ids_offset), kChunkEnd);
  append_event(output, json::serialize(chunk));
}

StreamParser::TextChanges StreamParser::record_chunk_text(json::object& chunk) {
  if (has_only_usage(chunk)) {
    // Its counts describe an instance's cache and tokens, so only its presence is compared.
    const bool is_new = cursor_.record_text(kNoChoiceIndex, "usage", "\n") != "";
    if (has_unrepeated_text()) status_ = {State::kDiverged, kDivergedDetail};
    return {.is_new = is_new};
  }
  const bool is_text = has_only_text(chunk);
  // A chunk with none or several must follow all repeated text.
  json::object* choice = find_only_choice(chunk);
  std::optional<std::int64_t> index;
  bool is_new = !is_text;
  bool has_choice_edits = false;
  bool repeats_prompt = false;
  if (choice != nullptr) {
    const std::int64_t* index_field = find_count(choice, "index");
    index = index_field != nullptr ? *index_field : 0;
    const json::object original = cursor_.has_unrepeated_text(index) ? *choice : json::object();
    // A chat has the prompt's ids outside its choice.
    if (const json::value* prompt = find_field(chunk, "prompt_token_ids");
        prompt && !is_empty(*prompt)) {
      const std::string text = json::serialize(*prompt);
      const std::optional<std::string_view> new_text = cursor_.record_text(*index, "prompt", text);
      if (!new_text) status_ = {State::kDiverged, kDivergedDetail};
      repeats_prompt = new_text && new_text->empty();
      is_new |= !repeats_prompt;
    }
    is_new |= record_choice_text(*index, *choice);
    is_new |= record_finish_reason(*index, *choice, is_new);
    has_choice_edits = !original.empty() && original != *choice;
  }
  if (is_new && cursor_.has_unrepeated_text(index)) status_ = {State::kDiverged, kDivergedDetail};
  if (!is_text && status_.state == State::kOpen) history_.require_replay();
  return {is_new, has_choice_edits, repeats_prompt};
}

void StreamParser::filter_text_chunk(std::string_view data, json::object& chunk,
                                     bool has_usage_edits, std::string& output) {
  if (!read_event(chunk, data, /*follows_token=*/true)) return;
  const bool has_transfer_parameters = chunk.erase(kTransferParameters) > 0;
  const auto [is_new, has_choice_edits, repeats_prompt] =
      cursor_.needs_text() ? record_chunk_text(chunk) : TextChanges{};
  if (status_.state != State::kOpen || (is_repetition() && !is_new)) return;
  const bool has_other_time = restore_creation_time(chunk);
  // They time only this attempt.
  const bool removes_metrics = cursor_.get_expected_report() && chunk.contains("metrics");
  if (!has_transfer_parameters && !has_usage_edits && !has_choice_edits && !has_other_time &&
      !removes_metrics && !repeats_prompt) {
    return append_event(output, data);
  }
  JsonMembers members(data);
  members.remove_member(kTransferParameters);
  if (removes_metrics) members.remove_member("metrics");
  if (repeats_prompt) members.remove_member("prompt_token_ids");
  if (has_other_time) members.set_member("created", history_.get_creation_time());
  if (has_choice_edits) members.set_member("choices", chunk["choices"]);
  if (has_usage_edits) members.set_member("usage", chunk["usage"]);
  append_event(output, members.serialize());
}

void StreamParser::filter_named_event(std::string_view data, std::string& output) {
  json::monotonic_resource memory;
  json::value document = inspect_output(data, &memory, status_);
  if (status_.state != State::kOpen) return;
  const std::string type(find_string_field(document.if_object(), "type"));
  const bool precedes_token = type == "response.created" || type == "response.in_progress";
  if (!read_event(document.get_object(), data, !precedes_token)) return;
  if (tracks_tokens_ || is_repetition()) {
    status_ = {State::kEngineFailed, "its completion stream has a named event"};
    return;
  }
  json::object& payload = get_payload(document.get_object());
  bool has_edits = payload.erase(kTransferParameters) > 0;
  has_edits |= replace_cached_tokens(payload, cache_usage_) != nullptr;
  held_events_.append(field_line_).append(kDataPrefix);
  held_events_.append(has_edits ? json::serialize(document) : data).append(kEventEnd);
  if (precedes_token || type == "message_start") return;
  // vLLM also ends the open item of a request that it aborts. Only the next event shows the abort.
  if (type.ends_with(".done") || type == "content_block_stop" ||
      find_string_field(find_object(document.get_object(), "delta"), "type") == "signature_delta") {
    return;
  }
  history_.require_replay();
  cursor_.record_output();
  output += held_events_;
  held_events_.clear();
  if (type == "message_stop" || type == "response.completed" || type == "response.incomplete") {
    status_.state = State::kComplete;
  }
}

void StreamParser::append_event(std::string& output, std::string_view data,
                                std::string_view data_suffix) {
  cursor_.record_output();
  output.append(field_line_).append(kDataPrefix).append(data).append(data_suffix).append(kEventEnd);
}

bool StreamParser::track_chunk(json::object& chunk) {
  json::object* choice = find_only_choice(chunk);
  if (std::exchange(expects_prompt_, false) && (!keeps_token_ids_ || history_.has_output())) {
    // A chat has the prompt in its first chunk. A text has it in the choice.
    (choice == nullptr || choice->contains("delta") ? chunk : *choice).erase("prompt_token_ids");
  }
  TokenIds token_ids;
  const bool ends_tracking =
      choice != nullptr && (!extract_token_ids(*choice, "token_ids", keeps_token_ids_, token_ids) ||
                            find_field(*choice, "finish_reason") != nullptr);
  const ReplayCursor::EventKind kind = cursor_.record_tokens({token_ids.data(), token_ids.size()});
  if (kind != ReplayCursor::EventKind::kNew) {
    if (kind == ReplayCursor::EventKind::kDiverged || ends_tracking) {
      status_ = {State::kDiverged, kDivergedDetail};
    }
    return false;
  }
  if (ends_tracking) history_.require_replay();
  restore_creation_time(chunk);
  const std::optional<GenerationReport>& report = cursor_.get_expected_report();
  if (json::object* usage = report ? find_object(chunk, "usage") : nullptr) {
    correct_usage(*usage, report->resumed_token_count);
  }
  return true;
}

bool StreamParser::record_choice_text(std::int64_t index, json::object& choice) {
  json::object* delta = find_object(choice, "delta");
  bool has_new_text = false;
  bool repeats_role = false;
  for (auto& [key, value] : delta != nullptr ? *delta : choice) {
    if (!value.is_string() || (delta == nullptr && key != "text")) continue;
    json::string& text = value.get_string();
    const std::optional<std::string_view> new_text = cursor_.record_text(index, key, text);
    if (!new_text) {
      status_ = {State::kDiverged, kDivergedDetail};
      return false;
    }
    has_new_text |= !new_text->empty();
    repeats_role |= key == "role" && new_text->empty();
    text.erase(0, text.size() - new_text->size());
  }
  if (delta != nullptr && repeats_role) delta->erase("role");
  for (const char* key : {"prompt_token_ids", "token_ids"}) {
    json::value* value = choice.if_contains(key);
    if (value == nullptr || !value->is_array() || value->get_array().empty()) continue;
    json::array& token_ids = value->get_array();
    // A comma follows each id, so a common prefix of two texts consists of whole ids.
    std::string text = json::serialize(token_ids).substr(1);
    text.back() = ',';
    const std::optional<std::string_view> new_text = cursor_.record_text(index, key, text);
    if (!new_text) {
      status_ = {State::kDiverged, kDivergedDetail};
      return false;
    }
    has_new_text |= !new_text->empty();
    const auto repeated_count = std::count(text.begin(), text.end() - std::ssize(*new_text), ',');
    token_ids.erase(token_ids.begin(),
                    token_ids.begin() + std::min(repeated_count, std::ssize(token_ids)));
    if (token_ids.empty() && std::string_view(key) == "prompt_token_ids") *value = nullptr;
  }
  return has_new_text;
}

bool StreamParser::record_finish_reason(std::int64_t index, const json::object& choice,
                                        bool has_new_output) {
  std::string text;
  for (const char* key : {"finish_reason", "stop_reason"}) {
    if (const json::value* value = find_field(choice, key)) text += key + json::serialize(*value);
  }
  if (text.empty()) return false;
  const std::optional<GenerationReport>& expected = cursor_.get_expected_report();
  if (is_repetition() && get_report().max_tokens < expected->max_tokens &&
      find_string_field(&choice, "finish_reason") == "length") {
    status_ = {State::kDiverged, "it has a lower token limit than the stream began with"};
    return false;
  }
  // With this terminator, no text is a prefix of another one.
  text += '\n';
  const std::optional<std::string_view> new_text =
      cursor_.record_text(index, "finish_reason", text);
  if (!new_text || (new_text->empty() && has_new_output) || cursor_.has_unrepeated_text(index)) {
    status_ = {State::kDiverged, kDivergedDetail};
    return false;
  }
  return !new_text->empty();
}

bool StreamParser::restore_creation_time(json::object& chunk) {
  json::value* created = chunk.if_contains("created");
  if (created == nullptr) return false;
  if (!history_.has_output()) history_.set_creation_time(*created);
  if (!cursor_.get_expected_report() || *created == history_.get_creation_time()) return false;
  *created = history_.get_creation_time();
  return true;
}

}  // namespace kvhandoff::gateway
