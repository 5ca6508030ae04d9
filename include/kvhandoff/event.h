#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "kvhandoff/types.h"

namespace kvhandoff {

/// One step of a handoff or one liveness decision, for logs, metrics and the run record.
/// docs/events.md lists the names. Empty fields do not apply. No field holds a capability.
struct Event {
  std::string_view name;
  TimePoint time;
  std::string request_id{};
  std::optional<std::uint32_t> attempt{};
  FailureDomain domain{};
  std::optional<std::uint32_t> rank{};
  std::optional<Incarnation> incarnation{};
  std::string_view verdict{};
  /// One value of a small fixed set for each name, so it can label a metric.
  std::string_view reason{};
  /// Free text, such as the evidence for a verdict.
  std::string detail{};
  /// The other node involved, such as "decode/3".
  std::string peer{};
  std::optional<std::uint64_t> byte_count{};
  /// When payload last arrived. If none has, when the source last showed a working engine.
  std::optional<TimePoint> last_progress{};
  /// The longest interval without such progress.
  std::optional<Duration> longest_stall{};
  std::optional<TimePoint> deadline{};
  std::optional<std::uint64_t> token_count{};
};

/// Receives events on the runtime's thread. It must not block or call back into the library.
using EventSink = std::function<void(const Event&)>;

inline void ignore_event(const Event& /*event*/) {}

}  // namespace kvhandoff
