#include "bench/client_stream.h"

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

/// Its pending operations own it, and its timer is pending until it has ended.
class ClientStream : public std::enable_shared_from_this<ClientStream>,
                     public StreamPoller::Reader {
 public:
  ClientStream(asio::io_context& context, const TraceRequest& request, Response& response,
               ClientStreamOptions options)
      : request_(request),
        response_(response),
        options_(std::move(options)),
        parser_(response, std::move(options_.on_token_gap)),
        socket_(context),
        timer_(context) {}

  void start() {
    arm_timer();
    socket_.async_connect(options_.endpoint, [self = shared_from_this()](error_code error) {
      if (self->continue_after("connect", error)) self->write_request();
    });
  }

  [[nodiscard]] int get_descriptor() const override { return polled_socket_.get(); }

  void handle_read(error_code error, std::string_view bytes) override {
    if (!continue_after("read", error)) return;
    last_read_ms_ = options_.clock.get_now_ms();
    if (!parser_.consume_bytes(bytes, last_read_ms_)) return;
    // A reset leaves no TIME_WAIT entry. At 3,000 requests/s those would use every local port.
    const linger reset_on_close{.l_onoff = 1, .l_linger = 0};
    setsockopt(is_polled() ? polled_socket_.get() : socket_.native_handle(), SOL_SOCKET, SO_LINGER,
               &reset_on_close, sizeof(reset_on_close));
    end_stream(response_.outcome);
  }

 private:
  [[nodiscard]] bool is_polled() const { return polled_socket_.get() >= 0; }

  void write_request() {
    error_code ignored;
    socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
    asio::async_write(socket_, asio::buffer(options_.message),
                      [self = shared_from_this()](error_code /*error*/, std::size_t /*size*/) {
                        // After a write error, the read finds an early response or the same error.
                        if (self->has_ended_) return;
                        self->response_.send_lag_ms =
                            self->options_.clock.get_now_ms() - self->request_.timestamp_ms;
                        std::string().swap(self->options_.message);
                        self->read_response();
                      });
  }

  /// The first token is timed exactly. The poller reads the rest at a lower cost.
  void read_response() {
    if (has_ended_) return;
    if (response_.first_token_ms) {
      polled_socket_ = transport::FileDescriptor(socket_.release());
      options_.poller.add_reader(*this);
      return;
    }
    socket_.async_read_some(asio::buffer(buffer_),
                            [self = shared_from_this()](error_code error, std::size_t size) {
                              self->handle_read(error, {self->buffer_.data(), size});
                              self->read_response();
                            });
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
    return std::max(request_.timestamp_ms + request_.timeout_ms, last_read_ms_) +
           kSilenceAfterDeadlineMs;
  }

  void arm_timer() {
    const double expiry_ms = request_.cancel_after_ms
                                 ? request_.timestamp_ms + *request_.cancel_after_ms
                                 : get_timeout_ms();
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
    if (is_polled()) options_.poller.remove_reader(*this);
    polled_socket_ = {};
    timer_.cancel();
    options_.on_end();
  }

  const TraceRequest& request_;
  Response& response_;
  ClientStreamOptions options_;
  ResponseParser parser_;
  /// Holds the connection until the first token, and `polled_socket_` holds it afterwards.
  asio::ip::tcp::socket socket_;
  transport::FileDescriptor polled_socket_;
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
