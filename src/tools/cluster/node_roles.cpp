#include "tools/cluster/node_roles.h"

#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <tuple>

#include "backends/fake/completion_request.h"
#include "gateway/gateway.h"
#include "kvhandoff/tracker.h"
#include "library/net/periodic_timer.h"
#include "os/limits.h"
#include "serving/gauges.h"
#include "tools/cluster/credentials.h"
#include "tools/cluster/resources.h"

namespace kvhandoff::cluster {
namespace {

void override_duration(Duration& duration, std::optional<std::uint32_t> milliseconds) {
  if (milliseconds) duration = std::chrono::milliseconds(*milliseconds);
}

/// The topology that shares this machine. A node started by hand does not know its neighbours, and
/// assumes one pod and one decode worker.
Settings get_local_topology(const NodeOptions& options) {
  Settings settings = options.settings;
  if (!options.notifies_launcher) settings.pods = settings.decode_workers = 1;
  return settings;
}

/// Ranks and decode workers that share the gateways' machine yield to them and to the trackers, so
/// that refusals and verdicts stay fast on saturated CPUs. See journal/overload.md. Call it before
/// starting any thread.
void lower_priority(const NodeOptions& options) {
  constexpr int kNiceIncrement = 5;
  if (options.notifies_launcher) std::ignore = ::nice(kNiceIncrement);
}

/// The number that ends a name such as "decode/3", or 0.
std::size_t parse_node_index(std::string_view name) {
  std::size_t index = 0;
  name.remove_prefix(name.find_last_not_of("0123456789") + 1);
  std::from_chars(name.begin(), name.end(), index);
  return index;
}

BlockPool create_pool(const NodeOptions& options, PoolOwner owner) {
  MachineResources machine = get_machine_resources();
  machine.has_one_role = machine.has_memory_limit && !options.notifies_launcher;
  return BlockPool(get_pool_options(get_local_topology(options), owner, machine));
}

/// The first write to a page is a page fault, and in a virtual machine possibly one of the host
/// too. Prefaulting measures that, unless it is too short to time. The slowest known rate then
/// applies.
std::chrono::duration<double> estimate_first_touch_time_per_byte(std::size_t touched_bytes,
                                                                 Duration prefault_time) {
  constexpr std::chrono::duration<double> kMaxTimePerByte{3.0 / (1 << 30)};
  if (touched_bytes * kMaxTimePerByte <= std::chrono::milliseconds(100)) return kMaxTimePerByte;
  return std::min<std::chrono::duration<double>>(
      kMaxTimePerByte, prefault_time / static_cast<double>(touched_bytes));
}

model::EngineOptions create_engine_options(Node& node, std::uint16_t agent_port) {
  const NodeOptions& options = node.get_options();
  const Settings& settings = options.settings;
  model::EngineOptions engine{.model = settings.get_model_options(),
                              .trackers = options.trackers,
                              .secret = read_secret(settings),
                              .failure_scope = settings.get_failure_scope(),
                              .agent_address = {settings.listen_host, agent_port},
                              .api_port = options.api_port,
                              .api_protocol = settings.engine_protocol,
                              .advertised_host = options.advertised_host,
                              .prefix_cache_tokens = settings.prefix_cache_tokens,
                              .allows_history_transfer = settings.history_transfer,
                              .on_event = node.get_event_sink()};
  override_duration(engine.silence_timeout, settings.silence_timeout_ms);
  return engine;
}

class TrackerService final : public Service {
 public:
  TrackerService(Runtime& runtime, TrackerOptions options)
      : tracker_(runtime, std::move(options)) {}

  [[nodiscard]] bool is_ready() const override { return tracker_.has_caught_up(); }
  [[nodiscard]] std::vector<serving::Gauge> get_gauges() const override {
    return {serving::get_healthy_pods_gauge(get_pods())};
  }
  /// A tracker holds no requests.
  void start_drain() override {}
  [[nodiscard]] bool is_drained() const override { return true; }
  [[nodiscard]] std::vector<PodStatus> get_pods() const override { return tracker_.get_pods(); }

 private:
  Tracker tracker_;
};

/// A rank or a decode worker.
class WorkerService : public Service {
 public:
  explicit WorkerService(std::unique_ptr<serving::Role> role) : role_(std::move(role)) {}

  [[nodiscard]] bool is_ready() const override { return role_->is_ready(); }
  [[nodiscard]] bool is_healthy() const override { return role_->is_healthy(); }
  [[nodiscard]] std::vector<serving::Gauge> get_gauges() const override {
    return role_->get_gauges();
  }
  void start_drain() override { role_->start_drain(); }
  [[nodiscard]] bool is_drained() const override { return role_->is_drained(); }

 private:
  std::unique_ptr<serving::Role> role_;
};

/// Rank 0 answers a pod's probes, so it also reports the health and readiness of the others.
class FirstRankService final : public WorkerService {
 public:
  FirstRankService(Runtime& runtime, std::unique_ptr<serving::Role> role,
                   const PodStatusTable& pod_status)
      : WorkerService(std::move(role)), runtime_(runtime), pod_status_(pod_status) {}

  [[nodiscard]] bool is_ready() const override {
    return WorkerService::is_ready() && pod_status_.are_siblings_ready(runtime_.get_time());
  }
  [[nodiscard]] bool is_healthy() const override {
    return WorkerService::is_healthy() && pod_status_.are_siblings_healthy(runtime_.get_time());
  }

 private:
  Runtime& runtime_;
  const PodStatusTable& pod_status_;
};

class SiblingRankService final : public WorkerService {
 public:
  SiblingRankService(Runtime& runtime, std::unique_ptr<serving::Role> role,
                     PodStatusTable& pod_status, std::uint32_t rank)
      : WorkerService(std::move(role)),
        publish_timer_(runtime, PodStatusTable::kPublishInterval,
                       [this, &runtime, &pod_status, rank] {
                         pod_status.publish_status(runtime.get_time(), rank, *this);
                       }) {
    publish_timer_.start();
  }

 private:
  net::PeriodicTimer publish_timer_;
};

class GatewayService final : public Service {
 public:
  GatewayService(Runtime& runtime, Node& node, const gateway::GatewayOptions& gateway_options,
                 const http::ServerOptions& server_options)
      : runtime_(runtime),
        settings_(node.get_options().settings),
        gateway_(gateway::create_gateway(runtime, gateway_options)),
        server_(http::start_server(runtime, server_options)),
        shutdown_timer_(runtime.create_timer()) {
    gateway_->add_routes(*server_);
    node.add_admin_routes(*server_, *this);
    if (const std::uint16_t port = node.get_options().proxy_port; port != 0) {
      proxy_server_ = http::start_server(runtime, {.address = {"127.0.0.1", port},
                                                   .max_body_bytes = server_options.max_body_bytes,
                                                   .descriptors_per_connection = 2,
                                                   .descriptors = server_options.descriptors});
      gateway_->add_proxy_routes(*proxy_server_);
    }
  }

  [[nodiscard]] bool is_ready() const override { return !is_stopping_ && gateway_->is_ready(); }
  [[nodiscard]] std::vector<serving::Gauge> get_gauges() const override {
    return gateway_->get_gauges();
  }
  [[nodiscard]] Duration get_drain_timeout(const Settings& settings) const override {
    return settings.get_gateway_drain_timeout();
  }
  /// A load balancer sends requests until it has noticed that this gateway is not ready.
  void start_drain() override {
    is_stopping_ = true;
    server_->disable_keep_alive();
    const Duration timeout = get_drain_timeout(settings_);
    gateway_->set_exit_time(runtime_.get_time() + timeout);
    // At least half of the drain timeout remains for the last requests.
    const Duration delay =
        std::min<Duration>(std::chrono::milliseconds(settings_.shutdown_delay_ms), timeout / 2);
    shutdown_timer_->start(delay, [this] {
      server_->stop_accepting();
      gateway_->start_drain();
      is_accepting_ = false;
    });
  }
  [[nodiscard]] bool is_drained() const override {
    return !is_accepting_ && gateway_->is_drained() &&
           server_->get_statistics().connection_count == 0 &&
           (!proxy_server_ || proxy_server_->get_statistics().open_request_count == 0);
  }
  [[nodiscard]] std::vector<PodStatus> get_pods() const override { return gateway_->get_pods(); }
  [[nodiscard]] std::vector<FailureDomain> get_degraded_domains() const override {
    return gateway_->get_degraded_domains();
  }
  [[nodiscard]] std::vector<serving::InstanceStatus> get_instances() const override {
    return gateway_->get_instances();
  }
  [[nodiscard]] const http::Server* get_api_server() const override { return server_.get(); }
  [[nodiscard]] bool has_all_instances() const override {
    const std::uint64_t prefill_count =
        settings_.sharding == Sharding::kStriped ? settings_.pods : settings_.get_rank_count();
    return gateway_->get_prefill_instance_count() >= prefill_count &&
           gateway_->get_decode_instance_count() >= settings_.decode_workers;
  }

 private:
  Runtime& runtime_;
  const Settings& settings_;
  std::unique_ptr<gateway::Gateway> gateway_;
  std::unique_ptr<http::Server> server_;
  /// It accepts requests during a drain, because its router has no other proxy.
  std::unique_ptr<http::Server> proxy_server_;
  std::unique_ptr<Timer> shutdown_timer_;
  bool is_stopping_ = false;
  bool is_accepting_ = true;
};

}  // namespace

void run_tracker(NodeOptions options) {
  Node node(std::move(options));
  const Settings& settings = node.get_options().settings;
  TrackerOptions tracker{.listen_address = {settings.listen_host, settings.port},
                         .trackers = node.get_options().trackers,
                         .secret = read_secret(settings),
                         .failure_scope = settings.get_failure_scope(),
                         .group = node.get_options().tracker_group,
                         .on_event = node.get_event_sink()};
  override_duration(tracker.heartbeat_timeout, settings.heartbeat_timeout_ms);
  node.run_service(
      [&](Runtime& runtime) { return std::make_unique<TrackerService>(runtime, tracker); });
}

void run_decode_worker(NodeOptions options) {
  lower_priority(options);
  const std::size_t index = parse_node_index(options.name);
  Node node(std::move(options), index);
  const NodeOptions& node_options = node.get_options();
  const Settings& settings = node_options.settings;
  model::DecodeWorkerOptions worker{.engine = create_engine_options(node, settings.port),
                                    .name = node_options.name,
                                    .data_port = node_options.data_port};
  if (settings.max_streams) worker.max_stream_count = *settings.max_streams;
  if (settings.decode_cache_tokens) worker.decode_cache_tokens = *settings.decode_cache_tokens;
  worker.receive_runtimes.resize(
      get_receive_thread_count(get_local_topology(node_options), get_machine_resources()));
  for (Runtime*& runtime : worker.receive_runtimes) runtime = &node.start_runtime();

  const TimePoint prefault_start = std::chrono::steady_clock::now();
  BlockPool pool = create_pool(node_options, PoolOwner::kDecodeWorker);
  worker.first_touch_time_per_byte =
      estimate_first_touch_time_per_byte(pool.get_touched_block_count() * settings.block_bytes,
                                         std::chrono::steady_clock::now() - prefault_start);
  node.run_service(
      [&](Runtime& runtime) {
        return std::make_unique<WorkerService>(model::create_decode_worker(
            runtime, node.start_devices(runtime, model::ComputePriority::kDecodeWorker), pool,
            worker));
      },
      &pool);
}

void run_gateway(NodeOptions options, Backend backend) {
  // A prompt of a million tokens has about 7 MB.
  constexpr int kRetainedHeapBytes = 10 << 20;
  Node node(std::move(options));
  os::retain_freed_buffers(kRetainedHeapBytes);
  const Settings& settings = node.get_options().settings;
  gateway::GatewayOptions gateway{.trackers = node.get_options().trackers,
                                  .secret = read_secret(settings),
                                  .failure_scope = settings.get_failure_scope(),
                                  .on_event = node.get_event_sink()};
  gateway.metrics = &node.get_telemetry().add_request_metrics();
  gateway.spans = node.get_telemetry().start_span_export();
  gateway.max_failed_attempts = settings.max_failed_attempts;
  gateway.decode_drain_timeout = settings.get_drain_timeout();
  http::ServerOptions server{.address = {settings.listen_host, settings.port},
                             .api_keys = read_gateway_api_keys(settings),
                             .max_body_bytes = model::kMaxBodyBytes};
  gateway.descriptors = server.descriptors = std::make_shared<http::DescriptorBudget>();
  if (backend == Backend::kFake) {
    if (const auto names = settings.list_model_names(); names.size() == 1) {
      gateway.fingerprint = settings.get_model_options().get_fingerprint();
    } else {
      gateway.model_names.assign(names.begin(), names.end());
    }
  } else {
    // A real model's steps are far longer.
    gateway.max_queue_wait = std::chrono::seconds(10);
    gateway.default_timeout = std::chrono::seconds(60);
    gateway.forwards_beam_search = true;
  }
  // Over HTTP/1.1, a request has its own connections to a prefill and to a decode instance.
  if (backend != Backend::kFake || settings.engine_protocol != agent::ApiProtocol::kMultiplexed) {
    server.descriptors_per_connection = 3;
  }
  const std::uint32_t thread_count = get_gateway_thread_count(settings, get_machine_resources(),
                                                              node.get_options().notifies_launcher);
  server.relay_threads.resize(thread_count > 1 ? thread_count : 0);
  for (Runtime*& relay_thread : server.relay_threads) relay_thread = &node.start_runtime();
  override_duration(gateway.max_queue_wait, settings.max_queue_wait_ms);
  override_duration(gateway.silence_timeout, settings.silence_timeout_ms);
  node.run_service([&](Runtime& runtime) {
    return std::make_unique<GatewayService>(runtime, node, gateway, server);
  });
}

void run_prefill_rank(NodeOptions options, const RankOptions& rank, PodStatusTable& pod_status) {
  lower_priority(options);
  Node node(std::move(options), rank.rank);
  const Settings& settings = node.get_options().settings;
  const model::PrefillRankOptions role{.engine = create_engine_options(node, rank.agent_port),
                                       .domain = rank.domain,
                                       .rank = rank.rank,
                                       .rank_count = settings.ranks_per_pod,
                                       .data_address = {settings.listen_host, rank.data_port},
                                       .group_address = rank.group_address};
  BlockPool pool = create_pool(node.get_options(), PoolOwner::kRank);
  node.run_service(
      [&](Runtime& runtime) -> std::unique_ptr<Service> {
        auto engine = model::create_prefill_rank(
            runtime, node.start_devices(runtime, model::ComputePriority::kRank), pool, role);
        if (rank.rank == 0)
          return std::make_unique<FirstRankService>(runtime, std::move(engine), pod_status);
        return std::make_unique<SiblingRankService>(runtime, std::move(engine), pod_status,
                                                    rank.rank);
      },
      &pool);
  pod_status.record_exit(rank.rank);
}

}  // namespace kvhandoff::cluster
