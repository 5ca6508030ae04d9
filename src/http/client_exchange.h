#pragma once

#include <memory>
#include <string>

#include "http/message.h"
#include "kvhandoff/runtime.h"

namespace kvhandoff::http {

/// Sends one request on a connection of its own, and parses the response as it arrives. It has no
/// timeout. Destroying it closes the connection, which is how a server learns of a cancellation.
class ClientExchange {
 public:
  /// The most body bytes that `get_response` holds at a time.
  static constexpr std::size_t kMaxBufferedBodyBytes = std::size_t{256} << 20;

  /// `on_progress` runs whenever input has arrived or the exchange has ended. It never runs inline,
  /// and it may destroy the exchange.
  ClientExchange(Runtime& runtime, const Address& address, const Request& request,
                 Task on_progress);
  ~ClientExchange();

  /// `status` is 0 until the header has arrived. The caller may remove bytes from `body`.
  [[nodiscard]] Response& get_response() { return response_; }
  /// Whether the whole response has arrived.
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  /// Why the response will never be complete. Empty unless the exchange has failed.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  struct Parser;

  void write_request();
  void wait_for_input();
  void read_input();
  void parse_input();

  std::unique_ptr<Stream> stream_;
  std::unique_ptr<Parser> parser_;
  Task on_progress_;
  std::string output_;
  std::size_t written_bytes_ = 0;
  std::string input_;
  Response response_{.status = 0};
  bool is_complete_ = false;
  std::string error_;
};

}  // namespace kvhandoff::http
