#include "tools/cluster/status_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>
#include <map>

#include "os/limits.h"

namespace kvhandoff::cluster {
namespace {

namespace json = boost::json;
using Kind = Target::Kind;
using Gauges = std::map<std::string, double>;

constexpr Duration kQueryTimeout = std::chrono::seconds(1);
constexpr std::uint32_t kPodsPerLine = 4;
constexpr std::size_t kMaxListedCount = 8;
constexpr const char* kOpenRequestsGauge = "open_requests";
constexpr const char* kPoolUsedGauge = "pool_blocks_used";

std::string_view get_process_state(const StatusReport& report, std::size_t node_index) {
  const NodeInfo& node = report.cluster.nodes[node_index];
  const std::optional<NodeStatus>& status = report.statuses[node_index];
  if (!node.pid) return "down";
  if (node.target.kind == Kind::kSupervisor) return "ready";
  if (!status) return "unresponsive";
  return status->is_ready ? "ready" : "not ready";
}

/// The tracker or gateway with the most verdicts. A partitioned or restarted one has fewer.
const NodeStatus* find_best_observer(const StatusReport& report) {
  const NodeStatus* best = nullptr;
  std::ptrdiff_t best_count = -1;
  for (const std::optional<NodeStatus>& status : report.statuses) {
    if (!status || status->pods.empty()) continue;
    const auto count = std::count_if(status->pods.begin(), status->pods.end(), [](const auto& pod) {
      return pod.verdict != to_string(Verdict::kUnknown);
    });
    if (count > best_count) {
      best = &*status;
      best_count = count;
    }
  }
  return best;
}

/// One entry for each pod of the topology, in order.
std::vector<PodSummary> list_pods(const StatusReport& report) {
  std::map<std::string, PodSummary> observed_pods;
  if (const NodeStatus* observer = find_best_observer(report)) {
    for (const PodSummary& pod : observer->pods) observed_pods[pod.domain.pod] = pod;
  }
  std::vector<PodSummary> pods;
  for (const NodeInfo& node : report.cluster.nodes) {
    if (node.target.kind != Kind::kSupervisor) continue;
    const PodSummary unlisted{.domain = node.domain,
                              .verdict = std::string(to_string(Verdict::kUnknown)),
                              .evidence = "no tracker that answered lists it"};
    pods.push_back(observed_pods.try_emplace(unlisted.domain.pod, unlisted).first->second);
  }
  return pods;
}

void add_gauges(Gauges& sums, const std::optional<NodeStatus>& status) {
  if (!status) return;
  for (const auto& [name, value] : status->gauges) sums[name] += value;
}

std::int64_t count_pod_requests(const StatusReport& report, std::uint32_t pod_index) {
  const NodeRange range = get_node_range(report.cluster.settings, {Kind::kPod, pod_index});
  Gauges sums;
  for (auto index = range.begin; index < range.end; ++index)
    add_gauges(sums, report.statuses[index]);
  return static_cast<std::int64_t>(sums[kOpenRequestsGauge]);
}

std::string format_role(const StatusReport& report, Kind kind, std::string_view title) {
  std::size_t node_count = 0;
  std::size_t ready_count = 0;
  Gauges sums;
  for (std::size_t index = 0; index < report.statuses.size(); ++index) {
    if (report.cluster.nodes[index].target.kind != kind) continue;
    ++node_count;
    if (get_process_state(report, index) == "ready") ++ready_count;
    add_gauges(sums, report.statuses[index]);
  }
  std::string line =
      fmt::format("{:<15}{:>9} ready", title, fmt::format("{}/{}", ready_count, node_count));
  if (sums.contains(kOpenRequestsGauge)) {
    line += fmt::format("{:>8.0f} open requests", sums[kOpenRequestsGauge]);
  }
  if (sums.contains(kPoolUsedGauge)) {
    line +=
        fmt::format("{:>8.0f} of {:.0f} blocks in use", sums[kPoolUsedGauge], sums["pool_blocks"]);
  }
  return line + '\n';
}

/// Hosts that are small enough share a line, and larger ones take several.
std::string format_pod_grid(const StatusReport& report, const std::vector<PodSummary>& pods) {
  const std::uint32_t pods_per_host = report.cluster.settings.pods_per_host;
  const std::uint32_t hosts_per_line = std::max(kPodsPerLine / pods_per_host, 1U);
  std::string grid;
  for (std::uint32_t index = 0; index < pods.size(); ++index) {
    const PodSummary& pod = pods[index];
    const std::uint32_t index_in_host = index % pods_per_host;
    if (index_in_host % kPodsPerLine == 0) {
      if (index / pods_per_host % hosts_per_line == 0) grid += '\n';
      grid += fmt::format("{:<7} ", index_in_host == 0 ? pod.domain.host : "");
    }
    const std::string cell = pod.verdict == to_string(Verdict::kHealthy)
                                 ? fmt::format("ok {}", count_pod_requests(report, index))
                                 : pod.verdict;
    grid += fmt::format("{:<7}{:<12}", pod.domain.pod + ' ', cell);
  }
  return grid + '\n';
}

/// The processes that are not ready. A pod whose processes all agree is one entry.
std::vector<std::string> list_unready_processes(const StatusReport& report) {
  std::vector<std::string> lines;
  for (std::size_t index = 0; index < report.statuses.size(); ++index) {
    Target target = report.cluster.nodes[index].target;
    std::string_view state = get_process_state(report, index);
    if (target.kind == Kind::kSupervisor) {
      const std::size_t last_index = index + report.cluster.settings.ranks_per_pod;
      const std::string_view last_state = get_process_state(report, last_index);
      std::size_t rank_index = index + 1;
      while (rank_index < last_index && get_process_state(report, rank_index) == last_state) {
        ++rank_index;
      }
      if (rank_index == last_index) {
        target.kind = Kind::kPod;
        state = last_state;
        index = last_index;
      }
    }
    if (state != "ready") lines.push_back(fmt::format("{} is {}", target.to_string(), state));
  }
  return lines;
}

std::string format_section(std::string_view title, const std::vector<std::string>& lines) {
  if (lines.empty()) return {};
  const std::size_t listed_count = std::min(lines.size(), kMaxListedCount);
  std::string text =
      fmt::format("\n{}\n  {}\n", title, fmt::join(std::span(lines).first(listed_count), "\n  "));
  if (listed_count < lines.size()) {
    text += fmt::format("  and {} more; --json lists all\n", lines.size() - listed_count);
  }
  return text;
}

/// One line for each pod that is not healthy, with the evidence.
std::vector<std::string> describe_excluded_pods(const std::vector<PodSummary>& pods) {
  std::vector<std::string> lines;
  for (const PodSummary& pod : pods) {
    if (pod.verdict == to_string(Verdict::kHealthy)) continue;
    lines.push_back(fmt::format("{} is {}{}{}", pod.domain.pod, pod.verdict,
                                pod.evidence.empty() ? "" : ": ", pod.evidence));
  }
  return lines;
}

/// Maps each degraded pod to the gateways that regard it as degraded.
using GatewaysByPod = std::map<std::string, std::vector<std::string>>;

GatewaysByPod list_degraded_pods(std::span<const std::optional<NodeStatus>> statuses) {
  GatewaysByPod gateways;
  for (const std::optional<NodeStatus>& status : statuses) {
    if (!status) continue;
    for (const std::string& pod : status->degraded_pods) gateways[pod].push_back(status->node);
  }
  return gateways;
}

std::string format_degraded_pods(std::span<const std::optional<NodeStatus>> statuses) {
  std::vector<std::string> lines;
  for (const auto& [pod, gateways] : list_degraded_pods(statuses)) {
    lines.push_back(fmt::format("{} is slower than its peers, and gets less work from {}", pod,
                                fmt::join(gateways, ", ")));
  }
  return format_section("Degraded pods", lines);
}

/// Lists the instances of `role`. Those that are not available come first.
std::string format_instances(const NodeStatus& status, std::string_view role) {
  std::vector<serving::InstanceStatus> instances;
  std::ranges::copy_if(status.instances, std::back_inserter(instances),
                       [&](const auto& instance) { return instance.role == role; });
  if (instances.empty()) return {};
  const bool is_decode = role == "decode";
  std::ranges::stable_sort(instances, std::greater{}, [&](const auto& instance) {
    return std::pair(instance.state != "available",
                     is_decode ? instance.step_ms : instance.prefill_ms);
  });
  std::vector<std::string> lines;
  for (const serving::InstanceStatus& instance : instances) {
    std::string& line = lines.emplace_back(
        fmt::format("{} ({}{}{}) is {}: ", instance.name, instance.model,
                    instance.model.empty() ? "" : " at ", instance.api_address, instance.state));
    if (is_decode) {
      line += fmt::format("{} running, {} without a token, {}% of its cache used",
                          instance.running_count, instance.pending_count, instance.cache_percent);
      if (instance.step_ms > 0) line += fmt::format(", {} ms a step", instance.step_ms);
    } else {
      line += fmt::format("{} ms queued, {} ms for 1,000 tokens", instance.queue_ms,
                          instance.prefill_ms);
    }
  }
  return format_section(
      is_decode ? "Decode instances, slowest first" : "Prefill instances, slowest first", lines);
}

/// Empty unless the transport is RDMA.
std::string format_transports(std::span<const std::optional<NodeStatus>> statuses) {
  std::size_t rdma_count = 0;
  std::vector<std::string> lines;
  for (const std::optional<NodeStatus>& status : statuses) {
    if (!status) continue;
    for (const PeerTransport& peer : status->peers) {
      if (peer.transport == Transport::kRdma) {
        ++rdma_count;
      } else {
        lines.push_back(fmt::format("{} from {}: {}", status->node, peer.address.to_string(),
                                    peer.detail.empty() ? "no RDMA link is open" : peer.detail));
      }
    }
  }
  if (rdma_count == 0 && lines.empty()) return {};
  return fmt::format("\n{} of {} pairs of a decode worker and a rank use RDMA\n", rdma_count,
                     rdma_count + lines.size()) +
         format_section("Loads over TCP", lines);
}

}  // namespace

StatusReport collect_status(const std::filesystem::path& run_directory) {
  StatusReport report{.cluster = read_cluster_state(run_directory)};
  os::raise_descriptor_limit();
  std::vector<Address> addresses;
  for (const NodeInfo& node : report.cluster.nodes) {
    if (node.admin_address) addresses.push_back(*node.admin_address);
  }
  std::vector<std::optional<NodeStatus>> answers = fetch_node_statuses(addresses, kQueryTimeout);
  auto answer = answers.begin();
  for (const NodeInfo& node : report.cluster.nodes) {
    report.statuses.push_back(node.admin_address ? std::move(*answer++) : std::nullopt);
  }
  return report;
}

json::object to_json(const StatusReport& report) {
  json::array hosts;
  json::array pods;
  const GatewaysByPod degraded_pods = list_degraded_pods(report.statuses);
  for (const PodSummary& summary : list_pods(report)) {
    const auto pod_index = static_cast<std::uint32_t>(pods.size());
    if (pod_index % report.cluster.settings.pods_per_host == 0) {
      hosts.emplace_back(json::object{{"host", summary.domain.host}, {"pods", json::array()}});
    }
    hosts.back().at("pods").as_array().emplace_back(summary.domain.pod);
    json::object pod = to_json(summary);
    pod[kOpenRequestsGauge] = count_pod_requests(report, pod_index);
    pod["degraded"] = degraded_pods.contains(summary.domain.pod);
    pods.emplace_back(std::move(pod));
  }
  json::array processes;
  for (std::size_t index = 0; index < report.statuses.size(); ++index) {
    const NodeInfo& node = report.cluster.nodes[index];
    json::object process{{"target", node.target.to_string()},
                         {"state", get_process_state(report, index)}};
    if (node.pid) process["pid"] = *node.pid;
    if (const auto& status = report.statuses[index]) {
      json::object node_status = status->to_json();
      process["gauges"] = std::move(node_status["gauges"]);
      if (!status->peers.empty()) process["peers"] = std::move(node_status["peers"]);
    }
    processes.emplace_back(std::move(process));
  }
  json::array faults;
  for (const Fault& fault : report.cluster.faults) faults.emplace_back(fault.to_json());
  return {{"hosts", std::move(hosts)},
          {"pods", std::move(pods)},
          {"processes", std::move(processes)},
          {"faults", std::move(faults)}};
}

std::string format_status(const StatusReport& report) {
  const std::vector<PodSummary> pods = list_pods(report);
  const std::vector<std::string> excluded_pods = describe_excluded_pods(pods);
  std::vector<std::string> faults;
  faults.reserve(report.cluster.faults.size());
  for (const Fault& fault : report.cluster.faults) faults.push_back(fault.to_string());
  return format_role(report, Kind::kGateway, "gateways") +
         format_role(report, Kind::kDecode, "decode workers") +
         format_role(report, Kind::kRank, "prefill ranks") +
         format_role(report, Kind::kTracker, "trackers") +
         fmt::format("\n{} of {} pods are healthy (ok, with their open requests)",
                     pods.size() - excluded_pods.size(), pods.size()) +
         format_pod_grid(report, pods) + format_section("Excluded pods", excluded_pods) +
         format_degraded_pods(report.statuses) + format_transports(report.statuses) +
         format_section("Processes", list_unready_processes(report)) +
         format_section("Injected faults", faults);
}

std::string format_status(const NodeStatus& status) {
  std::string text =
      fmt::format("{} is {}\n", status.node, status.is_ready ? "ready" : "not ready");
  for (const auto& [name, value] : status.gauges)
    text += fmt::format("  {:<27} {:.6g}\n", name, value);
  const std::vector<std::optional<NodeStatus>> statuses{status};
  text += format_transports(statuses);
  if (status.pods.empty())
    return text + "\nIt lists no pod.\n" + format_instances(status, "decode");

  std::map<std::string, std::vector<std::string>> cells_by_host;
  for (const PodSummary& pod : status.pods) {
    cells_by_host[pod.domain.host].push_back(pod.domain.pod + ' ' + pod.verdict);
  }
  const std::vector<std::string> excluded_pods = describe_excluded_pods(status.pods);
  text += fmt::format("\n{} of {} pods are healthy\n", status.pods.size() - excluded_pods.size(),
                      status.pods.size());
  for (const auto& [host, cells] : cells_by_host) {
    text += fmt::format("  {}: {}\n", host, fmt::join(cells, ", "));
  }
  return text + format_section("Excluded pods", excluded_pods) + format_degraded_pods(statuses) +
         format_instances(status, "prefill") + format_instances(status, "decode");
}

}  // namespace kvhandoff::cluster
