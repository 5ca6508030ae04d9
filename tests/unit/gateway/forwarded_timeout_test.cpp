// What ends a request on a route without admission or failover.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using std::chrono::milliseconds;
using testing::HasSubstr;

class ForwardedTimeout : public ScriptedFleet {
 protected:
  http::Exchange& start_forwarded_request(std::vector<http::Header> headers = {
                                              {"X-Request-Timeout-Ms", "2000"}}) {
    start_fleet(0, 1);
    return send_request({"POST", "/inference/v1/generate", std::move(headers), "{}"});
  }
};

TEST_F(ForwardedTimeout, LateResponseFailsByTheDeadline) {
  http::Exchange& exchange = start_forwarded_request();
  world_.run_for(milliseconds(1800));
  EXPECT_EQ(get_status(), 0);
  world_.run_for(milliseconds(170));
  EXPECT_EQ(get_status(), 503);
  EXPECT_THAT(exchange.get_response().body, HasSubstr("by the deadline"));
  EXPECT_FALSE(get_decode_call().is_open());
}

TEST_F(ForwardedTimeout, StreamWithoutOutputFailsByTheDeadline) {
  http::Exchange& exchange = start_forwarded_request();
  get_decode_call().send_chunk("");
  world_.run_for(milliseconds(2000));
  EXPECT_NE(exchange.get_error(), "");
  EXPECT_THAT(exchange.get_response().body, HasSubstr("by the deadline"));
}

TEST_F(ForwardedTimeout, KeepAliveCommentsAreNoOutput) {
  http::Exchange& exchange = start_forwarded_request();
  for (const char* chunk : {": keep-alive\n\n", ": keep", "-alive\r\n", "\r\n"}) {
    get_decode_call().send_chunk(chunk);
  }
  world_.run_for(milliseconds(2000));
  EXPECT_THAT(exchange.get_response().body, testing::StartsWith(": keep-alive\n\n: keep-alive"));
  EXPECT_THAT(exchange.get_response().body, HasSubstr("by the deadline"));
}

TEST_F(ForwardedTimeout, KeepAliveCommentsHideNoLostInstance) {
  http::Exchange& exchange = start_forwarded_request({});
  get_decode_call().send_event("1");
  decoders_[0].answers_polls = false;
  for (int count = 0; count < 5 && get_decode_call().is_open(); ++count) {
    get_decode_call().send_chunk(": keep-alive\n\n");
    world_.run_for(options_.default_timeout / 4);
  }
  EXPECT_NE(exchange.get_error(), "");
}

TEST_F(ForwardedTimeout, StreamWithOutputIsNotCut) {
  http::Exchange& exchange = start_forwarded_request();
  get_decode_call().send_event("1");
  world_.run_for(milliseconds(5000));
  get_decode_call().send_event("2");
  EXPECT_EQ(exchange.get_response().body, "data: 1\n\ndata: 2\n\n");
  EXPECT_EQ(exchange.get_error(), "");
}

TEST_F(ForwardedTimeout, CompleteResponseHasNoLaterError) {
  http::Exchange& exchange = start_forwarded_request();
  get_decode_call().send_response(200, "{}");
  world_.run_for(milliseconds(5000));
  EXPECT_EQ(get_status(), 200);
  EXPECT_EQ(exchange.get_response().body, "{}");
}

TEST_F(ForwardedTimeout, InvalidTimeoutIsRejected) {
  start_forwarded_request({{"X-Request-Timeout-Ms", "0"}});
  EXPECT_EQ(get_status(), 400);
  EXPECT_THAT(decode_calls_, testing::IsEmpty());
}

TEST_F(ForwardedTimeout, HungApiEndsARequestWithoutATimeout) {
  start_forwarded_request({});
  decoders_[0].health_status = 0;
  world_.run_for(2 * options_.default_timeout + milliseconds(100));
  EXPECT_EQ(get_status(), 503);
}

}  // namespace
}  // namespace kvhandoff::gateway
