#include "tools/telemetry/telemetry.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <optional>
#include <thread>

#include "tools/telemetry/event_format.h"
#include "tools/telemetry/event_metrics.h"
#include "tools/telemetry/line_writer.h"
#include "tools/telemetry/log.h"
#include "tools/telemetry/otlp_exporter.h"
#include "tools/telemetry/request_metrics.h"

namespace kvhandoff::telemetry {
namespace {

using Families = std::vector<prometheus::MetricFamily>;

void add_gauge(Families& families, const serving::Gauge& gauge) {
  const std::string name = "kvhandoff_" + std::string(gauge.name);
  auto family = std::ranges::find(families, name, &prometheus::MetricFamily::name);
  if (family == families.end()) {
    family = families.insert(
        family,
        {.name = name, .help = std::string(gauge.help), .type = prometheus::MetricType::Gauge});
  }
  prometheus::ClientMetric& metric = family->metric.emplace_back();
  metric.gauge = {gauge.value};
  for (const auto& [key, value] : gauge.labels) metric.label.push_back({key, value});
}

prometheus::MetricFamily& add_counter_family(Families& families, const char* name,
                                             const char* help) {
  return families.emplace_back(prometheus::MetricFamily{
      .name = name, .help = help, .type = prometheus::MetricType::Counter});
}

void add_counter(Families& families, const char* name, const char* help, std::uint64_t count) {
  add_counter_family(families, name, help).metric = {{.counter = {static_cast<double>(count)}}};
}

void add_server_metrics(Families& families, const http::ServerStatistics& statistics) {
  add_gauge(families, {"http_connections", "Open HTTP connections.",
                       static_cast<double>(statistics.connection_count)});
  add_gauge(families, {"http_max_connections", "The limit on open HTTP connections.",
                       static_cast<double>(statistics.max_connection_count)});
  add_counter(families, "kvhandoff_http_slow_clients_total",
              "Streams closed because the client did not read.", statistics.slow_client_count);
  auto& responses =
      add_counter_family(families, "kvhandoff_http_responses_total", "HTTP responses, by status.");
  for (const auto& [status, count] : statistics.response_counts_by_status) {
    responses.metric.push_back(
        {.label = {{"status", std::to_string(status)}}, .counter = {static_cast<double>(count)}});
  }
}

void add_peer_metrics(Families& families, const std::vector<PeerTransport>& peers) {
  if (peers.empty()) return;
  auto& family = families.emplace_back(prometheus::MetricFamily{
      .name = "kvhandoff_peer_uses_rdma",
      .help = "1 if the payload of the source uses RDMA, and 0 if it uses TCP.",
      .type = prometheus::MetricType::Gauge});
  for (const PeerTransport& peer : peers) {
    family.metric.push_back({.label = {{"peer", peer.address.to_string()}},
                             .gauge = {peer.transport == Transport::kRdma ? 1.0 : 0.0}});
  }
}

http::Response create_text_response(unsigned status, std::string text) {
  return {.status = status, .content_type = "text/plain; charset=utf-8", .body = std::move(text)};
}

/// An exporter on a thread of its own.
struct SpanExport {
  explicit SpanExport(OtlpOptions options) {
    runtime->run_and_wait([&] { exporter.emplace(*runtime, std::move(options)); });
  }
  ~SpanExport() {
    const TimePoint deadline = runtime->get_time() + std::chrono::milliseconds(500);
    while (exporter->get_open_span_count() > 0 && runtime->get_time() < deadline) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    runtime->run_and_wait([this] { exporter.reset(); });
  }

  std::unique_ptr<Runtime> runtime = start_event_loop();
  std::optional<OtlpExporter> exporter;
};

std::string read_variable(const std::string& name) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
  const char* value = std::getenv(name.c_str());
  return value != nullptr ? value : "";
}

}  // namespace

std::string get_clock_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

struct Telemetry::Outputs {
  explicit Outputs(const TelemetryOptions& options)
      : node_name(options.node_name),
        tracker_count(options.tracker_count),
        log(options.node_name, options.log_level) {
    if (options.event_file.empty()) return;
    event_file.emplace(options.event_file, format_node_start_line(node_name, get_clock_id()));
  }

  void record_event(const Event& event) {
    if (event_file) {
      event_file->append_line(format_event_line(event, node_name));
      if (event_file->get_lost_line_count() > 0 && !has_logged_event_loss.exchange(true)) {
        spdlog::error("event_file_failed detail={:?}", event_file->get_last_error().message());
      }
    }
    log.write_event(event);
    metrics.record_event(event);
  }

  [[nodiscard]] std::uint64_t get_lost_event_count() const {
    return event_file ? event_file->get_lost_line_count() : 0;
  }

  [[nodiscard]] std::string format_metrics(const http::Server& server, const serving::Role& role,
                                           const std::vector<PeerTransport>& peers) const {
    Families families = metrics.collect_families();
    if (request_metrics) {
      std::ranges::move(request_metrics->collect_families(), std::back_inserter(families));
    }
    add_gauge(families, {"ready", "1 if /readyz succeeds.", role.is_ready() ? 1.0 : 0.0});
    add_gauge(families, {"configured_trackers", "The length of the tracker list.",
                         static_cast<double>(tracker_count)});
    for (const serving::Gauge& gauge : role.get_gauges()) add_gauge(families, gauge);
    add_peer_metrics(families, peers);
    add_server_metrics(families, server.get_statistics());
    add_counter(families, "kvhandoff_dropped_log_lines_total",
                "Log lines dropped because standard error blocked.", log.get_dropped_line_count());
    add_counter(families, "kvhandoff_lost_events_total",
                "Events that could not be written to the event file.", get_lost_event_count());
    if (span_export) {
      add_counter(families, "kvhandoff_dropped_spans_total",
                  "Spans that the collector did not get.",
                  span_export->exporter->get_dropped_span_count());
    }
    return prometheus::TextSerializer().Serialize(families);
  }

  std::string node_name;
  std::size_t tracker_count;
  Log log;
  std::optional<LineWriter> event_file;
  std::atomic<bool> has_logged_event_loss = false;
  EventMetrics metrics;
  std::optional<RequestMetrics> request_metrics;
  std::optional<SpanExport> span_export;
};

Telemetry::Telemetry(const TelemetryOptions& options)
    : outputs_(std::make_unique<Outputs>(options)) {}

Telemetry::~Telemetry() = default;

EventSink Telemetry::get_event_sink() {
  return [this](const Event& event) { outputs_->record_event(event); };
}

std::uint64_t Telemetry::get_lost_event_count() const {
  return outputs_->get_lost_event_count();
}

RequestMetrics& Telemetry::add_request_metrics() {
  outputs_->metrics.add_error_series();
  return outputs_->request_metrics.emplace();
}

// A platform may set these variables for every process, so they must not stop a gateway.
SpanSink* Telemetry::start_span_export() {
  try {
    std::optional<OtlpOptions> options = read_otlp_options(read_variable, outputs_->node_name);
    return options ? &outputs_->span_export.emplace(std::move(*options)).exporter.value() : nullptr;
  } catch (const std::invalid_argument& error) {
    spdlog::error("span_export_disabled detail={:?}", error.what());
    return nullptr;
  }
}

void Telemetry::add_admin_routes(http::Server& server, const serving::Role& role,
                                 const std::function<std::vector<PeerTransport>()>& list_peers,
                                 const http::Server* api_server) {
  const http::Server& measured_server = api_server != nullptr ? *api_server : server;
  server.add_get_route("/healthz", http::Access::kPublic, [&role] {
    return role.is_healthy() ? create_text_response(200, "ok\n")
                             : create_text_response(503, "the engine is stalled\n");
  });
  server.add_get_route("/readyz", http::Access::kPublic, [&role] {
    return role.is_ready() ? create_text_response(200, "ready\n")
                           : create_text_response(503, "not ready\n");
  });
  server.add_get_route(
      "/metrics", http::Access::kRequiresApiKey, [this, &measured_server, &role, list_peers] {
        const auto peers = list_peers ? list_peers() : std::vector<PeerTransport>();
        return http::Response{.content_type = "text/plain; version=0.0.4; charset=utf-8",
                              .body = outputs_->format_metrics(measured_server, role, peers)};
      });
}

}  // namespace kvhandoff::telemetry
