#include "tools/telemetry/telemetry.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <array>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <fstream>
#include <thread>

#include "tools/telemetry/event_format.h"

namespace kvhandoff::telemetry {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

struct FakeRole : serving::Role {
  [[nodiscard]] bool is_ready() const override { return !is_draining; }
  [[nodiscard]] std::vector<serving::Gauge> get_gauges() const override {
    return {{"pool_blocks", "Blocks in the pool.", 12}};
  }
  void start_drain() override { is_draining = true; }
  [[nodiscard]] bool is_drained() const override { return is_draining; }
  bool is_draining = false;
};

/// Calls the handlers without a network.
struct FakeServer : http::Server, http::Responder {
  void add_route(std::string /*method*/, std::string path, http::Access /*access*/,
                 http::Handler handler) override {
    handlers[path] = handler;
  }
  void add_header_filter(const std::string& /*path*/,
                         const http::HeaderFilter& /*filter*/) override {}
  [[nodiscard]] std::vector<Runtime*> get_relay_threads() const override { return {}; }
  void set_cors_handler(http::CorsHandler /*handler*/) override {}
  void disable_keep_alive() override {}
  void stop_accepting() override {}
  [[nodiscard]] Address get_address() const override { return {}; }
  [[nodiscard]] http::ServerStatistics get_statistics() const override { return statistics; }
  void send_response(const http::Response& response) override { last_response = response; }
  void start_stream(const http::Response& /*response*/) override { FAIL(); }
  void write_chunk(std::string_view /*data*/) override { FAIL(); }
  void end_stream(std::string_view /*data*/) override { FAIL(); }

  http::Response fetch_response(const std::string& path) {
    handlers.at(path)({}, *this);
    return last_response;
  }

  std::map<std::string, http::Handler> handlers;
  http::ServerStatistics statistics;
  http::Response last_response;
};

struct Node {
  explicit Node(const TelemetryOptions& options) : telemetry(options) {
    telemetry.add_admin_routes(server, role);
  }
  std::string get_metrics() { return server.fetch_response("/metrics").body; }

  Telemetry telemetry;
  EventSink record_event = telemetry.get_event_sink();
  FakeRole role;
  FakeServer server;
};

TEST(EventFormat, WritesEveryFieldAndEscapesText) {
  const Event event{.name = "abandon",
                    .time = TimePoint(5000250us),
                    .request_id = "a\"b",
                    .attempt = 2,
                    .domain = {"host/0", "pod/1"},
                    .rank = 0,
                    .incarnation = UINT64_MAX,
                    .verdict = "dead",
                    .reason = "stalled",
                    .detail = "two\nlines",
                    .peer = "decode/3",
                    .byte_count = 7,
                    .last_progress = TimePoint(4s),
                    .longest_stall = 1500us,
                    .deadline = TimePoint(9s)};
  EXPECT_EQ(json::parse(format_event_line(event, "decode/0")), json::parse(R"({
      "time_ms":5000.25,"node":"decode/0","event":"abandon","request_id":"a\"b","attempt":2,
      "host":"host/0","pod":"pod/1","rank":0,"incarnation":18446744073709551615,"verdict":"dead",
      "reason":"stalled","detail":"two\nlines","peer":"decode/3","bytes":7,
      "last_progress_ms":4000.0,"longest_stall_ms":1.5,"deadline_ms":9000.0})"));
  EXPECT_THAT(format_log_message(event), HasSubstr(R"(detail="two\nlines")"));
  EXPECT_THAT(format_log_message(event), HasSubstr("since_progress_ms=1000.250"));
  EXPECT_EQ(format_event_line({.name = "x"}, "n"),
            "{\"time_ms\":0.000,\"node\":\"n\",\"event\":\"x\"}\n");
}

TEST(EventFormat, RoundsDurationsToMicrosecondsAndKeepsTheirSign) {
  const auto format_deadline = [](Duration offset) {
    return format_log_message(
        {.name = "x", .time = TimePoint(9s), .deadline = TimePoint(9s + offset)});
  };
  EXPECT_EQ(format_deadline(1007us), "x until_deadline_ms=1.007");
  EXPECT_EQ(format_deadline(1999600ns), "x until_deadline_ms=2.000");
  EXPECT_EQ(format_deadline(-30us), "x until_deadline_ms=-0.030");
  EXPECT_EQ(format_deadline(-2500us), "x until_deadline_ms=-2.500");
}

TEST(EventFormat, WritesEachAsciiCharacterAsValidJson) {
  for (int code = 0; code < 128; ++code) {
    const std::string request_id{'a', static_cast<char>(code), 'b'};
    const json::value line =
        json::parse(format_event_line({.name = "x", .request_id = request_id}, "n"));
    EXPECT_EQ(std::string_view(line.at("request_id").as_string()), request_id);
  }
}

TEST(Telemetry, EventsOfAKilledProcessSurviveAndARestartAppends) {
  const TelemetryOptions options{
      .node_name = "decode/0",
      .event_file = testing::TempDir() + "kvhandoff-events-" + std::to_string(getpid())};
  const auto record_and_die = [&] {
    Node node(options);
    node.record_event({.name = "admit"});
    // The checker allows a node this long to write an event.
    std::this_thread::sleep_for(250ms);
    raise(SIGKILL);
  };
  EXPECT_EXIT(record_and_die(), testing::KilledBySignal(SIGKILL), "");
  { const Telemetry restarted(options); }

  std::ifstream file(options.event_file);
  std::vector<json::value> events;
  for (std::string line; std::getline(file, line);) events.push_back(json::parse(line));
  std::filesystem::remove(options.event_file);
  ASSERT_EQ(events.size(), 3);
  EXPECT_EQ(events[0].at("event"), "node_start");
  EXPECT_EQ(events[1].at("event"), "admit");
  EXPECT_EQ(events[2].at("pid"), getpid());
  EXPECT_EQ(events[2].at("clock_id"), events[0].at("clock_id"));
  EXPECT_GE(events[2].at("wall_time_ms").as_double(), events[0].at("wall_time_ms").as_double());
}

TEST(Telemetry, CountsEventsThatAFullDiskLoses) {
  Node node({.node_name = "n", .event_file = "/dev/full", .log_level = "off"});
  node.record_event({.name = "admit"});
  for (int try_count = 0; try_count < 1000; ++try_count) {
    if (node.get_metrics().find("kvhandoff_lost_events_total 0") == std::string::npos) break;
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_THAT(node.get_metrics(), HasSubstr("kvhandoff_lost_events_total 1\n"));
}

TEST(Telemetry, RejectsBadOptions) {
  EXPECT_THROW(Telemetry({.node_name = "n", .log_level = "loud"}), std::invalid_argument);
  EXPECT_THROW(Telemetry({.node_name = "n", .event_file = "/dev/null/x"}), std::system_error);
}

TEST(Telemetry, LogsAVerdictAsAWarningWithItsEvidence) {
  testing::internal::CaptureStderr();
  {
    Node node({.node_name = "tracker/0", .log_level = "warning"});
    node.record_event({.name = "verdict", .verdict = "dead", .detail = "no heartbeat"});
    node.record_event({.name = "admit"});
  }
  const std::string log = testing::internal::GetCapturedStderr();
  EXPECT_THAT(log, HasSubstr(R"( warning tracker/0 verdict verdict="dead" detail="no heartbeat")"));
  EXPECT_THAT(log, Not(HasSubstr("admit")));
}

TEST(Telemetry, AFullStandardErrorPipeDropsLinesInsteadOfBlocking) {
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(pipe(pipe_ends.data()), 0);
  const int original_stderr = dup(STDERR_FILENO);
  dup2(pipe_ends[1], STDERR_FILENO);
  std::string metrics;
  {
    Node node({.node_name = "n"});
    for (int index = 0; index < 5000; ++index) {
      node.record_event({.name = "admit", .detail = std::string(1000, 'x')});
    }
    metrics = node.get_metrics();
    close(pipe_ends[0]);  // Ends the blocked write.
  }
  dup2(original_stderr, STDERR_FILENO);
  close(pipe_ends[1]);
  close(original_stderr);
  EXPECT_THAT(metrics, testing::ContainsRegex("kvhandoff_dropped_log_lines_total [1-9]"));
}

TEST(Telemetry, ExportsCountersIntervalsAndGauges) {
  Node node({.node_name = "n", .log_level = "off"});
  const auto record = [&](std::string_view name, Duration time, std::uint32_t attempt,
                          std::string_view reason = {}) {
    node.record_event({.name = name,
                       .time = TimePoint(time),
                       .request_id = "r",
                       .attempt = attempt,
                       .reason = reason});
  };
  record("transfer_start", 1s, 1);
  record("abandon", 2s, 1, "stalled");
  record("admit", 3s, 2);
  record("transfer_start", 3s, 2);
  record("transfer_end", 3250ms, 2);
  record("first_token", 3500ms, 2, "transfer");
  const std::string metrics = node.get_metrics();
  for (const char* line : {R"(kvhandoff_events_total{event="abandon",reason="stalled"} 1)",
                           R"(kvhandoff_events_total{event="verdict",verdict="dead"} 0)",
                           R"(kvhandoff_time_to_first_token_seconds_sum{path="transfer"} 0.5)",
                           "kvhandoff_transfer_seconds_count 1",
                           "kvhandoff_transfer_seconds_sum 0.25", "kvhandoff_pool_blocks 12"}) {
    EXPECT_THAT(metrics, HasSubstr(std::string(line) + "\n"));
  }
}

TEST(Telemetry, ReadinessFollowsTheRole) {
  Node node({.node_name = "n"});
  EXPECT_EQ(node.server.fetch_response("/readyz").status, 200);
  node.role.start_drain();
  EXPECT_EQ(node.server.fetch_response("/readyz").status, 503);
  EXPECT_EQ(node.server.fetch_response("/healthz").status, 200);
}

}  // namespace
}  // namespace kvhandoff::telemetry
