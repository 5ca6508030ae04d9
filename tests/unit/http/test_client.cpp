#include "unit/http/test_client.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <thread>

namespace kvhandoff::http {

namespace asio = boost::asio;
namespace beast = boost::beast;

struct TestClient::Socket {
  asio::io_context io_context;
  asio::ip::tcp::socket stream{io_context};
  beast::flat_buffer input;
};

TestClient::TestClient(const Address& address) : socket_(std::make_unique<Socket>()) {
  socket_->stream.connect({asio::ip::make_address(address.host), address.port});
  socket_->stream.set_option(asio::ip::tcp::no_delay(true));
}

TestClient::~TestClient() = default;

void TestClient::send_bytes(std::string_view bytes) {
  asio::write(socket_->stream, asio::buffer(bytes));
}

ReceivedResponse TestClient::read_response() {
  beast::http::response_parser<beast::http::string_body> parser;
  parser.body_limit(std::size_t{1} << 30);
  beast::http::read(socket_->stream, socket_->input, parser);
  ReceivedResponse response{.status = parser.get().result_int(), .body = parser.get().body()};
  for (const auto& field : parser.get()) {
    response.headers[boost::to_lower_copy(std::string(field.name_string()))] = field.value();
  }
  return response;
}

std::string TestClient::read_bytes_until(std::string_view delimiter) {
  std::string bytes;
  asio::read_until(socket_->stream, asio::dynamic_buffer(bytes), delimiter);
  return bytes;
}

std::string TestClient::read_remaining_bytes() {
  std::string bytes = beast::buffers_to_string(socket_->input.data());
  beast::error_code end_of_stream;
  asio::read(socket_->stream, asio::dynamic_buffer(bytes), end_of_stream);
  return bytes;
}

std::string format_post(std::string_view path, std::string_view body,
                        std::string_view extra_headers) {
  return fmt::format("POST {} HTTP/1.1\r\nHost: test\r\nContent-Length: {}\r\n{}\r\n{}", path,
                     body.size(), extra_headers, body);
}

void ServerFixture::start(const ServerOptions& options,
                          const std::function<void(Server&)>& add_routes) {
  runtime->run_and_wait([&] {
    server = start_server(*runtime, options);
    add_routes(*server);
    address = server->get_address();
  });
}

void ServerFixture::TearDown() {
  runtime->run_and_wait([this] { server.reset(); });
}

ReceivedResponse ServerFixture::fetch_response(std::string_view request) {
  TestClient client(address);
  client.send_bytes(request);
  return client.read_response();
}

bool ServerFixture::wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = runtime->get_time() + std::chrono::seconds(10);
  bool is_met = false;
  while (true) {
    runtime->run_and_wait([&] { is_met = condition(); });
    if (is_met || runtime->get_time() > deadline) return is_met;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace kvhandoff::http
