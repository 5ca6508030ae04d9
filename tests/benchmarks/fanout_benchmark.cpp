// Measures the CPU time that a gateway spends on the turns of all other gateways.
//
// The measured process has a gateway's two instance pools and no request. It has the first CPU, and
// connects to real agents over loopback. Each other gateway is a process with its own pools and its
// share of the agents, whose engines are timers. No tracker runs, and no request has a body.
// It prints one line of JSON. docs/benchmarks.md has the figures.
#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <deque>
#include <list>
#include <random>
#include <thread>

#include "agent/timeouts.h"
#include "gateway/dispatch.h"
#include "kvhandoff/agent/decode_agent.h"
#include "kvhandoff/agent/prefill_agent.h"
#include "kvhandoff/event_loop.h"
#include "library/net/units.h"
#include "os/child_processes.h"
#include "os/cpu_time.h"
#include "os/limits.h"
#include "os/shared_array.h"

namespace kvhandoff::gateway {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kRankCount = 8;
constexpr std::size_t kStepTokens = 2048;
constexpr policy::UnitTime kTokenTime = 110us;
/// As many as `hash_prefixes` records, with checkpoints that are a quarter apart.
constexpr int kCheckpointCount = 10;
constexpr double kCheckpointRatio = 1.25;
constexpr Duration kThinkTime = 30s;

struct Traffic {
  double mean_turn_count = 8;
  /// The new tokens of a turn, as the means of exponential distributions.
  double first_tokens = 500;
  double later_tokens = 270;
};

struct Options {
  std::size_t pod_count = 640;
  std::size_t worker_count = 2000;
  std::size_t gateway_count = 20;
  double turns_per_second = 10'000;
  Traffic traffic;
  int seconds = 10;
  std::uint64_t seed = 1;
};

/// What the process of one gateway shares with the measured one.
struct SharedState {
  static constexpr std::size_t kMaxInstanceCount = 4096;

  std::array<std::uint16_t, kMaxInstanceCount> prefill_ports;
  std::array<std::uint16_t, kMaxInstanceCount> decode_ports;
  std::atomic<bool> is_ready;
  std::atomic<bool> sends_turns;
  std::atomic<std::uint64_t> turn_count;
  /// The turns whose prefill instance did not have the previous one.
  std::atomic<std::uint64_t> new_instance_count;
};

std::string get_pod_name(std::size_t gateway_index, std::size_t instance_index) {
  return fmt::format("pod/{}.{}", gateway_index, instance_index / kRankCount);
}

/// The instance pools of a gateway, with a tick of a random phase.
class Pools {
 public:
  explicit Pools(Runtime& runtime) : runtime_(runtime) {
    schedule_tick(runtime.get_time() + 1us * (std::random_device()() % 25'000));
  }

  void add_instances(const Options& options, std::size_t gateway_index, const SharedState& state) {
    PodStatus pod;
    pod.verdict = Verdict::kHealthy;
    for (std::size_t index = 0; index < options.pod_count / options.gateway_count * kRankCount;) {
      pod.domain.host = pod.domain.pod = get_pod_name(gateway_index, index);
      pod.ranks.assign(kRankCount, {{}, "", /*connected=*/true});
      for (RankStatus& rank : pod.ranks) {
        rank.service_address = fmt::format("127.0.0.1:{}", state.prefill_ports.at(index++));
      }
      prefill.update_pod(pod);
      last_pod_ = pod;
      instance_count_ += kRankCount;
    }
    for (std::size_t index = 0; index < options.worker_count / options.gateway_count; ++index) {
      decode.update_consumer({fmt::format("decode/{}.{}", gateway_index, index),
                              fmt::format("127.0.0.1:{}", state.decode_ports.at(index))},
                             /*is_listed=*/true);
      ++instance_count_;
    }
  }

  /// From now on, one pod starts or stops draining at each tick.
  void start_changes() { has_changes_ = true; }

  void wait_until_connected() {
    for (std::size_t count = 0; count == 0 || count < instance_count_;) {
      std::this_thread::sleep_for(20ms);
      runtime_.run_and_wait([&] {
        count = prefill.get_selector().count_available_instances() +
                decode.get_selector().count_available_instances();
      });
    }
  }

 private:
  void schedule_tick(TimePoint time) {
    timer_->start(time - runtime_.get_time(), [this, time] {
      schedule_tick(std::max(time + timeouts::kGatewayTickInterval, runtime_.get_time()));
      if (has_changes_) {
        last_pod_.verdict =
            last_pod_.verdict == Verdict::kHealthy ? Verdict::kDraining : Verdict::kHealthy;
        prefill.update_pod(last_pod_);
      }
      prefill.check_instances(/*has_quorum=*/true);
      decode.check_instances(/*has_quorum=*/true);
    });
  }

  Runtime& runtime_;
  GatewayOptions options_;
  std::unique_ptr<Timer> timer_ = runtime_.create_timer();
  std::size_t instance_count_ = 0;
  PodStatus last_pod_;
  bool has_changes_ = false;

 public:
  InstancePool prefill{runtime_, options_, policy::InstanceRole::kPrefill, 2s};
  InstancePool decode{runtime_, options_, policy::InstanceRole::kDecode, 2s};
};

/// Computes the prompts in the order of its agent.
class PrefillEngine {
 public:
  PrefillEngine(Runtime& runtime, const agent::PrefillAgentOptions& options)
      : agent_(runtime, options), timer_(runtime.create_timer()) {}

  [[nodiscard]] Address get_address() const { return agent_.get_address(); }

  void add_request(const agent::PrefillArrival& arrival) {
    const auto accepted = agent_.add_request(arrival);
    if (!accepted) throw std::runtime_error("a prefill agent has refused a request");
    const agent::RequestId id = accepted->request_id;
    remainders_[id] = {id, arrival.cached_tokens, arrival.prompt_tokens};
    if (remainders_.size() == 1) start_step();
  }

 private:
  void start_step() {
    for (const agent::RequestId id : agent_.get_prefill_order(1)) {
      agent::PrefillChunk& remainder = remainders_.at(id);
      const agent::PrefillChunk chunk{
          id, remainder.begin_token,
          std::min(remainder.begin_token + kStepTokens, remainder.end_token)};
      remainder.begin_token = chunk.end_token;
      agent_.start_prefill_step({&chunk, 1});
      const auto token_count = static_cast<double>(chunk.end_token - chunk.begin_token);
      timer_->start(policy::estimate_time(token_count, kTokenTime),
                    [this, id, is_last = chunk.end_token == remainder.end_token] {
                      agent_.finish_prefill_step();
                      if (is_last) {
                        agent_.remove_request(id, /*is_completed=*/true);
                        remainders_.erase(id);
                      }
                      start_step();
                    });
    }
  }

  agent::PrefillAgent agent_;
  std::unique_ptr<Timer> timer_;
  std::map<agent::RequestId, agent::PrefillChunk> remainders_;
};

struct Conversation {
  /// Changes it to its next turn, or to the first turn of a new one.
  void advance_turn(const Traffic& traffic, std::mt19937_64& random) {
    if (token_count == 0 || std::bernoulli_distribution(1 / traffic.mean_turn_count)(random)) {
      *this = {random()};
    }
    history_tokens = token_count;
    token_count +=
        1 + std::llround(std::exponential_distribution()(random) *
                         (token_count == 0 ? traffic.first_tokens : traffic.later_tokens));
  }

  [[nodiscard]] PromptKeys create_keys() const {
    std::vector<std::size_t> ends{token_count};
    if (history_tokens > 0) ends.push_back(history_tokens);
    const int last_exponent = static_cast<int>(std::log(token_count) / std::log(kCheckpointRatio));
    for (int index = 0; index < kCheckpointCount; ++index) {
      ends.push_back(static_cast<std::size_t>(std::pow(kCheckpointRatio, last_exponent - index)));
    }
    std::ranges::sort(ends);
    PromptKeys keys;
    for (const std::size_t end : ends) {
      keys.keys.push_back(id + end * 0x9e3779b97f4a7c15);
      keys.shares.push_back(static_cast<float>(end) / static_cast<float>(token_count));
    }
    keys.prefill_keys = keys.decode_keys = keys.keys;
    return keys;
  }

  std::uint64_t id = 0;
  std::size_t token_count = 0;
  std::size_t history_tokens = 0;
};

/// One gateway that has requests, and the instances to which it sends them.
class BusyGateway {
 public:
  BusyGateway(Runtime& runtime, const Options& options, std::size_t index, SharedState& state)
      : runtime_(runtime),
        state_(state),
        traffic_(options.traffic),
        turns_per_second_(options.turns_per_second / static_cast<double>(options.gateway_count)),
        random_(options.seed * options.gateway_count + index),
        conversations_(std::llround(turns_per_second_ * (kThinkTime / 1s)) + 1) {
    api_->add_get_route("/health", http::Access::kPublic, [] { return http::Response{}; });
    const auto create_options = [&](std::size_t instance_count) {
      // The caches hold each conversation twice, so every new one evicts another in the long run.
      const double mean_tokens =
          traffic_.first_tokens + traffic_.later_tokens * traffic_.mean_turn_count;
      return agent::AgentOptions{.listen_address = {"127.0.0.1", 0},
                                 .api_address = api_->get_address(),
                                 .work_model = {.step_tokens = kStepTokens},
                                 .initial_unit_time = kTokenTime,
                                 .prefix_cache_tokens = 2 * conversations_.size() *
                                                        std::llround(mean_tokens) / instance_count};
    };
    const std::size_t rank_count = options.pod_count / options.gateway_count * kRankCount;
    for (std::size_t rank = 0; rank < rank_count; ++rank) {
      const std::string pod = get_pod_name(index, rank);
      agent::PrefillAgentOptions agent{
          create_options(rank_count),
          {{{pod, pod}, {"127.0.0.1", 1}, static_cast<std::uint32_t>(rank)}}};
      agent.agent.history.can_load = agent.can_interleave = true;
      const std::uint16_t port = engines_.emplace_back(runtime, agent).get_address().port;
      state.prefill_ports.at(rank) = port;
    }
    const std::size_t worker_count = options.worker_count / options.gateway_count;
    for (std::size_t worker = 0; worker < worker_count; ++worker) {
      const agent::DecodeAgentOptions agent{create_options(worker_count)};
      state.decode_ports.at(worker) = workers_.emplace_back(runtime, agent).get_address().port;
    }
    pools_.add_instances(options, index, state);
  }

  void start_traffic() {
    pools_.wait_until_connected();
    for (Conversation& conversation : conversations_) {
      runtime_.run_and_wait([&] {
        for (int index = 0; index < traffic_.mean_turn_count; ++index) {
          conversation.advance_turn(traffic_, random_);
        }
        for (InstancePool* pool : {&pools_.prefill, &pools_.decode}) {
          const std::size_t count = pool->get_selector().get_usable_count();
          publish_turn(*pool, 1 + random_() % count, conversation);
        }
      });
    }
    runtime_.run_and_wait([this] { schedule_turn(runtime_.get_time()); });
    state_.is_ready = true;
  }

 private:
  void publish_turn(InstancePool& pool, policy::InstanceId id, const Conversation& conversation) {
    proto::Report::Arrived arrived;
    arrived.set_prompt_tokens(conversation.token_count);
    arrived.set_cached_tokens(conversation.history_tokens);
    Dispatch dispatch(runtime_, pool, id, [](const proto::Report*) {});
    dispatch.publish_prefixes(conversation.create_keys(), arrived);
    dispatch.end_prefill();
  }

  void schedule_turn(TimePoint time) {
    timer_->start(time - runtime_.get_time(), [this, time] {
      const double gap = std::exponential_distribution(turns_per_second_)(random_);
      schedule_turn(time + std::chrono::duration_cast<Duration>(gap * 1s));
      if (state_.sends_turns) send_turn();
    });
  }

  void send_turn() {
    Conversation& conversation = conversations_[random_() % conversations_.size()];
    conversation.advance_turn(traffic_, random_);
    const PromptKeys keys = conversation.create_keys();
    // The decode instance has the history, and sends it at 25 GB/s.
    const policy::Demand demand{.token_count = conversation.token_count,
                                .prefixes = &keys,
                                .loadable_tokens = conversation.history_tokens,
                                .load_cost = {2ms, 5us}};
    const auto prefill = pools_.prefill.get_selector().select_instance(runtime_.get_time(), demand);
    const auto decode = pools_.decode.get_selector().select_instance(runtime_.get_time(), demand);
    if (!prefill || !decode) throw std::runtime_error("no instance is available");
    ++state_.turn_count;
    if (prefill->cached_share * static_cast<double>(conversation.token_count) <=
        0.9 * static_cast<double>(conversation.history_tokens))
      ++state_.new_instance_count;

    const auto entry = dispatches_.emplace(dispatches_.end());
    entry->emplace(runtime_, pools_.prefill, demand, *prefill,
                   [this, entry, keys, conversation, decode](const proto::Report* report) {
                     if (report != nullptr && report->has_arrived()) {
                       (*entry)->publish_prefixes(keys, report->arrived());
                       return publish_turn(pools_.decode, decode->instance_id, conversation);
                     }
                     (*entry)->end_prefill();
                     dispatches_.erase(entry);
                   });
    proto::Dispatch message;
    message.set_max_wait_us(net::to_microseconds(1min));
    message.set_max_delay_us(net::to_microseconds(2s));
    engines_.at((*entry)->get_instance().get_hello().sources().endpoints(0).rank())
        .add_request({.dispatch = (*entry)->encode_message(message),
                      .prompt_tokens = conversation.token_count,
                      .cached_tokens = conversation.history_tokens});
  }

  Runtime& runtime_;
  SharedState& state_;
  const Traffic traffic_;
  const double turns_per_second_;
  std::mt19937_64 random_;
  std::vector<Conversation> conversations_;
  std::unique_ptr<http::Server> api_ = http::start_server(runtime_, {{"127.0.0.1", 0}});
  /// By the rank of their endpoint.
  std::deque<PrefillEngine> engines_;
  std::deque<agent::DecodeAgent> workers_;
  Pools pools_{runtime_};
  std::list<std::optional<Dispatch>> dispatches_;
  std::unique_ptr<Timer> timer_ = runtime_.create_timer();
};

/// Restricts this process to the first of its CPUs, or to the others.
void select_cpus(bool is_first) {
  cpu_set_t cpus;
  ::sched_getaffinity(0, sizeof(cpus), &cpus);
  if (CPU_COUNT(&cpus) < 2) throw std::runtime_error("it needs at least 2 CPUs");
  int first_cpu = 0;
  while (!CPU_ISSET(first_cpu, &cpus)) ++first_cpu;
  if (is_first) CPU_ZERO(&cpus);
  is_first ? CPU_SET(first_cpu, &cpus) : CPU_CLR(first_cpu, &cpus);
  ::sched_setaffinity(0, sizeof(cpus), &cpus);
}

void abort_after_failure(const Event& event) {
  if (event.name != "task_failed") return;
  fmt::print(stderr, "{}\n", event.detail);
  std::_Exit(1);
}

double measure_cores(std::chrono::seconds duration) {
  const Duration start = os::get_cpu_time(CLOCK_PROCESS_CPUTIME_ID);
  std::this_thread::sleep_for(duration);
  return (os::get_cpu_time(CLOCK_PROCESS_CPUTIME_ID) - start) / (1.0 * duration);
}

void run_benchmark(const Options& options) {
  const os::SharedArray<SharedState> shared(options.gateway_count);
  const std::span<SharedState> states = shared.get_elements();
  os::ChildProcesses children("gateway");
  for (std::size_t index = 0; index < states.size(); ++index) {
    children.start_process([&] {
      select_cpus(/*is_first=*/false);
      const auto runtime = start_event_loop({.on_event = abort_after_failure});
      std::optional<BusyGateway> gateway;
      runtime->run_and_wait([&] { gateway.emplace(*runtime, options, index, states[index]); });
      gateway.value().start_traffic();
      for (;;) ::pause();
    });
  }
  while (!children.poll_completion() && !std::ranges::all_of(states, &SharedState::is_ready)) {
    std::this_thread::sleep_for(100ms);
  }

  select_cpus(/*is_first=*/true);
  Runtime& runtime = *start_event_loop().release();
  const TimePoint start_time = runtime.get_time();
  // The exit of the process closes its connections.
  Pools* pools = nullptr;
  runtime.run_and_wait([&] {
    pools = std::make_unique<Pools>(runtime).release();
    for (std::size_t index = 0; index < states.size(); ++index) {
      pools->add_instances(options, index, states[index]);
    }
  });
  pools->wait_until_connected();
  const double join_seconds = (runtime.get_time() - start_time) / 1.0s;

  const std::chrono::seconds duration(options.seconds);
  for (SharedState& state : states) state.sends_turns = true;
  std::this_thread::sleep_for(duration);
  for (SharedState& state : states) state.turn_count = state.new_instance_count = 0;
  const double cores = measure_cores(duration);
  double turn_count = 0;
  double new_instance_count = 0;
  for (const SharedState& state : states) {
    turn_count += static_cast<double>(state.turn_count);
    new_instance_count += static_cast<double>(state.new_instance_count);
  }
  for (SharedState& state : states) state.sends_turns = false;
  std::this_thread::sleep_for(duration);
  const double idle_cores = measure_cores(duration);
  runtime.run_and_wait([&] { pools->start_changes(); });
  const double changing_cores = measure_cores(duration);
  std::ignore = children.poll_completion();
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  fmt::print(R"({{"join_seconds": {:.2f}, "idle_cores": {:.3f}, "cores": {:.3f}, )"
             R"("changing_cores": {:.3f}, )"
             R"("turns_per_second": {:.0f}, "new_instance_share": {:.2f}, "peak_mib": {}}})"
             "\n",
             join_seconds, idle_cores, cores, changing_cores, turn_count / options.seconds,
             new_instance_count / turn_count, usage.ru_maxrss / 1024);
}

}  // namespace
}  // namespace kvhandoff::gateway

int main(int argument_count, char** arguments) try {
  kvhandoff::gateway::Options options;
  CLI::App parser("Measures a gateway's CPU time for the turns of all other gateways.");
  parser.option_defaults()->always_capture_default();
  parser.add_option("--pods", options.pod_count, "Of 8 ranks each; a multiple of --gateways");
  parser.add_option("--decode-workers", options.worker_count, "A multiple of --gateways");
  parser.add_option("--gateways", options.gateway_count, "Those with requests")
      ->check(CLI::PositiveNumber);
  parser.add_option("--turns-per-second", options.turns_per_second)->check(CLI::PositiveNumber);
  parser.add_option("--turn-count", options.traffic.mean_turn_count, "Of a mean conversation")
      ->check(CLI::Range(1, 1000));
  parser.add_option("--first-tokens", options.traffic.first_tokens, "Of a mean first turn");
  parser.add_option("--later-tokens", options.traffic.later_tokens, "What a later turn adds");
  parser.add_option("--seconds", options.seconds, "Of each phase")->check(CLI::PositiveNumber);
  parser.add_option("--seed", options.seed);
  CLI11_PARSE(parser, argument_count, arguments);
  if (std::min(options.pod_count, options.worker_count) < options.gateway_count) {
    throw std::invalid_argument("--pods and --decode-workers must be at least --gateways");
  }
  kvhandoff::os::raise_descriptor_limit(2 * (8 * options.pod_count + options.worker_count));
  kvhandoff::gateway::run_benchmark(options);
  static_cast<void>(std::fflush(stdout));
  std::_Exit(0);
} catch (const std::exception& error) {
  static_cast<void>(std::fputs(error.what(), stderr));
  return 1;
}
