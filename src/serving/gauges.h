// The gauges that several roles report.
#pragma once

#include <algorithm>
#include <vector>

#include "kvhandoff/blocks.h"
#include "kvhandoff/fleet_watcher.h"
#include "serving/role.h"

namespace kvhandoff::serving {

inline Gauge create_gauge(std::string_view name, std::string_view help, std::size_t count) {
  return {name, help, static_cast<double>(count)};
}

inline std::vector<Gauge> get_pool_gauges(const BlockPool& pool) {
  return {create_gauge("pool_blocks", "Blocks in the KV pool.", pool.get_block_count()),
          create_gauge("pool_blocks_used", "Blocks of the KV pool that are allocated.",
                       pool.get_block_count() - pool.get_free_block_count())};
}

inline Gauge get_healthy_pods_gauge(const std::vector<PodStatus>& pods) {
  return create_gauge("healthy_pods", "Pods that are healthy in this node's view.",
                      std::ranges::count(pods, Verdict::kHealthy, &PodStatus::verdict));
}

inline Gauge create_open_requests_gauge(std::size_t request_count) {
  return create_gauge("open_requests", "Requests that this node is working on.", request_count);
}

inline Gauge create_open_offers_gauge(std::size_t offer_count) {
  return create_gauge("open_offers", "Offers that are not released.", offer_count);
}

inline Gauge create_slowdown_gauge(double slowdown) {
  return {"prefill_slowdown", "Recent prefill time, with decode steps, over its nominal time.",
          slowdown};
}

}  // namespace kvhandoff::serving
