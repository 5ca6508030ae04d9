// Open-loop traffic on decode workers whose I/O uses most of their CPU time.
#include <fmt/format.h>

#include "backends/fake/tokenizer.h"
#include "simulation/cluster/scenario.h"

namespace kvhandoff::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDisturbanceStart = 10s;
constexpr Duration kRecoveryTime = 10s;
constexpr Duration kMeasuredTime = 5s;
/// What a worker reads and writes for each token, mostly in the body. It sets the workers' speed.
constexpr std::size_t kBytesPerPromptToken = 8;
constexpr std::size_t kBytesPerOutputToken = 250;

void add_requests(Random& random, Scenario& scenario, Duration begin, Duration end,
                  Duration interval, const ClientRequest& typical) {
  for (Duration time = begin; time + interval < end; time += interval) {
    ClientRequest request{.request_id = fmt::format("r{}", scenario.requests.size()),
                          .max_tokens = typical.max_tokens};
    request.prompt.resize(
        random.draw_integer(typical.prompt.size() / 2, typical.prompt.size() * 3 / 2));
    for (model::Token& token : request.prompt) token = random.draw_index(model::kVocabularySize);
    scenario.requests.push_back(
        {.start_offset = time + random.draw_duration(0s, interval),
         .gateway_index = random.draw_index(scenario.topology.gateway_count),
         .request = std::move(request)});
  }
}

std::string join_workers(std::size_t count) {
  std::string names = "decode/0";
  for (std::size_t index = 1; index < count; ++index) names += fmt::format(",decode/{}", index);
  return names;
}

}  // namespace

Scenario generate_overload_scenario(std::uint64_t seed) {
  Random random(~seed - (std::uint64_t{1} << 61));
  const std::size_t worker_count = random.draw_choice({4, 6, 8});
  const ClientRequest typical{.prompt = std::vector<model::Token>(random.draw_choice({2000, 4000})),
                              .max_tokens = random.draw_choice({100U, 160U})};
  const Duration worker_interval = random.draw_choice<Duration>({200ms, 300ms});
  const auto byte_count = static_cast<double>(typical.prompt.size() * kBytesPerPromptToken +
                                              typical.max_tokens * kBytesPerOutputToken);
  Scenario scenario{
      .topology = {.pod_count = 4,
                   .ranks_per_pod = 4,
                   .worker_count = worker_count,
                   .gateway_count = random.draw_integer(1, 2),
                   .model = {.kv_bytes_per_token = 1,
                             .block_bytes = 1024,
                             .prefill_us_per_token = 40},
                   .rank_pool_blocks = 256,
                   .worker_pool_blocks = 1024,
                   .api_protocol = random.draw_choice(
                       {agent::ApiProtocol::kHttp, agent::ApiProtocol::kMultiplexed})},
      .network = {.cpu_costs = {.read_time = 100ns, .write_time = 200ns, .time_per_byte = 10ns}},
      .fault_extent = FaultExtent::kAnyNode};
  const double utilization = random.draw_choice({0.4, 0.5, 0.6});
  const double cpu_slowdown =
      utilization *
      static_cast<double>(worker_interval / scenario.network.cpu_costs.time_per_byte) / byte_count;
  scenario.topology.worker_cpu_slowdown = cpu_slowdown;

  const Duration interval = worker_interval / worker_count;
  Duration length = random.draw_duration(3s, 8s);
  const auto add_fault = [&](FaultKind kind, std::size_t target_count, Duration duration) {
    scenario.faults.push_back({kDisturbanceStart, {kind, join_workers(target_count), duration}});
  };
  switch (seed % 5) {
    case 0:
      scenario.cpu_shortage = {kDisturbanceStart, length, random.draw_choice({2.0, 3.0})};
      break;
    case 1:
      add_fault(FaultKind::kPause, worker_count / 2, length = random.draw_duration(600ms, 3s));
      break;
    case 2:
      add_fault(FaultKind::kKill, worker_count / 2, length);
      break;
    case 3:
      add_fault(FaultKind::kDrain, worker_count / 4, length);
      break;
    default:
      add_requests(random, scenario, kDisturbanceStart, kDisturbanceStart + length, interval / 2,
                   typical);
  }
  const Duration recovery_end = kDisturbanceStart + length + kRecoveryTime;
  scenario.throughput_windows = {kDisturbanceStart - kMeasuredTime, recovery_end, kMeasuredTime};
  scenario.duration = recovery_end + kMeasuredTime;
  add_requests(random, scenario, 0s, scenario.duration, interval, typical);
  return scenario;
}

}  // namespace kvhandoff::simulation
