// The two text forms of an event. Both escape every string, so an event is always one line.
#pragma once

#include <string>
#include <string_view>

#include "kvhandoff/event.h"

namespace kvhandoff::telemetry {

/// The JSON object of docs/events.md, and a newline.
[[nodiscard]] std::string format_event_line(const Event& event, std::string_view node_name);

/// The `node_start` line. It relates this process's `time_ms` to that of other machines.
[[nodiscard]] std::string format_node_start_line(std::string_view node_name,
                                                 std::string_view clock_id);

/// The event's name, and `key=value` for each field. Times are relative to the event.
[[nodiscard]] std::string format_log_message(const Event& event);

}  // namespace kvhandoff::telemetry
