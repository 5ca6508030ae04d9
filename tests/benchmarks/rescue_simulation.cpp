// Measures the TTFT that each fault kind adds, on the simulated network at 80% of the ranks'
// capacity and with the times of the full-size model. Bytes are scaled down, so links and the read
// of a state cost almost nothing. Standard error gets the events of each request that missed 500
// ms.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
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

struct RunOptions {
  std::size_t episode_count = 0;
  std::uint64_t seed = 1;
  int fault_duration_ms = 3000;
  /// From the start of one fault to the next. Faults overlap if it is below their duration.
  int fault_interval_ms = 12'000;
};

struct FaultCase {
  std::string_view name;
  /// Its target is the first half of a name, such as "pod/". Without one, there is no fault.
  Fault fault;
  std::string_view target_suffix{};
  /// The share of all targets that each fault hits, or 0 for one target.
  double target_share = 0;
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
  TimePoint end_time;
  std::vector<std::string> pods;
};

bool is_affected(const Handoff& handoff, const Episode& episode) {
  return handoff.start_time < episode.end_time && handoff.end_time > episode.start_time &&
         std::ranges::count(episode.pods, handoff.pod) > 0;
}

double get_p99_ms(std::vector<Duration> times) {
  if (times.empty()) return 0;
  std::ranges::sort(times);
  return std::chrono::duration<double, std::milli>(times[times.size() * 99 / 100]).count();
}

void print_result(std::string_view name, const std::unordered_map<std::string, Request>& requests,
                  const std::vector<Episode>& episodes, const std::string& violation) {
  std::vector<Duration> added_times;
  std::vector<Duration> bystander_times;
  // The misses whose rescue had started on a healthy pod, which then had a fault too.
  std::size_t second_fault_count = 0;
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
        return is_affected(handoff, candidate);
      });
    });
    if (episode != episodes.end()) {
      added_times.push_back(first_token_time - std::max(episode->start_time, request.arrival_time) -
                            request.prefill_time);
      if (added_times.back() > 500ms) {
        const bool has_second_fault = std::any_of(episode + 1, episodes.end(), [&](auto& later) {
          return std::ranges::any_of(request.handoffs, [&](const Handoff& handoff) {
            return handoff.start_time < later.start_time && is_affected(handoff, later);
          });
        });
        second_fault_count += has_second_fault ? 1 : 0;
        fmt::print(stderr, "{}, request {}: {}added {} ms, prefill {} ms, fault at {} ms:{}\n",
                   name, entry.first, has_second_fault ? "second fault, " : "",
                   added_times.back() / 1ms, request.prefill_time / 1ms,
                   (episode->start_time - request.arrival_time) / 1ms, request.history);
      }
      continue;
    }
    if (request.has_fallback) {
      ++other_fallback_count;
      fmt::print(stderr, "{}, request {}: fallback without a fault:{}\n", name, entry.first,
                 request.history);
    }
    if (episodes.empty() || std::ranges::any_of(episodes, [&](const Episode& candidate) {
          return request.arrival_time >= candidate.start_time &&
                 request.arrival_time < candidate.end_time;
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
  fmt::print("| {} | {} | {} | {:.1f}% | {} | {:.1f}% | {:.0f} | {:.0f} | {} | {} | {}\n", name,
             requests.size(), added_times.size(), get_share(500ms), second_fault_count,
             get_share(1s), get_p99_ms(added_times), get_p99_ms(bystander_times), error_count,
             other_fallback_count, violation);
}

Episode start_episode(Simulation& simulation, const FaultCase& fault_case,
                      std::size_t episode_index, Duration duration) {
  const Topology& topology = simulation.get_fleet().get_topology();
  const TimePoint now = simulation.get_world().get_time();
  Episode episode{now, now + duration, {}};
  const std::size_t total_count =
      topology.pod_count / (fault_case.fault.target == "host/" ? topology.pods_per_host : 1);
  const auto target_count = static_cast<std::size_t>(
      std::max(fault_case.target_share * static_cast<double>(total_count), 1.0));
  for (std::size_t index = 0; index < target_count; ++index) {
    Fault fault = fault_case.fault;
    fault.target += std::to_string((episode_index * target_count + index) % total_count);
    for (const Member* member : simulation.get_fleet().find_members(fault.target)) {
      episode.pods.push_back(member->domain.pod);
    }
    fault.target += fault_case.target_suffix;
    fault.duration = duration;
    simulation.start_fault(fault);
  }
  return episode;
}

void run_case(const FaultCase& fault_case, const Topology& topology, const RunOptions& options) {
  // A connection holds as many tokens as its window does at full size.
  const NetworkOptions network{.retransmission_delay = 200ms, .data_buffer_bytes = 4096};
  Simulation simulation(options.seed, topology, network, FaultExtent::kAnyNode);
  World& world = simulation.get_world();
  std::unordered_map<std::string, Request> requests;
  simulation.set_event_listener([&](const Member& member, const Event& event) {
    const auto entry = requests.find(event.request_id);
    if (entry == requests.end()) return;
    Request& request = entry->second;
    request.history += fmt::format(" {}:{}:{}@{}", event.name,
                                   event.domain.pod.empty() ? member.name : event.domain.pod,
                                   event.reason, (world.get_time() - request.arrival_time) / 1ms);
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
  std::mt19937 random(options.seed);
  std::lognormal_distribution<double> lengths(7.316, 1);
  const auto rank_count = static_cast<double>(topology.pod_count * topology.ranks_per_pod);
  std::exponential_distribution<double> gaps_us(0.8 * rank_count /
                                                (kMeanTokenCount * kModel.prefill_us_per_token));
  const Duration fault_duration = std::chrono::milliseconds(options.fault_duration_ms);
  std::vector<Episode> episodes;
  TimePoint fault_time = world.get_time() + 4s;
  TimePoint end_time = TimePoint::max();
  for (std::size_t episode_index = 0;
       world.get_time() < end_time && simulation.get_violation().empty();) {
    simulation.run_for(Duration(std::llround(gaps_us(random) * 1000)));
    const auto token_count = static_cast<std::size_t>(std::clamp(lengths(random), 1.0, 16384.0));
    const std::string request_id = std::to_string(requests.size());
    const Client& client =
        simulation.start_request({request_id, std::vector<model::Token>(token_count), 20, 0, 11s},
                                 requests.size() % topology.gateway_count);
    requests.emplace(request_id,
                     Request{&client, world.get_time(),
                             kModel.get_prefill_time(kModel.get_layout(token_count).total_bytes)});
    if (world.get_time() < fault_time || episode_index == options.episode_count) continue;
    if (!fault_case.fault.target.empty()) {
      episodes.push_back(start_episode(simulation, fault_case, episode_index, fault_duration));
    }
    fault_time += std::chrono::milliseconds(options.fault_interval_ms);
    if (++episode_index == options.episode_count) end_time = world.get_time() + fault_duration;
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
          {"repeated pauses", {FaultKind::kRepeatedPause, "pod/"}},
          {"MTU black hole",
           {.kind = FaultKind::kMtuBlackHole, .target = "host/", .max_write_bytes = 2250}},
          {"a quarter of the hosts paused", {FaultKind::kPause, "host/"}, "", 0.25}};
}

int run_cases(int argument_count, char** arguments) {
  std::size_t pod_count = 0;
  std::size_t pods_per_host = 0;
  std::vector<std::size_t> case_indices;
  RunOptions options;
  model::ModelOptions model = kModel;
  model.prefill_step_tokens = 2048;
  CLI::App app;
  app.option_defaults()->always_capture_default();
  app.add_option("pods", pod_count)->required()->check(CLI::PositiveNumber);
  app.add_option("pods_per_host", pods_per_host)->required()->check(CLI::PositiveNumber);
  app.add_option("fault_count", options.episode_count)->required()->check(CLI::PositiveNumber);
  app.add_option("case_index", case_indices, "The rows to run, or all");
  app.add_option("--seed", options.seed);
  app.add_option("--fault-duration-ms", options.fault_duration_ms);
  app.add_option("--fault-interval-ms", options.fault_interval_ms);
  app.add_option("--prefill-step-tokens", model.prefill_step_tokens, "0 gives steps of 5 ms");
  CLI11_PARSE(app, argument_count, arguments);
  const Topology topology{.pod_count = pod_count,
                          .ranks_per_pod = 8,
                          .pods_per_host = pods_per_host,
                          .worker_count = pod_count * 200 / 64,
                          .gateway_count = (pod_count + 7) / 8,
                          .model = model,
                          .rank_pool_blocks = 4096,
                          .worker_pool_blocks = 16384,
                          .api_protocol = agent::ApiProtocol::kMultiplexed};
  fmt::print(
      "| Fault | Requests | Affected | Within 500 ms | Misses after a second fault | Within 1 s | "
      "Added p99, ms | Bystanders' "
      "TTFT p99, ms | Errors | Other fallbacks |\n|---|---|---|---|---|---|---|---|---|---|\n");
  const std::vector<FaultCase> cases = create_cases();
  for (std::size_t case_index = 0; case_index < cases.size(); ++case_index) {
    if (case_indices.empty() || std::ranges::count(case_indices, case_index) > 0) {
      run_case(cases[case_index], topology, options);
    }
  }
  return 0;
}

}  // namespace
}  // namespace kvhandoff::simulation

int main(int argument_count, char** arguments) {
  return kvhandoff::simulation::run_cases(argument_count, arguments);
}
