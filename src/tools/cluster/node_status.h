// The document that every node serves at /status on its admin port, and a client for it.
#pragma once

#include <boost/json/object.hpp>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "kvhandoff/event_loop.h"
#include "kvhandoff/fleet_watcher.h"
#include "serving/instance_status.h"

namespace kvhandoff::cluster {

struct PodSummary {
  FailureDomain domain;
  /// The name of a `Verdict`.
  std::string verdict;
  Incarnation incarnation = 0;
  std::string evidence;
  std::size_t rank_count = 0;
  std::size_t connected_rank_count = 0;
};

struct NodeStatus {
  std::string node;
  bool is_ready = false;
  /// The role's gauges, without the "kvhandoff_" prefix.
  std::map<std::string, double> gauges;
  /// Gateways and trackers only.
  std::vector<PodSummary> pods;
  /// Gateways only: the pods that get less work because they are slow.
  std::vector<std::string> degraded_pods;
  /// Gateways only.
  std::vector<serving::InstanceStatus> instances;
  /// Decode workers with the RDMA transport only: their sources.
  std::vector<PeerTransport> peers;
  std::uint64_t lost_event_count = 0;

  /// Throws std::exception if `object` has another shape.
  static NodeStatus from_json(const boost::json::object& object);
  [[nodiscard]] boost::json::object to_json() const;
};

[[nodiscard]] PodSummary summarize_pod(const PodStatus& pod);
[[nodiscard]] boost::json::object to_json(const PodSummary& pod);

/// Asks the admin port of a node, or the API port of a gateway, which may require `api_key`. Throws
/// std::runtime_error with the cause if there is no valid answer within `timeout`.
[[nodiscard]] NodeStatus fetch_node_status(const Address& address, const std::string& api_key,
                                           Duration timeout);

/// Asks all `admin_addresses` concurrently. The result has one entry for each, which is empty if
/// that node gave no valid answer within `timeout`.
[[nodiscard]] std::vector<std::optional<NodeStatus>> fetch_node_statuses(
    std::span<const Address> admin_addresses, Duration timeout);

}  // namespace kvhandoff::cluster
