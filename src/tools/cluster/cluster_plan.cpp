#include "tools/cluster/cluster_plan.h"

#include <fmt/format.h>

#include <utility>

#include "os/files.h"
#include "os/limits.h"
#include "tools/cluster/port_reservation.h"

namespace kvhandoff::cluster {
namespace {

using Kind = Target::Kind;

/// At most 4 ports and a pipe for each node, and later the connections of a status query.
constexpr std::uint64_t kDescriptorsPerNode = 5;
constexpr std::uint64_t kSpareDescriptorCount = 64;
constexpr std::size_t kMaxRetiredPortCount = 512;

std::string get_role_name(Kind kind) {
  if (kind == Kind::kTracker) return "tracker";
  return kind == Kind::kDecode ? "decode" : "gateway";
}

Settings with_absolute_paths(Settings settings) {
  for (std::string* path : {&settings.secret_file, &settings.api_key_file}) {
    if (!path->empty()) *path = std::filesystem::absolute(*path);
  }
  return settings;
}

}  // namespace

ClusterPlan::ClusterPlan(LauncherOptions options)
    : options_(std::move(options)),
      fault_table_(FaultTable::create_file(options_.run_directory / kFaultTableFileName)) {
  if (const std::size_t count = options_.settings.list_model_names().size();
      count > options_.settings.decode_workers) {
    throw std::invalid_argument(fmt::format("decode_workers ({}) must be at least the {} models",
                                            options_.settings.decode_workers, count));
  }
  // Beside the pods of other models, a decode worker that matches none does not become ready.
  if (const std::size_t count = options_.settings.list_model_names().size();
      options_.settings.pods > 0 && count > options_.settings.pods) {
    throw std::invalid_argument(fmt::format("pods ({}) must be 0, or at least the {} models",
                                            options_.settings.pods, count));
  }
  const std::vector<Target> targets = list_nodes(options_.settings);
  os::raise_descriptor_limit(kDescriptorsPerNode * targets.size() + kSpareDescriptorCount);
  reserved_sockets_.resize(targets.size());
  for (const Target& target : targets) add_node(target);
  // Last, so that a launcher that cannot reserve its ports keeps the earlier run's settings.
  os::replace_file(options_.run_directory / kSettingsFileName,
                   to_toml(with_absolute_paths(options_.settings)));
}

void ClusterPlan::add_node(const Target& target) {
  const Settings& settings = options_.settings;
  const auto node_index = static_cast<std::uint32_t>(nodes_.size());
  nodes_.push_back({.target = target,
                    .name = target.to_string(),
                    .event_file = get_event_file(options_.run_directory, target),
                    .log_file = get_log_file(options_.run_directory, target)});
  if (target.widen_to_pod().kind == Kind::kPod) {
    nodes_.back().domain = get_pod_domain(settings, target.index);
  }
  Address service_address;
  if (target.kind == Kind::kGateway) {
    service_address.host = settings.listen_host;
    if (settings.port != 0) {
      service_address.port = static_cast<std::uint16_t>(settings.port + target.index);
    }
  }
  reserve_ports(node_index, service_address);
}

void ClusterPlan::assign_new_addresses(NodeRange groups) {
  for (auto index = groups.begin; index < groups.end; ++index) {
    for (os::FileDescriptor& socket : std::exchange(reserved_sockets_[index], {})) {
      retired_sockets_.push_back(std::move(socket));
    }
    reserve_ports(index, {.host = nodes_[index].service_address.value_or(Address{}).host});
    while (retired_sockets_.size() > kMaxRetiredPortCount) retired_sockets_.pop_front();
  }
}

void ClusterPlan::assign_new_names(NodeRange groups, bool includes_host) {
  const std::string suffix = fmt::format("-r{}", ++replacement_count_);
  for (auto index = groups.begin; index < groups.end; ++index) {
    NodeInfo& node = nodes_[index];
    const Target group = node.target.widen_to_pod();
    node.name = node.target.to_string().insert(group.to_string().size(), suffix);
    if (group.kind != Kind::kPod) continue;
    const FailureDomain first_domain = get_pod_domain(options_.settings, group.index);
    node.domain.pod = first_domain.pod + suffix;
    if (includes_host) node.domain.host = first_domain.host + suffix;
  }
}

void ClusterPlan::reserve_ports(std::uint32_t node_index, const Address& service_address) {
  NodeInfo& node = nodes_[node_index];
  if (node.target.kind == Kind::kSupervisor) return;
  node.service_address = reserve_port(node_index, service_address);
  node.admin_address = reserve_port(node_index, {});
  if (node.target.kind == Kind::kRank || node.target.kind == Kind::kDecode) {
    node.data_address = reserve_port(node_index, {});
    node.api_address = reserve_port(node_index, {});
  }
  if (node.target.kind != Kind::kTracker) return;
  if (node.target.index == tracker_names_.size()) tracker_names_.push_back(*node.service_address);
  fault_table_.set_port_alias(tracker_names_[node.target.index].port, node.service_address->port);
}

Address ClusterPlan::reserve_port(std::uint32_t node_index, const Address& address) {
  PortReservation reservation = bind_port(address);
  // A tracker's first port stays bound, so that no other node gets the port that is its name.
  const bool is_tracker_name =
      nodes_[node_index].target.kind == Kind::kTracker && !nodes_[node_index].service_address;
  (is_tracker_name ? tracker_name_sockets_ : reserved_sockets_[node_index])
      .push_back(std::move(reservation.socket));
  if (reservation.lock.is_open())
    reserved_sockets_[node_index].push_back(std::move(reservation.lock));
  fault_table_.set_port_owner(reservation.address.port, node_index);
  return reservation.address;
}

std::vector<std::string> ClusterPlan::get_pod_arguments(std::uint32_t supervisor_index) const {
  std::vector<std::uint16_t> ports;
  std::vector<std::uint16_t> api_ports;
  for (std::uint32_t rank = 0; rank < options_.settings.ranks_per_pod; ++rank) {
    const NodeInfo& node = nodes_[supervisor_index + 1 + rank];
    ports.insert(ports.end(), {node.data_address.value().port, node.service_address.value().port,
                               node.admin_address.value().port});
    api_ports.push_back(node.api_address.value().port);
  }
  const FailureDomain& domain = nodes_[supervisor_index].domain;
  const std::filesystem::path event_file =
      options_.run_directory / "events" /
      fmt::format("pod-{}-rank-{{rank}}.jsonl", nodes_[supervisor_index].target.index);
  return {"prefill",
          "--pod=" + domain.pod,
          "--host=" + domain.host,
          fmt::format("--ports={}", fmt::join(ports, ",")),
          fmt::format("--api-ports={}", fmt::join(api_ports, ",")),
          "--listen-host=" + Address{}.host,
          "--event-file=" + event_file.string()};
}

std::vector<std::string> ClusterPlan::get_arguments(std::uint32_t node_index) const {
  const NodeInfo& node = nodes_.at(node_index);
  std::vector<std::string> arguments;
  if (node.target.kind == Kind::kSupervisor) {
    arguments = get_pod_arguments(node_index);
  } else {
    arguments = {get_role_name(node.target.kind),
                 "--name=" + node.name,
                 "--listen-host=" + node.service_address.value().host,
                 fmt::format("--port={}", node.service_address.value().port),
                 "--admin-host=" + node.admin_address.value().host,
                 fmt::format("--admin-port={}", node.admin_address.value().port),
                 "--event-file=" + node.event_file.string()};
  }
  if (node.data_address)
    arguments.push_back(fmt::format("--data-port={}", node.data_address->port));
  if (node.api_address) arguments.push_back(fmt::format("--api-port={}", node.api_address->port));
  if (auto models = options_.settings.list_model_names();
      models.size() > 1 && (node.api_address || node.target.kind == Kind::kSupervisor)) {
    std::swap(models.front(), models[node.target.index % models.size()]);
    arguments.push_back(fmt::format("--models={}", fmt::join(models, ",")));
  }
  std::vector<std::string> trackers;
  trackers.reserve(tracker_names_.size());
  for (const Address& name : tracker_names_) trackers.push_back(name.to_string());
  arguments.insert(arguments.end(),
                   {fmt::format("--trackers={}", fmt::join(trackers, ",")),
                    "--config=" + (options_.run_directory / kSettingsFileName).string(),
                    "--log-level=" + options_.log_level, "--notify-launcher",
                    "--fault-table=" + (options_.run_directory / kFaultTableFileName).string()});
  if (options_.enable_fault_injection) arguments.emplace_back("--enable-fault-injection");
  return arguments;
}

}  // namespace kvhandoff::cluster
