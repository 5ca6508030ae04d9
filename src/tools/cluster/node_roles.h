// The main function of each role. Each returns after a stop signal, and throws std::exception if
// the node cannot start.
#pragma once

#include "tools/cluster/node.h"
#include "tools/cluster/node_pod_status.h"

namespace kvhandoff::cluster {

struct RankOptions {
  FailureDomain domain;
  std::uint32_t rank = 0;
  std::uint16_t data_port = 0;
  std::uint16_t agent_port = 0;
  /// As `model::PrefillRankOptions::group_address`.
  std::optional<Address> group_address;
};

/// The kind of engine behind a gateway. It only selects defaults.
enum class Backend { kFake, kVllm };

// These three listen on `options.settings.port`.
void run_tracker(NodeOptions options);
void run_decode_worker(NodeOptions options);
void run_gateway(NodeOptions options, Backend backend);

void run_prefill_rank(NodeOptions options, const RankOptions& rank, PodStatusTable& pod_status);

}  // namespace kvhandoff::cluster
