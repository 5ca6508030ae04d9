#pragma once

#include <memory>
#include <string>

#include "kvhandoff/event.h"
#include "tools/telemetry/line_writer.h"

namespace spdlog {
class logger;
}  // namespace spdlog

namespace kvhandoff::telemetry {

/// spdlog's default logger for as long as it lives. It writes to standard error through a
/// `LineWriter`, so the caller never waits. Thread-safe.
class Log {
 public:
  /// Throws std::invalid_argument if `level_name` is unknown.
  Log(const std::string& node_name, const std::string& level_name);
  ~Log();
  Log(const Log&) = delete;
  Log& operator=(const Log&) = delete;

  void write_event(const Event& event);
  [[nodiscard]] std::uint64_t get_dropped_line_count() const;

 private:
  std::shared_ptr<spdlog::logger> previous_logger_;
  std::shared_ptr<LineWriter> writer_;
  std::shared_ptr<spdlog::logger> logger_;
};

}  // namespace kvhandoff::telemetry
