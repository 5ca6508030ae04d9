// Selects the events that explain one request.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "tools/check/record.h"

namespace kvhandoff::explain {

/// Its strings point into the `check::Record` from which it was created.
struct Timeline {
  /// The request's own events, in order. Not empty.
  std::vector<check::EventRecord> request_events;
  /// The events without a request that concern its pods and nodes while it was open, in order.
  std::vector<check::EventRecord> fleet_events;
};

/// Reads the output directory of `bench`, the run directory of `up`, or a directory of event files.
/// Throws std::runtime_error if a file is malformed, or no event has `request_id`.
[[nodiscard]] check::Record read_request_record(const std::filesystem::path& directory,
                                                std::string_view request_id);

/// One timeline for each use of `request_id`, which a client may repeat. Uses that overlap in time
/// share a timeline, because events do not tell them apart.
[[nodiscard]] std::vector<Timeline> create_timelines(const check::Record& record,
                                                     std::string_view request_id);

}  // namespace kvhandoff::explain
