#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include "tools/telemetry/request_metrics.h"
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using testing::HasSubstr;

std::string format_metrics(const telemetry::RequestMetrics& metrics) {
  return prometheus::TextSerializer().Serialize(metrics.collect_families());
}

class RequestRecorderTest : public ScriptedFleet {
 protected:
  RequestRecorderTest() { options_.metrics = &metrics_; }

  Event get_event(std::string_view name) { return events_.find_events(name).at(0).event; }
  /// Sends `report` from `call` after `delay`.
  void send_later(Duration delay, EngineCall& call, const std::string& report) {
    world_.run_for(delay);
    call.send_report(report);
  }
  void expect_refusal(const std::string& cause) {
    EXPECT_EQ(get_status(), 429);
    EXPECT_THAT(exchanges_.back()->get_response().body, HasSubstr("(" + cause + ")"));
    EXPECT_EQ(events_.find_events("finish", "refused").back().event.detail, cause);
  }

  telemetry::RequestMetrics metrics_;
};

TEST_F(RequestRecorderTest, PhasesOfAHandoffAddUpToItsFirstTokenTime) {
  start_fleet(1, 1);
  start_request();
  send_later(10ms, get_decode_call(), kArrived);
  send_later(10ms, get_prefill_call(),
             "arrived {prompt_tokens: 100 cached_tokens: 32 wait_us: 70000 service_us: 50000}");
  send_later(120ms, get_prefill_call(), "computed {device_us: 50000}");
  send_later(30ms, get_decode_call(), "first_token {used_transfer: true attempt: 1}");

  const Event event = get_event("first_output");
  EXPECT_EQ(event.detail, "intake 20 ms, prefill_queue 70 ms, prefill 50 ms, transfer 30 ms");
  EXPECT_EQ(event.reason, "prefill_queue");
  EXPECT_EQ(event.domain.pod, "pod/0");
  EXPECT_EQ(event.peer, "decode/0");
  for (const char* line :
       {"first_token_seconds_sum{path=\"transfer\"} 0.17",
        "phase_seconds_sum{phase=\"transfer\"} 0.03", "tokens_total{kind=\"prompt\"} 100\n",
        "tokens_total{kind=\"cached\"} 32\n"}) {
    EXPECT_THAT(format_metrics(metrics_), HasSubstr(line));
  }
}

TEST_F(RequestRecorderTest, RescueHasItsCauseAndItsLostTime) {
  start_fleet(2, 1);
  start_handoff();
  world_.run_for(40ms);
  fail_load(FallbackReason::kChecksumMismatch);
  send_later(5ms, get_prefill_call(), kArrived);
  send_later(60ms, get_prefill_call(), "computed {device_us: 60000}");
  get_decode_call().send_report("first_token {used_transfer: true attempt: 10001}");

  EXPECT_EQ(get_event("rescue").reason, "checksum_mismatch");
  EXPECT_EQ(get_event("rescue").domain.pod, get_event("dispatch").domain.pod);
  EXPECT_NE(get_event("first_output").domain.pod, get_event("rescue").domain.pod);
  EXPECT_EQ(get_event("first_output").detail, "earlier_attempts 40 ms, intake 5 ms, prefill 60 ms");
}

TEST_F(RequestRecorderTest, LocalPrefillWithoutAPodIsNoRescue) {
  start_fleet(0, 1);
  start_request();
  send_later(10ms, get_decode_call(), kArrived);
  send_later(90ms, get_decode_call(), "first_token {}");
  EXPECT_EQ(get_event("first_output").detail, "intake 10 ms, local_prefill 90 ms");
  EXPECT_EQ(events_.count_events("rescue"), 0);
}

TEST_F(RequestRecorderTest, RefusalNamesTheResource) {
  start_fleet(1, 1);
  for (const auto& [reason, cause] : {std::pair{"memory", "decode_memory"},
                                      {"streams", "decode_streams"},
                                      {"deadline", "decode_reserve"},
                                      {"queue", "local_prefill_queue"},
                                      {"", "decode_capacity"}}) {
    start_request();
    get_decode_call().send_report(fmt::format("refused {{reason: '{}'}}", reason));
    expect_refusal(cause);
  }
  start_request();
  get_prefill_call().send_report("refused {}");
  expect_refusal("prefill_queue");
  publish_wait(pods_[0], 30s);
  publish_wait(decoders_[0], 30s);
  start_request();
  expect_refusal("prefill_queue");
}

TEST_F(RequestRecorderTest, DecodeInstanceFullOfQueuedPrefillsIsNoDecodeShortage) {
  start_fleet(1, 1);
  proto::AgentMessage::Load& load = decoders_[0].load;
  load.set_is_full(true);
  load.set_stream_count(24);
  for (const auto& [wait_count, cause] : {std::pair{21, "prefill_queue"}, {3, "decode_streams"}}) {
    load.set_prefill_wait_count(wait_count);
    decoders_[0].send_message();
    start_request();
    expect_refusal(cause);
  }
}

TEST_F(RequestRecorderTest, FailureHasItsCause) {
  start_fleet(1, 1);
  start_request({.headers = {{"X-Request-Timeout-Ms", "1000"}}});
  get_prefill_call().send_report(kArrived);
  get_decode_call().send_report(kArrived);
  world_.run_for(2s);
  EXPECT_EQ(get_event("finish").reason, "failed");
  EXPECT_EQ(get_event("finish").detail, "deadline");
}

TEST_F(RequestRecorderTest, AgentWithoutUsageWithholdsTheRequiredCounts) {
  const auto count_gauges = [this] {
    world_.run_for(15s);
    return std::ranges::count(gateway_->get_gauges(), "required_instances", &serving::Gauge::name);
  };
  start_fleet(1, 1);
  decoders_[0].load.set_used_us(0);
  EXPECT_EQ(count_gauges(), 0);
  pods_[0].load.set_used_us(0);
  EXPECT_EQ(count_gauges(), 2);
}

TEST(TokenGapMeterTest, TokenGapsAreCountedInBatchesAndAtTheEnd) {
  telemetry::RequestMetrics metrics;
  {
    telemetry::TokenGapMeter meter(&metrics);
    TimePoint time;
    for (int index = 0; index < 301; ++index) meter.record_output(time += 10ms);
    EXPECT_THAT(format_metrics(metrics), HasSubstr("token_gap_seconds_count 256\n"));
    meter.record_output(time + 11s);
  }
  for (const char* line :
       {"gap_seconds_bucket{le=\"0.005\"} 0\n", "gap_seconds_bucket{le=\"10\"} 300\n",
        "gap_seconds_bucket{le=\"0.01\"} 300\n", "gap_seconds_count 301\n"}) {
    EXPECT_THAT(format_metrics(metrics), HasSubstr(line));
  }
}

}  // namespace
}  // namespace kvhandoff::gateway
