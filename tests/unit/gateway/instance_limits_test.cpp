// Instances that differ in the requests that they can run.
#include <gtest/gtest-spi.h>

#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using testing::HasSubstr;

class InstanceLimits : public ScriptedFleet {
 protected:
  void set_limits(ScriptedInstance& instance, std::uint64_t max_tokens) {
    proto::AgentMessage::Limits& limits = *instance.hello.mutable_limits();
    limits.set_max_sequence_tokens(max_tokens);
    limits.set_max_logprobs(max_tokens / 100);
    limits.set_validation_digest(max_tokens);
    reconnect_instance(instance);
  }
  static std::uint64_t get_digest(const EngineCall& call) {
    return call.instance.hello.limits().validation_digest();
  }
  /// The last instance of each role has higher limits, and is the busiest.
  InstanceLimits() {
    start_fleet(3, 3);
    for (auto* instances : {&pods_, &decoders_}) {
      for (ScriptedInstance& instance : *instances) {
        set_limits(instance, &instance == &instances->back() ? 2000 : 500);
      }
    }
    decoders_[2].load.set_stream_count(100);
    decoders_[2].send_message();
    publish_wait(pods_[2], 300ms);
  }
};

TEST_F(InstanceLimits, LongRequestGoesToTheInstancesWithItsLength) {
  start_request({.token_count = 600});
  EXPECT_EQ(get_digest(get_prefill_call()), 2000);
  EXPECT_EQ(get_digest(get_decode_call()), 2000);
  start_request({.extra_fields = R"("max_tokens":450,)"});
  EXPECT_EQ(get_digest(get_prefill_call()), 500);
  EXPECT_EQ(get_digest(get_decode_call()), 2000);
}

TEST_F(InstanceLimits, RequestForManyLogprobsGoesToAnInstanceThatAllowsThem) {
  start_request({.extra_fields = R"("logprobs":10,)"});
  EXPECT_EQ(get_digest(get_decode_call()), 2000);
}

TEST_F(InstanceLimits, RequestIsInvalidOnlyIfEachConfigurationRejectsIt) {
  start_request();
  ASSERT_EQ(get_digest(get_decode_call()), 500);
  get_decode_call().send_response(400, "first");
  EXPECT_EQ(get_status(), 0);
  ASSERT_EQ(get_digest(get_decode_call()), 2000);
  get_decode_call().send_response(400, "second");
  world_.run_for(200ms);
  EXPECT_EQ(get_status(), 400);
  EXPECT_EQ(decode_calls_.size(), 2);
}

TEST_F(InstanceLimits, RejectionInAStreamsFirstEventIsRetriedToo) {
  start_request({.is_streaming = true});
  get_decode_call().send_event(R"({"error":{"code":400,"message":"too many images"}})");
  get_decode_call().responder->end_stream("data: [DONE]\n\n");
  world_.run_for(200ms);
  EXPECT_EQ(get_status(), 0);
  EXPECT_EQ(get_digest(get_decode_call()), 2000);
}

TEST_F(InstanceLimits, RequestIsRefusedIfTheOnlyInstanceThatMayAcceptItIsFull) {
  decoders_[2].load.set_is_full(true);
  decoders_[2].send_message();
  start_request();
  get_decode_call().send_response(400);
  EXPECT_EQ(get_status(), 429);
}

TEST_F(InstanceLimits, RejectionByAPrefillInstanceWithLowerLimitsIsNoEvidence) {
  for (int index = 0; index < 10; ++index) {
    publish_wait(pods_[2], 300ms);
    start_request({.extra_fields = R"("max_tokens":450,)"});
    ASSERT_EQ(get_digest(get_prefill_call()), 500);
    get_prefill_call().send_response(400);
    ASSERT_EQ(get_digest(get_prefill_call()), 2000);
    get_prefill_call().send_report(kArrived);
    get_decode_call().send_report(kArrived);
    EXPECT_EQ(describe_assignment(), "handoff");
    exchanges_.clear();
    world_.run_for(10ms);
  }
  EXPECT_EQ(pods_[0].outlier_error_count + pods_[1].outlier_error_count, 0);
}

TEST_F(InstanceLimits, FullQueueOfAnApiServerIsARefusal) {
  const std::string error = "Please try again later or on a different instance.";
  start_request();
  get_prefill_call().send_response(503, error);
  EXPECT_EQ(prefill_calls_.size(), 2);
  for (int index = 0; index < 3; ++index) get_decode_call().send_response(503, error);
  EXPECT_EQ(get_status(), 429);
  for (auto* instances : {&pods_, &decoders_}) {
    for (ScriptedInstance& instance : *instances) EXPECT_EQ(instance.outlier_error_count, 0);
  }
}

/// Two decode instances have three adapters, and run one at a time.
class AdapterSlots : public ScriptedFleet {
 protected:
  AdapterSlots() {
    start_fleet(0, 2);
    for (ScriptedInstance& instance : decoders_) {
      instance.hello.mutable_limits()->set_max_active_adapters(1);
      reconnect_instance(instance);
      instance.publish_adapters({"a", "b", "c"});
    }
  }
  static void run_adapter(ScriptedInstance& instance, const std::string& name) {
    instance.load.clear_active_adapters();
    if (!name.empty()) instance.load.add_active_adapters(name);
    instance.send_message();
  }
  /// Returns the instances that 6 requests for `model` have gone to.
  std::set<ScriptedInstance*> send_requests(const std::string& model) {
    std::set<ScriptedInstance*> instances;
    for (int index = 0; index < 6; ++index) {
      start_request({.extra_fields = fmt::format(R"("model":"{}",)", model)});
      if (get_status() == 0) instances.insert(&get_decode_call().instance);
    }
    return instances;
  }
};

TEST_F(AdapterSlots, RequestGoesToTheInstanceThatRunsItsAdapterOrIsRefusedAtOnce) {
  run_adapter(decoders_[0], "a");
  run_adapter(decoders_[1], "b");
  EXPECT_THAT(send_requests("a"), testing::ElementsAre(&decoders_[0]));
  EXPECT_THAT(send_requests("b"), testing::ElementsAre(&decoders_[1]));
  EXPECT_EQ(send_requests("base").size(), 2);
  EXPECT_TRUE(send_requests("c").empty());
  EXPECT_EQ(get_status(), 429);
  EXPECT_THAT(exchanges_.back()->get_response().body, HasSubstr("LoRA"));
}

TEST_F(AdapterSlots, BusyAdapterLeavesASlotToARefusedOne) {
  for (ScriptedInstance& instance : decoders_) run_adapter(instance, "a");
  EXPECT_EQ(send_requests("a").size(), 2);
  EXPECT_TRUE(send_requests("b").empty());
  const std::set<ScriptedInstance*> remaining = send_requests("a");
  ASSERT_EQ(remaining.size(), 1);
  ScriptedInstance& freed = decoders_[remaining.contains(&decoders_[0]) ? 1 : 0];
  run_adapter(freed, "");
  EXPECT_EQ(send_requests("a"), remaining);
  EXPECT_THAT(send_requests("b"), testing::ElementsAre(&freed));
  exchanges_.clear();
  world_.run_for(61s);
  EXPECT_EQ(send_requests("a").size(), 2);
}

using KnownIssueOfAdapterSlots = AdapterSlots;

// An instance's slot becomes free once its adapter gets no further request.
TEST_F(KnownIssueOfAdapterSlots, BusyAdaptersKeepEverySlotFromAFurtherOne) {
  run_adapter(decoders_[0], "a");
  run_adapter(decoders_[1], "b");
  bool is_served = false;
  for (int round = 0; round < 20 && !is_served; ++round) {
    is_served = !send_requests("c").empty();
    if (send_requests("a").empty()) run_adapter(decoders_[0], "");
    if (send_requests("b").empty()) run_adapter(decoders_[1], "");
    exchanges_.clear();
    world_.run_for(5s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served), "is_served");
}

}  // namespace
}  // namespace kvhandoff::gateway
