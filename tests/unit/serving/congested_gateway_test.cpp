// Conversations with long histories, behind a gateway whose own link is slow.
#include <fmt/format.h>

#include "agent/timeouts.h"
#include "backends/fake/tokenizer.h"
#include "unit/serving/cluster_fixture.h"

namespace kvhandoff::simulation {
namespace {

/// A token stands for ten, so a history takes 2 to 9 s to compute.
constexpr model::ModelOptions kModel{.kv_bytes_per_token = 2,
                                     .block_bytes = 1024,
                                     .prefill_us_per_token = 1100,
                                     .decode_step_us = 20'000,
                                     .prefill_step_tokens = 64};
constexpr std::size_t kSessionCount = 48;
constexpr std::size_t kMessageTokens = 150;
constexpr Duration kWindow = 10s;
/// Of a local prefill that computes more than the new tokens.
constexpr Duration kMinLongPrefillTime = 1500ms;

class CongestedGateway : public ClusterFixture {
 protected:
  struct WindowResult {
    std::size_t served_count = 0;
    std::size_t error_count = 0;
    double sent_bytes_per_turn = 0;
  };

  void start_fleet() {
    start_cluster({.pod_count = 8,
                   .ranks_per_pod = 2,
                   .worker_count = 8,
                   .model = kModel,
                   .rank_pool_blocks = 1024,
                   .worker_pool_blocks = 2048,
                   .prefix_cache_tokens = 400'000,
                   .api_protocol = agent::ApiProtocol::kMultiplexed},
                  FaultExtent::kAnyNode);
  }
  /// Returns when every history is cached, and `baseline_` is measured.
  void start_sessions() {
    start_fleet();
    for (std::size_t index = 0; index < kSessionCount; ++index) {
      sessions_.push_back({.next_turn_time = get_time() + index * 500ms});
      append_tokens(sessions_.back(), random_.draw_integer(2000, 8000));
    }
    run_sessions(35s);
    baseline_bytes_ = get_sent_bytes();
    baseline_ = run_sessions(kWindow);
    baseline_bytes_ = get_sent_bytes() - baseline_bytes_;
  }
  [[nodiscard]] std::uint64_t compute_rate(std::uint64_t needed_percent) const {
    return baseline_bytes_ / (kWindow / 1s) * needed_percent / 100;
  }
  void set_link_conditions(const LinkConditions& conditions) {
    simulation_->get_world().get_network().set_link_conditions(get_gateway_node(), conditions);
  }
  /// Expects that `conditions` slow the turns down, and cause no further work.
  void expect_no_amplification(const LinkConditions& conditions) {
    const TimePoint start_time = get_time();
    set_link_conditions(conditions);
    const WindowResult disturbed = run_sessions(2 * kWindow);
    set_link_conditions({});
    EXPECT_EQ(disturbed.error_count + run_sessions(kWindow).error_count, 0);
    EXPECT_GE(run_sessions(kWindow).served_count, baseline_.served_count * 9 / 10);
    // The prompts also grow by about a fifth.
    EXPECT_LT(disturbed.sent_bytes_per_turn, 1.4 * baseline_.sent_bytes_per_turn);
    EXPECT_EQ(count_long_local_prefills(start_time), 0);
    EXPECT_LT(count_events("rescue", start_time), disturbed.served_count / 10);
  }
  std::size_t count_events(std::string_view name, TimePoint start_time) {
    return std::ranges::count_if(events_->find_events(name), [&](const LoggedEvent& logged) {
      return logged.time >= start_time;
    });
  }

  WindowResult run_sessions(Duration duration) {
    WindowResult result;
    const std::uint64_t old_bytes = get_sent_bytes();
    const std::size_t old_turn_count = turn_count_;
    const TimePoint end_time = get_time() + duration;
    while (get_time() < end_time && simulation_->get_violation().empty()) {
      for (Session& session : sessions_) advance_session(session, result);
      simulation_->run_for(10ms);
    }
    result.sent_bytes_per_turn = static_cast<double>(get_sent_bytes() - old_bytes) /
                                 static_cast<double>(turn_count_ - old_turn_count);
    return result;
  }

 private:
  struct Session {
    std::vector<model::Token> prompt{};
    const Client* client = nullptr;
    TimePoint next_turn_time;
  };

  Node& get_gateway_node() { return get_fleet().find_members("gateway/0")[0]->process->get_node(); }
  std::uint64_t get_sent_bytes() { return get_gateway_node().control_writes.sent_bytes; }
  void append_tokens(Session& session, std::size_t token_count) {
    std::generate_n(std::back_inserter(session.prompt), token_count,
                    [this] { return random_.draw_index(model::kVocabularySize); });
  }
  void advance_session(Session& session, WindowResult& result) {
    if (session.client != nullptr && session.client->has_ended()) {
      const bool is_served = session.client->get_state() == Client::State::kCompleted;
      ++(is_served ? result.served_count : result.error_count);
      if (is_served) append_tokens(session, kMessageTokens);
      session.client = nullptr;
      session.next_turn_time = get_time() + random_.draw_duration(500ms, 1500ms);
    }
    if (session.client != nullptr || get_time() < session.next_turn_time) return;
    session.client =
        &simulation_->start_request({.request_id = fmt::format("turn-{}", ++turn_count_),
                                     .prompt = session.prompt,
                                     .max_tokens = 30});
  }
  std::size_t count_long_local_prefills(TimePoint start_time) {
    std::map<std::pair<std::string, std::string>, TimePoint> start_times;
    for (const LoggedEvent& start : events_->find_events("compute_start")) {
      if (start.node.starts_with("decode/") && start.time >= start_time)
        start_times[{start.node, start.event.request_id}] = start.time;
    }
    return std::ranges::count_if(events_->find_events("compute_end"), [&](const LoggedEvent& end) {
      const auto start = start_times.find({end.node, end.event.request_id});
      return start != start_times.end() && end.time - start->second >= kMinLongPrefillTime;
    });
  }

  Random random_{1};
  std::vector<Session> sessions_;
  std::size_t turn_count_ = 0;
  WindowResult baseline_;
  std::uint64_t baseline_bytes_ = 0;
};

TEST_F(CongestedGateway, AddsNoWorkWhenItsMessagesAreLate) {
  start_sessions();
  expect_no_amplification({.min_send_delay = 1s, .max_send_delay = 1s});
}

TEST_F(CongestedGateway, AddsNoWorkWhenEachConnectionHasAnotherDelay) {
  start_sessions();
  expect_no_amplification({.max_send_delay = 600ms});
}

TEST_F(CongestedGateway, KeepsUsingThePodsWhenItsLeasesExpireInTransit) {
  start_sessions();
  const TimePoint start_time = get_time();
  expect_no_amplification({.min_send_delay = 3s, .max_send_delay = 3s});
  for (const LoggedEvent& fallback : events_->find_events("fallback")) {
    EXPECT_FALSE(fallback.time >= start_time && fallback.event.reason == "no_pod");
  }
}

TEST_F(CongestedGateway, AddsNoWorkWhenItsPollsQueueBehindItsBodies) {
  start_sessions();
  expect_no_amplification({.queue_bytes_per_second = compute_rate(80)});
}

TEST_F(CongestedGateway, AddsNoWorkWhenOnlyItsBodiesAreLate) {
  start_sessions();
  const TimePoint start_time = get_time();
  expect_no_amplification({.bytes_per_second = compute_rate(60)});
  EXPECT_LT(count_events("hedge", start_time), 10);
}

TEST_F(CongestedGateway, StillLeavesALostPodWithinThePromisedBound) {
  start_fleet();
  set_link_conditions({.min_send_delay = 300ms, .max_send_delay = 300ms});
  simulation_->run_for(5s);
  const Client& client = start_request(3000);
  const std::string pod = wait_for_admission().event.domain.pod;
  start_fault({.kind = FaultKind::kPause, .target = pod, .duration = 10s});
  const TimePoint fault_time = get_time();
  simulation_->run_for(2s);
  EXPECT_EQ(count_events("fallback", fault_time), 1);
  expect_completion(client);
  set_link_conditions({});
}

TEST_F(CongestedGateway, UsesTheFewInstancesThatItCanReach) {
  start_fleet();
  start_fault({.kind = FaultKind::kPartition,
               .target = "gateway/0",
               .duration = 10s,
               .peer = "pod/0,pod/1,pod/2,pod/3,pod/4,pod/5,pod/6,decode/0,decode/1,decode/2,"
                       "decode/3,decode/4,decode/5,decode/6"});
  EXPECT_LT(expect_completion(start_request(100)), 2s);
}

TEST_F(CongestedGateway, GivesUpAllInstancesWhenItStaysCutOff) {
  start_fleet();
  start_fault({.kind = FaultKind::kPartition, .target = "gateway/0", .duration = 10s});
  simulation_->run_for(timeouts::kIdleDecodePollInterval + timeouts::kMaxPollAllowance + 500ms);
  EXPECT_FALSE(get_gateway().is_ready());
}

}  // namespace
}  // namespace kvhandoff::simulation
