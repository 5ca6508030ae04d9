// Instances whose API does not answer, although their agent may.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class ApiReachability : public ScriptedFleet {
 protected:
  /// Gives `instance` an API server on another node, and returns its process.
  simulation::Process& start_separate_api(ScriptedInstance& instance, bool is_blocked = false) {
    simulation::Process& process = world_.start_process("api/" + instance.domain.pod);
    separate_apis_.push_back(http::start_server(process, {.address = {}}));
    if (is_blocked) {
      world_.get_network().block_link(nullptr, &process.get_node());
      world_.get_network().block_link(&process.get_node(), nullptr);
    }
    instance.hello.set_api_address(separate_apis_.back()->get_address().to_string());
    reconnect_instance(instance);
    return process;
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

  std::vector<std::unique_ptr<http::Server>> separate_apis_;
};

TEST_F(ApiReachability, UnreachablePrefillApiCausesLocalPrefill) {
  constexpr std::size_t kRequestCount = 100;
  start_fleet(1, 1);
  start_separate_api(pods_[0], /*is_blocked=*/true);
  world_.run_for(30s);
  for (std::size_t index = 0; index < kRequestCount; ++index) {
    start_request();
    serve_requests(200ms);
  }
  serve_requests(20s);
  EXPECT_EQ(count_responses(200), kRequestCount);
  EXPECT_EQ(events_.count_events("connect_failed"), 1);
}

class UnreachableDecodeApi : public ApiReachability, public testing::WithParamInterface<bool> {};

TEST_P(UnreachableDecodeApi, IsNamedInTheError) {
  const bool is_multiplexed = GetParam();
  start_fleet(0, 1);
  decoders_[0].hello.set_is_multiplexed(is_multiplexed);
  start_separate_api(decoders_[0], /*is_blocked=*/true);
  world_.run_for(30s);
  start_request();
  EXPECT_EQ(get_status(), 503);
  EXPECT_THAT(exchanges_[0]->get_response().body,
              testing::HasSubstr("decode/0: its API is unreachable"));
  EXPECT_FALSE(gateway_->is_ready());
}

INSTANTIATE_TEST_SUITE_P(IsMultiplexed, UnreachableDecodeApi, testing::Bool());

TEST_F(ApiReachability, ModelListLeavesALostInstance) {
  constexpr std::size_t kRequestCount = 16;
  start_fleet(0, 2);
  // Each instance is paused once, so the result does not depend on which one the gateway prefers.
  for (ScriptedInstance& instance : decoders_) {
    instance.process.pause();
    for (std::size_t index = 0; index < kRequestCount / 2; ++index) {
      send_request({"GET", "/v1/models", {}, ""});
    }
    world_.run_for(1s);
    EXPECT_TRUE(exchanges_.back()->is_complete());
    instance.process.resume();
    world_.run_for(5s);
  }
  EXPECT_EQ(count_responses(200), kRequestCount);
}

TEST_F(ApiReachability, DecodeApiThatIsBlockedLaterIsExcludedUntilItAnswers) {
  start_fleet(0, 1);
  simulation::Process& process = start_separate_api(decoders_[0]);
  world_.run_for(5s);
  world_.get_network().block_link(nullptr, &process.get_node());
  start_request();
  world_.run_for(2s);
  EXPECT_EQ(get_status(), 503);
  EXPECT_FALSE(gateway_->is_ready());
  world_.get_network().unblock_link(nullptr, &process.get_node());
  world_.run_for(2s);
  EXPECT_TRUE(gateway_->is_ready());
}

TEST_F(ApiReachability, PortsThatResetConnectionsCountAsNoCrashOfTheRequest) {
  start_fleet(0, 4);
  start_request();
  get_decode_call().send_report(kArrived);
  get_decode_call().send_report("first_token {}");
  std::vector<std::unique_ptr<Listener>> listeners;
  for (ScriptedInstance& instance : decoders_) {
    instance.stop_api();
    listeners.push_back(instance.process.listen(Address::parse(instance.hello.api_address()),
                                                Traffic::kControl, [](std::unique_ptr<Stream>) {}));
  }
  world_.run_for(5s);
  EXPECT_EQ(exchanges_.back()->get_response().body, "");
}

TEST_F(ApiReachability, HungApiExcludesAPrefillInstanceAndMakesADecodeInstanceTheLastResort) {
  start_fleet(1, 1);
  start_separate_api(pods_[0]).pause();
  start_separate_api(decoders_[0]).pause();
  start_request();
  world_.run_for(3s);
  EXPECT_EQ(gateway_->get_prefill_instance_count(), 0);
  EXPECT_EQ(gateway_->get_decode_instance_count(), 0);
  EXPECT_TRUE(gateway_->is_ready());
  EXPECT_EQ(get_status(), 0);
}

TEST_F(ApiReachability, TokenizationLeavesALostInstanceButNotABusyOne) {
  start_fleet(0, 2);
  send_request({"POST", "/tokenize", {}, "{}"});
  world_.run_for(5s);
  ASSERT_EQ(decode_calls_.size(), 1);
  get_decode_call().instance.process.pause();
  world_.run_for(1s);
  ASSERT_EQ(decode_calls_.size(), 2);
  get_decode_call().send_response(200);
  EXPECT_EQ(get_status(), 200);
}

}  // namespace
}  // namespace kvhandoff::gateway
