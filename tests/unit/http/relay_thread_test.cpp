// A proxy with relay threads, on real sockets. ThreadSanitizer checks that no loan is shared.
#include <fmt/format.h>

#include <future>
#include <list>
#include <sstream>
#include <thread>

#include "http/relayed_client.h"
#include "unit/http/test_client.h"

namespace kvhandoff::http {
namespace {

constexpr int kLineCount = 2000;

/// Sends the numbers below `kLineCount`, a few bytes in each pass of the loop.
class NumberStream final : public PendingResponse {
 public:
  NumberStream(Runtime& runtime, Responder& responder)
      : responder_(responder), timer_(runtime.create_timer()) {
    for (int number = 0; number < kLineCount; ++number) text_ += fmt::format("{}\n", number);
    responder_.start_stream({});
    write_part();
  }

 private:
  void write_part() {
    if (text_.empty()) return responder_.end_stream("");
    responder_.write_chunk(text_.substr(0, 7));
    text_.erase(0, 7);
    timer_->start(std::chrono::microseconds(20), [this] { write_part(); });
  }

  Responder& responder_;
  std::unique_ptr<Timer> timer_;
  std::string text_;
};

/// Relays whole lines, each after its index in the client's stream. Both threads advance that
/// index without a lock of their own. The owner keeps adding lines between loans.
class LineProxy final : public PendingResponse, private StreamFilter {
 public:
  LineProxy(Runtime& runtime, Client& client, Runtime* relay_thread, Responder& responder)
      : responder_(responder), timer_(runtime.create_timer()) {
    exchange_ =
        client.start_exchange({.method = "GET", .path = "/numbers", .relay_thread = relay_thread},
                              [this] { relay_input(); });
    responder_.start_stream({});
    interrupt_loan();
  }

 private:
  bool filter_input(std::string& input, std::string& output) override {
    for (std::size_t end = 0; (end = input.find('\n')) != std::string::npos;
         input.erase(0, end + 1)) {
      output += fmt::format("{} {}", line_count_++, input.substr(0, end + 1));
    }
    return line_count_ % 100 != 0;
  }

  void relay_input() {
    loan_.end();
    std::string output;
    filter_input(exchange_->get_response().body, output);
    if (exchange_->is_complete()) {
      timer_->cancel();
      return responder_.end_stream(output);
    }
    responder_.write_chunk(output);
    loan_.start(*exchange_, responder_, *this);
  }

  void interrupt_loan() {
    loan_.end();
    responder_.write_chunk(fmt::format("{} owner\n", line_count_++));
    if (exchange_->get_response().status != 0) loan_.start(*exchange_, responder_, *this);
    timer_->start(std::chrono::microseconds(100), [this] { interrupt_loan(); });
  }

  Responder& responder_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Exchange> exchange_;
  int line_count_ = 0;
  StreamLoan loan_;
};

class RelayThreads : public ServerFixture {
 protected:
  void SetUp() override {
    Address engine_address;
    engine_runtime_->run_and_wait([&] {
      engine_ = start_server(*engine_runtime_, {});
      engine_->add_route("GET", "/numbers", Access::kPublic,
                         [this](const Request& /*request*/, Responder& responder) {
                           return std::make_unique<NumberStream>(*engine_runtime_, responder);
                         });
      engine_address = engine_->get_address();
    });
    start({.relay_threads = {threads_[0].get(), threads_[1].get()}}, [&](Server& routes) {
      client_ = create_relayed_client(
          *runtime, [=](Runtime& thread) { return create_client(thread, engine_address); });
      routes.add_route(
          "POST", "/proxy", Access::kPublic, [this](const Request& request, Responder& responder) {
            return std::make_unique<LineProxy>(*runtime, *client_, request.relay_thread, responder);
          });
      routes.add_route("POST", "/move", Access::kPublic,
                       [this](const Request& request, Responder& responder) {
                         Runtime* const other =
                             threads_[request.relay_thread == threads_[0].get() ? 1 : 0].get();
                         return std::make_unique<LineProxy>(*runtime, *client_, other, responder);
                       });
      routes.add_route("POST", "/thread", Access::kPublic, nullptr);
      routes.add_preparer("/thread", [](const Request& request) -> Handler {
        if (request.body == "invalid") throw RequestError(400, "invalid", "", "");
        return [id = std::this_thread::get_id()](const Request& /*request*/, Responder& responder) {
          if (id == std::this_thread::get_id()) throw std::logic_error("the owner has prepared it");
          responder.send_response({.body = std::to_string(std::hash<std::thread::id>()(id))});
          return nullptr;
        };
      });
    });
  }
  void TearDown() override {
    ServerFixture::TearDown();
    runtime->run_and_wait([this] { client_.reset(); });
    engine_runtime_->run_and_wait([this] { engine_.reset(); });
  }

  static void expect_each_line_once(const std::string& body) {
    std::istringstream lines(body);
    int expected_index = 0;
    int expected_number = 0;
    for (std::string index, text; lines >> index >> text;) {
      ASSERT_EQ(index, std::to_string(expected_index++));
      ASSERT_TRUE(text == "owner" || text == std::to_string(expected_number++)) << text;
    }
    EXPECT_EQ(expected_number, kLineCount);
  }

  std::array<std::unique_ptr<Runtime>, 2> threads_{start_event_loop(), start_event_loop()};
  std::unique_ptr<Runtime> engine_runtime_ = start_event_loop();
  std::unique_ptr<Server> engine_;
  std::unique_ptr<Client> client_;
};

TEST_F(RelayThreads, EachLineArrivesOnceAndInOrderWhileLoansStartAndEnd) {
  std::vector<std::jthread> clients;
  clients.reserve(4);
  for (int index = 0; index < 4; ++index) {
    clients.emplace_back([this] {
      TestClient client(address);
      for (int request_index = 0; request_index < 2; ++request_index) {
        client.send_bytes(format_post("/proxy", ""));
        expect_each_line_once(client.read_response().body);
      }
    });
  }
}

TEST_F(RelayThreads, DisconnectsAndTheEndOfTheServerLeaveNoStreamOpen) {
  std::list<TestClient> clients;
  for (int index = 0; index < 8; ++index) {
    clients.emplace_back(address).send_bytes(format_post("/proxy", ""));
    std::ignore = clients.back().read_bytes_until("owner");
    if (index % 2 == 0) clients.pop_back();
  }
  runtime->run_and_wait([this] { server.reset(); });
  for (TestClient& client : clients) std::ignore = client.read_remaining_bytes();
  EXPECT_TRUE(wait_until([this] { return engine_->get_statistics().open_request_count == 0; }));
}

TEST_F(RelayThreads, MovedConnectionKeepsTheOrderOfItsLinesAndItsPipelinedRequests) {
  TestClient client(address);
  const std::string thread_request = format_post("/thread", "");
  client.send_bytes(thread_request);
  std::string thread_id = client.read_response().body;
  for (int index = 0; index < 4; ++index) {
    client.send_bytes(format_post("/move", "") + thread_request);
    expect_each_line_once(client.read_response().body);
    const std::string previous_id = std::exchange(thread_id, client.read_response().body);
    EXPECT_NE(thread_id, previous_id);
  }
  EXPECT_TRUE(wait_until([this] { return server->get_statistics().open_request_count == 0; }));
  EXPECT_EQ(server->get_statistics().connection_count, 1);
}

TEST_F(RelayThreads, DisconnectsAndTheEndOfTheServerLeaveNoMovedStreamOpen) {
  std::list<TestClient> clients;
  for (int index = 0; index < 32; ++index) {
    clients.emplace_back(address).send_bytes(format_post("/move", ""));
    std::ignore = clients.back().read_bytes_until("owner");
    if (index % 2 == 0) clients.pop_back();
  }
  runtime->run_and_wait([this] { server.reset(); });
  for (TestClient& client : clients) std::ignore = client.read_remaining_bytes();
  EXPECT_TRUE(wait_until([this] { return engine_->get_statistics().open_request_count == 0; }));
}

TEST_F(RelayThreads, ConnectionsAreSpreadAndPreparedOnTheirThreads) {
  TestClient first(address);
  TestClient second(address);
  for (TestClient* client : {&first, &second}) client->send_bytes(format_post("/thread", ""));
  const ReceivedResponse response = first.read_response();
  EXPECT_EQ(response.status, 200);
  EXPECT_NE(response.body, second.read_response().body);
  EXPECT_EQ(fetch_response(format_post("/thread", "invalid")).status, 400);
  runtime->run_and_wait([this] { server->stop_accepting(); });
  EXPECT_TRUE(wait_until([this] { return server->get_statistics().connection_count == 0; }));
}

class HeaderFilters : public ServerFixture {
 protected:
  std::unique_ptr<Runtime> relay_thread_ = start_event_loop();
  std::atomic<bool> is_refusing_ = true;
};

TEST_F(HeaderFilters, DiscardedBodyNeedsNoMemoryAndLeavesTheConnectionUsable) {
  const auto create_handler = [](unsigned status) -> Handler {
    return [status](const Request& request, Responder& responder) {
      responder.send_response({.status = status, .body = request.body});
      return nullptr;
    };
  };
  start({.max_total_body_bytes = 100, .relay_threads = {relay_thread_.get()}}, [&](Server& routes) {
    routes.add_route("POST", "/", Access::kPublic, nullptr);
    routes.add_preparer("/", [&](const Request& /*request*/) { return create_handler(200); });
    routes.add_header_filter("/", [&] { return is_refusing_ ? create_handler(429) : nullptr; });
  });
  TestClient client(address);
  for (const std::string& request :
       {format_post("/", std::string(1'000'000, 'a')), format_post("/", ""),
        std::string("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n")}) {
    client.send_bytes(request);
    const auto response = client.read_response();
    EXPECT_EQ(response.status, 429);
    EXPECT_EQ(response.body, "");
  }
  is_refusing_ = false;
  client.send_bytes(format_post("/", "text"));
  EXPECT_EQ(client.read_response().body, "text");
}

class QueuedBodies : public ServerFixture {
 protected:
  std::unique_ptr<Runtime> relay_thread_ = start_event_loop();
  std::promise<void> first_body_arrival_;
};

TEST_F(QueuedBodies, CountAgainstTheMemoryLimitUntilTheirHandlerHasRun) {
  start({.max_total_body_bytes = 100, .relay_threads = {relay_thread_.get()}}, [&](Server& routes) {
    routes.add_route("POST", "/", Access::kPublic, nullptr);
    routes.add_preparer("/", [this](const Request& request) -> Handler {
      if (request.body.size() > 100) first_body_arrival_.set_value();
      return [](const Request& /*request*/, Responder& responder) {
        responder.send_response({});
        return nullptr;
      };
    });
  });
  TestClient first(address);
  TestClient second(address);
  ASSERT_TRUE(wait_until([this] { return server->get_statistics().connection_count == 2; }));
  // The server's thread is busy meanwhile.
  runtime->run_and_wait([&] {
    first.send_bytes(format_post("/", std::string(101, 'a')));
    first_body_arrival_.get_future().wait();
    second.send_bytes(format_post("/", "a"));
    for (int count = 0; count < 10'000 && server->get_statistics().open_request_count < 2 &&
                        server->get_statistics().response_counts_by_status.empty();
         ++count) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  });
  EXPECT_EQ(second.read_response().status, 503);
  EXPECT_EQ(first.read_response().status, 200);
  runtime->run_and_wait([] {});
  EXPECT_EQ(fetch_response(format_post("/", "a")).status, 200);
}

}  // namespace
}  // namespace kvhandoff::http
