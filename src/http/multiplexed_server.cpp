#include <fmt/format.h>

#include <deque>
#include <map>

#include "http/flush_queue.h"
#include "http/memory_claim.h"
#include "http/multiplexed_frames.h"
#include "http/router.h"
#include "http/upload_queue.h"
#include "library/net/server.h"

namespace kvhandoff::http {
namespace {

/// A shorter request costs too little to be worth queueing.
constexpr std::size_t kMinQueuedBodyBytes = std::size_t{16} << 10;
/// A connection reads this far ahead of its handlers, to find the cancellations of queued requests.
/// It exceeds what the two sockets' buffers usually hold.
constexpr std::size_t kMaxReadAheadBytes = std::size_t{16} << 20;
/// While it reads long bodies, a connection shows its client at this interval that it works.
constexpr Duration kReceiptInterval = std::chrono::milliseconds(50);
/// Output that would leave more unsent in the channel waits in its exchange. So short events pass
/// the long responses, and the channel stays far below `net::kMaxOutputBytes`.
constexpr std::size_t kMaxUnsentBytes = std::size_t{1} << 20;

class MultiplexedServer final : public RequestServer {
 public:
  MultiplexedServer(Runtime& runtime, ServerOptions options)
      : runtime_(runtime),
        options_(std::move(options)),
        flush_queue_(runtime),
        upload_queue_(runtime),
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

    [[nodiscard]] bool has_backlog() const { return backlog_ != nullptr; }

    /// Requires `has_backlog`.
    void queue_backlog_frame() {
      std::string_view data = std::string_view(backlog_->data).substr(backlog_->offset);
      proto::ResponseFrame frame = std::exchange(backlog_->next_frame, {});
      move_frame_data(data, frame);
      backlog_->offset += frame.data().size();
      if (data.empty()) backlog_.reset();
      queue_frame(frame);
    }

    std::unique_ptr<PendingResponse> pending_response;

   private:
    /// The output that waits for space in the channel.
    struct Backlog {
      /// It has the header, if that is not sent.
      proto::ResponseFrame next_frame;
      MemoryClaim claim;
      std::string data{};
      std::size_t offset = 0;
    };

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
      if (!backlog_ && connection_.has_output_space(data.size())) {
        frame.mutable_data()->assign(data);
        return queue_frame(frame);
      }
      if (!backlog_) {
        backlog_ = std::make_unique<Backlog>(Backlog{frame, connection_.create_claim()});
        connection_.add_backlog(exchange_id_);
      }
      backlog_->data.erase(0, std::exchange(backlog_->offset, 0)).append(data);
      backlog_->claim.set_byte_count(backlog_->data.capacity());
    }

    void queue_frame(proto::ResponseFrame& frame) {
      frame.set_exchange_id(exchange_id_);
      frame.set_is_end(has_ended_ && !backlog_);
      connection_.queue_output(frame);
    }

    Connection& connection_;
    std::uint64_t exchange_id_;
    bool has_ended_ = false;
    std::unique_ptr<Backlog> backlog_;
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
          idle_timer_(server.runtime_.create_timer()),
          intake_timer_(server.runtime_.create_timer()) {
      start_idle_timer();
    }
    ~Connection() override { server_.upload_queue_.remove_step(upload_id_); }

    [[nodiscard]] MemoryClaim create_claim() const { return MemoryClaim(server_.memory_total_); }

    [[nodiscard]] bool has_output_space(std::size_t byte_count) const {
      return byte_count <= kMaxFrameDataBytes && count_unsent_bytes() < kMaxUnsentBytes;
    }

    /// All that one pass of the loop queues, such as a decode step, shares a system call.
    void queue_output(const proto::ResponseFrame& frame) {
      queue(frame);
      if (frame.is_end()) ended_ids_.push_back(frame.exchange_id());
      if (!is_flushing_) server_.flush_queue_.add_entry(*this);
    }

    void add_backlog(std::uint64_t exchange_id) {
      backlog_ids_.push_back(exchange_id);
      server_.flush_queue_.add_entry(*this);
    }

    /// As a member, it saves an allocation for each chunk.
    proto::ResponseFrame chunk_frame;

   private:
    struct QueuedRequest {
      Request request;
      MemoryClaim claim;
    };

    void flush_output() override {
      is_flushing_ = true;
      flush();
      write_backlogs();
      is_flushing_ = false;
      for (const std::uint64_t exchange_id : std::exchange(ended_ids_, {})) {
        exchanges_.erase(exchange_id);
      }
    }

    /// The exchanges take turns, with one frame each.
    void write_backlogs() {
      for (std::size_t byte_count = 0;
           !backlog_ids_.empty() && count_unsent_bytes() < kMaxFrameDataBytes;) {
        if (byte_count >= kMaxBodyFramesPerPass * kMaxFrameDataBytes) {
          return server_.flush_queue_.add_entry(*this);
        }
        while (!backlog_ids_.empty() && count_unsent_bytes() < kMaxFrameDataBytes) {
          const auto entry = exchanges_.find(backlog_ids_.front());
          backlog_ids_.pop_front();
          if (entry == exchanges_.end() || !entry->second.has_backlog()) continue;
          entry->second.queue_backlog_frame();
          if (entry->second.has_backlog()) backlog_ids_.push_back(entry->first);
        }
        byte_count += count_unsent_bytes();
        was_used_ = true;
        flush();
      }
    }

    void handle_output_space() override {
      if (!backlog_ids_.empty()) server_.flush_queue_.add_entry(*this);
    }

    void handle_input() override { has_new_input_ = true; }

    void handle_message(const proto::RequestFrame& frame) override {
      was_used_ = true;
      const std::uint64_t exchange_id = frame.exchange_id();
      if (frame.is_cancelled()) {
        std::ignore = take_queued_request(exchange_id);
        exchanges_.erase(exchange_id);
        return;
      }
      append_body(frame.data());
      if (!frame.is_end()) return;
      QueuedRequest queued{
          {frame.method(), frame.path(), decode_headers(frame), std::exchange(body_, {})},
          body_claim_.take_bytes()};
      const auto [entry, is_new] = exchanges_.try_emplace(exchange_id, *this, exchange_id);
      if (!is_new) return reject("a request repeats the id of an open exchange");
      if (const auto refusal = std::exchange(refusal_, std::nullopt)) {
        return entry->second.send_response(*refusal);
      }
      if (queued.request.body.size() < kMinQueuedBodyBytes) {
        return server_.run_handler(queued.request, entry->second);
      }
      queued_bytes_ += queued.request.body.size();
      queued_requests_.emplace(exchange_id, std::move(queued));
      if (queued_requests_.size() == 1) wait_for_cancellations();
    }

    void append_body(std::string_view data) {
      const ServerOptions& options = server_.options_;
      const std::size_t byte_count = body_.size() + data.size();
      if (byte_count >= kMinQueuedBodyBytes || refusal_) send_receipt();
      if (refusal_) return;
      if (byte_count > options.max_body_bytes) {
        refusal_ = RequestError(413, "body_too_large", "",
                                fmt::format("the body exceeds {} bytes", options.max_body_bytes))
                       .to_response();
      } else if (byte_count >= kMinQueuedBodyBytes &&
                 *server_.memory_total_ + data.size() > options.max_total_body_bytes) {
        refusal_ = create_memory_error(options.max_total_body_bytes).to_response();
      }
      refusal_ ? std::string().swap(body_) : void(body_ += data);
      body_claim_.set_byte_count(body_.size());
    }

    void send_receipt() {
      const TimePoint now = server_.runtime_.get_time();
      if (now < next_receipt_time_) return;
      next_receipt_time_ = now + kReceiptInterval;
      queue_output({});
    }

    std::optional<QueuedRequest> take_queued_request(std::uint64_t exchange_id) {
      auto entry = queued_requests_.extract(exchange_id);
      if (!entry) return std::nullopt;
      queued_bytes_ -= entry.mapped().request.body.size();
      return std::move(entry.mapped());
    }

    /// Reading costs far less than a handler. So the input that has arrived goes first.
    void wait_for_cancellations() {
      intake_timer_->start({}, [this] {
        std::exchange(has_new_input_, false) && is_reading_ahead() ? wait_for_cancellations()
                                                                   : request_turn();
      });
    }

    [[nodiscard]] bool is_reading_ahead() const {
      return !is_input_drained() && queued_bytes_ < kMaxReadAheadBytes;
    }

    /// The connections take turns, with one request each.
    void request_turn() {
      UploadQueue& queue = server_.upload_queue_;
      queue.remove_step(std::exchange(upload_id_, queue.allocate_id()));
      queue.add_step(upload_id_, [this] { return run_queued_request(); });
    }

    /// Returns the size of its body.
    std::size_t run_queued_request() {
      if (queued_requests_.empty()) return 0;
      const std::uint64_t exchange_id = queued_requests_.begin()->first;
      const QueuedRequest queued = take_queued_request(exchange_id).value();
      server_.run_handler(queued.request, exchanges_.at(exchange_id));
      if (!queued_requests_.empty()) is_reading_ahead() ? wait_for_cancellations() : request_turn();
      return queued.request.body.size();
    }

    void handle_close(const net::CloseReason& /*reason*/) override {
      exchanges_.clear();
      server_.server_.remove_connection(connection_id_);
    }

    /// Removes the connection of a client that has vanished, or that leaves a backlog unread.
    void start_idle_timer() {
      idle_timer_->start(server_.options_.idle_timeout, [this] {
        std::exchange(was_used_, !exchanges_.empty() && backlog_ids_.empty()) ? start_idle_timer()
                                                                              : close({});
      });
    }

    MultiplexedServer& server_;
    net::ConnectionId connection_id_;
    std::unique_ptr<Timer> idle_timer_;
    /// Whether it has had a message, progress of a backlog, or an open exchange without any since
    /// `idle_timer_` started.
    bool was_used_ = false;
    bool has_new_input_ = false;
    bool is_flushing_ = false;
    /// The part of the next request's body that has arrived, or the response to that request.
    std::string body_;
    MemoryClaim body_claim_ = create_claim();
    std::optional<Response> refusal_;
    TimePoint next_receipt_time_;
    /// By exchange id. Each has an entry in `exchanges_`.
    std::map<std::uint64_t, QueuedRequest> queued_requests_;
    std::size_t queued_bytes_ = 0;
    std::unique_ptr<Timer> intake_timer_;
    std::uint64_t upload_id_ = 0;
    std::deque<std::uint64_t> backlog_ids_;
    std::vector<std::uint64_t> ended_ids_;
    std::map<std::uint64_t, ServerExchange> exchanges_;
  };

  void run_handler(const Request& request, ServerExchange& exchange) const {
    try {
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
  MemoryTotal memory_total_ = create_memory_total();
  FlushQueue flush_queue_;
  UploadQueue upload_queue_;
  net::Server<Connection> server_;
};

}  // namespace

std::unique_ptr<RequestServer> start_multiplexed_server(Runtime& runtime,
                                                        const ServerOptions& options) {
  return std::make_unique<MultiplexedServer>(runtime, options);
}

}  // namespace kvhandoff::http
