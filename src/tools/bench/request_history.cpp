#include "tools/bench/request_history.h"

#include <algorithm>
#include <unordered_map>

#include "tools/check/request_index.h"

namespace kvhandoff::bench {
namespace {

Result classify_request(const check::RequestRecord& request) {
  if (request.correct) return Result::kSucceeded;
  if (request.wrong_output) return Result::kFailed;
  if (request.outcome == "refused") return Result::kRefused;
  if (request.outcome == "rejected") return Result::kRejected;
  return request.outcome == "cancelled" ? Result::kCancelled : Result::kFailed;
}

Handoff& get_handoff(RequestHistory& history, std::uint32_t attempt) {
  for (Handoff& handoff : history.handoffs) {
    if (handoff.attempt == attempt) return handoff;
  }
  return history.handoffs.emplace_back(
      Handoff{.attempt = attempt, .end_ms = history.request->end_ms});
}

void apply_attempt_event(const check::EventRecord& event, Handoff& handoff) {
  const std::string_view name = event.event;
  if (name == "dispatch" || name == "admit" || name == "second_attempt") {
    handoff.assigned_ms = std::min(handoff.assigned_ms, event.time_ms);
    if (!event.pod.empty()) handoff.pod = event.pod;
  }
  // A handoff outlasts a decode worker's refusal if another worker admits the request.
  if (name == "admit") handoff.was_admitted = true;
  handoff.was_refused = (handoff.was_refused || name == "refuse") && !handoff.was_admitted;
  if (name == "transfer_start") handoff.transfer_start_ms = event.time_ms;
  if (name == "transfer_end" || name == "abandon") handoff.transfer_end_ms = event.time_ms;
  if (name == "fallback") {
    handoff.fallback_ms = event.time_ms;
    handoff.fallback_reason = event.reason;
  }
  if (name == "transfer_end" || name == "fallback" || name == "decode_end") {
    handoff.end_ms = std::min(handoff.end_ms, event.time_ms);
  }
}

void apply_event(const check::EventRecord& event, RequestHistory& history) {
  history.events.push_back(&event);
  if (event.event == "compute_end") {
    history.computed_token_count =
        history.computed_token_count.value_or(0) + event.tokens.value_or(0);
  }
  if (event.event == "finish" && event.reason == "failed" && history.result == Result::kRefused) {
    history.result = Result::kFailed;
  }
  if (event.event == "history_load_end") {
    const bool is_loaded = event.reason == "loaded";
    history.loaded_token_count += is_loaded ? event.tokens.value_or(0) : 0;
    history.failed_load_count += is_loaded ? 0 : 1;
  }
  if (event.attempt == 0 || check::is_history_event(event)) return;
  apply_attempt_event(event, get_handoff(history, event.attempt));
  if (event.event != "dispatch") return;
  // A lost decode worker never ends its attempt; the next dispatch does.
  for (Handoff& earlier : history.handoffs) {
    if (earlier.attempt < event.attempt) earlier.end_ms = std::min(earlier.end_ms, event.time_ms);
  }
}

}  // namespace

bool RequestHistory::is_planned_local() const {
  return std::ranges::count(handoffs, "short_prefill", &Handoff::fallback_reason) > 0;
}

double get_prefill_ms(const check::RunSettings& settings, std::uint64_t token_count) {
  return static_cast<double>(token_count) * settings.prefill_us_per_token / 1000;
}

double get_least_prefill_ms(const check::RunSettings& settings,
                            const check::RequestRecord& request) {
  const bool can_hit = settings.prefix_cache_tokens > 0 && request.conversation != 0;
  return get_prefill_ms(
      settings, can_hit ? request.new_length.value_or(request.input_length) : request.input_length);
}

std::vector<RequestHistory> build_request_histories(const check::Record& record) {
  const check::RunSettings& settings = record.run.settings;
  std::vector<RequestHistory> histories;
  std::unordered_map<std::string_view, std::size_t> indices_by_id;
  for (const check::RequestRecord& request : record.requests) {
    indices_by_id[request.request_id] = histories.size();
    histories.push_back(
        {&request, classify_request(request), get_least_prefill_ms(settings, request)});
  }
  for (const check::EventRecord& event : record.events) {
    const auto entry = indices_by_id.find(event.request_id);
    if (entry != indices_by_id.end()) apply_event(event, histories[entry->second]);
  }
  return histories;
}

}  // namespace kvhandoff::bench
