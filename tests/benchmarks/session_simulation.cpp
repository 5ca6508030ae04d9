// Runs conversations of real lengths on a simulated fleet. Each turn follows the previous answer,
// so the run shows what placement does to caches, and whether the fleet recovers from a backlog.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "backends/fake/tokenizer.h"
#include "simulation/cluster/simulation.h"

namespace kvhandoff::simulation {
namespace {

using namespace std::chrono_literals;

constexpr model::ModelOptions kModel{.kv_bytes_per_token = 2,
                                     .block_bytes = 1024,
                                     .prefill_us_per_token = 110,
                                     .decode_step_us = model::kFullSizeDecodeStepUs,
                                     .prefill_step_tokens = 512};
/// The prefill times of `kModel` with a tenth of the tokens, and short steps.
constexpr model::ModelOptions kScaledModel{.kv_bytes_per_token = 2,
                                           .block_bytes = 128,
                                           .prefill_us_per_token = 1100,
                                           .decode_step_us = model::kFullSizeDecodeStepUs,
                                           .prefill_step_tokens = 16};
constexpr std::size_t kSystemPromptCount = 4;
constexpr Duration kMeanThinkTime = 2s;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kWindow = 20s;
/// A turn is good if its first token comes this soon after the prefill time of its new tokens.
constexpr Duration kMaxExtraWait = 1s;

struct Traffic {
  std::size_t system_tokens = 0;
  /// Of a first message, and of a later one.
  double median_first_tokens = 0;
  double mean_message_tokens = 0;
  /// The chance that a turn ends its conversation. A new one then starts.
  double end_probability = 0;
  /// A conversation's think times share a log-normal factor with this sigma and a mean of 1.
  double activity_sigma = 0;
  std::uint32_t answer_tokens = 40;
};

struct FleetShape {
  std::size_t pod_count = 8;
  std::size_t ranks_per_pod = 2;
  std::size_t worker_count = 8;
  model::ModelOptions model = kModel;
};

constexpr Traffic kChat{500, 600, 300, 0.1};
constexpr Traffic kAgents{10'000, 40'000, 1200, 0};
/// Half of the fleet of scenarios/agents_pod_loss.json, and its traffic in `kScaledModel`.
constexpr FleetShape kLargeFleet{16, 4, 20, kScaledModel};
constexpr Traffic kScaledAgents{400, 2100, 150, 1.0 / 30, 0.7, 20};

struct Workload {
  std::string_view name;
  Traffic traffic;
  std::size_t session_count = 0;
  /// The sessions start within this time. The summary covers the 40 s from `measure_start` on.
  Duration ramp_time{};
  Duration measure_start{};
  std::size_t cache_tokens = 4'000'000;
  /// These pods are killed at `measure_start`.
  std::size_t lost_pod_count = 0;
  FleetShape fleet{};
  Duration outage_time = 10min;
};

constexpr std::array kWorkloads = {
    Workload{"chat", kChat, 800, 20s, 20s},
    Workload{"chat-small-caches", kChat, 800, 20s, 20s, 150'000},
    Workload{"agents", kAgents, 160, 200s, 220s},
    Workload{"agents-small-caches", kAgents, 160, 200s, 220s, 1'000'000},
    Workload{"agents-pod-loss", kAgents, 160, 200s, 220s, 4'000'000, 1},
    Workload{"agents-quarter-loss", kAgents, 160, 200s, 220s, 4'000'000, 2},
    Workload{"cold-start", kAgents, 160, 40s, 100s},
    Workload{"cold-start-small-caches", kAgents, 160, 40s, 100s, 600'000},
    Workload{"large", kScaledAgents, 470, 60s, 80s, 400'000, 0, kLargeFleet},
    Workload{"large-pod-loss", kScaledAgents, 470, 60s, 80s, 400'000, 1, kLargeFleet, 5s},
    Workload{"large-quarter-loss", kScaledAgents, 470, 60s, 80s, 400'000, 4, kLargeFleet, 15s},
    Workload{"large-small-caches-quarter-loss", kScaledAgents, 470, 60s, 80s, 60'000, 4,
             kLargeFleet, 15s}};

struct Session {
  std::string messages;
  std::vector<model::Token> tokens;
  /// Those of `tokens` that no instance has computed yet.
  std::size_t new_tokens = 0;
  const Client* client = nullptr;
  TimePoint next_turn_time;
  bool is_retry = false;
  double think_factor = 1;
  /// The pod of the latest handoff.
  std::string pod;
  bool has_lost_pod = false;

  void append_message(std::string_view role, std::string_view text) {
    messages +=
        fmt::format(R"({}{{"role":"{}","content":"{}"}})", messages.empty() ? "" : ",", role, text);
    model::append_role_token(role, tokens);
    model::append_text_tokens(text, tokens);
  }
};

struct Turn {
  const Client* client = nullptr;
  std::size_t new_tokens = 0;
  /// It is the first of its session after the loss of that session's pod.
  bool is_affected = false;
  /// The previous turn of its session was served.
  bool is_warm = false;
};

std::string create_text(std::size_t token_count, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string text;
  for (std::size_t index = 0; index < token_count; ++index) {
    const std::uint64_t bits = random();
    for (const int shift : {0, 4, 8}) text += static_cast<char>('a' + (bits >> shift & 15U));
    text += ' ';
  }
  return text;
}

std::string describe_turns(std::span<const Turn> turns, const model::ModelOptions& model,
                           Duration device_time = {}) {
  std::vector<Duration> ttfts;
  std::vector<Duration> gaps;
  std::size_t good_count = 0;
  std::size_t local_count = 0;
  double new_tokens = 0;
  for (const Turn& turn : turns) {
    if (turn.client->get_state() != Client::State::kCompleted) continue;
    ttfts.push_back(turn.client->get_first_token_time() - turn.client->get_start_time());
    gaps.push_back(turn.client->get_max_token_gap());
    good_count += ttfts.back() <= kMaxExtraWait + turn.new_tokens * model.get_token_time() ? 1 : 0;
    local_count += turn.client->has_used_transfer() ? 0 : 1;
    new_tokens += static_cast<double>(turn.new_tokens);
  }
  if (ttfts.empty()) return fmt::format("{} turns, none served", turns.size());
  std::ranges::sort(ttfts);
  std::ranges::sort(gaps);
  const auto to_percent = [&](std::size_t count) {
    return 100.0 * static_cast<double>(count) / static_cast<double>(turns.size());
  };
  std::string text = fmt::format(
      "{} turns, {:.1f}% good, {:.1f}% refused, {:.0f}% local, TTFT p50 {} p99 {} ms, longest gap "
      "p50 {} p99 {} ms",
      turns.size(), to_percent(good_count), to_percent(turns.size() - ttfts.size()),
      to_percent(local_count), ttfts[ttfts.size() / 2] / 1ms, ttfts[ttfts.size() * 99 / 100] / 1ms,
      gaps[gaps.size() / 2] / 1ms, gaps[gaps.size() * 99 / 100] / 1ms);
  if (device_time > Duration::zero()) {
    text += fmt::format(", computed/new {:.2f}", device_time / model.get_token_time() / new_tokens);
  }
  return text;
}

class SessionRun {
 public:
  SessionRun(const Workload& workload, std::uint64_t seed, bool allows_history_transfer)
      : workload_(workload),
        simulation_(seed,
                    {.pod_count = workload.fleet.pod_count,
                     .ranks_per_pod = workload.fleet.ranks_per_pod,
                     .worker_count = workload.fleet.worker_count,
                     .gateway_count = 2,
                     .model = workload.fleet.model,
                     .rank_pool_blocks = 16'384,
                     .worker_pool_blocks = 16'384,
                     .prefix_cache_tokens = workload.cache_tokens,
                     .allows_history_transfer = allows_history_transfer,
                     .api_protocol = agent::ApiProtocol::kMultiplexed},
                    {}, FaultExtent::kAnyNode),
        random_(seed),
        sessions_(workload.session_count) {}

  void run_workload() {
    simulation_.wait_until_healthy(5s);
    simulation_.run_for(1s);
    for (Session& session : sessions_) {
      session.next_turn_time = get_time() + Duration(random_() % workload_.ramp_time.count());
    }
    // The turn count and the devices' prefill time at the start of each window.
    std::vector<std::pair<std::size_t, Duration>> marks(1);
    for (Duration time{}; time < workload_.measure_start + 2 * kWindow; time += kWindow) {
      if (time == workload_.measure_start) kill_pods();
      run_sessions(kWindow);
      marks.emplace_back(turns_.size(), simulation_.get_fleet().get_shared_cpus().kernel_time);
    }
    simulation_.run_for(60s);
    const auto describe_windows = [&](std::size_t begin, std::size_t end) {
      return describe_turns(std::span(turns_).first(marks[end].first).subspan(marks[begin].first),
                            workload_.fleet.model, marks[end].second - marks[begin].second);
    };
    for (std::size_t index = 0; index + 1 < marks.size(); ++index) {
      fmt::print("from {} s: {}\n", index * kWindow / 1s, describe_windows(index, index + 1));
    }
    fmt::print("summary: {}\n", describe_windows(marks.size() - 3, marks.size() - 1));
    std::vector<Turn> warm_turns;
    std::ranges::copy_if(std::span(turns_).subspan(marks[marks.size() - 3].first),
                         std::back_inserter(warm_turns),
                         [](const Turn& turn) { return turn.is_warm && !turn.is_affected; });
    fmt::print("warm: {}\n", describe_turns(warm_turns, workload_.fleet.model));
    std::erase_if(turns_, [](const Turn& turn) { return !turn.is_affected; });
    if (!lost_pods_.empty())
      fmt::print("affected: {}\n", describe_turns(turns_, workload_.fleet.model));
    fmt::print("{}", simulation_.get_violation());
  }

 private:
  [[nodiscard]] TimePoint get_time() { return simulation_.get_world().get_time(); }

  void kill_pods() {
    for (std::size_t index = 0; index < workload_.lost_pod_count; ++index) {
      lost_pods_.push_back(fmt::format("pod/{}", index));
      simulation_.start_fault({.kind = FaultKind::kKill,
                               .target = lost_pods_.back(),
                               .duration = workload_.outage_time});
    }
    for (Session& session : sessions_) {
      session.has_lost_pod = std::ranges::count(lost_pods_, session.pod) > 0;
    }
  }

  void run_sessions(Duration duration) {
    const TimePoint end = get_time() + duration;
    while (get_time() < end && simulation_.get_violation().empty()) {
      for (Session& session : sessions_) {
        if (session.client != nullptr && session.client->has_ended()) finish_turn(session);
        if (session.client == nullptr && get_time() >= session.next_turn_time) start_turn(session);
      }
      simulation_.run_for(2ms);
    }
  }

  void start_turn(Session& session) {
    const Traffic& traffic = workload_.traffic;
    const bool is_warm = !session.is_retry && !session.messages.empty();
    if (!session.is_retry) {
      double length = std::exponential_distribution(1 / traffic.mean_message_tokens)(random_);
      if (session.messages.empty()) {
        if (const double sigma = traffic.activity_sigma; sigma > 0) {
          session.think_factor = std::lognormal_distribution(-sigma * sigma / 2, sigma)(random_);
        }
        session.append_message("system",
                               create_text(traffic.system_tokens, random_() % kSystemPromptCount));
        length = traffic.median_first_tokens *
                 std::min(std::lognormal_distribution(0.0, 0.6)(random_), 4.0);
      }
      session.new_tokens = 1 + std::llround(length);
      session.append_message("user", create_text(session.new_tokens, random_()));
    }
    session.client = &simulation_.start_request({.request_id = std::to_string(turns_.size()),
                                                 .prompt = session.tokens,
                                                 .max_tokens = traffic.answer_tokens,
                                                 .is_chat = true,
                                                 .messages = session.messages},
                                                random_() % 2);
    const bool is_affected = std::exchange(session.has_lost_pod, false);
    turns_.push_back({session.client, session.new_tokens, is_affected, is_warm});
  }

  void finish_turn(Session& session) {
    const Client& client = *std::exchange(session.client, nullptr);
    session.is_retry = client.get_state() != Client::State::kCompleted;
    if (session.is_retry) {
      session.next_turn_time = get_time() + kRetryDelay;
      return;
    }
    if (client.has_used_transfer()) session.pod = client.get_pod();
    session.append_message(
        "assistant",
        model::generate_text(model::compute_reference(workload_.fleet.model, session.tokens), 0,
                             workload_.traffic.answer_tokens));
    if (std::bernoulli_distribution(workload_.traffic.end_probability)(random_)) session = {};
    session.next_turn_time =
        get_time() + std::chrono::ceil<Duration>(kMeanThinkTime * session.think_factor *
                                                 std::exponential_distribution()(random_));
  }

  const Workload& workload_;
  Simulation simulation_;
  std::mt19937_64 random_;
  std::vector<Session> sessions_;
  std::vector<Turn> turns_;
  std::vector<std::string> lost_pods_;
};

}  // namespace
}  // namespace kvhandoff::simulation

int main(int argument_count, char** arguments) {
  using kvhandoff::simulation::kWorkloads;
  using kvhandoff::simulation::SessionRun;
  using kvhandoff::simulation::Workload;
  const bool is_off =
      argument_count == 4 && std::string_view(arguments[3]) == "--no-history-transfer";
  const auto* workload = std::ranges::find(
      kWorkloads, argument_count == (is_off ? 4 : 3) ? arguments[1] : "", &Workload::name);
  if (workload == kWorkloads.end()) {
    fmt::print(stderr,
               "usage: simulate_sessions WORKLOAD SEED [--no-history-transfer]\nworkloads:\n");
    for (const Workload& each : kWorkloads) fmt::print(stderr, "  {}\n", each.name);
    return 2;
  }
  SessionRun(*workload, std::stoul(arguments[2]), !is_off).run_workload();
}
