#include "tools/bench/scenario.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "os/files.h"
#include "tools/bench/files.h"
#include "unit/test_support.h"

namespace kvhandoff::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Scenario parse_scenario(std::string_view text, ScenarioInputs inputs = {}) {
  return build_scenario(parse_json(text), std::move(inputs));
}

std::vector<std::string> describe_faults(const Scenario& scenario) {
  std::vector<std::string> descriptions;
  for (const auto& [at_ms, fault] : scenario.faults) {
    descriptions.push_back(
        fmt::format("{} {} {}", at_ms, to_string(fault.action), fault.target.to_string()));
  }
  return descriptions;
}

TEST(ScenarioTest, DefaultTrafficCoversTheFaultsAndFollowsTheMachine) {
  const std::string text = R"({"pods": 8, "decode_workers": 16, "kv_bytes_per_token": 4096,
      "faults": [{"at_ms": 20000, "action": "pause", "target": "pod/3", "duration_ms": 4000}]})";
  const Scenario scenario = parse_scenario(text, {.cpu_count = 2});
  EXPECT_EQ(scenario.settings.port, 0);
  EXPECT_GT(scenario.trace.back().timestamp_ms, 27'000);
  EXPECT_GT(parse_scenario(text, {.cpu_count = 8}).trace.size(), 3 * scenario.trace.size());
}

TEST(ScenarioTest, AClusterWithoutPodsGetsTrafficAndFaultsOnItsOtherRoles) {
  const Scenario scenario =
      parse_scenario(R"({"pods": 0, "traffic": {"duration_ms": 100000}, "random_faults": {}})");
  EXPECT_FALSE(scenario.faults.empty());
  EXPECT_THAT(describe_faults(scenario), testing::Each(testing::Not(HasSubstr("pod/"))));
}

TEST(ScenarioTest, RepeatsCycleThroughTargetsInTimeOrder) {
  EXPECT_THAT(describe_faults(parse_scenario(R"({"faults": [
      {"at_ms": 100, "action": "kill", "target": "pod/*/rank/1", "repeat_count": 3, "repeat_interval_ms": 50},
      {"at_ms": 120, "action": "pause", "target": ["decode/0", "tracker/2"]}]})")),
              ElementsAre("100 kill pod/0/rank/1", "120 pause decode/0", "120 pause tracker/2",
                          "150 kill pod/1/rank/1", "200 kill pod/0/rank/1"));
}

TEST(ScenarioTest, SilentKillPausesTheRestOfThePodFirst) {
  EXPECT_THAT(describe_faults(parse_scenario(R"({"ranks_per_pod": 3, "faults": [
      {"at_ms": 5, "action": "silent_kill", "target": "pod/1", "duration_ms": 10}]})")),
              ElementsAre("5 pause pod/1/supervisor", "5 pause pod/1/rank/1",
                          "5 pause pod/1/rank/2", "5 kill pod/1/rank/0", "15 restart pod/1"));
}

TEST(ScenarioTest, RandomFaultsAreSeededFilteredAndDoNotOverlap) {
  const std::string text = R"({"traffic": {"duration_ms": 200000},
      "random_faults": {"seed": 7, "actions": ["pause"], "roles": ["decode"]}})";
  const Scenario scenario = parse_scenario(text);
  ASSERT_GT(scenario.faults.size(), 20);
  EXPECT_EQ(describe_faults(parse_scenario(text)), describe_faults(scenario));
  EXPECT_THAT(describe_faults(scenario), testing::Each(HasSubstr("pause decode/")));
  double end_ms = 0;
  for (const auto& [at_ms, fault] : scenario.faults) {
    EXPECT_GT(at_ms, end_ms);
    end_ms = at_ms + static_cast<double>(fault.duration.value().count());
  }
  EXPECT_LE(end_ms, 196'000);
}

TEST(ScenarioTest, AFaultEndsWithItsDurationOrALaterRestartOrHeal) {
  const Scenario scenario = parse_scenario(R"({"faults": [
      {"at_ms": 1, "action": "kill", "target": "pod/0/rank/0"},
      {"at_ms": 2, "action": "freeze_data", "target": "pod/0"},
      {"at_ms": 3, "action": "pause", "target": "decode/0", "duration_ms": 4},
      {"at_ms": 4, "action": "kill", "target": "pod/1"},
      {"at_ms": 10, "action": "restart", "target": "pod/0/rank/1"},
      {"at_ms": 20, "action": "heal", "target": "all"}]})");
  std::vector<AppliedFault> faults;
  for (const auto& [at_ms, fault] : scenario.faults) faults.push_back({fault, at_ms, at_ms});
  std::vector<std::optional<double>> end_times_ms;
  end_times_ms.reserve(faults.size());
  for (std::size_t index = 0; index < faults.size(); ++index) {
    end_times_ms.push_back(find_fault_end_ms(faults, index, scenario.settings));
  }
  EXPECT_THAT(end_times_ms, ElementsAre(10, 20, 7, std::nullopt, 10, 20));
}

TEST(ScenarioTest, AFaultOfAHostEndsWithTheRestartOfItsLastPod) {
  const Scenario scenario = parse_scenario(R"({"pods": 4, "pods_per_host": 2, "faults": [
      {"at_ms": 1, "action": "kill", "target": "host/0"},
      {"at_ms": 2, "action": "restart", "target": "pod/1"},
      {"at_ms": 3, "action": "restart", "target": "pod/2"},
      {"at_ms": 4, "action": "restart", "target": "pod/0"}]})");
  std::vector<AppliedFault> faults;
  for (const auto& [at_ms, fault] : scenario.faults) faults.push_back({fault, at_ms, at_ms});
  EXPECT_EQ(find_fault_end_ms(faults, 0, scenario.settings), 4);
}

TEST(ScenarioTest, ClientsAvoidADrainingGatewayUntilItsSuccessorHasStarted) {
  const Scenario scenario = parse_scenario(R"({"shutdown_delay_ms": 4000,
      "faults": [{"at_ms": 100, "action": "graceful_restart", "target": "gateway/0"}]})");
  EXPECT_GT(list_gateway_outages(scenario.faults, scenario.settings).at(0).end_ms, 4100);
}

TEST(ScenarioTest, ErrorsNameTheKey) {
  const std::vector<std::pair<std::string_view, std::string>> cases{
      {"{\n\"pods\": 2,\n}", "line 3"},
      {R"({"pods": NaN})", R"(syntax error at "NaN}")"},
      {"[]", "must be a JSON object"},
      {R"({"podz": 2})", "podz"},
      {R"({"pods": -1})", "pods"},
      {R"({"traffic": {"rate": 2}})", "traffic.rate is not a known key"},
      {R"({"traffic": {"\u001b[2J": 2}})", R"(traffic.\x1b[2J is not a known key)"},
      {R"({"random_faults": {"roles": ["\u001b[2J"]}})", R"(roles has "\x1b[2J")"},
      {R"({"traffic": {"phases": [{}]}})", "traffic.phases[0].duration_ms is missing"},
      {R"({"traffic": {"bursts": {"factor": 0}}})", "traffic.bursts.factor must be"},
      {R"({"traffic": {"mean_input_length": 9, "max_input_length": 8}})", "mean_input_length is 9"},
      {R"({"traffic": {"mean_output_length": 32769}})", "to 32768, got 32769"},
      {R"({"traffic": {"max_output_length": 32769}})", "to 32768, got 32769"},
      {R"({"traffic": {"warmup_ms": 99000}})", "traffic.warmup_ms"},
      {R"({"traffic": {"requests_per_second": 0}})", "traffic has no requests"},
      {R"({"faults": {}})", "faults must be an array"},
      {R"({"faults": [{"action": "kill", "target": "pod/0"}]})", "faults[0].at_ms is missing"},
      {R"({"faults": [{"at_ms": 1, "action": "kill", "target": "pod/9"}]})", "pod/9"},
      {R"({"faults": [{"at_ms": 1, "action": "kil", "target": "pod/0"}]})", "faults[0]: unknown"},
      {R"({"faults": [{"at_ms": 1, "action": "kill", "target": "pod/0", "for": 1}]})", "\"for\""},
      {R"({"faults": [{"at_ms": 1, "action": "silent_kill", "target": "decode/0"}]})", "a pod"},
      {R"({"random_faults": {"roles": ["disk"]}})", "random_faults.roles has \"disk\""},
  };
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { parse_scenario(entry.first); }, throws_invalid_argument(entry.second));
  }
}

TEST(ScenarioTest, EveryShippedScenarioIsValid) {
  int file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(KVHANDOFF_SCENARIO_DIRECTORY)) {
    EXPECT_FALSE(parse_scenario(os::read_file(entry.path())).trace.empty()) << entry.path();
    ++file_count;
  }
  EXPECT_GT(file_count, 0);
}

}  // namespace
}  // namespace kvhandoff::bench
