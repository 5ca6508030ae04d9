#include "tools/cluster/status_report.h"

#include <algorithm>
#include <boost/json.hpp>

#include "unit/test_support.h"

namespace kvhandoff::cluster {
namespace {

using testing::HasSubstr;

/// A fleet in which pod/5 is down and declared dead, and tracker/0 does not answer.
StatusReport create_report(std::uint32_t pods_per_host) {
  const Settings settings{
      .pods = 64, .ranks_per_pod = 8, .pods_per_host = pods_per_host, .decode_workers = 200};
  StatusReport report{.cluster = {.settings = settings}};
  for (const Target& target : list_nodes(settings)) {
    report.cluster.nodes.push_back(
        {.target = target, .domain = get_pod_domain(settings, target.index), .pid = 100});
    report.statuses.emplace_back(NodeStatus{.is_ready = true, .gauges = {{"open_requests", 1}}});
    if (target.kind == Target::Kind::kSupervisor) report.statuses.back().reset();
  }
  std::vector<PodSummary> pods;
  pods.reserve(settings.pods);
  for (std::uint32_t index = 0; index < settings.pods; ++index) {
    pods.push_back({.domain = get_pod_domain(settings, index), .verdict = "healthy"});
  }
  pods[5].verdict = "dead";
  pods[5].evidence = "rank 0 is silent";
  report.statuses[0].reset();
  report.statuses[1] = NodeStatus{.is_ready = true, .pods = pods};
  const NodeRange range = get_node_range(settings, Target::parse("pod/5"));
  for (auto index = range.begin; index < range.end; ++index) {
    report.cluster.nodes[index].pid.reset();
    report.statuses[index].reset();
  }
  return report;
}

TEST(StatusReportTest, FleetFitsOneScreenAndExplainsExclusions) {
  for (const std::uint32_t pods_per_host : {1U, 2U, 4U, 64U}) {
    const std::string text = format_status(create_report(pods_per_host));
    EXPECT_LE(std::count(text.begin(), text.end(), '\n'), 30) << text;
    EXPECT_THAT(text, HasSubstr("pod/63 ok 8"));
    EXPECT_THAT(text, HasSubstr("pod/5 is dead: rank 0 is silent"));
    EXPECT_THAT(text, HasSubstr("tracker/0 is unresponsive\n  pod/5 is down\n"));
  }
}

TEST(StatusReportTest, ShowsThePodsThatAGatewayRegardsAsDegraded) {
  StatusReport report = create_report(4);
  const NodeStatus gateway = NodeStatus::from_json(NodeStatus{
      .node = "gateway/0",
      .pods = {{.domain = {"host/1", "pod/7"}, .verdict = "unknown"}},
      .degraded_pods = {"pod/7"}}.to_json());
  report.statuses.back() = gateway;
  const auto has_line =
      HasSubstr("pod/7 is slower than its peers, and gets less work from gateway/0");
  EXPECT_THAT(format_status(report), has_line);
  EXPECT_THAT(format_status(gateway), has_line);
  EXPECT_EQ(boost::json::value(to_json(report)).at_pointer("/pods/7/degraded"), true);
}

TEST(StatusReportTest, JsonGroupsPodsByHost) {
  const boost::json::value document = to_json(create_report(4));
  EXPECT_EQ(document.at_pointer("/hosts/1/pods/1"), "pod/5");
  EXPECT_EQ(document.at_pointer("/pods/5/verdict"), "dead");
  EXPECT_EQ(document.at_pointer("/processes/0/state"), "unresponsive");
}

}  // namespace
}  // namespace kvhandoff::cluster
