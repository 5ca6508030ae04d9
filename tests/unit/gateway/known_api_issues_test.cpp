// The README's known issues of connections to the engines' APIs. Each test fails once its issue is
// fixed.
#include <gtest/gtest-spi.h>

#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class KnownIssueOfApi : public ScriptedFleet {
 protected:
  /// Gives `instance` an API address whose packets are dropped. Its agent stays reachable.
  void block_api(ScriptedInstance& instance) {
    simulation::Process& process = world_.start_process("blocked/" + instance.domain.pod);
    blocked_apis_.push_back(http::start_server(process, {.address = {}}));
    world_.get_network().block_link(nullptr, &process.get_node());
    world_.get_network().block_link(&process.get_node(), nullptr);
    instance.hello.set_api_address(blocked_apis_.back()->get_address().to_string());
    reconnect_instance(instance);
  }
  /// A copy, because a report can add calls, which invalidates the iterators of `calls`.
  static std::vector<std::reference_wrapper<EngineCall>> list_open_calls(
      std::deque<EngineCall>& calls) {
    std::vector<std::reference_wrapper<EngineCall>> open_calls(calls.begin(), calls.end());
    std::erase_if(open_calls, [](const EngineCall& call) { return !call.is_open(); });
    return open_calls;
  }
  /// For `duration`, each engine answers every request that it can within 10 ms.
  void serve_requests(Duration duration) {
    for (Duration time{}; time < duration; time += 10ms) {
      for (EngineCall& call : list_open_calls(prefill_calls_)) {
        call.send_report(kArrived);
        call.send_report("computed {}");
        call.send_response(200);
      }
      for (EngineCall& call : list_open_calls(decode_calls_)) {
        if (call.poll_answer.has_absent()) call.send_report(kArrived);
        if (!call.is_open() || call.assignments.empty()) continue;
        call.send_report("first_token {}");
        call.send_response(200);
      }
      world_.run_for(10ms);
    }
  }
  std::size_t count_responses(unsigned status) const {
    return static_cast<std::size_t>(std::ranges::count_if(exchanges_, [&](const auto& exchange) {
      return exchange->get_response().status == status;
    }));
  }

  std::vector<std::unique_ptr<http::Server>> blocked_apis_;
};

TEST_F(KnownIssueOfApi, UnreachablePrefillApiCausesRefusals) {
  constexpr std::size_t kRequestCount = 100;
  start_fleet(1, 1);
  block_api(pods_[0]);
  world_.run_for(30s);
  for (std::size_t index = 0; index < kRequestCount; ++index) {
    start_request();
    serve_requests(200ms);
  }
  serve_requests(20s);
  EXPECT_EQ(count_responses(200) + count_responses(429), kRequestCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_responses(429), 0), "count_responses(429)");
}

TEST_F(KnownIssueOfApi, UnreachableDecodeApiIsReportedAsOverload) {
  start_fleet(0, 1);
  block_api(decoders_[0]);
  world_.run_for(30s);
  start_request();
  ASSERT_TRUE(world_.run_until([&] { return get_status() != 0; }, 2min));
  EXPECT_THAT(get_status(), testing::AnyOf(429, 503));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_status(), 503), "429");
}

TEST_F(KnownIssueOfApi, ModelListWaitsForALostInstance) {
  constexpr std::size_t kRequestCount = 16;
  start_fleet(0, 2);
  // Each instance is paused once, so the result does not depend on which one the gateway prefers.
  for (ScriptedInstance& instance : decoders_) {
    instance.process.pause();
    for (std::size_t index = 0; index < kRequestCount / 2; ++index) {
      send_request({"GET", "/v1/models", {}, ""});
    }
    world_.run_for(2min);
    instance.process.resume();
    world_.run_for(5s);
  }
  EXPECT_EQ(count_responses(200) + count_responses(503), kRequestCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_responses(503), 0), "count_responses(503)");
}

TEST_F(KnownIssueOfApi, ThreeEvenlySpacedResetsFailANonStreamingRequest) {
  start_fleet(0, 4);
  start_request();
  for (int index = 0; index < 3; ++index) {
    ASSERT_EQ(get_status(), 0);
    get_decode_call().send_report(kArrived);
    get_decode_call().send_report("first_token {}");
    world_.run_for(5s);
    const simulation::Node& node = get_decode_call().instance.process.get_node();
    world_.get_network().reset_connections(node, Traffic::kControl);
    world_.run_for(400ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_status(), 0), "503");
}

}  // namespace
}  // namespace kvhandoff::gateway
