// The memory and the descriptors that clients can make a server hold.
#include <gtest/gtest.h>

#include "http/relayed_client.h"
#include "simulation/world/world.h"

namespace kvhandoff::http {
namespace {

using namespace std::chrono_literals;

class ResourceLimits : public testing::Test {
 protected:
  void start(const ServerOptions& options) {
    server = start_server(server_process, options);
    server->add_route("POST", "/", Access::kPublic,
                      [this](const Request& /*request*/, Responder& responder) {
                        responder.send_response({.body = std::string(response_bytes, 'a')});
                        return nullptr;
                      });
    client = create_client(client_process, server->get_address());
  }
  void TearDown() override {
    exchanges.clear();
    world.kill_processes();
  }

  Exchange& send_request(std::size_t body_bytes) {
    exchanges.push_back(
        client->start_exchange({"POST", "/", {}, std::string(body_bytes, 'a')}, [] {}));
    world.run_for(100ms);
    return *exchanges.back();
  }

  /// Returns a connection that has sent a request, and has read nothing.
  std::unique_ptr<Stream> open_raw_request() {
    auto stream = client_process.connect(server->get_address(), Traffic::kControl);
    world.run_for(10ms);
    constexpr std::string_view kRequest = "POST / HTTP/1.1\r\nContent-Length: 0\r\n\r\n";
    const ConstBytes bytes = std::as_bytes(std::span(kRequest));
    EXPECT_EQ(stream->write_some({&bytes, 1}, WriteMode::kMessage).byte_count, bytes.size());
    world.run_for(10ms);
    return stream;
  }

  simulation::World world;
  simulation::Process& server_process = world.start_process("server");
  simulation::Process& client_process = world.start_process("client");
  std::size_t response_bytes = 0;
  std::unique_ptr<Server> server;
  std::unique_ptr<Client> client;
  std::vector<std::unique_ptr<Exchange>> exchanges;
};

TEST_F(ResourceLimits, UnreadResponsesCountAgainstTheMemoryLimit) {
  start({.max_total_body_bytes = 1 << 20});
  response_bytes = 2 << 20;
  auto stream = open_raw_request();
  EXPECT_EQ(send_request(1).get_response().status, 503);
  stream.reset();
  world.run_for(10ms);
  EXPECT_EQ(send_request(1).get_response().status, 200);
}

TEST_F(ResourceLimits, FinishedResponseIsCutOnlyIfItsClientStopsReading) {
  start({});
  response_bytes = 4 << 20;
  const auto reading = open_raw_request();
  const auto stopped = open_raw_request();
  std::vector<std::byte> bytes(10'000);
  const MutableBytes buffer(bytes);
  std::size_t read_bytes = 0;
  for (int second = 0; second < 500 && read_bytes < response_bytes; ++second) {
    read_bytes += reading->read_some({&buffer, 1}).byte_count;
    world.run_for(1s);
    if (second == 130) {
      EXPECT_EQ(server->get_statistics().connection_count, 1);
    }
  }
  EXPECT_GE(read_bytes, response_bytes);
}

TEST_F(ResourceLimits, OwnDescriptorsBeyondTheReserveLowerTheConnectionLimit) {
  const auto descriptors = std::make_shared<DescriptorBudget>(1024);
  start({.descriptors = descriptors});
  EXPECT_EQ(server->get_statistics().max_connection_count, 768);
  DescriptorBudget::Claim claim = descriptors->claim_own(959);
  ASSERT_EQ(server->get_statistics().max_connection_count, 1);
  const auto first = open_raw_request();
  EXPECT_EQ(send_request(0).get_response().status, 503);
  claim.reset();
  EXPECT_EQ(send_request(0).get_response().status, 200);
}

TEST_F(ResourceLimits, ExchangeRunsOnTheOwnThreadIfClientsNeedTheDescriptors) {
  const auto engine = start_multiplexed_server(server_process, {});
  engine->add_get_route("/", Access::kPublic, [] { return Response{}; });
  const auto descriptors = std::make_shared<DescriptorBudget>(1024);
  descriptors->add_client_descriptors(768);
  const DescriptorBudget::Claim claim = descriptors->claim_own(191);
  const auto relayed_client = create_relayed_client(
      client_process,
      [address = engine->get_address()](Runtime& runtime) {
        return create_multiplexed_client(runtime, address, "");
      },
      descriptors);
  for (const char* name : {"thread/0", "thread/1", "thread/2"}) {
    exchanges.push_back(relayed_client->start_exchange(
        {.method = "GET", .path = "/", .relay_thread = &world.start_process(name)}, [] {}));
    world.run_for(10ms);
    EXPECT_EQ(exchanges.back()->get_response().status, 200);
  }
  // One relay thread has a connection, and the other two share that of the own thread.
  EXPECT_EQ(server_process.get_node().connections.size(), 2);
  EXPECT_EQ(descriptors->get_client_limit(), 768);
}

TEST_F(ResourceLimits, ExchangesOfOneServerShareAThreadUntilThatHasTooMany) {
  const auto engine = start_multiplexed_server(server_process, {});
  const auto relayed_client = create_relayed_client(
      client_process,
      [address = engine->get_address()](Runtime& runtime) {
        return create_multiplexed_client(runtime, address, "");
      },
      nullptr, std::make_shared<RelayLoads>());
  const std::array<Runtime*, 2> threads{&world.start_process("thread/0"),
                                        &world.start_process("thread/1")};
  const auto count_exchanges_on_first_thread = [&](std::size_t total_count) {
    while (exchanges.size() < total_count) {
      exchanges.push_back(relayed_client->start_exchange(
          {.method = "GET", .path = "/", .relay_thread = threads.at(exchanges.size() % 2)}, [] {}));
    }
    return std::ranges::count(exchanges, threads[0], &Exchange::get_relay_thread);
  };
  EXPECT_EQ(count_exchanges_on_first_thread(30), 30);
  EXPECT_LT(count_exchanges_on_first_thread(1000), 600);
  exchanges.clear();
  EXPECT_EQ(count_exchanges_on_first_thread(30), 30);
  exchanges.clear();
  world.run_for(10ms);
}

}  // namespace
}  // namespace kvhandoff::http
