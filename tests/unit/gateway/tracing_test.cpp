#include <boost/json.hpp>

#include "tools/telemetry/otlp_exporter.h"
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using telemetry::Span;
using telemetry::SpanContext;
using Variables = std::map<std::string, std::string>;

constexpr const char* kParent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

TEST(SpanContextTest, ParsesOnlyValidHeaders) {
  const std::string parent = kParent;
  EXPECT_EQ(SpanContext::parse(parent).value().to_traceparent(), parent);
  EXPECT_EQ(SpanContext::parse("01" + parent.substr(2) + "-more").value().to_traceparent(), parent);
  for (const std::string& text :
       {std::string(), parent.substr(1), parent + "-more", "ff" + parent.substr(2),
        "00-0AF" + parent.substr(6), parent.substr(0, 36) + std::string(16, '0') + "-01",
        "00-" + std::string(32, '0') + parent.substr(35)}) {
    EXPECT_FALSE(SpanContext::parse(text)) << text;
  }
}

std::optional<telemetry::OtlpOptions> read_options(Variables variables) {
  variables.emplace("OTEL_EXPORTER_OTLP_ENDPOINT", "http://collector:4318/base/");
  return telemetry::read_otlp_options([&](const std::string& name) { return variables[name]; },
                                      "g");
}

TEST(OtlpOptionsTest, FollowTheStandardVariables) {
  const auto options = read_options({{"OTEL_EXPORTER_OTLP_HEADERS", "a=b%20c, d = e"},
                                     {"OTEL_RESOURCE_ATTRIBUTES", "service.name=x,zone=1"},
                                     {"OTEL_SERVICE_NAME", "y"},
                                     {"OTEL_TRACES_SAMPLER", "traceidratio"},
                                     {"OTEL_TRACES_SAMPLER_ARG", "0.25"}})
                           .value();
  EXPECT_EQ(options.address.to_string() + options.path, "collector:4318/base/v1/traces");
  EXPECT_EQ(options.headers.at(0).value + options.headers.at(1).name, "b cd");
  EXPECT_EQ(Variables(options.resource.begin(), options.resource.end()),
            (Variables{{"service.instance.id", "g"}, {"service.name", "y"}, {"zone", "1"}}));
  EXPECT_TRUE(options.sampler.is_sampled(std::nullopt, {1, 3ULL << 60}));
  EXPECT_FALSE(options.sampler.is_sampled(SpanContext::parse(kParent), {1, 5ULL << 60}));

  const auto exact =
      read_options({{"OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", "http://[::1]/t"}}).value();
  EXPECT_EQ(exact.address.to_string() + exact.path, "[::1]:80/t");
  EXPECT_FALSE(read_options({{"OTEL_EXPORTER_OTLP_ENDPOINT", ""}}));
  EXPECT_FALSE(read_options({{"OTEL_SDK_DISABLED", "TRUE"}}));
}

TEST(OtlpOptionsTest, ErrorNamesTheVariableButNotItsValue) {
  for (const auto& entry : {std::pair{"OTEL_EXPORTER_OTLP_ENDPOINT", "https://secret:4318"},
                            {"OTEL_EXPORTER_OTLP_ENDPOINT", "http://secret:port"},
                            {"OTEL_EXPORTER_OTLP_TRACES_PROTOCOL", "grpc"},
                            {"OTEL_EXPORTER_OTLP_HEADERS", "key=secret%0D%0A"},
                            {"OTEL_EXPORTER_OTLP_HEADERS", "key=secret%4"},
                            {"OTEL_EXPORTER_OTLP_TIMEOUT", "-1"},
                            {"OTEL_TRACES_SAMPLER", "xray"}}) {
    EXPECT_THAT([&] { std::ignore = read_options({entry}); },
                testing::ThrowsMessage<std::invalid_argument>(testing::AllOf(
                    testing::HasSubstr(entry.first), testing::Not(testing::HasSubstr("secret")))));
  }
}

/// The exporter and a collector run beside the gateway.
class TracingTest : public ScriptedFleet {
 protected:
  TracingTest() {
    options_.spans = &exporter_;
    collector_->add_route("POST", "/v1/traces", http::Access::kPublic,
                          [this](const http::Request& request, http::Responder& responder) {
                            if (collector_status_ == 200) store_spans(request.body);
                            if (breaks_response_) {
                              responder.start_stream({.status = collector_status_});
                              responder.break_stream("");
                            } else {
                              responder.send_response({.status = collector_status_});
                            }
                            return nullptr;
                          });
  }

  void store_spans(const std::string& body) {
    const boost::json::value document = boost::json::parse(body);
    for (const auto& span : document.at_pointer("/resourceSpans/0/scopeSpans/0/spans").as_array()) {
      spans_.push_back(span);
    }
  }
  /// The member `pointer` of the `index`th span called `name`.
  std::string get_field(std::string_view name, std::string_view pointer, int index = 0) {
    for (const boost::json::value& span : spans_) {
      if (span.at("name").as_string() == name && index-- == 0) {
        return span.at_pointer(pointer).as_string().c_str();
      }
    }
    return "none";
  }
  static SpanContext get_context(const EngineCall& call) {
    return SpanContext::parse(
               http::Request{.headers = call.headers}.find_header("traceparent").value())
        .value();
  }
  void end_requests() {
    exchanges_.clear();
    world_.run_for(1s);
  }

  std::unique_ptr<http::Server> collector_ =
      http::start_server(world_.start_process("collector"), {.address = {.port = 4318}});
  telemetry::OtlpExporter exporter_{world_.start_process("exporter"), {.address = {.port = 4318}}};
  unsigned collector_status_ = 200;
  bool breaks_response_ = false;
  std::vector<boost::json::value> spans_;
};

TEST_F(TracingTest, EachDispatchIsBetweenTheClientsSpanAndTheEngines) {
  start_fleet(2, 1);
  start_request({.headers = {{"Traceparent", kParent}}});
  get_prefill_call().send_report(kArrived);
  get_decode_call().send_report(kArrived);
  fail_load(FallbackReason::kChecksumMismatch);
  get_prefill_call().send_report(kArrived);
  world_.run_for(20ms);
  get_prefill_call().send_report("computed {device_us: 20000}");
  get_decode_call().send_report("first_token {used_transfer: true attempt: 10001}");
  end_requests();

  const std::string root = "POST /v1/completions";
  EXPECT_EQ(get_field(root, "/parentSpanId"), "b7ad6b7169203331");
  for (const auto& span : spans_) EXPECT_EQ(span.at("traceId"), "0af7651916cd43dd8448eb211c80319c");
  for (const int index : {0, 1}) {
    EXPECT_EQ(get_field("prefill_dispatch", "/parentSpanId", index), get_field(root, "/spanId"));
    EXPECT_EQ(get_field("prefill_dispatch", "/spanId", index),
              fmt::format("{:016x}", get_context(prefill_calls_.at(index)).span_id));
  }
  EXPECT_EQ(get_field("decode_dispatch", "/spanId"),
            fmt::format("{:016x}", get_context(get_decode_call()).span_id));
  EXPECT_EQ(get_field("prefill_dispatch", "/status/message"), "checksum_mismatch");
  EXPECT_EQ(std::stoll(get_field("prefill", "/endTimeUnixNano")) -
                std::stoll(get_field("prefill", "/startTimeUnixNano")),
            20'000'000);
  EXPECT_EQ(events_.find_events("request").at(0).event.detail,
            "trace 0af7651916cd43dd8448eb211c80319c");
}

TEST_F(TracingTest, UnsampledParentGivesNoSpans) {
  start_fleet(1, 1);
  start_request({.headers = {{"traceparent", std::string(kParent, 54) + "0"}}});
  EXPECT_FALSE(get_context(get_decode_call()).is_sampled);
  end_requests();
  EXPECT_TRUE(spans_.empty());
}

TEST_F(TracingTest, InvalidParentStartsANewTraceAndARefusalHasItsCause) {
  start_fleet(1, 1);
  start_request({.headers = {{"traceparent", "00-1"}, {"tracestate", "a=b"}}});
  EXPECT_EQ(std::ranges::count(get_decode_call().headers, "tracestate", &http::Header::name), 0);
  get_decode_call().send_report("refused {reason: 'memory'}");
  end_requests();
  EXPECT_EQ(get_field("POST /v1/completions", "/traceId"),
            get_context(get_decode_call()).format_trace_id());
  EXPECT_EQ(get_field("POST /v1/completions", "/status/message"), "decode_memory");
}

TEST_F(TracingTest, ExporterRetriesUntilItsTimeoutAndBoundsItsQueue) {
  start_fleet(0, 1);
  collector_status_ = 503;
  exporter_.add_spans(std::vector<Span>(2));
  world_.run_for(11s);
  EXPECT_EQ(exporter_.get_dropped_span_count(), 2);

  for (std::size_t index = 0; index < telemetry::OtlpExporter::kMaxQueuedSpanCount + 5; ++index) {
    exporter_.add_spans(std::vector<Span>(1));
  }
  world_.run_for(3s);
  collector_status_ = 200;
  world_.run_for(2s);
  EXPECT_EQ(spans_.size(), telemetry::OtlpExporter::kMaxQueuedSpanCount);
  EXPECT_EQ(exporter_.get_dropped_span_count(), 2 + 5);
}

TEST_F(TracingTest, BatchIsSentOnceIfItsResponseEndsWithTheConnection) {
  start_fleet(0, 1);
  breaks_response_ = true;
  exporter_.add_spans(std::vector<Span>(2));
  world_.run_for(11s);
  EXPECT_EQ(spans_.size(), 2);
  EXPECT_EQ(exporter_.get_dropped_span_count(), 0);
}

}  // namespace
}  // namespace kvhandoff::gateway
