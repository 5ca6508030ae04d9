#include "tools/cluster/node_roles.h"

#include <unistd.h>

#include <algorithm>
#include <tuple>

#include "backends/fake/fake_text_model.h"
#include "backends/vllm/gateway.h"
#include "http/openai_api.h"
#include "kvhandoff/tracker.h"
#include "serving/engine_roles.h"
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

BlockPool create_pool(const NodeOptions& options, PoolOwner owner) {
  MachineResources machine = get_machine_resources();
  machine.has_one_role = machine.has_memory_limit && !options.notifies_launcher;
  return BlockPool(get_pool_options(get_local_topology(options), owner, machine));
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
class WorkerService final : public Service {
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

void add_api_routes(http::Server& server, Runtime& runtime, serving::Dispatcher& dispatcher) {
  http::add_openai_routes(server, runtime, dispatcher, model::kFakeTextModel);
}

void add_api_routes(http::Server& server, Runtime& /*runtime*/, vllm::Gateway& gateway) {
  gateway.add_routes(server);
}

/// `Dispatcher` is the part of a gateway that knows its backend.
template <typename Dispatcher>
class GatewayService final : public Service {
 public:
  GatewayService(Runtime& runtime, Node& node, std::unique_ptr<Dispatcher> dispatcher,
                 std::size_t max_body_bytes = http::ServerOptions().max_body_bytes)
      : settings_(node.get_options().settings),
        dispatcher_(std::move(dispatcher)),
        server_(http::start_server(runtime, {.address = {settings_.listen_host, settings_.port},
                                             .api_key = read_api_key(settings_),
                                             .max_body_bytes = max_body_bytes})),
        shutdown_timer_(runtime.create_timer()) {
    add_api_routes(*server_, runtime, *dispatcher_);
    node.add_admin_routes(*server_, *this);
  }

  [[nodiscard]] bool is_ready() const override { return !is_stopping_ && dispatcher_->is_ready(); }
  [[nodiscard]] std::vector<serving::Gauge> get_gauges() const override {
    return dispatcher_->get_gauges();
  }
  /// A load balancer sends requests until it has noticed that this gateway is not ready.
  void start_drain() override {
    is_stopping_ = true;
    server_->disable_keep_alive();
    // At least half of the drain timeout remains for the last requests.
    const std::chrono::milliseconds delay(
        std::min(settings_.shutdown_delay_ms, settings_.drain_timeout_ms / 2));
    shutdown_timer_->start(delay, [this] {
      server_->stop_accepting();
      dispatcher_->start_drain();
      is_accepting_ = false;
    });
  }
  [[nodiscard]] bool is_drained() const override {
    return !is_accepting_ && dispatcher_->is_drained() &&
           server_->get_statistics().connection_count == 0;
  }
  [[nodiscard]] std::vector<PodStatus> get_pods() const override { return dispatcher_->get_pods(); }
  [[nodiscard]] std::vector<FailureDomain> get_degraded_domains() const override {
    return dispatcher_->get_degraded_domains();
  }

 private:
  const Settings& settings_;
  std::unique_ptr<Dispatcher> dispatcher_;
  std::unique_ptr<http::Server> server_;
  std::unique_ptr<Timer> shutdown_timer_;
  bool is_stopping_ = false;
  bool is_accepting_ = true;
};

}  // namespace

void run_tracker(NodeOptions options) {
  Node node(std::move(options));
  const Settings& settings = node.get_options().settings;
  const serving::FleetOptions fleet = node.get_fleet_options();
  TrackerOptions tracker{.listen_address = {settings.listen_host, settings.port},
                         .trackers = fleet.trackers,
                         .secret = fleet.secret,
                         .failure_scope = fleet.failure_scope,
                         .on_event = fleet.on_event};
  override_duration(tracker.heartbeat_timeout, settings.heartbeat_timeout_ms);
  node.run_service(
      [&](Runtime& runtime) { return std::make_unique<TrackerService>(runtime, tracker); });
}

void run_decode_worker(NodeOptions options) {
  lower_priority(options);
  Node node(std::move(options));
  const NodeOptions& node_options = node.get_options();
  const Settings& settings = node_options.settings;
  serving::DecodeWorkerOptions worker{.fleet = node.get_fleet_options(),
                                      .name = node_options.name,
                                      .rpc_address = {settings.listen_host, settings.port},
                                      .advertised_host = node_options.advertised_host};
  override_duration(worker.silence_timeout, settings.silence_timeout_ms);
  if (settings.max_streams) worker.max_stream_count = *settings.max_streams;
  worker.receive_runtimes.resize(
      get_receive_thread_count(get_local_topology(node_options), get_machine_resources()));
  for (Runtime*& runtime : worker.receive_runtimes) runtime = &node.start_runtime();

  const TimePoint prefault_start = std::chrono::steady_clock::now();
  BlockPool pool = create_pool(node_options, PoolOwner::kDecodeWorker);
  // Prefaulting measures the first touches of this machine's memory, unless it is too short to
  // time.
  const std::size_t touched_bytes = pool.get_touched_block_count() * settings.block_bytes;
  if (touched_bytes * worker.first_touch_time_per_byte > std::chrono::milliseconds(100)) {
    worker.first_touch_time_per_byte = std::min<std::chrono::duration<double>>(
        worker.first_touch_time_per_byte,
        (std::chrono::steady_clock::now() - prefault_start) / static_cast<double>(touched_bytes));
  }
  node.run_service([&](Runtime& runtime) {
    return std::make_unique<WorkerService>(serving::create_decode_worker(
        runtime, node.start_engine(runtime, model::ComputePriority::kDecodeWorker), pool, worker));
  });
}

void run_gateway(NodeOptions options) {
  Node node(std::move(options));
  const Settings& settings = node.get_options().settings;
  serving::DispatcherOptions dispatcher{.fleet = node.get_fleet_options(),
                                        .is_striped = settings.sharding == Sharding::kStriped};
  override_duration(dispatcher.admission.max_queue_wait, settings.max_queue_wait_ms);
  override_duration(dispatcher.silence_timeout, settings.silence_timeout_ms);
  node.run_service([&](Runtime& runtime) {
    return std::make_unique<GatewayService<serving::Dispatcher>>(
        runtime, node, serving::create_dispatcher(runtime, dispatcher));
  });
}

void run_vllm_gateway(NodeOptions options) {
  Node node(std::move(options));
  const serving::FleetOptions fleet = node.get_fleet_options();
  vllm::GatewayOptions gateway{
      .trackers = fleet.trackers, .secret = fleet.secret, .on_event = fleet.on_event};
  override_duration(gateway.max_queue_wait, node.get_options().settings.max_queue_wait_ms);
  node.run_service([&](Runtime& runtime) {
    return std::make_unique<GatewayService<vllm::Gateway>>(
        runtime, node, vllm::create_gateway(runtime, gateway), vllm::kMaxBodyBytes);
  });
}

void run_prefill_rank(NodeOptions options, const RankOptions& rank) {
  lower_priority(options);
  Node node(std::move(options));
  const NodeOptions& node_options = node.get_options();
  const Settings& settings = node_options.settings;
  const serving::PrefillRankOptions role{.fleet = node.get_fleet_options(),
                                         .domain = rank.domain,
                                         .rank = rank.rank,
                                         .rank_count = settings.ranks_per_pod,
                                         .rpc_address = {settings.listen_host, rank.rpc_port},
                                         .data_address = {settings.listen_host, rank.data_port},
                                         .advertised_host = node_options.advertised_host};
  BlockPool pool = create_pool(node_options, PoolOwner::kRank);
  node.run_service([&](Runtime& runtime) {
    return std::make_unique<WorkerService>(serving::create_prefill_rank(
        runtime, node.start_engine(runtime, model::ComputePriority::kRank), pool, role));
  });
}

}  // namespace kvhandoff::cluster
