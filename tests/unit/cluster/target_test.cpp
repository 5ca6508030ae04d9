#include "tools/cluster/target.h"

#include <boost/json.hpp>

#include "tools/cluster/fault.h"
#include "unit/test_support.h"

namespace kvhandoff::cluster {
namespace {

using testing::ElementsAre;

Settings get_settings() {
  return {.pods = 5, .ranks_per_pod = 2, .pods_per_host = 2, .decode_workers = 3};
}

std::vector<std::string> list_node_names(std::string_view target) {
  const std::vector<Target> nodes = list_nodes(get_settings());
  const NodeRange range = get_node_range(get_settings(), Target::parse(target));
  std::vector<std::string> names;
  for (auto index = range.begin; index < range.end; ++index) {
    names.push_back(nodes.at(index).to_string());
  }
  return names;
}

Fault parse_fault(std::string_view json) {
  const Fault fault = Fault::from_json(boost::json::parse(json).as_object());
  fault.validate(get_settings());
  return fault;
}

TEST(TargetTest, EveryNodeNameSelectsThatNode) {
  const std::vector<std::string> names = list_node_names("all");
  EXPECT_EQ(names.size(), 3 + 5 * 3 + 3 + 1);
  for (const std::string& name : names) EXPECT_THAT(list_node_names(name), ElementsAre(name));
}

TEST(TargetTest, HostCoversItsPodsAndTheLastMayBeSmaller) {
  EXPECT_THAT(get_pod_indices(get_settings(), Target::parse("host/1")), ElementsAre(2, 3));
  EXPECT_THAT(list_node_names("host/2"),
              ElementsAre("pod/4/supervisor", "pod/4/rank/0", "pod/4/rank/1"));
  EXPECT_EQ(get_pod_domain(get_settings(), 3), (FailureDomain{"host/1", "pod/3"}));
}

TEST(TargetTest, RejectsMalformedAndMissingTargets) {
  for (const char* text : {"", "pod", "pod/", "pod/-1", "pod/01", "pod/1/", "pod/1/rank", "rank/1",
                           "pod/99999999999", "decode/1/rank/0", "pod/1x"}) {
    EXPECT_THAT([&] { Target::parse(text); }, throws_invalid_argument("invalid target")) << text;
  }
  for (const char* text :
       {"pod/5", "host/3", "pod/0/rank/2", "decode/3", "gateway/1", "tracker/3"}) {
    EXPECT_THAT([&] { list_node_names(text); }, throws_invalid_argument("does not exist")) << text;
  }
}

TEST(FaultTest, SurvivesJson) {
  const Fault fault =
      parse_fault(R"({"action":"partition","target":"host/1","peer":"decode/2","duration_ms":40})");
  EXPECT_EQ(fault.duration, std::chrono::milliseconds(40));
  EXPECT_EQ(Fault::from_json(fault.to_json()), fault);
}

TEST(FaultTest, ErrorsNameTheField) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {R"({"action":"explode","target":"pod/0"})", "unknown action"},
      {R"({"action":"kill"})", "requires target"},
      {R"({"action":"kill","target":"pod/0","at":1})", "unknown fault key \"at\""},
      {R"({"action":"pause","target":"pod/0","duration_ms":-1})", "duration_ms must be"},
      {R"({"action":"restart","target":"pod/0","duration_ms":1})", "takes no duration_ms"},
      {R"({"action":"pause","target":"pod/0","peer":"pod/1"})", "takes no peer"},
      {R"({"action":"partition","target":"host/0","peer":"pod/1"})", "peer outside"},
      {R"({"action":"throttle_data","target":"pod/0"})", "requires bytes_per_second"},
      {R"({"action":"corrupt_data","target":"gateway/0"})", "does not apply to gateway/0"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_fault(test_case.first); }, throws_invalid_argument(test_case.second));
  }
}

}  // namespace
}  // namespace kvhandoff::cluster
