// Conversations with long histories on a healthy fleet, behind a gateway whose own link is slow.
#include <fmt/format.h>

#include "backends/fake/tokenizer.h"
#include "unit/serving/cluster_fixture.h"

namespace kvhandoff::simulation {
namespace {

/// A token stands for ten, so a history takes 2 to 13 s to compute.
constexpr model::ModelOptions kModel{.kv_bytes_per_token = 2,
                                     .block_bytes = 1024,
                                     .prefill_us_per_token = 1100,
                                     .decode_step_us = 20'000,
                                     .prefill_step_tokens = 64};
constexpr std::size_t kSessionCount = 60;
constexpr std::size_t kMessageTokens = 150;
constexpr Duration kWindow = 10s;

class CongestedGatewayTest : public ClusterFixture {
 protected:
  struct Session {
    std::vector<model::Token> prompt;
    const Client* client = nullptr;
    TimePoint next_turn_time;
  };
  struct WindowResult {
    std::size_t served_count = 0;
    std::size_t refused_count = 0;
    std::size_t failed_count = 0;
    std::uint64_t sent_bytes = 0;
    /// Each request that goes to an instance has the whole body.
    std::size_t rescue_count = 0;
    std::size_t long_local_count = 0;
  };

  void start_sessions(agent::ApiProtocol protocol = agent::ApiProtocol::kMultiplexed) {
    if (getenv("HTTP")) protocol = agent::ApiProtocol::kHttp;
    start_cluster({.pod_count = 8,
                   .ranks_per_pod = 2,
                   .worker_count = 8,
                   .model = kModel,
                   .rank_pool_blocks = 1024,
                   .worker_pool_blocks = 2048,
                   .prefix_cache_tokens = 400'000,
                   .api_protocol = protocol},
                  FaultExtent::kAnyNode);
    for (std::size_t index = 0; index < kSessionCount; ++index) {
      Session& session = sessions_.emplace_back(Session{.next_turn_time = get_time() + index * 700ms});
      append_tokens(session, random_.draw_integer(2000, 12'000));
    }
    run_sessions(60s);
    baseline_ = run_sessions(kWindow);
  }
  void append_tokens(Session& session, std::size_t token_count) {
    std::generate_n(std::back_inserter(session.prompt), token_count,
                    [this] { return random_.draw_index(model::kVocabularySize); });
  }
  Node& get_gateway_node() { return get_fleet().find_members("gateway/0")[0]->process->get_node(); }
  void set_link(const LinkConditions& conditions) {
    simulation_->get_world().get_network().set_link_conditions(get_gateway_node(), conditions);
  }
  WindowResult run_sessions(Duration duration) {
    WindowResult result;
    const EventCounts old_counts = simulation_->get_event_counts();
    const std::uint64_t old_bytes = get_gateway_node().control_writes.sent_bytes;
    const TimePoint start_time = get_time();
    const std::size_t old_long = count_long();
    std::vector<Duration> ttft;
    while (get_time() < start_time + duration && simulation_->get_violation().empty()) {
      for (Session& session : sessions_) {
        if (session.client != nullptr && session.client->has_ended()) {
          const Client& client = *std::exchange(session.client, nullptr);
          const bool is_served = client.get_state() == Client::State::kCompleted;
          ++(is_served ? result.served_count
             : client.get_error_kind() == ErrorKind::kFailed ? result.failed_count
                                                             : result.refused_count);
          if (is_served) ttft.push_back(client.get_first_token_time() - client.get_start_time());
          if (is_served) append_tokens(session, kMessageTokens);
          session.next_turn_time = get_time() + random_.draw_duration(500ms, 1500ms);
        }
        if (session.client == nullptr && get_time() >= session.next_turn_time) {
          session.client = &simulation_->start_request(
              {.request_id = fmt::format("turn-{}", ++turn_count_), .prompt = session.prompt, .max_tokens = 30},
              0);
        }
      }
      simulation_->run_for(10ms);
    }
    result.sent_bytes = get_gateway_node().control_writes.sent_bytes - old_bytes;
    result.long_local_count = count_long() - old_long;
    std::ranges::sort(ttft); ttft.push_back({});
    std::string text;
    for (const auto& [name, count] : simulation_->get_event_counts()) {
      const auto n = count - (old_counts.contains(name) ? old_counts.at(name) : 0);
      for (const char* p : {"request", "dispatch", "rescue ", "hedge ", "worker_lost", "connect_failed", "fallback ", "view unk","pod_deg","worker_deg"})
        if (n > 0 && name.starts_with(p)) text += fmt::format(" {}={}", name, n);
    }
    if (duration < 60s) fmt::print("served {} refused {} failed {} kB/turn {} longlocal {} p50 {} |{}\n", result.served_count, result.refused_count, result.failed_count, result.sent_bytes / 1000 / std::max<std::size_t>(result.served_count, 1), result.long_local_count, ttft[(ttft.size()-1)/2]/1ms, text);
    return result;
  }
  std::size_t count_long() {
    std::map<std::string, TimePoint> starts; std::size_t n = 0;
    for (const auto& e : events_->find_events("compute_start")) if (e.node.starts_with("decode")) starts[e.node + e.event.request_id] = e.time;
    for (const auto& e : events_->find_events("compute_end")) if (starts.contains(e.node + e.event.request_id) && e.time - starts[e.node + e.event.request_id] > 1500ms) ++n;
    return n;
  }
  void run_disturbance(const LinkConditions& conditions) {
    set_link(conditions);
    run_sessions(2 * kWindow);
    set_link({});
    run_sessions(kWindow);
    run_sessions(kWindow);
  }
  std::uint64_t get_needed_rate() const { return baseline_.sent_bytes / (kWindow / 1s); }

  Random random_{getenv("SEED") ? std::stoull(getenv("SEED")) : 1};
  std::vector<Session> sessions_;
  std::size_t turn_count_ = 0;
  WindowResult baseline_;
};

TEST_F(CongestedGatewayTest, Delay300) { start_sessions(); run_disturbance({.min_send_delay = 300ms, .max_send_delay = 300ms}); }
TEST_F(CongestedGatewayTest, Delay1000) { start_sessions(); run_disturbance({.min_send_delay = 1s, .max_send_delay = 1s}); }
TEST_F(CongestedGatewayTest, Delay3000) { start_sessions(); run_disturbance({.min_send_delay = 3s, .max_send_delay = 3s}); }
TEST_F(CongestedGatewayTest, Jitter600) { start_sessions(); run_disturbance({.min_send_delay = 0ms, .max_send_delay = 600ms}); }
TEST_F(CongestedGatewayTest, Jitter3000) { start_sessions(); run_disturbance({.min_send_delay = 300ms, .max_send_delay = 3s}); }
TEST_F(CongestedGatewayTest, Fifo120) { start_sessions(); run_disturbance({.queue_bytes_per_second = get_needed_rate() * 12 / 10}); }
TEST_F(CongestedGatewayTest, Fifo80) { start_sessions(); run_disturbance({.queue_bytes_per_second = get_needed_rate() * 8 / 10}); }
TEST_F(CongestedGatewayTest, Fifo40) { start_sessions(); run_disturbance({.queue_bytes_per_second = get_needed_rate() * 4 / 10}); }
TEST_F(CongestedGatewayTest, Fair80) { start_sessions(); run_disturbance({.bytes_per_second = get_needed_rate() * 8 / 10}); }
TEST_F(CongestedGatewayTest, Fair40) { start_sessions(); run_disturbance({.bytes_per_second = get_needed_rate() * 4 / 10}); }

}  // namespace
}  // namespace kvhandoff::simulation
