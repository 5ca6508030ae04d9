#pragma once

#include <algorithm>
#include <vector>

#include "unit/serving/cluster_fixture.h"

namespace kvhandoff::simulation {

/// A simulated cluster with open-loop traffic.
class TrafficFixture : public ClusterFixture {
 protected:
  struct SentRequest {
    TimePoint time;
    const Client* client = nullptr;
  };

  struct TrafficResult {
    std::size_t completed_count = 0;
    std::size_t error_count = 0;
    std::size_t local_count = 0;
    /// Times to first token.
    Duration ttft_p99{};
    Duration max_ttft{};
  };

  /// Sends a request of `token_count` tokens in each `interval`, for `duration`.
  std::vector<SentRequest> send_requests(Duration duration, Duration interval,
                                         std::size_t token_count, std::uint32_t max_tokens = 1) {
    std::vector<SentRequest> requests;
    const std::size_t gateway_count = simulation_->get_fleet().get_topology().gateway_count;
    for (auto count = duration / interval; count > 0; --count) {
      requests.push_back({get_time(), &start_request(token_count, max_tokens, std::nullopt,
                                                     requests.size() % gateway_count)});
      simulation_->run_for(interval);
    }
    return requests;
  }

  TrafficResult wait_for_requests(const std::vector<SentRequest>& requests) {
    TrafficResult result;
    std::vector<Duration> times;
    for (const auto& [time, client] : requests) {
      wait_for_end(*client);
      if (client->get_state() != Client::State::kCompleted) {
        ++result.error_count;
        continue;
      }
      ++result.completed_count;
      result.local_count += client->has_used_transfer() ? 0 : 1;
      times.push_back(client->get_first_token_time() - time);
    }
    if (times.empty()) return result;
    std::ranges::sort(times);
    result.ttft_p99 = times[times.size() * 99 / 100];
    result.max_ttft = times.back();
    return result;
  }
};

}  // namespace kvhandoff::simulation
