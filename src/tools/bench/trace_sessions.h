#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "tools/bench/json_fields.h"
#include "tools/bench/trace.h"

namespace kvhandoff::bench {

/// Reads `session_id`, `timestamp` and `delay` of a JSON Lines trace. Both methods throw
/// std::invalid_argument that names the line.
class TraceSessions {
 public:
  /// Call it for each line, in order. It sets `timestamp_ms`, in the file's unit, and `turn`.
  void read_timing(JsonFields& fields, TraceRequest& request);

  /// Completes the turns of each session that has a follow-up. `trace` is in the order of the file,
  /// and its timestamps are scaled milliseconds.
  void link_turns(Trace& trace, double time_scale) const;

 private:
  struct Session {
    /// Indices in the trace.
    std::vector<std::size_t> indices;
    bool has_follow_up = false;
  };

  /// Whether the lines repeat the history, so that each describes a whole prompt.
  [[nodiscard]] bool has_whole_prompts(const Trace& trace) const;

  std::unordered_map<std::string, std::size_t> session_indices_;
  std::vector<Session> sessions_;
  std::size_t request_count_ = 0;
};

}  // namespace kvhandoff::bench
