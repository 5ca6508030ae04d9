// A gateway that exits with open requests tells their clients so.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using testing::HasSubstr;

class GatewayExit : public ScriptedFleet {
 protected:
  void stop_server() {
    server_.reset();
    world_.run_for({});
  }
};

TEST_F(GatewayExit, StreamEndsWithAnErrorEvent) {
  start_fleet(1, 1);
  http::Exchange& exchange = start_generation(/*is_streaming=*/true);
  get_decode_call().send_event();
  stop_server();
  EXPECT_TRUE(exchange.is_complete());
  EXPECT_THAT(exchange.get_response().body, HasSubstr("}\n\ndata: {\"error\":"));
  EXPECT_THAT(exchange.get_response().body, HasSubstr("shutting_down"));
  EXPECT_FALSE(get_decode_call().is_open());
}

TEST_F(GatewayExit, ResponseThatIsNoStreamGetsARetryableStatus) {
  start_fleet(1, 1);
  http::Exchange& exchange = start_generation();
  stop_server();
  EXPECT_EQ(get_status(), 503);
  EXPECT_THAT(exchange.get_response().body, HasSubstr("shutting_down"));
}

TEST_F(GatewayExit, ForwardedStreamBreaksAfterAnErrorEvent) {
  start_fleet(0, 1);
  http::Exchange& exchange = send_request({"POST", "/inference/v1/generate", {}, "{}"});
  get_decode_call().send_event("{}");
  stop_server();
  EXPECT_FALSE(exchange.is_complete());
  EXPECT_THAT(exchange.get_response().body, HasSubstr("shutting_down"));
}

}  // namespace
}  // namespace kvhandoff::gateway
