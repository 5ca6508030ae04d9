// One fleet with several models.
#include <gtest/gtest-spi.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

using testing::HasSubstr;

/// The instances with an even index serve "a", and the others "b" and its alias "large".
class SeveralModels : public ScriptedFleet {
 protected:
  SeveralModels() {
    for (std::size_t index = 0; index < 4; ++index) {
      const bool is_first = index % 2 == 0;
      const std::vector<std::string> names =
          is_first ? std::vector<std::string>{"a"} : std::vector<std::string>{"b", "large"};
      set_names(
          pods_.emplace_back(
              world_, FailureDomain{fmt::format("host/{}", index), fmt::format("pod/{}", index)},
              tracker_address_, prefill_calls_, names[0]),
          names);
      set_names(decoders_.emplace_back(world_, FailureDomain{"", fmt::format("decode/{}", index)},
                                       tracker_address_, decode_calls_, names[0]),
                names);
    }
  }
  static void set_names(ScriptedInstance& instance, const std::vector<std::string>& names) {
    instance.hello.mutable_model_names()->Assign(names.begin(), names.end());
    boost::json::array models;
    for (const std::string& name : names) models.push_back(boost::json::object{{"id", name}});
    instance.model_list = boost::json::serialize(boost::json::object{{"data", models}});
  }
  http::Exchange& request_model(const std::string& model) {
    return start_request({.extra_fields = fmt::format(R"("model":"{}",)", model)});
  }
  static std::string get_model(const EngineCall& call) {
    return call.instance.hello.model_names(0);
  }
  void expect_handoffs(const std::string& name, const std::string& expected_model) {
    for (int index = 0; index < 6; ++index) {
      const std::size_t call_count = prefill_calls_.size();
      request_model(name);
      ASSERT_EQ(prefill_calls_.size(), call_count + 1);
      EXPECT_EQ(get_model(get_prefill_call()), expected_model);
      EXPECT_EQ(get_model(get_decode_call()), expected_model);
    }
    exchanges_.clear();
    world_.run_for(1s);
  }
};

TEST_F(SeveralModels, NamesAliasesAndAdaptersSelectTheInstances) {
  start_fleet(0, 0);
  EXPECT_EQ(gateway_->get_prefill_instance_count(), 4);
  EXPECT_EQ(gateway_->get_decode_instance_count(), 4);
  pods_[1].publish_adapters({"tenant"});
  decoders_[3].publish_adapters({"tenant"});
  expect_handoffs("a", "a");
  expect_handoffs("b", "b");
  expect_handoffs("large", "b");
  expect_handoffs("tenant", "b");
  send_request({"POST", "/tokenize", {}, R"({"model":"large"})"});
  EXPECT_EQ(get_model(get_decode_call()), "b");
}

TEST_F(SeveralModels, ModelsWithOneFingerprintStayApart) {
  for (auto* instances : {&pods_, &decoders_}) {
    for (ScriptedInstance& instance : *instances) instance.hello.set_fingerprint("same");
  }
  start_fleet(0, 0);
  expect_handoffs("a", "a");
  expect_handoffs("b", "b");
}

TEST_F(SeveralModels, ModelListHasEveryName) {
  set_names(decoders_[2], {"a", "small"});
  start_fleet(0, 0);
  const boost::json::value list =
      boost::json::parse(send_request({"GET", "/v1/models"}).get_response().body);
  std::vector<std::string> names;
  for (const auto& model : list.at("data").as_array())
    names.emplace_back(model.at("id").as_string());
  EXPECT_THAT(names, testing::UnorderedElementsAre("a", "small", "b", "large"));
  for (int index = 0; index < 4; ++index) {
    request_model("small");
    EXPECT_EQ(&get_decode_call().instance, &decoders_[2]);
  }
  EXPECT_TRUE(prefill_calls_.empty());
}

TEST_F(SeveralModels, NameInAPathMayHaveAnEscapedSlash) {
  start_fleet(0, 0);
  decoders_[3].publish_adapters({"org/tenant"});
  EXPECT_EQ(send_request({"GET", "/v1/models/org%2Ftenant"}).get_response().body,
            "/v1/models/org/tenant on decode/3");
}

TEST_F(SeveralModels, UnknownModelGetsTheAnswerOfAnInstance) {
  start_fleet(0, 0);
  const http::Exchange& exchange = request_model("c");
  for (int index = 0; index < 2; ++index) get_decode_call().send_response(404, "no such model");
  world_.run_for(200ms);
  EXPECT_TRUE(exchange.is_complete());
  EXPECT_EQ(get_status(), 404);
}

TEST_F(SeveralModels, RequestWithoutAModelIsRejectedUnlessAllModelsShareAName) {
  start_fleet(0, 0);
  EXPECT_THAT(start_request().get_response().body, HasSubstr("missing_model"));
  EXPECT_EQ(get_status(), 400);
  set_names(decoders_[1], {"b", "a"});
  reconnect_instance(decoders_[1]);
  start_request();
  EXPECT_EQ(decode_calls_.size(), 1);
}

TEST_F(SeveralModels, SharedAliasFollowsTheNumberOfDecodeInstances) {
  for (ScriptedInstance& instance : decoders_) set_names(instance, {"b", "chat"});
  set_names(decoders_[0], {"a", "chat"});
  start_fleet(0, 0);
  for (int index = 0; index < 8; ++index) request_model("chat");
  EXPECT_EQ(decode_calls_.size(), 8);
  EXPECT_EQ(std::ranges::count(decode_calls_, "a", get_model), 2);
}

TEST_F(SeveralModels, RequestNeverMovesToAnotherModel) {
  start_fleet(0, 0);
  request_model("b");
  decoders_[1].stop_agent();
  decoders_[3].stop_agent();
  world_.run_for(15s);
  EXPECT_EQ(get_status(), 503);
  EXPECT_EQ(std::ranges::count(decode_calls_, "a", get_model), 0);
  request_model("b");
  EXPECT_EQ(get_status(), 503);
  expect_handoffs("a", "a");
}

TEST_F(SeveralModels, OverloadOfOneModelRefusesNoRequestOfAnother) {
  start_fleet(0, 0);
  for (const std::size_t index : {1, 3}) {
    publish_wait(pods_[index], 60s);
    publish_wait(decoders_[index], 60s);
  }
  request_model("b");
  EXPECT_EQ(get_status(), 429);
  expect_handoffs("a", "a");
}

TEST_F(SeveralModels, EachModelHasItsOwnTypicalSpeed) {
  for (const std::size_t index : {1, 3}) pods_[index].load.set_unit_seconds(0.004);
  start_fleet(0, 0);
  for (const auto& [model, unit_seconds] : {std::pair("a", 0.001), std::pair("b", 0.004)}) {
    request_model(model);
    EXPECT_DOUBLE_EQ(get_decode_call().dispatch.unit_seconds(), unit_seconds);
  }
}

TEST_F(SeveralModels, AddressCanReturnWithAnotherModel) {
  start_fleet(0, 0);
  for (ScriptedInstance* instance : {&pods_[0], &decoders_[0]}) {
    set_names(*instance, {"c"});
    reconnect_instance(*instance);
  }
  expect_handoffs("c", "c");
  expect_handoffs("a", "a");
  EXPECT_EQ(gateway_->get_prefill_instance_count(), 4);
  EXPECT_EQ(gateway_->get_decode_instance_count(), 4);
}

TEST_F(SeveralModels, AgentWithoutNamesJoinsTheModelOfItsFingerprint) {
  for (ScriptedInstance& pod : pods_) pod.hello.clear_model_names();
  start_fleet(0, 0);
  for (const char* model : {"a", "b"}) {
    request_model(model);
    EXPECT_EQ(get_prefill_call().instance.hello.fingerprint(), model);
  }
}

/// Every instance of "b" leaves, and the gateway forgets them.
class AbsentModel : public SeveralModels {
 protected:
  void remove_instances(bool has_drain) {
    start_fleet(0, 0);
    world_.run_for(15s);
    for (const std::size_t index : {1, 3}) {
      decoders_[index].load.set_is_draining(has_drain);
      decoders_[index].send_message();
      decoders_[index].watcher.reset();
      pods_[index].source.reset();
      decoders_[index].stop_agent();
      pods_[index].stop_agent();
    }
    world_.run_for(15min);
  }
  [[nodiscard]] bool has_gauges(const std::string& model) const {
    return std::ranges::any_of(gateway_->get_gauges(), [&](const serving::Gauge& gauge) {
      return !gauge.labels.empty() && gauge.labels.begin()->second == model;
    });
  }
};

TEST_F(AbsentModel, IsDownAfterACrash) {
  remove_instances(/*has_drain=*/false);
  EXPECT_THAT(request_model("b").get_response().body, HasSubstr("no_decode_worker"));
  EXPECT_EQ(get_status(), 503);
  EXPECT_TRUE(has_gauges("b"));
}

TEST_F(AbsentModel, IsRemovedAfterADrain) {
  remove_instances(/*has_drain=*/true);
  EXPECT_FALSE(has_gauges("b"));
  EXPECT_TRUE(has_gauges("a"));
  request_model("b");
  EXPECT_EQ(get_model(get_decode_call()), "a");
}

TEST_F(AbsentModel, HasGaugesAfterADrainWhileClientsRequestIt) {
  remove_instances(/*has_drain=*/true);
  for (int index = 0; index < 3; ++index) {
    request_model("b");
    world_.run_for(30s);
    EXPECT_TRUE(has_gauges("b"));
  }
  // KvhandoffNoDecodeWorker fires after a minute, which one request must not reach.
  world_.run_for(25s);
  EXPECT_FALSE(has_gauges("b"));
}

TEST_F(AbsentModel, ConfiguredModelHasGaugesAfterADrainAndOneRequest) {
  options_.model_names = {"a", "b"};
  remove_instances(/*has_drain=*/true);
  EXPECT_FALSE(has_gauges("b"));
  request_model("b");
  EXPECT_EQ(get_status(), 503);
  world_.run_for(5min);
  EXPECT_TRUE(has_gauges("b"));
  world_.run_for(6min);
  EXPECT_FALSE(has_gauges("b"));
}

using KnownIssueOfSeveralModels = SeveralModels;

TEST_F(KnownIssueOfSeveralModels, ModelThatIsDownWhenTheGatewayStartsIsUnknown) {
  for (const std::size_t index : {1, 3}) {
    decoders_[index].stop_agent();
    pods_[index].stop_agent();
  }
  start_fleet(0, 0);
  request_model("b");
  // The instances of "a" would answer 404.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(decode_calls_.size(), 0), "decode_calls_");
}

TEST_F(KnownIssueOfSeveralModels, AdapterThatOnlyAResolverKnowsGetsThe404OfAnotherModel) {
  start_fleet(0, 0);
  request_model("unlisted-adapter");
  // Only the instances of the other model could resolve the name.
  const std::string first_model = get_model(get_decode_call());
  for (int index = 0; index < 2; ++index) {
    if (get_model(get_decode_call()) == first_model) get_decode_call().send_response(404);
  }
  world_.run_for(200ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(get_status(), 404), "get_status");
}

}  // namespace
}  // namespace kvhandoff::gateway
