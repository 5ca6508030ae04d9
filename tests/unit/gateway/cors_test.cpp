// Requests of browsers, and the health routes of vLLM 0.36.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

constexpr const char* kAllowedOrigin = "Access-Control-Allow-Origin";

class Cors : public ScriptedFleet {
 protected:
  Cors() { start_fleet(0, 2); }
  void allow_origin(ScriptedInstance& instance, const std::string& origin) {
    proto::AgentMessage::Cors& cors = *instance.hello.mutable_cors();
    cors.add_allowed_origins(origin);
    cors.add_allowed_methods("POST");
    cors.add_allowed_headers("Authorization");
    reconnect_instance(instance);
    world_.run_for(1s);
  }
  const http::Response& send_preflight(const std::string& origin,
                                       const std::string& method = "POST",
                                       const std::string& headers = "content-type, authorization") {
    return send_request({"OPTIONS",
                         "/v1/completions",
                         {{"Origin", origin},
                          {"Access-Control-Request-Method", method},
                          {"Access-Control-Request-Headers", headers}}})
        .get_response();
  }
  /// Joins all values of that header in the latest response.
  std::string get_header(const std::string& name) {
    std::string values;
    for (const http::Header& header : exchanges_.back()->get_response().headers) {
      if (header.name == name) values += header.value;
    }
    return values;
  }
};

TEST_F(Cors, IsOffWithoutTheOptionsOfAnInstance) {
  EXPECT_EQ(send_preflight("http://a").status, 405);
  EXPECT_EQ(get_header(kAllowedOrigin), "");
}

TEST_F(Cors, PreflightNeedsTheConsentOfEveryInstance) {
  allow_origin(decoders_[0], "*");
  EXPECT_EQ(send_preflight("http://b").status, 200);
  EXPECT_EQ(get_header(kAllowedOrigin), "*");
  allow_origin(decoders_[1], "http://a");
  EXPECT_EQ(send_preflight("http://a").status, 200);
  EXPECT_EQ(get_header(kAllowedOrigin), "http://a");
  EXPECT_EQ(get_header("Access-Control-Allow-Headers"), "content-type, authorization");
  EXPECT_EQ(send_preflight("http://b", "PUT", "x-other").body,
            "Disallowed CORS origin, method, headers");
  EXPECT_EQ(get_status(), 400);
  EXPECT_EQ(get_header(kAllowedOrigin), "");
}

TEST_F(Cors, StreamsAndTheGatewaysOwnErrorsHaveTheHeader) {
  allow_origin(decoders_[0], "http://a");
  start_request({.is_streaming = true, .headers = {{"Origin", "http://a"}}});
  get_decode_call().send_report(kArrived);
  get_decode_call().send_report("first_token {attempt: 1}");
  get_decode_call().send_event();
  EXPECT_EQ(get_status(), 200);
  EXPECT_EQ(get_header(kAllowedOrigin), "http://a");
  for (ScriptedInstance& instance : decoders_) instance.stop_agent();
  world_.run_for(2s);
  start_request({.headers = {{"Origin", "http://a"}}});
  EXPECT_EQ(get_status(), 503);
  EXPECT_EQ(get_header(kAllowedOrigin), "http://a");
  start_request();
  EXPECT_EQ(get_header(kAllowedOrigin), "");
}

using HealthRoutes = ScriptedFleet;

TEST_F(HealthRoutes, GenerationCheckPassesIfADecodeInstancePassesIt) {
  start_fleet(0, 2);
  for (ScriptedInstance& instance : decoders_) instance.health_status = 503;
  send_request({"GET", "/health_generate"});
  EXPECT_EQ(get_status(), 503);
  decoders_[1].health_status = 200;
  send_request({"GET", "/health_generate"});
  EXPECT_EQ(get_status(), 200);
}

}  // namespace
}  // namespace kvhandoff::gateway
