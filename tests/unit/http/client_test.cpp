#include "http/client.h"

#include <gtest/gtest.h>

#include "http/server.h"
#include "simulation/world/world.h"

namespace kvhandoff::http {
namespace {

using namespace std::chrono_literals;

constexpr const char* kSecret = "0123456789abcdef";
constexpr const char* kOtherSecret = "fedcba9876543210";

/// The parameter says whether the protocol is the multiplexed one.
class ClientTest : public testing::TestWithParam<bool> {
 protected:
  ClientTest() {
    const ServerOptions options{.address = {}, .secret = kSecret};
    server = GetParam() ? start_multiplexed_server(server_process, options)
                        : start_server(server_process, options);
    server->add_route(
        "POST", "/echo", Access::kRequiresApiKey, [](const Request& request, Responder& responder) {
          const std::string value(request.find_header("X-Test").value_or(""));
          responder.send_response({.headers = {{"X-Test", value}}, .body = request.body});
          return nullptr;
        });
    server->add_route(
        "POST", "/stream", Access::kRequiresApiKey,
        [this](const Request& request, Responder& responder) {
          streams[request.body] = &responder;
          responder.start_stream({.body = request.body});
          return create_pending_response([this, name = request.body] { streams.erase(name); });
        });
    replace_client(kSecret);
  }

  void replace_client(const std::string& secret) {
    client = GetParam() ? create_multiplexed_client(client_process, server->get_address(), secret)
                        : create_client(client_process, server->get_address(), secret);
  }

  std::unique_ptr<Exchange> send_request(
      std::string path, std::string body, Task on_progress = [] {}) {
    auto exchange = client->start_exchange(
        {"POST", std::move(path), {{"X-Test", "value"}}, std::move(body)}, std::move(on_progress));
    world.run_for(100ms);
    return exchange;
  }

  simulation::World world;
  simulation::Process& server_process = world.start_process("server");
  simulation::Process& client_process = world.start_process("client");
  /// The open responses of /stream, by the request's body.
  std::map<std::string, Responder*> streams;
  std::unique_ptr<RequestServer> server;
  std::unique_ptr<Client> client;
};

INSTANTIATE_TEST_SUITE_P(Protocols, ClientTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Multiplexed" : "Http"; });

TEST_P(ClientTest, CarriesHeadersAndBodiesUpToTheLimit) {
  std::string body(ServerOptions().max_body_bytes, 'a');
  body.back() = 'z';
  const auto exchange = send_request("/echo", body);
  ASSERT_TRUE(exchange->is_complete());
  EXPECT_EQ(exchange->get_response().content_type, "application/json");
  EXPECT_EQ(exchange->get_response().headers.back().value, "value");
  EXPECT_TRUE(exchange->get_response().body == body);
  EXPECT_EQ(send_request("/echo", body + 'a')->get_response().status, 413);
  EXPECT_EQ(send_request("/unknown", "")->get_response().status, 404);
  EXPECT_TRUE(send_request("/echo", "")->is_complete());
}

TEST_P(ClientTest, ReusesAnIdleConnectionAndReplacesAClosedOne) {
  const auto& connections = client_process.get_node().connections;
  ASSERT_TRUE(send_request("/echo", "a")->is_complete());
  const auto first_connections = connections;
  ASSERT_TRUE(send_request("/echo", "b")->is_complete());
  EXPECT_EQ(connections.size(), 1);
  EXPECT_EQ(connections, first_connections);
  world.get_network().reset_connections(client_process.get_node(), Traffic::kControl);
  world.run_for(10ms);
  EXPECT_TRUE(send_request("/echo", "c")->is_complete());
  world.run_for(10min);
  EXPECT_TRUE(send_request("/echo", "d")->is_complete());
}

TEST_P(ClientTest, DelaysTheReuseOfAnHttpConnectionAfterAnError) {
  server->add_route(
      "POST", "/status", Access::kRequiresApiKey, [](const Request& request, Responder& responder) {
        responder.send_response({.status = static_cast<unsigned>(std::stoi(request.body))});
        return nullptr;
      });
  const auto& connections = client_process.get_node().connections;
  for (const char* status : {"400", "500"}) {
    SCOPED_TRACE(status);
    replace_client(kSecret);
    // The second request follows after 100 ms.
    ASSERT_TRUE(send_request("/status", status)->is_complete());
    ASSERT_TRUE(send_request("/status", status)->is_complete());
    const auto first_connections = connections;
    EXPECT_EQ(connections.size(), GetParam() ? 1 : 2);
    world.run_for(200ms);
    ASSERT_TRUE(send_request("/echo", "a")->is_complete());
    EXPECT_EQ(connections, first_connections);
  }
}

TEST_P(ClientTest, DestroyingAnExchangeCancelsOnlyItsRequest) {
  auto cancelled = send_request("/stream", "a");
  const auto remaining = send_request("/stream", "b");
  cancelled.reset();
  client.reset();
  world.run_for(10min);
  ASSERT_EQ(streams.size(), 1);
  streams.at("b")->write_chunk("c");
  streams.at("b")->end_stream("d");
  world.run_for(10ms);
  EXPECT_TRUE(remaining->is_complete());
  EXPECT_EQ(remaining->get_response().body, "bcd");
  EXPECT_TRUE(streams.empty());
}

TEST_P(ClientTest, ALostServerFailsOpenExchangesWhoseCallbacksMayDestroyThem) {
  std::vector<std::unique_ptr<Exchange>> exchanges;
  for (const char* name : {"a", "b"}) {
    exchanges.push_back(send_request("/stream", name, [&] {
      if (!server_process.is_alive() && !exchanges.front()->get_error().empty()) exchanges.clear();
    }));
  }
  client.reset();
  server_process.kill();
  world.run_for(10ms);
  EXPECT_TRUE(exchanges.empty());
}

TEST_P(ClientTest, ARequestDoesNotFollowOneThatWasGivenUpOnASilentConnection) {
  const auto first = send_request("/stream", "first");
  // It stops only the connection that carries the large request.
  world.get_network().set_link_conditions(server_process.get_node(), {.max_write_bytes = 1000});
  auto unanswered = send_request("/echo", std::string(5000, 'a'));
  world.run_for(1s);
  unanswered.reset();
  EXPECT_EQ(send_request("/echo", "b")->get_response().body, "b");
  EXPECT_EQ(first->get_error(), "");
}

TEST_P(ClientTest, ABacklogOfLargeRequestsFailsNoExchange) {
  std::vector<std::unique_ptr<Exchange>> exchanges;
  exchanges.push_back(send_request("/stream", "first"));
  server_process.pause();
  while (exchanges.size() < 25)
    exchanges.push_back(send_request("/echo", std::string(3 << 20, 'a')));
  for (const auto& exchange : exchanges) EXPECT_EQ(exchange->get_error(), "");
}

TEST_P(ClientTest, AResponseBeyondTheOutputLimitOfAChannelDelaysNoOtherStream) {
  const auto bystander = send_request("/stream", "a");
  const auto large = send_request("/stream", "b");
  std::string data(80 << 20, 'c');
  data.back() = 'd';
  streams.at("b")->end_stream(data);
  streams.at("a")->write_chunk("e");
  ASSERT_TRUE(world.run_until([&] { return bystander->get_response().body == "ae"; }, 1s));
  EXPECT_LT(large->get_response().body.size(), 2 << 20);
  world.run_for(5s);
  EXPECT_TRUE(large->is_complete());
  EXPECT_TRUE(large->get_response().body == 'b' + data);
  EXPECT_EQ(bystander->get_error(), "");
}

TEST(RequestStartTime, IsThatOfItsFirstByte) {
  simulation::World world;
  simulation::Process& process = world.start_process("server");
  const auto server = start_server(process, {});
  Duration upload_time{};
  server->add_route("POST", "/", Access::kPublic,
                    [&](const Request& request, Responder& responder) {
                      upload_time = process.get_time() - request.start_time;
                      responder.send_response({});
                      return nullptr;
                    });
  const auto stream =
      world.start_process("client").connect(server->get_address(), Traffic::kControl);
  for (const std::string_view part : {"P", "OST / HTTP/1.1\r\nContent-Length: 1\r\n\r\n", "a"}) {
    world.run_for(1s);
    const ConstBytes bytes = std::as_bytes(std::span(part));
    ASSERT_EQ(stream->write_some({&bytes, 1}, WriteMode::kMessage).byte_count, part.size());
  }
  world.run_for(1s);
  EXPECT_EQ(upload_time, 2s);
}

TEST_P(ClientTest, RequiresACommonSecret) {
  for (const char* secret : {"", kOtherSecret}) {
    replace_client(secret);
    const auto exchange = send_request("/stream", "a");
    EXPECT_TRUE(exchange->get_response().status == 401 || !exchange->get_error().empty());
    EXPECT_TRUE(streams.empty());
  }
  replace_client(std::string(kOtherSecret) + "\n" + kSecret);
  EXPECT_EQ(send_request("/echo", "a")->get_response().body, "a");
}

TEST_P(ClientTest, WritesTheChunksOfOnePassOncePerConnection) {
  std::vector<std::unique_ptr<Exchange>> exchanges;
  while (exchanges.size() < 50) {
    exchanges.push_back(send_request("/stream", std::to_string(exchanges.size())));
  }
  const std::uint64_t write_count = server_process.get_node().control_writes.sent_count;
  for (const auto& [name, responder] : streams) responder->write_chunk("/" + name);
  world.run_for(10ms);
  EXPECT_EQ(server_process.get_node().control_writes.sent_count - write_count, GetParam() ? 1 : 50);
  EXPECT_EQ(exchanges[37]->get_response().body, "37/37");
}

}  // namespace
}  // namespace kvhandoff::http
