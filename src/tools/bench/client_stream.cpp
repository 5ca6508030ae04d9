#include "tools/bench/client_stream.h"

#include <algorithm>
#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <memory>

namespace kvhandoff::bench {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

/// The client gives up after this much silence past the deadline. A stream that is still producing
/// tokens is never cut.
constexpr double kSilenceAfterDeadlineMs = 5000;

/// IP_LOCAL_PORT_RANGE, which Debian 12's headers lack, and a value that adds no bounds.
constexpr int kLocalPortRangeOption = 51;
constexpr std::uint32_t kWholePortRange = 0xFFFF'0001;

/// Its pending operations own it.
class ClientStream : public std::enable_shared_from_this<ClientStream> {
 public:
  ClientStream(asio::io_context& context, const TraceRequest& request, Response& response,
               ClientStreamOptions options)
      : request_(request),
        response_(response),
        options_(std::move(options)),
        parser_(response, std::move(options_.on_token_gap)),
        socket_(context.get_executor()),
        timer_(context) {}

  void start() {
    response_.sent_ms = options_.sent_ms;
    arm_timer();
    error_code open_error;
    socket_.open(options_.endpoint.protocol(), open_error);
    if (!continue_after("socket", open_error)) return;
    // Otherwise connect() scans every even port first, once 14,000 streams go to one gateway.
    setsockopt(socket_.native_handle(), IPPROTO_IP, kLocalPortRangeOption, &kWholePortRange,
               sizeof(kWholePortRange));
    socket_.async_connect(options_.endpoint, [self = shared_from_this()](error_code error) {
      if (self->continue_after("connect", error)) self->write_request();
    });
  }

 private:
  /// Names the executor's type, so that each operation does not copy a polymorphic one.
  using Socket = asio::basic_stream_socket<asio::ip::tcp, asio::io_context::executor_type>;

  void write_request() {
    error_code ignored;
    socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
    asio::async_write(socket_, asio::buffer(options_.message),
                      [self = shared_from_this()](error_code /*error*/, std::size_t /*size*/) {
                        // After a write error, the read finds an early response or the same error.
                        if (self->has_ended_) return;
                        self->response_.send_lag_ms =
                            self->options_.clock.get_now_ms() - self->options_.sent_ms;
                        std::string().swap(self->options_.message);
                        self->read_response();
                      });
  }

  void read_response() {
    socket_.async_read_some(asio::buffer(buffer_),
                            [self = shared_from_this()](error_code error, std::size_t size) {
                              if (self->continue_after("read", error)) self->consume_bytes(size);
                            });
  }

  void consume_bytes(std::size_t size) {
    last_read_ms_ = options_.clock.get_now_ms();
    if (!parser_.consume_bytes({buffer_.data(), size}, last_read_ms_)) {
      read_response();
      return;
    }
    // A reset leaves no TIME_WAIT entry. At 3,000 requests/s those would use every local port.
    error_code ignored;
    socket_.set_option(asio::socket_base::linger(true, 0), ignored);
    end_stream(response_.outcome);
  }

  bool continue_after(const char* operation, error_code error) {
    if (error && !has_ended_) {
      std::string message = std::string(operation) + ": " + error.message();
      if (error == asio::error::no_descriptors)
        message += " in the load generator; raise ulimit -n";
      if (response_.error.empty()) assign_printable_text(response_.error, message);
      end_stream(Outcome::kDisconnected);
    }
    return !has_ended_;
  }

  [[nodiscard]] double get_timeout_ms() const {
    return std::max(options_.sent_ms + request_.timeout_ms, last_read_ms_) +
           kSilenceAfterDeadlineMs;
  }

  void arm_timer() {
    const double expiry_ms =
        request_.cancel_after_ms ? options_.sent_ms + *request_.cancel_after_ms : get_timeout_ms();
    timer_.expires_at(options_.clock.get_time_point(expiry_ms));
    timer_.async_wait([self = shared_from_this()](error_code /*error*/) { self->handle_timer(); });
  }

  void handle_timer() {
    if (has_ended_) return;
    if (request_.cancel_after_ms) {
      end_stream(Outcome::kCancelled);
    } else if (options_.clock.get_now_ms() >= get_timeout_ms()) {
      end_stream(Outcome::kTimedOut);
    } else {
      arm_timer();
    }
  }

  void end_stream(Outcome outcome) {
    has_ended_ = true;
    response_.outcome = outcome;
    response_.end_ms = options_.clock.get_now_ms();
    parser_.summarize_tokens();
    error_code ignored;
    socket_.close(ignored);
    timer_.cancel();
    options_.on_end();
  }

  const TraceRequest& request_;
  Response& response_;
  ClientStreamOptions options_;
  ResponseParser parser_;
  Socket socket_;
  asio::steady_timer timer_;
  std::array<char, 1024> buffer_{};
  double last_read_ms_ = 0;
  bool has_ended_ = false;
};

}  // namespace

void start_client_stream(asio::io_context& context, const TraceRequest& request, Response& response,
                         ClientStreamOptions options) {
  std::make_shared<ClientStream>(context, request, response, std::move(options))->start();
}

}  // namespace kvhandoff::bench
