#pragma once

#include <vector>

#include "unit/serving/cluster_fixture.h"

namespace kvhandoff::simulation {

/// A simulated cluster with open-loop traffic.
class TrafficFixture : public ClusterFixture {
 protected:
  using Clients = std::vector<const Client*>;

  struct TrafficOptions {
    Duration duration{};
    Duration interval{};
    RequestOptions request{};
    /// Arrivals are a Poisson process and lengths are log-normal, with the same means.
    bool is_random = false;
  };

  struct TrafficResult {
    std::size_t completed_count = 0;
    /// Includes the refusals.
    std::size_t error_count = 0;
    std::size_t refused_count = 0;
    std::size_t local_count = 0;
    /// Requests with a `fallback` event, except those that were placed on their decode instance
    /// because it was faster.
    std::size_t fallback_count = 0;
    /// Times to first token.
    Duration ttft_p99{};
    Duration max_ttft{};
    /// The time to first token, minus the unloaded prefill time.
    Duration extra_wait_p99{};
    Duration max_response_time{};
    Duration refusal_time_p99{};
  };

  /// Sends requests to each gateway in turn, and returns after `options.duration`.
  Clients send_traffic(const TrafficOptions& options);
  Clients send_requests(Duration duration, Duration interval, std::size_t token_count,
                        std::uint32_t max_tokens = 1) {
    return send_traffic({duration, interval, {token_count, max_tokens}});
  }
  TrafficResult wait_for_requests(const Clients& clients);
  /// The share of `clients` whose first dispatch went to `target`, a pod or a decode worker.
  [[nodiscard]] double get_dispatch_share(const Clients& clients, std::string_view target) const;

 private:
  /// Uniform in (0, 1].
  double draw_fraction();

  /// Separate from the world's, so that a change of the system does not change the traffic.
  Random random_{1};
  std::size_t sent_count_ = 0;
};

}  // namespace kvhandoff::simulation
