#include "tools/telemetry/event_format.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <cstdlib>

namespace kvhandoff::telemetry {
namespace {

/// Most lines fit, so they need one allocation.
constexpr std::size_t kReservedLineBytes = 384;

bool is_json_literal(char character) {
  return character >= ' ' && character <= '~' && character != '"' && character != '\\';
}

/// Appends `duration` in milliseconds, with three decimals.
void append_milliseconds(Duration duration, std::string& text) {
  const auto microseconds = std::chrono::round<std::chrono::microseconds>(duration).count();
  if (microseconds < 0) text += '-';
  const auto magnitude = std::abs(microseconds);
  text += fmt::format_int(magnitude / 1000).c_str();
  text += '.';
  for (const int divisor : {100, 10, 1}) text += static_cast<char>('0' + magnitude / divisor % 10);
}

/// Appends fields that have a value. Numbers are formatted here because Boost.JSON writes every
/// double with an exponent.
class FieldWriter {
 public:
  /// Each field is written as `key_prefix`, key, `key_suffix`, value.
  FieldWriter(std::string text, std::string_view key_prefix, std::string_view key_suffix)
      : text_(std::move(text)), key_prefix_(key_prefix), key_suffix_(key_suffix) {}

  void add_string(std::string_view key, std::string_view value) {
    if (value.empty()) return;
    if (std::ranges::all_of(value, is_json_literal)) {
      (start_field(key) += '"').append(value) += '"';
    } else {
      start_field(key) += boost::json::serialize(boost::json::string_view(value));
    }
  }

  void add_integer(std::string_view key, std::optional<std::uint64_t> value) {
    if (value) start_field(key) += fmt::format_int(*value).c_str();
  }

  void add_duration(std::string_view key, std::optional<Duration> value) {
    if (value) append_milliseconds(*value, start_field(key));
  }

  void add_time(std::string_view key, std::optional<TimePoint> value, TimePoint origin = {}) {
    if (value) add_duration(key, *value - origin);
  }

  std::string finish_text(std::string_view suffix) { return std::move(text_ += suffix); }

 private:
  std::string& start_field(std::string_view key) {
    return text_.append(key_prefix_).append(key).append(key_suffix_);
  }

  std::string text_;
  std::string_view key_prefix_;
  std::string_view key_suffix_;
};

FieldWriter start_json_line(TimePoint time, std::string_view node_name, std::string_view name) {
  std::string text;
  text.reserve(kReservedLineBytes);
  append_milliseconds(time.time_since_epoch(), text.append(R"({"time_ms":)"));
  FieldWriter writer(std::move(text), ",\"", "\":");
  writer.add_string("node", node_name);
  writer.add_string("event", name);
  return writer;
}

void add_common_fields(const Event& event, FieldWriter& writer) {
  writer.add_string("request_id", event.request_id);
  writer.add_integer("attempt", event.attempt);
  writer.add_string("host", event.domain.host);
  writer.add_string("pod", event.domain.pod);
  writer.add_integer("rank", event.rank);
  writer.add_integer("incarnation", event.incarnation);
  writer.add_string("verdict", event.verdict);
  writer.add_string("reason", event.reason);
  writer.add_string("detail", event.detail);
  writer.add_string("peer", event.peer);
  writer.add_integer("bytes", event.byte_count);
  writer.add_integer("tokens", event.token_count);
  writer.add_duration("longest_stall_ms", event.longest_stall);
}

}  // namespace

std::string format_event_line(const Event& event, std::string_view node_name) {
  FieldWriter writer = start_json_line(event.time, node_name, event.name);
  add_common_fields(event, writer);
  writer.add_time("last_progress_ms", event.last_progress);
  writer.add_time("deadline_ms", event.deadline);
  return writer.finish_text("}\n");
}

std::string format_node_start_line(std::string_view node_name, std::string_view clock_id) {
  FieldWriter writer = start_json_line(std::chrono::steady_clock::now(), node_name, "node_start");
  writer.add_duration("wall_time_ms", std::chrono::system_clock::now().time_since_epoch());
  writer.add_integer("pid", getpid());
  writer.add_string("clock_id", clock_id);
  return writer.finish_text("}\n");
}

std::string format_log_message(const Event& event) {
  FieldWriter writer(std::string(event.name), " ", "=");
  add_common_fields(event, writer);
  if (event.last_progress) writer.add_time("since_progress_ms", event.time, *event.last_progress);
  writer.add_time("until_deadline_ms", event.deadline, event.time);
  return writer.finish_text("");
}

}  // namespace kvhandoff::telemetry
