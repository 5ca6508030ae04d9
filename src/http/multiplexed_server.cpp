#include <fmt/format.h>

#include <map>

#include "http/flush_queue.h"
#include "http/multiplexed_frames.h"
#include "http/router.h"
#include "library/net/server.h"

namespace kvhandoff::http {
namespace {

class MultiplexedServer final : public RequestServer {
 public:
  MultiplexedServer(Runtime& runtime, ServerOptions options)
      : runtime_(runtime),
        options_(std::move(options)),
        flush_queue_(runtime),
        server_(runtime, options_.address, Traffic::kControl, options_.secret,
                net::Server<Connection>::create_factory(*this)) {}

  void add_route(std::string method, std::string path, Access access, Handler handler) override {
    router_.add_route(std::move(method), std::move(path), access, std::move(handler));
  }

  [[nodiscard]] Address get_address() const override { return server_.get_address(); }

 private:
  class Connection;

  class ServerExchange final : public Responder {
   public:
    ServerExchange(Connection& connection, std::uint64_t exchange_id)
        : connection_(connection), exchange_id_(exchange_id) {}
    ~ServerExchange() override {
      has_ended_ = true;
      pending_response.reset();
    }

    void send_response(const Response& response) override { write_header(response, true); }
    void start_stream(const Response& response) override { write_header(response, false); }
    void write_chunk(std::string_view data) override {
      write_data(connection_.chunk_frame, data, false);
    }
    void end_stream(std::string_view data) override {
      write_data(connection_.chunk_frame, data, true);
    }

    std::unique_ptr<PendingResponse> pending_response;

   private:
    void write_header(const Response& response, bool is_end) {
      proto::ResponseFrame frame;
      frame.set_status(response.status);
      frame.set_content_type(response.content_type);
      encode_headers(response.headers, frame);
      write_data(frame, response.body, is_end);
    }

    void write_data(proto::ResponseFrame& frame, std::string_view data, bool is_end) {
      if (has_ended_) return;
      has_ended_ = is_end;
      frame.set_exchange_id(exchange_id_);
      connection_.queue_output(frame, data, is_end);
    }

    Connection& connection_;
    std::uint64_t exchange_id_;
    bool has_ended_ = false;
  };

  class Connection final : public net::MessageChannel<proto::RequestFrame>,
                           public FlushQueue::Entry {
   public:
    Connection(MultiplexedServer& server, net::ConnectionId connection_id,
               std::unique_ptr<Stream> stream)
        : MessageChannel(server.runtime_, std::move(stream), net::Side::kServer,
                         server.options_.secret),
          server_(server),
          connection_id_(connection_id),
          idle_timer_(server.runtime_.create_timer()) {
      start_idle_timer();
    }

    /// All that one pass of the loop queues, such as a decode step, shares a system call.
    void queue_output(proto::ResponseFrame& frame, std::string_view data, bool is_end) {
      queue_frames(*this, frame, data, is_end);
      if (is_end) ended_ids_.push_back(frame.exchange_id());
      server_.flush_queue_.add_entry(*this);
    }

    /// As a member, it saves an allocation for each chunk.
    proto::ResponseFrame chunk_frame;

   private:
    void flush_output() override {
      flush();
      for (const std::uint64_t exchange_id : std::exchange(ended_ids_, {})) {
        exchanges_.erase(exchange_id);
      }
    }

    void handle_message(const proto::RequestFrame& frame) override {
      was_used_ = true;
      if (frame.is_cancelled()) {
        exchanges_.erase(frame.exchange_id());
        return;
      }
      if (body_.size() <= server_.options_.max_body_bytes) body_ += frame.data();
      if (!frame.is_end()) return;
      const Request request{frame.method(), frame.path(), decode_headers(frame),
                            std::exchange(body_, {})};
      const auto [entry, is_new] =
          exchanges_.try_emplace(frame.exchange_id(), *this, frame.exchange_id());
      if (!is_new) return reject("a request repeats the id of an open exchange");
      server_.run_handler(request, entry->second);
    }

    void handle_close(const net::CloseReason& /*reason*/) override {
      exchanges_.clear();
      server_.server_.remove_connection(connection_id_);
    }

    /// Removes the connection of a client that has vanished.
    void start_idle_timer() {
      idle_timer_->start(server_.options_.idle_timeout, [this] {
        std::exchange(was_used_, !exchanges_.empty()) ? start_idle_timer() : close({});
      });
    }

    MultiplexedServer& server_;
    net::ConnectionId connection_id_;
    std::unique_ptr<Timer> idle_timer_;
    /// Whether it has had a message or an open exchange since `idle_timer_` started.
    bool was_used_ = false;
    /// The part of the next request's body that has arrived.
    std::string body_;
    std::vector<std::uint64_t> ended_ids_;
    std::map<std::uint64_t, ServerExchange> exchanges_;
  };

  void run_handler(const Request& request, ServerExchange& exchange) const {
    try {
      if (request.body.size() > options_.max_body_bytes) {
        throw RequestError(413, "body_too_large", "",
                           fmt::format("the body exceeds {} bytes", options_.max_body_bytes));
      }
      const auto route = router_.find_handler(request);
      if (const auto* refusal = std::get_if<Response>(&route)) {
        return exchange.send_response(*refusal);
      }
      exchange.pending_response = (*std::get<const Handler*>(route))(request, exchange);
    } catch (const std::exception& error) {
      exchange.send_response(to_error_response(error));
    }
  }

  Runtime& runtime_;
  ServerOptions options_;
  Router router_;
  FlushQueue flush_queue_;
  net::Server<Connection> server_;
};

}  // namespace

std::unique_ptr<RequestServer> start_multiplexed_server(Runtime& runtime,
                                                        const ServerOptions& options) {
  return std::make_unique<MultiplexedServer>(runtime, options);
}

}  // namespace kvhandoff::http
