// Measures the TTFT that each fault kind adds, on the simulated network at 80% of the ranks'
// capacity and with the times of the full-size model. Bytes are scaled down, so links and the read
// of a state cost almost nothing. Standard error gets the events of each request that missed 500
// ms.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <unordered_map>

#include "simulation/cluster/simulation.h"

namespace kvhandoff::simulation {
namespace {

using namespace std::chrono_literals;

constexpr model::ModelOptions kModel{.kv_bytes_per_token = 64,
                                     .block_bytes = 1024,
                                     .prefill_us_per_token = 110,
                                     .decode_step_us = model::kFullSizeDecodeStepUs};
constexpr double kMeanTokenCount = 2400;
constexpr Duration kFaultTime = 3s;
constexpr Duration kFaultInterval = 12s;

struct FaultCase {
  std::string_view name;
  /// Its target is the first half of a name, such as "pod/". Without one, there is no fault.
  Fault fault;
  std::string_view target_suffix{};
};

struct Handoff {
  std::string pod;
  TimePoint start_time;
  TimePoint end_time = TimePoint::max();
};

struct Request {
  const Client* client;
  TimePoint arrival_time;
  Duration prefill_time;
  std::vector<Handoff> handoffs{};
  bool has_fallback = false;
  /// Its events, with their times in ms after its arrival.
  std::string history{};
};

struct Episode {
  TimePoint start_time;
  std::vector<std::string> pods;
};

double get_p99_ms(std::vector<Duration> times) {
  if (times.empty()) return 0;
  std::ranges::sort(times);
  return std::chrono::duration<double, std::milli>(times[times.size() * 99 / 100]).count();
}

void print_result(std::string_view name, const std::unordered_map<std::string, Request>& requests,
                  const std::vector<Episode>& episodes, const std::string& violation) {
  std::vector<Duration> added_times;
  std::vector<Duration> bystander_times;
  std::size_t error_count = 0;
  std::size_t other_fallback_count = 0;
  for (const auto& entry : requests) {
    const Request& request = entry.second;
    if (request.client->get_state() != Client::State::kCompleted) {
      ++error_count;
      fmt::print(stderr, "{}: error, prefill {} ms:{}\n", name, request.prefill_time / 1ms,
                 request.history);
      continue;
    }
    const TimePoint first_token_time = request.client->get_first_token_time();
    const auto episode = std::ranges::find_if(episodes, [&](const Episode& candidate) {
      return std::ranges::any_of(request.handoffs, [&](const Handoff& handoff) {
        return handoff.start_time < candidate.start_time + kFaultTime &&
               handoff.end_time > candidate.start_time &&
               std::ranges::count(candidate.pods, handoff.pod) > 0;
      });
    });
    if (episode != episodes.end()) {
      added_times.push_back(first_token_time - std::max(episode->start_time, request.arrival_time) -
                            request.prefill_time);
      if (added_times.back() > 500ms) {
        fmt::print(stderr, "{}: added {} ms, prefill {} ms, fault at {} ms:{}\n", name,
                   added_times.back() / 1ms, request.prefill_time / 1ms,
                   (episode->start_time - request.arrival_time) / 1ms, request.history);
      }
      continue;
    }
    other_fallback_count += request.has_fallback ? 1 : 0;
    if (episodes.empty() || std::ranges::any_of(episodes, [&](const Episode& candidate) {
          return request.arrival_time >= candidate.start_time &&
                 request.arrival_time < candidate.start_time + kFaultTime;
        })) {
      bystander_times.push_back(first_token_time - request.arrival_time);
    }
  }
  const auto get_share = [&](Duration budget) {
    return 100.0 *
           static_cast<double>(
               std::ranges::count_if(added_times, [&](Duration time) { return time <= budget; })) /
           static_cast<double>(std::max<std::size_t>(added_times.size(), 1));
  };
  fmt::print("| {} | {} | {} | {:.1f}% | {:.1f}% | {:.0f} | {:.0f} | {} | {} | {}\n", name,
             requests.size(), added_times.size(), get_share(500ms), get_share(1s),
             get_p99_ms(added_times), get_p99_ms(bystander_times), error_count,
             other_fallback_count, violation);
}

void run_case(const FaultCase& fault_case, const Topology& topology, std::size_t episode_count) {
  // A connection holds as many tokens as its window does at full size.
  const NetworkOptions network{.retransmission_delay = 200ms, .data_buffer_bytes = 4096};
  Simulation simulation(1, topology, network, FaultExtent::kAnyNode);
  World& world = simulation.get_world();
  std::unordered_map<std::string, Request> requests;
  simulation.set_event_listener([&](const Member&, const Event& event) {
    const auto entry = requests.find(event.request_id);
    if (entry == requests.end()) return;
    Request& request = entry->second;
    request.history += fmt::format(" {}:{}:{}@{}", event.name, event.domain.pod, event.reason,
                                   (world.get_time() - request.arrival_time) / 1ms);
    const bool starts_handoff = event.name == "dispatch" || event.name == "second_attempt";
    if (starts_handoff || event.name == "transfer_end" || event.name == "fallback") {
      for (Handoff& handoff : request.handoffs) {
        handoff.end_time = std::min(handoff.end_time, world.get_time());
      }
    }
    if (starts_handoff) request.handoffs.push_back({event.domain.pod, world.get_time()});
    request.has_fallback |= event.name == "fallback" && event.reason != "short_prefill";
  });
  simulation.wait_until_healthy(5s);
  simulation.run_for(1s);

  // The lengths are those of `bench`: log-normal, with a mean of kMeanTokenCount after clamping.
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp): every design gets the same traffic.
  std::lognormal_distribution<double> lengths(7.316, 1);
  const auto rank_count = static_cast<double>(topology.pod_count * topology.ranks_per_pod);
  std::exponential_distribution<double> gaps_us(0.8 * rank_count /
                                                (kMeanTokenCount * kModel.prefill_us_per_token));
  std::vector<Episode> episodes;
  TimePoint fault_time = world.get_time() + 4s;
  for (std::size_t episode_index = 0;
       episode_index < episode_count && simulation.get_violation().empty();) {
    simulation.run_for(Duration(std::llround(gaps_us(random) * 1000)));
    const auto token_count = static_cast<std::size_t>(std::clamp(lengths(random), 1.0, 16384.0));
    const std::string request_id = std::to_string(requests.size());
    const Client& client =
        simulation.start_request({request_id, std::vector<model::Token>(token_count), 20, 0, 11s},
                                 requests.size() % topology.gateway_count);
    requests.emplace(request_id,
                     Request{&client, world.get_time(),
                             kModel.get_prefill_time(kModel.get_layout(token_count).total_bytes)});
    if (world.get_time() < fault_time + (episode_index < episodes.size() ? kFaultTime : 0s))
      continue;
    if (episode_index < episodes.size() || fault_case.fault.target.empty()) {
      ++episode_index;
      fault_time += kFaultInterval;
      continue;
    }
    Fault fault = fault_case.fault;
    const std::size_t target_count =
        topology.pod_count / (fault.target == "host/" ? topology.pods_per_host : 1);
    fault.target += std::to_string(episode_index % target_count);
    Episode& episode = episodes.emplace_back(Episode{world.get_time(), {}});
    for (const Member* member : simulation.get_fleet().find_members(fault.target)) {
      episode.pods.push_back(member->domain.pod);
    }
    fault.target += fault_case.target_suffix;
    fault.duration = kFaultTime;
    simulation.start_fault(fault);
  }
  simulation.run_for(12s);
  print_result(fault_case.name, requests, episodes, simulation.get_violation());
}

std::vector<FaultCase> create_cases() {
  // A tenth of what a rank sends at this load.
  const auto slow_rate = static_cast<std::uint64_t>(0.08 * 1e6 * kModel.kv_bytes_per_token /
                                                    kModel.prefill_us_per_token);
  return {{"none", {}},
          {"pod killed", {FaultKind::kKill, "pod/"}},
          {"pod paused", {FaultKind::kPause, "pod/"}},
          {"rank killed silently", {FaultKind::kKillAndPauseSiblings, "pod/"}, "/rank/0"},
          {"host partitioned", {FaultKind::kPartition, "host/"}},
          {"rank's data frozen", {FaultKind::kFreezeData, "pod/"}, "/rank/1"},
          {"slow link",
           {.kind = FaultKind::kThrottleData, .target = "host/", .bytes_per_second = slow_rate}},
          {"15% loss", {FaultKind::kPacketLoss, "host/"}},
          {"compute 5 times slower", {FaultKind::kThrottleCompute, "pod/"}},
          {"repeated pauses", {FaultKind::kRepeatedPause, "pod/"}}};
}

int run_cases(int argument_count, char** arguments) {
  if (argument_count < 4) {
    fmt::print(stderr, "usage: simulate_rescue PODS PODS_PER_HOST FAULT_COUNT [CASE_INDEX...]\n");
    return 2;
  }
  const std::size_t pod_count = std::stoul(arguments[1]);
  const Topology topology{.pod_count = pod_count,
                          .ranks_per_pod = 8,
                          .pods_per_host = std::stoul(arguments[2]),
                          .worker_count = pod_count * 200 / 64,
                          .gateway_count = (pod_count + 15) / 16,
                          .model = kModel,
                          .rank_pool_blocks = 4096,
                          .worker_pool_blocks = 16384,
                          .api_protocol = agent::ApiProtocol::kMultiplexed};
  fmt::print(
      "| Fault | Requests | Affected | Within 500 ms | Within 1 s | Added p99, ms | Bystanders' "
      "TTFT p99, ms | Errors | Other fallbacks |\n|---|---|---|---|---|---|---|---|---|\n");
  const std::vector<FaultCase> cases = create_cases();
  for (std::size_t case_index = 0; case_index < cases.size(); ++case_index) {
    if (argument_count == 4 ||
        std::count(arguments + 4, arguments + argument_count, std::to_string(case_index)) > 0) {
      run_case(cases[case_index], topology, std::stoul(arguments[3]));
    }
  }
  return 0;
}

}  // namespace
}  // namespace kvhandoff::simulation

int main(int argument_count, char** arguments) {
  return kvhandoff::simulation::run_cases(argument_count, arguments);
}
