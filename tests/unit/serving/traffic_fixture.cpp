#include "unit/serving/traffic_fixture.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <set>

namespace kvhandoff::simulation {
namespace {

Duration get_p99(std::vector<Duration> times) {
  std::ranges::sort(times);
  return times.empty() ? Duration{} : times[times.size() * 99 / 100];
}

}  // namespace

double TrafficFixture::draw_fraction() {
  return static_cast<double>(random_.draw_integer(1, 1U << 30)) * 0x1p-30;
}

TrafficFixture::Clients TrafficFixture::send_traffic(const TrafficOptions& options) {
  // The lengths of `bench`, as multiples of their mean.
  constexpr double kMedianLength = 0.627;
  constexpr double kMaxLength = 6.83;
  Clients clients;
  for (Duration remaining = options.duration; remaining >= options.interval;) {
    RequestOptions request = options.request;
    request.gateway_index = sent_count_++ % get_fleet().get_topology().gateway_count;
    Duration interval = options.interval;
    if (options.is_random) {
      const double radius = std::sqrt(-2 * std::log(draw_fraction()));
      const double normal = radius * std::cos(2 * std::numbers::pi * draw_fraction());
      request.token_count =
          std::llround(std::ceil(static_cast<double>(request.token_count) *
                                 std::min(kMedianLength * std::exp(normal), kMaxLength)));
      interval = std::chrono::round<Duration>(-std::log(draw_fraction()) * interval);
    }
    clients.push_back(&start_request(request));
    simulation_->run_for(std::min(interval, remaining));
    remaining -= interval;
  }
  return clients;
}

TrafficFixture::TrafficResult TrafficFixture::wait_for_requests(const Clients& clients) {
  for (const Client* client : clients) wait_for_end(*client);
  std::set<std::string> fallback_ids;
  for (const LoggedEvent& logged : events_->find_events("fallback")) {
    if (logged.event.reason != "short_prefill") fallback_ids.insert(logged.event.request_id);
  }
  const auto token_time = get_fleet().get_topology().model.get_token_time();
  TrafficResult result;
  std::vector<Duration> ttfts;
  std::vector<Duration> extra_waits;
  std::vector<Duration> refusal_times;
  for (const Client* client : clients) {
    const Duration response_time = client->get_end_time() - client->get_start_time();
    result.max_response_time = std::max(result.max_response_time, response_time);
    result.fallback_count += fallback_ids.count(client->get_request_id());
    if (client->get_error_kind() == ErrorKind::kOverloaded) refusal_times.push_back(response_time);
    if (client->get_state() != Client::State::kCompleted) continue;
    result.local_count += client->has_used_transfer() ? 0 : 1;
    const Duration ttft = client->get_first_token_time() - client->get_start_time();
    result.max_ttft = std::max(result.max_ttft, ttft);
    ttfts.push_back(ttft);
    extra_waits.push_back(
        ttft - std::chrono::round<Duration>(token_time * client->get_prompt_token_count()));
  }
  result.completed_count = ttfts.size();
  result.error_count = clients.size() - ttfts.size();
  result.refused_count = refusal_times.size();
  result.ttft_p99 = get_p99(ttfts);
  result.extra_wait_p99 = get_p99(extra_waits);
  result.refusal_time_p99 = get_p99(refusal_times);
  return result;
}

double TrafficFixture::get_dispatch_share(const Clients& clients, std::string_view target) const {
  std::set<std::string> request_ids;
  for (const Client* client : clients) request_ids.insert(client->get_request_id());
  const auto count =
      std::ranges::count_if(events_->find_events("dispatch"), [&](const LoggedEvent& logged) {
        return request_ids.erase(logged.event.request_id) > 0 &&
               (logged.event.domain.pod == target || logged.event.peer == target);
      });
  return static_cast<double>(count) / static_cast<double>(clients.size());
}

}  // namespace kvhandoff::simulation
