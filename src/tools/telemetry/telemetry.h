// A node's event file, logs and metrics. docs/events.md and docs/metrics.md describe them.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "http/server.h"
#include "kvhandoff/event_loop.h"
#include "serving/role.h"

namespace kvhandoff::telemetry {

class RequestMetrics;
class SpanSink;

struct TelemetryOptions {
  /// Such as "decode/3" or "pod/0/rank/5".
  std::string node_name;
  /// Events are appended to it. Empty means that there is no event file.
  std::filesystem::path event_file{};
  /// "debug", "info", "warning", "error" or "off". Logs go to standard error.
  std::string log_level = "info";
  /// The length of the tracker list, from which an alert derives the majority.
  std::size_t tracker_count = 0;
};

/// The kernel's boot id. Monotonic times are comparable between processes with the same id.
[[nodiscard]] std::string get_clock_id();

/// One for each process, created after any fork and destroyed after everything that uses it. While
/// it lives it is spdlog's default logger, so `spdlog::info` and the like never block.
class Telemetry {
 public:
  /// Records `node_start`. Throws std::system_error if `event_file` cannot be opened, and
  /// std::invalid_argument if `log_level` is unknown.
  explicit Telemetry(const TelemetryOptions& options);
  ~Telemetry();

  /// The result is thread-safe.
  [[nodiscard]] EventSink get_event_sink();
  /// How many events could not be written to the event file.
  [[nodiscard]] std::uint64_t get_lost_event_count() const;
  /// Adds a gateway's metrics to /metrics. Call it once, before `add_admin_routes`.
  [[nodiscard]] RequestMetrics& add_request_metrics();
  /// Starts a thread that exports spans, as the OTEL_* environment variables say. Returns null if
  /// they ask for none, or are invalid, which it logs. Call it once, before `add_admin_routes`.
  [[nodiscard]] SpanSink* start_span_export();

  /// Adds GET /metrics, /healthz and /readyz. `role` is on the server's runtime and outlives
  /// `server`. For a further route, call `server.add_get_route`. The HTTP metrics describe
  /// `api_server`, which has the runtime and lifetime of `role`, or else `server`.
  void add_admin_routes(http::Server& server, const serving::Role& role,
                        const std::function<std::vector<PeerTransport>()>& list_peers = nullptr,
                        const http::Server* api_server = nullptr);

 private:
  struct Outputs;
  std::unique_ptr<Outputs> outputs_;
};

}  // namespace kvhandoff::telemetry
