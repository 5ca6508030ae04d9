#include <fmt/format.h>

#include <boost/container/flat_map.hpp>

#include "http/client.h"
#include "http/multiplexed_frames.h"
#include "http/prefetch.h"

namespace kvhandoff::http {
namespace {

/// Well below `ServerOptions::idle_timeout`, so that no request races with the server's close.
constexpr Duration kMaxIdleTime = std::chrono::seconds(60);
/// A connection is suspect if a caller gives up after it has been silent for this long. A path can
/// lose one flow alone, and a needless replacement costs only a handshake.
constexpr Duration kMinSuspectSilence = std::chrono::milliseconds(200);
/// Further requests use another connection, because a channel whose output reaches
/// `net::kMaxOutputBytes` closes, and fails all its exchanges.
constexpr std::uint64_t kMaxUnconfirmedBytes = net::kMaxOutputBytes / 4;

class MultiplexedExchange;

/// The client and its exchanges share it.
class ClientConnection final : public net::MessageChannel<proto::ResponseFrame>,
                               public std::enable_shared_from_this<ClientConnection> {
 public:
  ClientConnection(Runtime& runtime, const Address& address, const std::string& secret)
      : MessageChannel(runtime, runtime.connect(address, Traffic::kControl), net::Side::kClient,
                       secret) {}

  [[nodiscard]] bool is_usable() const {
    return !is_closed_ && !is_suspect_ && sent_bytes_ - confirmed_bytes_ < kMaxUnconfirmedBytes &&
           (!exchanges_.empty() || get_runtime().get_time() - last_end_time_ < kMaxIdleTime);
  }

  [[nodiscard]] std::uint64_t get_sent_bytes() const { return sent_bytes_; }

  /// Returns the id of the exchange.
  std::uint64_t send_request(const Request& request, MultiplexedExchange& exchange) {
    proto::RequestFrame frame;
    frame.set_exchange_id(++last_exchange_id_);
    frame.set_method(request.method);
    frame.set_path(request.path);
    encode_headers(request.headers, frame);
    for (const SharedText& part : request.body_prefix) {
      queue_frames(*this, frame, part.text, /*is_end=*/false);
    }
    queue_frames(*this, frame, request.body, /*is_end=*/true);
    flush();
    sent_bytes_ += request.count_body_bytes();
    if (!unanswered_time_) unanswered_time_ = get_runtime().get_time();
    exchanges_.emplace(last_exchange_id_, &exchange);
    return last_exchange_id_;
  }

  /// Does nothing if the exchange has ended.
  void cancel_exchange(std::uint64_t exchange_id) {
    if (!remove_exchange(exchange_id)) return;
    is_suspect_ |= unanswered_time_ && last_end_time_ - *unanswered_time_ >= kMinSuspectSilence;
    proto::RequestFrame frame;
    frame.set_exchange_id(exchange_id);
    frame.set_is_cancelled(true);
    send(frame);
  }

 private:
  bool remove_exchange(std::uint64_t exchange_id) {
    if (exchanges_.erase(exchange_id) == 0) return false;
    last_end_time_ = get_runtime().get_time();
    return true;
  }

  void handle_message(const proto::ResponseFrame& frame) override;
  void handle_close(const net::CloseReason& reason) override;

  boost::container::flat_map<std::uint64_t, MultiplexedExchange*> exchanges_;
  std::uint64_t last_exchange_id_ = 0;
  TimePoint last_end_time_;
  /// The bytes of all request bodies, and of those up to the latest request with an answer.
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t confirmed_bytes_ = 0;
  /// That of the first request since the last input.
  std::optional<TimePoint> unanswered_time_;
  /// Its open exchanges go on, and new ones use another connection.
  bool is_suspect_ = false;
  bool is_closed_ = false;
};

class MultiplexedExchange final : public Exchange {
 public:
  MultiplexedExchange(std::shared_ptr<ClientConnection> connection, const Request& request,
                      Task on_progress)
      : connection_(std::move(connection)),
        on_progress_(std::move(on_progress)),
        exchange_id_(connection_->send_request(request, *this)),
        request_end_offset_(connection_->get_sent_bytes()) {}
  ~MultiplexedExchange() override { connection_->cancel_exchange(exchange_id_); }

  [[nodiscard]] bool has_connected() const override { return connection_->is_open(); }
  [[nodiscard]] std::uint64_t get_request_end_offset() const { return request_end_offset_; }

  void handle_frame(const proto::ResponseFrame& frame) {
    if (response_.status == 0) {
      response_.status = frame.status();
      response_.content_type = frame.content_type();
      response_.headers = decode_headers(frame);
    }
    if (response_.status < 200 || response_.status > 599) {
      return fail_exchange(
          fmt::format("the response has status {}", std::exchange(response_.status, 0)));
    }
    if (response_.body.size() + frame.data().size() > kMaxBufferedBodyBytes) {
      return fail_exchange(fmt::format("the response exceeds {} bytes", kMaxBufferedBodyBytes));
    }
    response_.body += frame.data();
    is_complete_ = frame.is_end();
    report_progress();
  }

  void fail_exchange(std::string error, bool is_refused = false) {
    connection_->cancel_exchange(exchange_id_);
    error_ = std::move(error);
    is_refused_ = is_refused;
    report_progress();
  }

 private:
  void report_progress() const {
    const Task on_progress = on_progress_;
    on_progress();
  }

  std::shared_ptr<ClientConnection> connection_;
  Task on_progress_;
  std::uint64_t exchange_id_;
  std::uint64_t request_end_offset_;
};

void ClientConnection::handle_message(const proto::ResponseFrame& frame) {
  unanswered_time_.reset();
  const auto entry = exchanges_.find(frame.exchange_id());
  if (entry == exchanges_.end()) return;
  MultiplexedExchange& exchange = *entry->second;
  confirmed_bytes_ = std::max(confirmed_bytes_, exchange.get_request_end_offset());
  // The frames of a decode step are in the order of their ids.
  if (exchanges_.end() - entry > 2) prefetch_memory(entry[2].second, sizeof(exchange));
  if (exchanges_.end() - entry > 1) entry[1].second->get_prefetch_list().prefetch_ranges();
  if (frame.is_end()) remove_exchange(frame.exchange_id());
  exchange.handle_frame(frame);
}

void ClientConnection::handle_close(const net::CloseReason& reason) {
  const std::shared_ptr<ClientConnection> owner = shared_from_this();
  is_closed_ = true;
  while (!exchanges_.empty()) {
    exchanges_.begin()->second->fail_exchange(reason.description, reason.is_refused);
  }
}

class MultiplexedClient final : public Client {
 public:
  MultiplexedClient(Runtime& runtime, Address address, std::string secret)
      : runtime_(runtime), address_(std::move(address)), secret_(std::move(secret)) {}

  std::unique_ptr<Exchange> start_exchange(Request request, Task on_progress) override {
    if (!connection_ || !connection_->is_usable()) {
      connection_ = std::make_shared<ClientConnection>(runtime_, address_, secret_);
    }
    return std::make_unique<MultiplexedExchange>(connection_, request, std::move(on_progress));
  }

 private:
  Runtime& runtime_;
  Address address_;
  std::string secret_;
  std::shared_ptr<ClientConnection> connection_;
};

}  // namespace

std::unique_ptr<Client> create_multiplexed_client(Runtime& runtime, Address address,
                                                  std::string secret) {
  return std::make_unique<MultiplexedClient>(runtime, std::move(address), std::move(secret));
}

}  // namespace kvhandoff::http
