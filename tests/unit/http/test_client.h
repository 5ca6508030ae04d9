// A blocking HTTP client, and a fixture that runs a server for it on a real event loop.
#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <string>

#include "http/server.h"
#include "kvhandoff/event_loop.h"

namespace kvhandoff::http {

struct ReceivedResponse {
  unsigned status = 0;
  /// By lowercase name.
  std::map<std::string, std::string> headers;
  std::string body;
};

class TestClient {
 public:
  explicit TestClient(const Address& address);
  ~TestClient();

  void send_bytes(std::string_view bytes);
  /// Throws if the connection ends before the response does.
  ReceivedResponse read_response();
  /// Reads until `delimiter` has arrived.
  std::string read_bytes_until(std::string_view delimiter);
  /// Reads until the server closes the connection.
  std::string read_remaining_bytes();

 private:
  struct Socket;
  std::unique_ptr<Socket> socket_;
};

/// Each line of `extra_headers` ends with "\r\n".
std::string format_post(std::string_view path, std::string_view body,
                        std::string_view extra_headers = "");

class ServerFixture : public testing::Test {
 protected:
  void start(const ServerOptions& options, const std::function<void(Server&)>& add_routes);
  void TearDown() override;

  /// Sends `request` on a new connection.
  ReceivedResponse fetch_response(std::string_view request);
  /// Evaluates `condition` on the runtime's thread, for at most 10 s.
  [[nodiscard]] bool wait_until(const std::function<bool()>& condition);

  std::unique_ptr<Runtime> runtime = start_event_loop();
  std::unique_ptr<Server> server;
  Address address;
};

}  // namespace kvhandoff::http
