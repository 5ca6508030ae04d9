#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "kvhandoff/event.h"
#include "simulation/world/world.h"

namespace kvhandoff::simulation {

struct LoggedEvent {
  std::string node;
  /// On the world's clock.
  TimePoint time;
  Event event;
};

/// Keeps events for a test to assert on.
class EventLog {
 public:
  explicit EventLog(const World& world) : world_(world) {}

  void add_event(const std::string& node, const Event& event) {
    events_.push_back({node, world_.get_time(), event});
  }
  /// Logs the events of `process` while it is alive.
  [[nodiscard]] EventSink create_sink(const Process& process) {
    return [this, &process](const Event& event) {
      if (process.is_alive()) add_event(process.get_node().name, event);
    };
  }
  /// The events called `name` whose reason or verdict is `label`, if that is given.
  [[nodiscard]] std::vector<LoggedEvent> find_events(std::string_view name,
                                                     std::string_view label = "") const {
    std::vector<LoggedEvent> matches;
    std::ranges::copy_if(events_, std::back_inserter(matches), [&](const LoggedEvent& logged) {
      const Event& event = logged.event;
      return event.name == name &&
             (label.empty() || event.reason == label || event.verdict == label);
    });
    return matches;
  }
  [[nodiscard]] std::size_t count_events(std::string_view name, std::string_view label = "") const {
    return find_events(name, label).size();
  }

 private:
  const World& world_;
  std::vector<LoggedEvent> events_;
};

}  // namespace kvhandoff::simulation
