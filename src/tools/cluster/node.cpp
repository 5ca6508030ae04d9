#include "tools/cluster/node.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <boost/json/serialize.hpp>

#include "library/net/call.h"
#include "library/net/units.h"
#include "os/limits.h"
#include "os/signals.h"
#include "tools/cluster/credentials.h"
#include "tools/cluster/fault_runtime.h"
#include "tools/cluster/node_faults.h"
#include "tools/cluster/node_status.h"
#include "tools/cluster/notification.h"
#include "tools/cluster/resources.h"

namespace kvhandoff::cluster {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(25);
constexpr Duration kPollIntervalPerNode = std::chrono::microseconds(250);
constexpr int kRetainedHeapBytes = 2 << 20;
constexpr std::uint64_t kSpareDescriptorCount = 64;

NodeOptions prepare_process(NodeOptions options) {
  os::block_signals(os::get_stop_signals());
  // The launcher runs /proc/self/exe, which would name the process "exe".
  ::prctl(PR_SET_NAME, "kvhandoff");
  os::retain_freed_buffers(kRetainedHeapBytes);
  // A tracker or decode worker can have two connections to each peer.
  const Settings& settings = options.settings;
  const std::uint64_t peer_count =
      settings.get_rank_count() + settings.decode_workers + settings.gateways + settings.trackers;
  os::raise_descriptor_limit(2 * peer_count + kSpareDescriptorCount);
  return options;
}

/// The admin endpoints are unauthenticated, so only a port that the operator chose is exposed.
Address get_admin_address(const NodeOptions& options) {
  if (!options.admin_host.empty()) return {options.admin_host, options.admin_port};
  if (options.admin_port == 0) return {};
  return {options.settings.listen_host, options.admin_port};
}

/// Whether the first request would use a transfer, as far as this node is concerned.
bool has_complete_fleet_view(const Service& service, const Settings& settings) {
  // A decode worker counts only the pods of its model.
  const std::size_t min_pod_count = settings.pods / settings.list_model_names().size();
  return service.has_all_instances() &&
         std::ranges::none_of(service.get_gauges(), [&](const serving::Gauge& gauge) {
           return gauge.name == "healthy_pods" && gauge.value < static_cast<double>(min_pod_count);
         });
}

NodeStatus get_status(const std::string& node_name, const Service& service) {
  NodeStatus status{.node = node_name, .is_ready = service.is_ready()};
  for (const serving::Gauge& gauge : service.get_gauges()) {
    std::vector<std::string> labels;
    for (const auto& [key, value] : gauge.labels) {
      if (!value.empty()) labels.push_back(fmt::format("{}={}", key, value));
    }
    status.gauges.emplace(labels.empty()
                              ? std::string(gauge.name)
                              : fmt::format("{}{{{}}}", gauge.name, fmt::join(labels, ",")),
                          gauge.value);
  }
  status.instances = service.get_instances();
  for (const PodStatus& pod : service.get_pods()) status.pods.push_back(summarize_pod(pod));
  for (const FailureDomain& domain : service.get_degraded_domains()) {
    status.degraded_pods.push_back(domain.pod);
  }
  return status;
}

}  // namespace

Node::Node(NodeOptions options, std::optional<std::size_t> rdma_rank)
    : options_(prepare_process(std::move(options))),
      rdma_rank_(rdma_rank),
      telemetry_({.node_name = options_.name,
                  .event_file = options_.event_file,
                  .log_level = options_.log_level,
                  .tracker_count = options_.trackers.size()}) {
  if (!options_.fault_table.empty()) fault_table_ = FaultTable::open_file(options_.fault_table);
}

Node::~Node() {
  // The tasks that a service has left on a loop can use the decorators of any other.
  for (const std::unique_ptr<Runtime>& event_loop : event_loops_) event_loop->run_and_wait([] {});
}

Runtime& Node::start_runtime() {
  const Settings& settings = options_.settings;
  Runtime& event_loop = *event_loops_.emplace_back(start_event_loop(
      {.transport = rdma_rank_ ? settings.transport : Transport::kTcp,
       .on_event = telemetry_.get_event_sink(),
       .rdma = {
           .device = settings.rdma_device,
           .rank = rdma_rank_.value_or(0),
           .traffic_class = static_cast<std::uint8_t>(settings.rdma_traffic_class.value_or(0))}}));
  if (!fault_table_) return event_loop;
  Runtime& runtime = *alias_runtimes_.emplace_back(create_alias_runtime(event_loop, *fault_table_));
  if (!options_.enable_fault_injection) return runtime;
  return *fault_runtimes_.emplace_back(
      create_fault_runtime(runtime, *fault_table_, get_node_index()));
}

model::Devices Node::start_devices(Runtime& runtime, model::ComputePriority priority) const {
  const model::ModelOptions model = options_.settings.get_model_options();
  const bool is_timed = options_.settings.device == Device::kTimed;
  std::unique_ptr<model::ComputeDevice> device;
  if (!is_timed ||
      model.get_layout(model.prefill_step_tokens).total_bytes > model::kMaxInlineStateBytes) {
    device = model::start_compute_thread(runtime, priority);
  }
  if (is_timed) device = model::create_timed_device(runtime, std::move(device));
  if (fault_table_ && options_.enable_fault_injection) {
    device = create_throttled_device(std::move(device), *fault_table_, get_node_index());
  }
  std::vector<std::unique_ptr<model::ComputeDevice>> readers(
      priority == model::ComputePriority::kDecodeWorker
          ? get_bulk_thread_count(options_.settings, get_machine_resources())
          : 0);
  for (auto& reader : readers) reader = model::start_compute_thread(runtime, priority, "reader");
  return {std::move(device), std::move(readers)};
}

std::uint32_t Node::get_node_index() const {
  const std::optional<std::uint32_t> node_index =
      fault_table_ ? fault_table_->find_port_owner(options_.admin_port) : std::nullopt;
  if (!node_index) throw std::invalid_argument("the fault table does not list this node");
  return *node_index;
}

void Node::run_service(const std::function<std::unique_ptr<Service>(Runtime&)>& create_service,
                       const BlockPool* pool) {
  Runtime& runtime = start_runtime();
  for (const std::unique_ptr<Runtime>& event_loop : event_loops_) {
    if (pool != nullptr) register_memory(*event_loop, *pool);
  }
  // The admin port bypasses the fault table, so that a partitioned node can still be inspected.
  Runtime& admin_runtime = *event_loops_.back();
  std::unique_ptr<Service> service;
  std::unique_ptr<http::Server> admin_server;
  runtime.run_and_wait([&] {
    std::unique_ptr<Service> new_service = create_service(runtime);
    admin_server = start_admin_server(admin_runtime, *new_service);
    service = std::move(new_service);
  });
  if (wait_for_stop_signal(runtime, *service) != SIGQUIT) drain_service(runtime, *service);
  runtime.run_and_wait([&] {
    admin_server.reset();
    service.reset();
  });
}

void Node::add_admin_routes(http::Server& server, const Service& service) {
  telemetry_.add_admin_routes(
      server, service, [this] { return list_peers(); }, service.get_api_server());
  server.add_get_route("/status", http::Access::kRequiresApiKey, [this, &service] {
    NodeStatus status = get_status(options_.name, service);
    status.peers = list_peers();
    status.lost_event_count = telemetry_.get_lost_event_count();
    return http::Response{.body = boost::json::serialize(status.to_json())};
  });
}

std::vector<PeerTransport> Node::list_peers() const {
  std::vector<Runtime*> runtimes;
  runtimes.reserve(event_loops_.size());
  for (const std::unique_ptr<Runtime>& event_loop : event_loops_)
    runtimes.push_back(event_loop.get());
  return list_peer_transports(runtimes);
}

std::unique_ptr<http::Server> Node::start_admin_server(Runtime& runtime, const Service& service) {
  auto server = http::start_server(runtime, {.address = get_admin_address(options_)});
  add_admin_routes(*server, service);
  spdlog::info("admin endpoints are at http://{}", server->get_address().to_string());
  return server;
}

int Node::wait_for_stop_signal(Runtime& runtime, const Service& service) const {
  const auto is_ready = [&] {
    return service.is_ready() &&
           (!options_.awaits_fleet || has_complete_fleet_view(service, options_.settings));
  };
  // The launcher starts its nodes with SIGUSR1 blocked.
  const sigset_t signals =
      options_.notifies_launcher ? os::get_node_signals() : os::get_stop_signals();
  bool is_notification_due = options_.notifies_launcher;
  // Each poll copies the view of the whole fleet, and all nodes of a new cluster share one machine.
  const std::int64_t node_count =
      options_.settings.get_rank_count() + options_.settings.decode_workers;
  const Duration poll_interval = std::max(
      kPollInterval, options_.awaits_fleet ? node_count * kPollIntervalPerNode : Duration{});
  while (true) {
    if (is_notification_due && net::call_on(runtime, is_ready)) {
      send_notification(
          {.member_index = options_.member_index, .pid = ::getpid(), .is_ready = true});
      is_notification_due = false;
    }
    const auto timeout = is_notification_due ? std::optional(poll_interval) : std::nullopt;
    const std::optional<int> signal = os::wait_for_signal(signals, timeout);
    if (signal == SIGUSR1) {
      reset_tcp_connections();
    } else if (signal) {
      return *signal;
    }
  }
}

void Node::drain_service(Runtime& runtime, Service& service) const {
  const Duration timeout = service.get_drain_timeout(options_.settings);
  const TimePoint deadline = runtime.get_time() + timeout;
  runtime.run_and_wait([&] { service.start_drain(); });
  while (!net::call_on(runtime, [&] { return service.is_drained(); })) {
    if (runtime.get_time() >= deadline) {
      spdlog::warn("exiting with open requests after drain_timeout_ms ({})",
                   net::to_milliseconds(timeout));
      return;
    }
    // A rank gets a terminal's SIGINT twice: directly, and as SIGTERM from its supervisor.
    const bool is_rank = options_.member_index != 0;
    const std::optional<int> signal = os::wait_for_signal(os::get_stop_signals(), kPollInterval);
    if (signal && (*signal == SIGQUIT || !is_rank)) return;
  }
}

}  // namespace kvhandoff::cluster
