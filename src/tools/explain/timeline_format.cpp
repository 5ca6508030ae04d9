#include "tools/explain/timeline_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#include "tools/explain/reasons.h"

namespace kvhandoff::explain {
namespace {

using check::EventRecord;
using Events = std::vector<EventRecord>;

/// Quotes `text` if it has a space or a character that needs an escape.
std::string format_value(std::string_view text) {
  std::string quoted = fmt::format("{:?}", text);
  const bool is_plain = quoted.size() == text.size() + 2 && text.find(' ') == std::string::npos;
  return is_plain ? std::string(text) : quoted;
}

std::string format_fields(const EventRecord& event, double origin_ms) {
  std::string text;
  const auto add_string = [&](std::string_view key, std::string_view value) {
    if (!value.empty()) text += fmt::format(" {}={}", key, format_value(value));
  };
  const auto add_number = [&](std::string_view key, auto value) {
    if (value) text += fmt::format(" {}={}", key, *value);
  };
  const auto add_time = [&](std::string_view key, std::optional<double> time_ms) {
    if (time_ms) text += fmt::format(" {}={:.1f}", key, *time_ms - origin_ms);
  };
  if (event.attempt != 0) add_number("attempt", &event.attempt);
  add_string("pod", event.pod);
  add_number("rank", event.rank);
  add_string("peer", event.peer);
  add_number("tokens", event.tokens);
  add_number("bytes", event.bytes);
  if (event.event == "request") add_time("deadline_ms", event.deadline_ms);
  if (event.event == "abandon") add_time("last_progress_ms", event.last_progress_ms);
  add_string("verdict", event.verdict);
  add_string("reason", event.reason);
  add_string("detail", event.detail);
  const std::string_view reason = event.event == "finish" ? event.detail : event.reason;
  if (const std::string_view cause = describe_reason(event.event, reason); !cause.empty()) {
    text += fmt::format(" ({})", cause);
  }
  return text;
}

std::string format_summary(const Events& events) {
  const double origin_ms = events.front().time_ms;
  const auto first_token = std::ranges::find(events, "first_token", &EventRecord::event);
  const auto finish = std::ranges::find(events, "finish", &EventRecord::event);
  std::string text = format_value(events.front().request_id) + ": ";
  text += finish == events.end() ? "no gateway has recorded its end"
                                 : fmt::format("{} after {:.1f} ms", format_value(finish->reason),
                                               finish->time_ms - origin_ms);
  if (const auto output = std::ranges::find(events, "first_output", &EventRecord::event);
      first_token == events.end() && output != events.end()) {
    return text + fmt::format(". First token after {:.1f} ms.\n", output->time_ms - origin_ms);
  }
  if (first_token == events.end()) return text + ", without a first token.\n";
  text += fmt::format(". First token after {:.1f} ms, by {}.\n", first_token->time_ms - origin_ms,
                      format_value(first_token->reason));
  if (first_token == events.begin()) return text;

  const auto get_gap_ms = [](auto event) { return event->time_ms - std::prev(event)->time_ms; };
  auto gap_end = first_token;
  for (auto event = std::next(events.begin()); event != first_token; ++event) {
    if (get_gap_ms(event) > get_gap_ms(gap_end)) gap_end = event;
  }
  const auto name_event = [](auto event) {
    return fmt::format("{} on {}", format_value(event->event), format_value(event->node));
  };
  return text + fmt::format("The longest wait before it was {:.1f} ms, from {} to {}.\n",
                            get_gap_ms(gap_end), name_event(std::prev(gap_end)),
                            name_event(gap_end));
}

}  // namespace

std::string format_timeline(const Timeline& timeline) {
  Events events;
  std::ranges::merge(timeline.request_events, timeline.fleet_events, std::back_inserter(events), {},
                     &EventRecord::time_ms, &EventRecord::time_ms);
  std::size_t node_width = 0;
  for (const EventRecord& event : events) {
    node_width = std::max(node_width, format_value(event.node).size());
  }
  const double origin_ms = timeline.request_events.front().time_ms;
  std::string text = format_summary(timeline.request_events);
  text += fmt::format("\n{:>10}  {:{}}    EVENT (* concerns more than this request)\n", "TIME_MS",
                      "NODE", node_width);
  for (const EventRecord& event : events) {
    text += fmt::format("{:10.1f}  {:{}}  {} {}{}\n", event.time_ms - origin_ms,
                        format_value(event.node), node_width, event.request_id.empty() ? '*' : ' ',
                        format_value(event.event), format_fields(event, origin_ms));
  }
  return text;
}

}  // namespace kvhandoff::explain
