#include "tools/bench/node_sampling.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <sstream>

#include "tools/cluster/node_status.h"

namespace kvhandoff::bench {
namespace {

namespace json = boost::json;

/// A paused node costs this much for each state fetched.
constexpr auto kStatusTimeout = std::chrono::seconds(1);

/// Copies the gauges that are zero after a drain, and returns whether they all are.
bool copy_drain_gauges(const cluster::NodeStatus& status, std::uint64_t block_bytes,
                       json::object& entry) {
  bool is_drained = true;
  const auto copy_gauge = [&](const char* gauge_name, const char* key, std::uint64_t factor) {
    const auto gauge = status.gauges.find(gauge_name);
    if (gauge == status.gauges.end()) return;
    entry[key] = static_cast<std::uint64_t>(gauge->second) * factor;
    if (gauge->second != 0) is_drained = false;
  };
  copy_gauge("pool_blocks_used", "pool_used_bytes", block_bytes);
  copy_gauge("open_requests", "open_request_count", 1);
  copy_gauge("open_offers", "open_request_count", 1);
  return is_drained;
}

/// Empty if the process is gone.
std::optional<json::object> sample_node(const cluster::NodeInfo& node, const RunClock& clock) {
  if (!node.pid) return std::nullopt;
  clockid_t cpu_clock = 0;
  timespec cpu_time{};
  if (clock_getcpuclockid(*node.pid, &cpu_clock) != 0 || clock_gettime(cpu_clock, &cpu_time) != 0) {
    return std::nullopt;
  }
  const std::filesystem::path directory = fmt::format("/proc/{}", *node.pid);
  std::uint64_t total_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream(directory / "statm") >> total_page_count >> resident_page_count;
  if (total_page_count == 0) return std::nullopt;
  std::error_code error;
  std::uint64_t descriptor_count = 0;
  for (std::filesystem::directory_iterator entry(directory / "fd", error), end;
       !error && entry != end; entry.increment(error)) {
    ++descriptor_count;
  }
  return json::object{{"time_ms", clock.get_now_ms()},
                      {"node", node.target.to_string()},
                      {"pid", *node.pid},
                      {"cpu_seconds", static_cast<double>(cpu_time.tv_sec) +
                                          static_cast<double>(cpu_time.tv_nsec) / 1e9},
                      {"rss_bytes", resident_page_count * sysconf(_SC_PAGESIZE)},
                      {"descriptor_count", descriptor_count}};
}

json::array list_verdicts(const std::vector<cluster::PodSummary>& pods) {
  json::array verdicts;
  for (const cluster::PodSummary& pod : pods) {
    verdicts.push_back(json::object{{"pod", pod.domain.pod}, {"verdict", pod.verdict}});
  }
  return verdicts;
}

}  // namespace

std::vector<json::object> sample_nodes(std::span<const cluster::NodeInfo> nodes,
                                       const RunClock& clock) {
  std::vector<json::object> samples;
  for (const cluster::NodeInfo& node : nodes) {
    if (auto sample = sample_node(node, clock)) samples.push_back(*std::move(sample));
  }
  return samples;
}

FinalState fetch_final_state(std::span<const cluster::NodeInfo> nodes, std::uint64_t block_bytes,
                             const RunClock& clock) {
  std::vector<const cluster::NodeInfo*> live_nodes;
  std::vector<Address> addresses;
  for (const cluster::NodeInfo& node : nodes) {
    if (!node.pid || !node.admin_address) continue;
    live_nodes.push_back(&node);
    addresses.push_back(*node.admin_address);
  }
  const auto statuses = cluster::fetch_node_statuses(addresses, kStatusTimeout);

  FinalState state;
  json::array entries;
  json::array verdicts;
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    const std::optional<cluster::NodeStatus>& status = statuses[index];
    std::optional<json::object> entry = sample_node(*live_nodes[index], clock);
    if (!status || !entry) continue;
    if (!copy_drain_gauges(*status, block_bytes, *entry)) state.is_drained = false;
    if (status->lost_event_count > 0) (*entry)["lost_event_count"] = status->lost_event_count;
    entries.push_back(*std::move(entry));
    // Gateways come last in `nodes`, so the view of one of them is kept if any answered.
    if (status->is_ready && !status->pods.empty()) verdicts = list_verdicts(status->pods);
  }
  state.document = {{"time_ms", clock.get_now_ms()}, {"nodes", entries}, {"pods", verdicts}};
  return state;
}

double read_steal_seconds() {
  constexpr int kStealColumn = 8;
  cpu_set_t allowed_cpus;
  if (sched_getaffinity(0, sizeof(allowed_cpus), &allowed_cpus) != 0) return 0;
  std::ifstream file("/proc/stat");
  double tick_count = 0;
  std::string line;
  // The first line is the sum over all CPUs. A line "cpuN ..." for each CPU follows.
  for (std::getline(file, line); std::getline(file, line) && line.starts_with("cpu");) {
    std::istringstream columns(line.substr(3));
    std::size_t cpu_index = 0;
    double value = 0;
    columns >> cpu_index;
    for (int column = 0; column < kStealColumn; ++column) columns >> value;
    if (columns && CPU_ISSET(cpu_index, &allowed_cpus)) tick_count += value;
  }
  return tick_count / static_cast<double>(sysconf(_SC_CLK_TCK));
}

}  // namespace kvhandoff::bench
