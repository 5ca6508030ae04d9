#pragma once

#include <string>

#include "tools/explain/timeline.h"

namespace kvhandoff::explain {

/// A summary and one line for each event. Control characters of the events' strings are escaped.
[[nodiscard]] std::string format_timeline(const Timeline& timeline);

}  // namespace kvhandoff::explain
