// One process of the load generator.
#pragma once

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <span>

#include "tools/bench/load_plan.h"
#include "tools/bench/response.h"
#include "tools/bench/run_clock.h"

namespace kvhandoff::bench {

/// How long before its timestamp a request is serialized, so that bursts leave on time.
inline constexpr double kPrepareAheadMs = 250;

struct GatewayEndpoint {
  boost::asio::ip::tcp::endpoint endpoint;
  /// The value of the Host header.
  boost::static_string<271> authority;
  /// Replaces the port of `endpoint` after the gateway has moved, and is 0 before.
  std::uint16_t moved_port = 0;
};

/// Updated by all workers.
struct LoadCounters {
  std::atomic<std::uint64_t> sent_count;
  std::atomic<std::uint64_t> open_count;
  std::atomic<std::uint64_t> completed_count;
  std::atomic<std::uint64_t> fallback_count;
  std::atomic<std::uint64_t> refused_count;
  std::atomic<std::uint64_t> error_count;
};

struct LoadWorkerOptions {
  const LoadPlan& plan;
  /// This worker sends every `worker_count`th request that has a fixed time, from `worker_index`
  /// on, and their follow-ups.
  std::size_t worker_index = 0;
  std::size_t worker_count = 1;
  RunClock clock;
  std::span<GatewayEndpoint> gateways;
  /// One for each request of the trace.
  std::span<Response> responses;
  LoadCounters& counters;
};

/// Returns when each of this worker's requests has ended.
void run_load_worker(const LoadWorkerOptions& options);

}  // namespace kvhandoff::bench
