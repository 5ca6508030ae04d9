// Everything that one seed determines before the run starts.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "simulation/cluster/client.h"
#include "simulation/cluster/faults.h"

namespace kvhandoff::simulation {

/// How far the faults reach, which decides what the system promises.
enum class FaultExtent {
  kNone,
  /// The pods of one host, and a minority of the trackers: no accepted request may fail.
  /// Scale-ups, scale-downs and faults of name lookups can affect any node.
  kOneHost,
  /// Any number of trackers: no accepted request may fail.
  kTrackers,
  kAnyNode,
};

struct PlannedRequest {
  Duration start_offset{};
  std::size_t gateway_index = 0;
  ClientRequest request;
  /// When the client leaves, counted from its start.
  std::optional<Duration> cancel_delay;
};

struct PlannedFault {
  Duration start_offset{};
  Fault fault;
  /// If a decode worker has admitted this request, that worker replaces the target.
  std::string request_id{};
};

/// A fault of the loader or the source of a history, which replaces its target.
struct LoadFault {
  /// From the start of the load.
  Duration delay{};
  bool targets_source = false;
  Fault fault;
};

/// For `duration`, the I/O of every decode worker takes `slowdown` times as long.
struct CpuShortage {
  Duration start_offset{};
  Duration duration{};
  double slowdown = 1;
};

/// Two intervals of equal traffic, before and after a disturbance.
struct ThroughputWindows {
  Duration before_offset{};
  Duration after_offset{};
  Duration duration{};
};

struct Scenario {
  Topology topology;
  NetworkOptions network;
  FaultExtent fault_extent = FaultExtent::kNone;
  /// Every request starts and every fault ends within this time.
  Duration duration{};
  std::vector<PlannedRequest> requests;
  std::vector<PlannedFault> faults;
  /// By the index of the load in the run. These may end after `duration`.
  std::map<std::size_t, LoadFault> load_faults;
  std::optional<CpuShortage> cpu_shortage;
  /// If set, clients must get at least 90% as many tokens in the second one.
  std::optional<ThroughputWindows> throughput_windows;
};

/// Any traffic, with any fault of any node.
[[nodiscard]] Scenario generate_scenario(std::uint64_t seed);
/// A few long requests with tight deadlines, and faults of their decode workers.
[[nodiscard]] Scenario generate_failover_scenario(std::uint64_t seed);
/// Conversations whose turns load their histories, with any fault, also in the middle of a load.
[[nodiscard]] Scenario generate_history_scenario(std::uint64_t seed);
/// Long prompts at a high rate, on decode workers whose I/O costs CPU time, with one disturbance.
[[nodiscard]] Scenario generate_overload_scenario(std::uint64_t seed);
/// That of `generate_scenario` or `generate_history_scenario`, with two or three groups of
/// trackers.
[[nodiscard]] Scenario generate_grouped_scenario(std::uint64_t seed);
/// That of `generate_scenario`, `generate_failover_scenario` or `generate_history_scenario`, with
/// relay threads in the gateways.
[[nodiscard]] Scenario generate_threaded_scenario(std::uint64_t seed);
/// The same two kinds, with at least three gateways that take all updates in batches.
[[nodiscard]] Scenario generate_batching_scenario(std::uint64_t seed);
using ScenarioGenerator = Scenario (*)(std::uint64_t seed);
/// A few lines for the start of a trace.
[[nodiscard]] std::string describe_scenario(const Scenario& scenario);

}  // namespace kvhandoff::simulation
