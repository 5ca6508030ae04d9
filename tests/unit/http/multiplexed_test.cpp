// How the exchanges of one multiplexed connection affect each other.
#include <gmock/gmock.h>

#include "http/client.h"
#include "http/server.h"
#include "simulation/world/world.h"

namespace kvhandoff::http {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

class Multiplexed : public testing::Test {
 protected:
  void start_server(const ServerOptions& options = {}) {
    server = start_multiplexed_server(server_process, options);
    server->add_route("POST", "/", Access::kPublic,
                      [this](const Request& request, Responder& responder) {
                        body_sizes.push_back(request.body.size());
                        responders.push_back(&responder);
                        responder.start_stream({});
                        return std::make_unique<PendingResponse>();
                      });
    client = create_multiplexed_client(client_process, server->get_address(), "");
    stream = start_exchange(0);
    world.run_for(10ms);
    body_sizes.clear();
  }

  std::unique_ptr<Exchange> start_exchange(std::size_t body_size) {
    return client->start_exchange({"POST", "/", {}, std::string(body_size, 'a')}, [] {});
  }

  /// Does what a gateway does while an agent reports on `stream`.
  void check_stream_for(Duration duration, Duration restart_cost = {}) {
    for (Duration time{}; time < duration; time += 100ms) {
      stream->check_connection(restart_cost);
      world.run_for(100ms);
    }
  }

  /// Holds a write of the server, and so all that follow it. New connections work.
  void lose_flow() {
    world.get_network().set_link_conditions(server_process.get_node(), {.max_write_bytes = 1000});
    responders.front()->write_chunk(std::string(2000, 'a'));
  }

  simulation::World world{1, {.control_buffer_bytes = 8 << 20}};
  simulation::Process& server_process = world.start_process("server");
  simulation::Process& client_process = world.start_process("client");
  /// Those of the requests whose handler has run.
  std::vector<std::size_t> body_sizes;
  std::vector<Responder*> responders;
  std::unique_ptr<RequestServer> server;
  std::unique_ptr<Client> client;
  std::unique_ptr<Exchange> stream;
};

TEST_F(Multiplexed, CancelledBodyThatHasArrivedReachesNoHandler) {
  start_server();
  server_process.pause();
  std::vector<std::unique_ptr<Exchange>> exchanges;
  while (exchanges.size() < 10) exchanges.push_back(start_exchange(300'000 + exchanges.size()));
  world.run_for(10ms);
  const auto remaining = std::move(exchanges[7]);
  exchanges.clear();
  world.run_for(10ms);
  server_process.resume();
  world.run_for(10ms);
  EXPECT_THAT(body_sizes, ElementsAre(300'007));
}

TEST_F(Multiplexed, CancelledBodyThatIsQueuedOrPartlySentIsNotSentFurther) {
  start_server();
  const std::uint64_t& sent_bytes = client_process.get_node().control_writes.sent_bytes;
  std::vector<std::unique_ptr<Exchange>> exchanges;
  while (exchanges.size() < 10) exchanges.push_back(start_exchange(4'000'000));
  const auto remaining = start_exchange(5);
  exchanges.clear();
  world.run_for(1s);
  EXPECT_LT(sent_bytes, 2'000'000);
  EXPECT_THAT(body_sizes, ElementsAre(5));
}

TEST_F(Multiplexed, ShortRequestOvertakesQueuedBodiesWhichTakeSeveralPasses) {
  start_server();
  server_process.pause();
  std::vector<std::unique_ptr<Exchange>> exchanges;
  while (exchanges.size() < 6) exchanges.push_back(start_exchange(1'100'000));
  exchanges.push_back(start_exchange(5));
  world.run_for(10ms);
  server_process.resume();
  for (int pass_index = 0; pass_index < 1000 && body_sizes.size() < 7; ++pass_index) {
    const std::size_t earlier_count = body_sizes.size();
    bool has_run = false;
    server_process.post([&] { has_run = true; });
    ASSERT_TRUE(world.run_until([&] { return has_run; }, 1s));
    EXPECT_LE(body_sizes.size(), earlier_count + 1);
  }
  ASSERT_EQ(body_sizes.size(), 7);
  EXPECT_EQ(body_sizes.front(), 5);
}

TEST_F(Multiplexed, BodiesBeyondTheMemoryLimitAreRefused) {
  start_server({.max_total_body_bytes = 1'000'000});
  const auto refused = start_exchange(1'100'000);
  const auto accepted = start_exchange(900'000);
  world.run_for(10ms);
  EXPECT_EQ(refused->get_response().status, 503);
  EXPECT_THAT(body_sizes, ElementsAre(900'000));
}

TEST_F(Multiplexed, BacklogOfRequestsUsesOneConnection) {
  start_server();
  server_process.pause();
  std::vector<std::unique_ptr<Exchange>> exchanges;
  while (exchanges.size() < 10) {
    exchanges.push_back(start_exchange(4'000'000));
  }
  EXPECT_EQ(client_process.get_node().connections.size(), 1);
  server_process.resume();
  world.run_for(1s);
  EXPECT_EQ(body_sizes.size(), 10);
}

TEST_F(Multiplexed, CancellationsOnASilentServerKeepAtMostTwoConnections) {
  start_server();
  server_process.pause();
  std::vector<std::unique_ptr<Exchange>> exchanges;
  while (exchanges.size() < 10) {
    exchanges.push_back(start_exchange(0));
    const auto cancelled = start_exchange(0);
    world.run_for(300ms);
  }
  EXPECT_EQ(client_process.get_node().connections.size(), 2);
}

TEST_F(Multiplexed, LostFlowFailsItsExchangesBeforeTheyCountAsStalled) {
  start_server();
  lose_flow();
  check_stream_for(1400ms);
  EXPECT_THAT(stream->get_error(), testing::HasSubstr("although a new one works"));
  const auto next = start_exchange(0);
  world.run_for(10ms);
  EXPECT_EQ(next->get_response().status, 200);
}

TEST_F(Multiplexed, FlowThatRecoversKeepsExchangesWhichAreCostlyToRestart) {
  start_server();
  const auto unchecked = start_exchange(0);
  const auto cheap = start_exchange(0);
  world.run_for(10ms);
  lose_flow();
  check_stream_for(1s, 20s);
  cheap->check_connection({});
  check_stream_for(15s, 20s);
  EXPECT_NE(cheap->get_error(), "");
  const auto next = start_exchange(0);
  world.run_for(10ms);
  EXPECT_EQ(next->get_response().status, 200);
  world.get_network().set_link_conditions(server_process.get_node(), {});
  check_stream_for(1min, 20s);
  EXPECT_EQ(unchecked->get_error(), "");
  EXPECT_EQ(stream->get_error(), "");
  EXPECT_EQ(stream->get_response().body.size(), 2000);
}

TEST_F(Multiplexed, LostFlowFailsEveryExchangeAfterTheMaximumSilence) {
  start_server();
  const auto unchecked = start_exchange(0);
  world.run_for(10ms);
  lose_flow();
  check_stream_for(kMaxFlowSilence, Duration::max());
  EXPECT_EQ(stream->get_error(), "");
  check_stream_for(1s, Duration::max());
  EXPECT_NE(stream->get_error(), "");
  EXPECT_NE(unchecked->get_error(), "");
}

TEST_F(Multiplexed, IdleOrPausedServerKeepsItsExchanges) {
  start_server();
  check_stream_for(10s);
  for (const Duration pause_time : {300ms, 1000ms, 30'000ms}) {
    server_process.pause();
    check_stream_for(pause_time);
    server_process.resume();
    check_stream_for(1min);
  }
  EXPECT_EQ(stream->get_error(), "");
  EXPECT_EQ(client_process.get_node().connections.size(), 1);
}

TEST_F(Multiplexed, FlowThatRetransmitsLateAfterAPartitionKeepsItsExchanges) {
  start_server();
  lose_flow();
  // No agent reports during a partition. TCP's next retransmission can take as long again.
  world.run_for(3s);
  check_stream_for(3s);
  world.get_network().set_link_conditions(server_process.get_node(), {});
  check_stream_for(10s);
  EXPECT_EQ(stream->get_error(), "");
  EXPECT_EQ(stream->get_response().body.size(), 2000);
}

}  // namespace
}  // namespace kvhandoff::http
