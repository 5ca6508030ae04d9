// The README's known issues of the gateway. Each test fails once its issue is fixed.
#include <gtest/gtest-spi.h>

#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class KnownIssue : public ScriptedFleet {};

TEST_F(KnownIssue, RequestThatCrashesEnginesStopsSeveralInstances) {
  start_fleet(0, 3);
  start_request();
  std::size_t crash_count = 0;
  for (; get_status() == 0 && crash_count < 3; ++crash_count) {
    get_decode_call().send_report(kArrived);
    get_decode_call().instance.process.kill();
    world_.run_for(1s);
  }
  EXPECT_EQ(get_status(), 503);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(crash_count, 3), "crash_count");
}

TEST_F(KnownIssue, InternalErrorOfEveryEngineBecomesRetryable) {
  start_fleet(0, 3);
  start_request();
  while (get_status() == 0) get_decode_call().send_response(500);
  EXPECT_GE(get_status(), 500);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_status(), 500), "503");
}

TEST_F(KnownIssue, PromptThatFitsOnlySomeInstancesGets413) {
  start_fleet(0, 3);
  start_request();
  for (int index = 0; index < 2; ++index) get_decode_call().send_response(413);
  world_.run_for(100ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_status(), 0), "413");
}

TEST_F(KnownIssue, RequestIdOfTheBodyIsOverridden) {
  start_fleet(0, 1);
  start_request({.extra_fields = R"("request_id":"own",)"});
  const http::Request request{"", "", get_decode_call().headers, ""};
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(request.find_header("X-Request-Id").value_or("own"), "own"),
                          "X-Request-Id");
}

}  // namespace
}  // namespace kvhandoff::gateway
