#include "http/server.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json/parse.hpp>
#include <thread>

#include "unit/http/test_client.h"

namespace kvhandoff::http {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::HasSubstr;

constexpr std::string_view kGetHealth = "GET /health HTTP/1.1\r\n\r\n";
constexpr std::string_view kGetStream = "GET /stream HTTP/1.1\r\n\r\n";

/// Exposes its responder for as long as the server keeps it.
struct HeldResponse : PendingResponse {
  HeldResponse(Responder*& slot, Responder& responder) : held(slot) { held = &responder; }
  ~HeldResponse() override { held = nullptr; }
  Responder*& held;
};

class HttpServer : public ServerFixture {
 protected:
  void start_with(const ServerOptions& options = {}) {
    start(options, [this](Server& routes) {
      routes.add_get_route("/health", Access::kPublic, [] { return Response{.body = "ok"}; });
      routes.add_get_route("/throw", Access::kPublic,
                           []() -> Response { throw std::logic_error("internal detail"); });
      routes.add_route("POST", "/echo", Access::kRequiresApiKey,
                       [](const Request& request, Responder& responder) {
                         responder.send_response({.body = request.body});
                         return nullptr;
                       });
      routes.add_route("GET", "/stream", Access::kPublic,
                       [this](const Request& /*request*/, Responder& responder) {
                         return std::make_unique<HeldResponse>(held_responder, responder);
                       });
    });
  }

  void respond_when_held(const std::function<void(Responder&)>& respond) {
    ASSERT_TRUE(wait_until([this] { return held_responder != nullptr; }));
    runtime->run_and_wait([&] { respond(*held_responder); });
  }

  static void stream_abc(Responder& responder) {
    responder.start_stream({.body = "a"});
    responder.write_chunk("");
    responder.write_chunk("b");
    responder.end_stream("c");
  }

  bool wait_for_connection_count(std::size_t count) {
    return wait_until([&] { return server->get_statistics().connection_count == count; });
  }

  Responder* held_responder = nullptr;
};

TEST_F(HttpServer, AnswersPipelinedRequestsInOrder) {
  start_with();
  TestClient client(address);
  std::string requests;
  for (int index = 0; index < 1000; ++index) {
    requests += format_post("/echo?query", std::to_string(index));
  }
  client.send_bytes(requests);
  for (int index = 0; index < 1000; ++index) {
    ASSERT_EQ(client.read_response().body, std::to_string(index));
  }
}

TEST_F(HttpServer, ParsesAChunkedRequestThatArrivesByteByByte) {
  start_with();
  TestClient client(address);
  for (const char byte : std::string_view("POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n"
                                          "\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n")) {
    client.send_bytes({&byte, 1});
    std::this_thread::sleep_for(200us);
  }
  EXPECT_EQ(client.read_response().body, "abc");
}

TEST_F(HttpServer, SendsContinueBeforeTheBody) {
  start_with();
  TestClient client(address);
  client.send_bytes("POST /echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n");
  EXPECT_EQ(client.read_response().status, 100);
  client.send_bytes("hi");
  EXPECT_EQ(client.read_response().body, "hi");
}

TEST_F(HttpServer, StreamsChunksAndKeepsTheConnection) {
  start_with();
  TestClient client(address);
  client.send_bytes(kGetStream);
  respond_when_held(stream_abc);
  EXPECT_EQ(client.read_response().body, "abc");
  client.send_bytes(kGetHealth);
  EXPECT_EQ(client.read_response().body, "ok");
}

TEST_F(HttpServer, WritesEachChunkWithoutWaitingForTheNext) {
  start_with();
  TestClient client(address);
  client.send_bytes(kGetStream);
  respond_when_held([](Responder& responder) { responder.start_stream({}); });
  for (const char* chunk : {"<first>", "<second>"}) {
    respond_when_held([&](Responder& responder) { responder.write_chunk(chunk); });
    EXPECT_THAT(client.read_bytes_until(chunk), HasSubstr(chunk));
  }
}

TEST_F(HttpServer, MarksTheEndOfAStreamForAnHttp10ClientToo) {
  start_with();
  TestClient client(address);
  client.send_bytes("GET /stream HTTP/1.0\r\nConnection: keep-alive\r\n\r\n");
  respond_when_held(stream_abc);
  ReceivedResponse response = client.read_response();
  EXPECT_EQ(response.body, "abc");
  EXPECT_EQ(response.headers["transfer-encoding"], "chunked");
  EXPECT_EQ(client.read_remaining_bytes(), "");
}

TEST_F(HttpServer, RoutesAnAbsoluteFormTargetAndSendsTheDate) {
  start_with();
  ReceivedResponse response = fetch_response("GET HTTP://localhost:8/health?a=/b HTTP/1.1\r\n\r\n");
  EXPECT_EQ(response.status, 200);
  EXPECT_THAT(
      response.headers["date"],
      testing::MatchesRegex("[A-Z][a-z]{2}, [0-9]{2} [A-Z][a-z]{2} 2[0-9]{3} [0-9:]{8} GMT"));
}

TEST_F(HttpServer, AHeaderValueCannotStartAnotherHeader) {
  start_with();
  TestClient client(address);
  client.send_bytes(kGetStream);
  respond_when_held([](Responder& responder) {
    responder.send_response({.headers = {{"X-KV-Pod", "a\r\nX-Other: \xff"}}});
  });
  ReceivedResponse response = client.read_response();
  EXPECT_EQ(response.headers["x-kv-pod"], "a%0D%0AX-Other: %FF");
  EXPECT_FALSE(response.headers.contains("x-other"));
}

TEST_F(HttpServer, AnswersHeadWithoutABody) {
  start_with();
  TestClient client(address);
  client.send_bytes("HEAD /health HTTP/1.1\r\nConnection: close\r\n\r\n");
  const std::string bytes = client.read_remaining_bytes();
  EXPECT_THAT(bytes, HasSubstr("Content-Length: 2\r\n"));
  EXPECT_THAT(bytes, EndsWith("\r\n\r\n"));
}

TEST_F(HttpServer, RefusesBadRequestsWithJsonErrors) {
  start_with({.max_header_bytes = 1024, .max_body_bytes = 100});
  const std::string chunked = "POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::vector<std::pair<std::string, unsigned>> cases = {
      {"not http\r\n\r\n", 400},
      {"POST /echo HTTP/1.1\r\nContent-Length: -1\r\n\r\n", 400},
      {"POST /echo HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\n", 400},
      {format_post("/echo", "0\r\n\r\n", "Transfer-Encoding: chunked\r\n"), 400},
      {"GET /\xff\"<b> HTTP/1.1\r\n\r\n", 404},
      {"GET /echo HTTP/1.1\r\n\r\n", 405},
      {"POST /echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 101\r\n\r\n", 413},
      {chunked + "65\r\n", 413},
      {"GET /health HTTP/1.1\r\nName: " + std::string(1024, 'x'), 431},
      {chunked + "0\r\nTrailer: " + std::string(2048, 'x'), 431},
      {"GET /throw HTTP/1.1\r\n\r\n", 500}};
  for (const auto& [request, expected_status] : cases) {
    const ReceivedResponse response = fetch_response(request);
    EXPECT_EQ(response.status, expected_status) << request;
    EXPECT_TRUE(boost::json::parse(response.body).at("error").at("message").is_string());
    EXPECT_THAT(response.body, testing::Not(HasSubstr("internal detail")));
  }
  EXPECT_EQ(fetch_response(format_post("/echo", std::string(100, 'x'))).status, 200);
  EXPECT_TRUE(wait_for_connection_count(0));
}

TEST_F(HttpServer, AClientThatSendsAllOfAnOversizedBodyStillReadsTheRefusal) {
  start_with();
  EXPECT_EQ(fetch_response(format_post("/echo", std::string(32 << 20, 'x'))).status, 413);
}

TEST_F(HttpServer, LimitsThePartlyReceivedBodiesOfAllConnections) {
  start_with({.max_total_body_bytes = 100});
  const std::string request = format_post("/echo", std::string(200, 'x'));
  EXPECT_EQ(fetch_response(request.substr(0, request.size() - 1)).status, 503);
  TestClient client(address);
  client.send_bytes(request.substr(0, request.size() - 100));
  EXPECT_EQ(fetch_response(kGetHealth).status, 200);
  client.send_bytes(std::string(100, 'x'));
  EXPECT_EQ(client.read_response().status, 200);
}

TEST_F(HttpServer, TimesOutAnIncompleteHeaderOrBody) {
  start_with({.header_timeout = 50ms, .body_timeout = 60ms});
  EXPECT_THAT(fetch_response("GET /hea").body, HasSubstr("header did not arrive within 50ms"));
  const ReceivedResponse response =
      fetch_response("POST /echo HTTP/1.1\r\nContent-Length: 2\r\n\r\nx");
  EXPECT_EQ(response.status, 408);
  EXPECT_THAT(response.body, HasSubstr("body did not arrive within 60ms"));
}

TEST_F(HttpServer, ClosesAnIdleConnectionButNotOneThatAwaitsItsResponse) {
  start_with({.idle_timeout = 300ms});
  TestClient waiting_client(address);
  waiting_client.send_bytes(kGetStream);
  EXPECT_EQ(TestClient(address).read_remaining_bytes(), "");
  respond_when_held(stream_abc);
  EXPECT_EQ(waiting_client.read_response().body, "abc");
}

TEST_F(HttpServer, RefusesConnectionsOverTheLimitUntilOneCloses) {
  start_with({.max_connection_count = 1});
  {
    const TestClient idle_client(address);
    ReceivedResponse response = fetch_response(kGetHealth);
    EXPECT_EQ(response.status, 503);
    EXPECT_EQ(response.headers["retry-after"], "1");
    EXPECT_THAT(response.body, HasSubstr("limit of 1 connections"));
  }
  ASSERT_TRUE(wait_for_connection_count(0));
  EXPECT_EQ(fetch_response(kGetHealth).status, 200);
}

TEST_F(HttpServer, ADisconnectBeforeAnyOutputDestroysThePendingResponse) {
  start_with();
  {
    TestClient client(address);
    client.send_bytes(kGetStream);
    ASSERT_TRUE(wait_until([this] { return server->get_statistics().open_request_count == 1; }));
  }
  EXPECT_TRUE(wait_until([this] {
    return held_responder == nullptr && server->get_statistics().open_request_count == 0;
  }));
}

TEST_F(HttpServer, ClosesAStreamWhoseClientDoesNotRead) {
  start_with();
  TestClient client(address);
  client.send_bytes(kGetStream);
  respond_when_held([](Responder& responder) { responder.start_stream({}); });
  const std::string chunk(64 << 10, 'x');
  EXPECT_TRUE(wait_until([&] {
    if (held_responder != nullptr) held_responder->write_chunk(chunk);
    return held_responder == nullptr && server->get_statistics().slow_client_count == 1;
  }));
  EXPECT_ANY_THROW(client.read_response());
}

TEST_F(HttpServer, KeepsAStreamWhoseEventExceedsTheSocketBuffer) {
  start_with({.write_timeout = 1h});
  TestClient client(address);
  client.send_bytes(kGetStream);
  const std::string event(24 << 20, 'x');
  respond_when_held([&](Responder& responder) {
    responder.start_stream({.body = event});
    responder.write_chunk("a");
    responder.end_stream("b");
  });
  EXPECT_TRUE(client.read_response().body == event + "ab");
}

TEST_F(HttpServer, ClosesAStreamWithABacklogAtTheWriteTimeout) {
  start_with({.write_timeout = 10ms});
  TestClient client(address);
  client.send_bytes(kGetStream);
  respond_when_held(
      [](Responder& responder) { responder.start_stream({.body = std::string(24 << 20, 'x')}); });
  EXPECT_TRUE(wait_until([&] {
    if (held_responder != nullptr) held_responder->write_chunk("a");
    return held_responder == nullptr;
  }));
}

TEST_F(HttpServer, ADisconnectBehindPipelinedInputDestroysThePendingResponse) {
  start_with();
  {
    TestClient client(address);
    client.send_bytes(kGetStream);
    respond_when_held([](Responder& /*responder*/) {});
    client.send_bytes(format_post("/echo", std::string(17'000, 'x')));
  }
  EXPECT_TRUE(wait_until([this] { return held_responder == nullptr; }));
}

TEST_F(HttpServer, ClosesAfterTheResponseIfPipelinedInputExceedsItsLimit) {
  start_with();
  TestClient client(address);
  client.send_bytes(kGetStream);
  respond_when_held([](Responder& /*responder*/) {});
  // No socket buffer holds this much, so the server has read beyond its limit when it returns.
  client.send_bytes(format_post("/echo", std::string(64 << 20, 'x')));
  respond_when_held([](Responder& responder) { responder.send_response({.body = "a"}); });
  EXPECT_EQ(client.read_response().body, "a");
  EXPECT_EQ(client.read_remaining_bytes(), "");
}

TEST_F(HttpServer, LeavesDescriptorsForTheConnectionsOfHandlers) {
  const auto get_limit = [this](std::size_t descriptor_count) {
    std::size_t limit = 0;
    runtime->run_and_wait([&] {
      limit = start_server(*runtime, {.address = {"127.0.0.1", 0},
                                      .descriptors_per_connection = descriptor_count})
                  ->get_statistics()
                  .max_connection_count;
    });
    return limit;
  };
  EXPECT_EQ(get_limit(3), get_limit(1) / 3);
}

TEST_F(HttpServer, DeliversAResponseThatExceedsTheSocketBuffer) {
  start_with({.max_body_bytes = 32 << 20});
  const std::string body(32 << 20, 'x');
  EXPECT_TRUE(fetch_response(format_post("/echo", body)).body == body);
}

TEST_F(HttpServer, StopAcceptingClosesIdleConnectionsAndFinishesStreams) {
  start_with();
  TestClient idle_client(address);
  TestClient streaming_client(address);
  streaming_client.send_bytes(kGetStream);
  respond_when_held([this](Responder& responder) {
    responder.start_stream({.body = "a"});
    server->stop_accepting();
  });
  EXPECT_EQ(idle_client.read_remaining_bytes(), "");
  EXPECT_ANY_THROW(TestClient{address});
  respond_when_held([](Responder& responder) { responder.end_stream("b"); });
  EXPECT_EQ(streaming_client.read_response().body, "ab");
  EXPECT_TRUE(wait_for_connection_count(0));
}

TEST_F(HttpServer, RequiresTheApiKeyExceptOnPublicRoutes) {
  ServerOptions options;
  options.api_keys = {"key"};
  start_with(options);
  const auto get_status = [this](std::string_view credentials) {
    const std::string header = fmt::format("Authorization: {}\r\n", credentials);
    return fetch_response(format_post("/echo", "x", header)).status;
  };
  EXPECT_EQ(get_status("Bearer key"), 200);
  EXPECT_EQ(get_status("bearer key"), 200);
  for (const char* credentials : {"", "key", "Bearer", "Bearer ke", "Bearer keys", "Basic key"}) {
    EXPECT_EQ(get_status(credentials), 401) << credentials;
  }
  EXPECT_EQ(fetch_response(format_post("/echo", "x")).status, 401);
  EXPECT_EQ(fetch_response(kGetHealth).status, 200);
}

}  // namespace
}  // namespace kvhandoff::http
