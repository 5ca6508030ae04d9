#include "tools/bench/trace_sessions.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "tools/bench/json_format.h"

namespace kvhandoff::bench {
namespace {

/// Empty outside a session. The ids 7, 7.0 and "7" are equal.
std::string read_session_id(JsonFields& fields) {
  const boost::json::value* value = fields.find_value("session_id");
  if (value == nullptr) return "";
  return value->is_string() ? std::string(value->get_string()) : format_json(*value);
}

/// Makes `request` a chat turn whose user message has the line's `input_length`.
void append_to_history(const TraceRequest* previous, TraceRequest& request, Turn& turn) {
  turn.messages = ChatMessages{.user_length = request.input_length};
  if (previous != nullptr) {
    request.input_length += previous->input_length + 1 + previous->output_length;
  }
  if (request.input_length <= model::kMaxPromptTokens) return;
  throw std::invalid_argument(
      fmt::format("line {}: with the earlier turns of its session, the prompt has {} tokens, above "
                  "the limit of {}; use --input-length-scale or --max-input-length",
                  request.line, request.input_length, model::kMaxPromptTokens));
}

}  // namespace

void TraceSessions::read_timing(JsonFields& fields, TraceRequest& request) {
  const std::size_t index = request_count_++;
  const std::string session_id = read_session_id(fields);
  if (session_id.empty()) {
    request.timestamp_ms = fields.get_number("timestamp", kTimeRangeMs);
    return;
  }
  const auto [entry, is_first] = session_indices_.emplace(session_id, sessions_.size());
  Session& session = is_first ? sessions_.emplace_back() : sessions_[entry->second];
  session.indices.push_back(index);
  Turn& turn = request.turn.emplace(Turn{.conversation = entry->second + 1});
  const std::optional<double> timestamp = fields.find_number("timestamp", kTimeRangeMs);
  const std::optional<double> delay_ms = fields.find_number("delay", kTimeRangeMs);
  if (is_first && !timestamp) {
    fields.throw_error("timestamp",
                       fmt::format("is missing in the first line of session {:?}", session_id));
  }
  request.timestamp_ms = timestamp.value_or(0);
  if (is_first || (timestamp && !delay_ms)) return;
  turn.delay_ms = delay_ms;
  session.has_follow_up = true;
}

bool TraceSessions::has_whole_prompts(const Trace& trace) const {
  std::ptrdiff_t vote_balance = 0;
  for (const Session& session : sessions_) {
    for (std::size_t position = 1; position < session.indices.size(); ++position) {
      const auto& previous_ids = trace[session.indices[position - 1]].hash_ids;
      const auto& ids = trace[session.indices[position]].hash_ids;
      if (!previous_ids.empty() && !ids.empty()) vote_balance += previous_ids[0] == ids[0] ? 1 : -1;
    }
  }
  return vote_balance > 0;
}

void TraceSessions::link_turns(Trace& trace, double time_scale) const {
  const bool is_chat = !has_whole_prompts(trace);
  for (const Session& session : sessions_) {
    if (!session.has_follow_up) continue;
    const TraceRequest* previous = nullptr;
    for (const std::size_t index : session.indices) {
      TraceRequest& request = trace[index];
      if (!request.turn) continue;
      Turn& turn = *request.turn;
      if (is_chat) append_to_history(previous, request, turn);
      if (previous != nullptr) {
        const double delay_ms = turn.delay_ms.value_or(0) * time_scale;
        turn.delay_ms = delay_ms;
        turn.earliest_ms = request.timestamp_ms;
        request.timestamp_ms = std::max(
            turn.earliest_ms,
            previous->timestamp_ms + get_generation_time_ms(previous->output_length) + delay_ms);
      }
      previous = &request;
    }
  }
}

}  // namespace kvhandoff::bench
