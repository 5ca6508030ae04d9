#include <algorithm>
#include <map>

#include "tools/bench/figures.h"

namespace kvhandoff::bench {
namespace {

namespace json = boost::json;
using check::NodeSample;

struct NodeUsage {
  void add_sample(const NodeSample& sample) {
    if (last == nullptr) {
      first = &sample;
    } else {
      // A restarted node's counter begins at 0 again.
      cpu_seconds += sample.cpu_seconds - (sample.pid == last->pid ? last->cpu_seconds : 0);
    }
    last = &sample;
    max_rss_bytes = std::max(max_rss_bytes, sample.rss_bytes);
    max_descriptor_count = std::max(max_descriptor_count, sample.descriptor_count);
  }

  const NodeSample* first = nullptr;
  const NodeSample* last = nullptr;
  double cpu_seconds = 0;
  std::uint64_t max_rss_bytes = 0;
  std::uint64_t max_descriptor_count = 0;
};

using RoleUsage = std::map<std::string_view, NodeUsage>;

double sum_cpu_seconds(const RoleUsage& nodes) {
  double cpu_seconds = 0;
  for (const auto& [node, usage] : nodes) cpu_seconds += usage.cpu_seconds;
  return cpu_seconds;
}

json::object describe_role(const RoleUsage& nodes, const check::Record& record) {
  NodeSample start;
  NodeSample end;
  NodeUsage largest;
  for (const auto& [node, usage] : nodes) {
    start.rss_bytes += usage.first->rss_bytes;
    start.descriptor_count += usage.first->descriptor_count;
    end.rss_bytes += usage.last->rss_bytes;
    end.descriptor_count += usage.last->descriptor_count;
    largest.max_rss_bytes = std::max(largest.max_rss_bytes, usage.max_rss_bytes);
    largest.max_descriptor_count =
        std::max(largest.max_descriptor_count, usage.max_descriptor_count);
  }
  const double cpu_seconds = sum_cpu_seconds(nodes);
  return {{"process_count", nodes.size()},
          {"cpu_seconds", cpu_seconds},
          {"mean_cores", cpu_seconds * 1000 / record.run.end_ms},
          {"cpu_ms_per_request", cpu_seconds * 1000 / static_cast<double>(record.requests.size())},
          {"start_rss_bytes", start.rss_bytes},
          {"end_rss_bytes", end.rss_bytes},
          {"max_process_rss_bytes", largest.max_rss_bytes},
          {"start_descriptor_count", start.descriptor_count},
          {"end_descriptor_count", end.descriptor_count},
          {"max_process_descriptor_count", largest.max_descriptor_count}};
}

}  // namespace

json::object compute_resource_figures(const check::Record& record) {
  std::map<std::string, RoleUsage> roles;
  for (const NodeSample& sample : record.samples) {
    roles[get_target_type(sample.node)][sample.node].add_sample(sample);
  }
  double cpu_seconds = 0;
  json::object descriptions;
  for (const auto& [role, nodes] : roles) {
    cpu_seconds += sum_cpu_seconds(nodes);
    descriptions[role] = describe_role(nodes, record);
  }
  return {{"cpu_seconds", cpu_seconds}, {"roles", descriptions}};
}

}  // namespace kvhandoff::bench
