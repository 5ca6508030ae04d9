// The main function of each role. Each returns after a stop signal, and throws std::exception if
// the node cannot start.
#pragma once

#include "tools/cluster/node.h"

namespace kvhandoff::cluster {

struct RankOptions {
  FailureDomain domain;
  std::uint32_t rank = 0;
  std::uint16_t data_port = 0;
  std::uint16_t rpc_port = 0;
};

// These four listen on `options.settings.port`.
void run_tracker(NodeOptions options);
void run_decode_worker(NodeOptions options);
void run_gateway(NodeOptions options);
void run_vllm_gateway(NodeOptions options);

void run_prefill_rank(NodeOptions options, const RankOptions& rank);

}  // namespace kvhandoff::cluster
