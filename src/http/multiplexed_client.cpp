#include <fmt/format.h>

#include <array>
#include <boost/container/flat_map.hpp>
#include <map>

#include "http/client.h"
#include "http/flow_check.h"
#include "http/multiplexed_frames.h"
#include "http/prefetch.h"

namespace kvhandoff::http {
namespace {

/// Well below `ServerOptions::idle_timeout`, so that no request races with the server's close.
constexpr Duration kMaxIdleTime = std::chrono::seconds(60);
/// A connection is suspect if a caller gives up after it has been silent for this long. A path can
/// lose one flow alone, and a needless replacement costs only a handshake.
constexpr Duration kMinSuspectSilence = std::chrono::milliseconds(200);
/// The frames of one system call. Each call wakes the server, and a cancellation can wait for them.
constexpr int kMaxFramesPerWrite = 4;

class MultiplexedExchange;

/// The client and its exchanges share it.
class ClientConnection final : public net::MessageChannel<proto::ResponseFrame>,
                               public std::enable_shared_from_this<ClientConnection> {
 public:
  ClientConnection(Runtime& runtime, Address address, std::string secret)
      : MessageChannel(runtime, runtime.connect(address, Traffic::kControl), net::Side::kClient,
                       secret),
        address_(std::move(address)),
        secret_(std::move(secret)),
        write_timer_(runtime.create_timer()) {}

  [[nodiscard]] bool is_usable() const {
    return !is_closed_ && !(flow_check_ && flow_check_->has_other_flow()) &&
           (has_exchanges() || get_runtime().get_time() - last_end_time_ < kMaxIdleTime);
  }
  /// Its open exchanges go on, and new ones should use another connection.
  [[nodiscard]] bool is_suspect() const { return is_suspect_; }
  [[nodiscard]] bool has_exchanges() const { return !exchanges_.empty(); }

  /// Returns the id of the exchange.
  std::uint64_t send_request(Request request, MultiplexedExchange& exchange) {
    if (!has_exchanges()) silence_start_time_ = get_runtime().get_time();
    exchanges_.emplace(++last_exchange_id_, &exchange);
    queue_request(std::move(request));
    return last_exchange_id_;
  }

  /// Does nothing if the exchange has ended.
  void cancel_exchange(std::uint64_t exchange_id) {
    if (!remove_exchange(exchange_id)) return;
    is_suspect_ |= unanswered_time_ && last_end_time_ - *unanswered_time_ >= kMinSuspectSilence;
    proto::RequestFrame frame;
    frame.set_exchange_id(exchange_id);
    if (const auto unsent = unsent_requests_.extract(exchange_id)) {
      if (!unsent.mapped().has_started) return;
      frame.set_is_end(true);
    } else {
      frame.set_is_cancelled(true);
    }
    send(frame);
  }

  void check_flow(std::uint64_t exchange_id, Duration restart_cost) {
    if (!has_exchanges() || get_runtime().get_time() - silence_start_time_ < kMinSuspectSilence) {
      return;
    }
    restart_costs_[exchange_id] = restart_cost;
    if (flow_check_) return;
    // A request without a route gets an answer at once.
    ++last_exchange_id_;
    queue_request({});
    flow_check_.emplace(get_runtime(), address_, secret_, silence_start_time_,
                        [this](Duration elapsed_time) { handle_flow_loss(elapsed_time); });
  }

 private:
  struct UnsentRequest {
    [[nodiscard]] bool is_sent() const { return part_index > request.body_prefix.size(); }

    Request request;
    /// That of the next part of `request.body_prefix`, and the bytes that are sent of that part.
    std::size_t part_index = 0;
    std::size_t part_offset = 0;
    bool has_started = false;
  };

  bool remove_exchange(std::uint64_t exchange_id) {
    if (exchanges_.erase(exchange_id) == 0) return false;
    last_end_time_ = get_runtime().get_time();
    if (!has_exchanges()) end_flow_check();
    return true;
  }

  void end_flow_check() {
    flow_check_.reset();
    restart_costs_.clear();
  }

  void handle_flow_loss(Duration elapsed_time);

  void queue_request(Request request) {
    if (!unanswered_time_) unanswered_time_ = get_runtime().get_time();
    unsent_requests_.emplace(last_exchange_id_, UnsentRequest{std::move(request)});
    if (unsent_requests_.size() == 1) write_requests();
  }

  void write_requests() {
    for (int frame_count = 0; !unsent_requests_.empty();) {
      if (count_unsent_bytes() >= kMaxFrameDataBytes) return;
      if (frame_count >= kMaxBodyFramesPerPass) {
        return write_timer_->start({}, [this] { write_requests(); });
      }
      frame_count += write_frames();
    }
  }

  /// Sends the next frames of the first request straight from its body. Returns their count.
  int write_frames() {
    auto& [exchange_id, unsent] = *unsent_requests_.begin();
    unsent.has_started = true;
    std::array<std::string, kMaxFramesPerWrite> frame_starts;
    std::vector<ConstBytes> parts;
    proto::RequestFrame frame;
    frame.set_exchange_id(exchange_id);
    int frame_count = 0;
    while (frame_count < kMaxFramesPerWrite && !frame.is_end()) {
      const std::size_t start_index = parts.size();
      parts.emplace_back();
      const std::size_t data_bytes = take_frame_data(unsent, parts);
      if (unsent.is_sent()) {
        frame.set_is_end(true);
        frame.set_method(unsent.request.method);
        frame.set_path(unsent.request.path);
        encode_headers(unsent.request.headers, frame);
      }
      std::string& start = frame_starts.at(frame_count++);
      start = net::encode_frame_start(frame, proto::RequestFrame::kDataFieldNumber, data_bytes);
      parts[start_index] = std::as_bytes(std::span(start));
    }
    send_encoded(parts);
    if (frame.is_end()) unsent_requests_.erase(unsent_requests_.begin());
    return frame_count;
  }

  /// Appends the data of the next frame of `unsent` to `parts`, and returns its size.
  static std::size_t take_frame_data(UnsentRequest& unsent, std::vector<ConstBytes>& parts) {
    const Request& request = unsent.request;
    std::size_t data_bytes = 0;
    while (!unsent.is_sent() && data_bytes < kMaxFrameDataBytes) {
      const std::string_view part = unsent.part_index < request.body_prefix.size()
                                        ? request.body_prefix[unsent.part_index].text
                                        : request.body;
      const auto data = part.substr(unsent.part_offset, kMaxFrameDataBytes - data_bytes);
      if (!data.empty()) parts.push_back(std::as_bytes(std::span(data)));
      data_bytes += data.size();
      unsent.part_offset += data.size();
      if (unsent.part_offset < part.size()) continue;
      ++unsent.part_index;
      unsent.part_offset = 0;
    }
    return data_bytes;
  }

  void handle_open() override { write_requests(); }
  void handle_output_space() override { write_requests(); }
  void handle_input() override {
    silence_start_time_ = get_runtime().get_time();
    end_flow_check();
  }
  void handle_message(const proto::ResponseFrame& frame) override;
  void handle_close(const net::CloseReason& reason) override;

  boost::container::flat_map<std::uint64_t, MultiplexedExchange*> exchanges_;
  std::uint64_t last_exchange_id_ = 0;
  TimePoint last_end_time_;
  /// That of the first request since the last message.
  std::optional<TimePoint> unanswered_time_;
  /// That of the last input, or of a later request without any open exchange.
  TimePoint silence_start_time_;
  bool is_suspect_ = false;
  bool is_closed_ = false;
  std::optional<FlowCheck> flow_check_;
  /// By exchange id, for the exchanges that have asked for `flow_check_`.
  std::map<std::uint64_t, Duration> restart_costs_;
  const Address address_;
  const std::string secret_;
  /// By exchange id. Only the first can have started.
  std::map<std::uint64_t, UnsentRequest> unsent_requests_;
  const std::unique_ptr<Timer> write_timer_;
};

class MultiplexedExchange final : public Exchange {
 public:
  MultiplexedExchange(std::shared_ptr<ClientConnection> connection, Request request,
                      Task on_progress)
      : connection_(std::move(connection)),
        on_progress_(std::move(on_progress)),
        exchange_id_(connection_->send_request(std::move(request), *this)) {}
  ~MultiplexedExchange() override { connection_->cancel_exchange(exchange_id_); }

  [[nodiscard]] bool has_connected() const override { return connection_->is_open(); }
  void check_connection(Duration restart_cost) override {
    connection_->check_flow(exchange_id_, restart_cost);
  }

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
};

void ClientConnection::handle_message(const proto::ResponseFrame& frame) {
  unanswered_time_.reset();
  is_suspect_ = false;
  const auto entry = exchanges_.find(frame.exchange_id());
  if (entry == exchanges_.end()) return;
  MultiplexedExchange& exchange = *entry->second;
  // The frames of a decode step are in the order of their ids.
  if (exchanges_.end() - entry > 2) prefetch_memory(entry[2].second, sizeof(exchange));
  if (exchanges_.end() - entry > 1) entry[1].second->get_prefetch_list().prefetch_ranges();
  if (frame.is_end()) remove_exchange(frame.exchange_id());
  exchange.handle_frame(frame);
}

// A close makes the server cancel every exchange, so it is the last resort.
void ClientConnection::handle_flow_loss(Duration elapsed_time) {
  const std::string error = "the connection delivers nothing, although a new one works";
  if (elapsed_time >= kMaxFlowSilence) return close({.description = error});
  const std::shared_ptr<ClientConnection> owner = shared_from_this();
  std::vector<std::uint64_t> expired_ids;
  for (const auto& [exchange_id, restart_cost] : restart_costs_) {
    if (restart_cost <= elapsed_time) expired_ids.push_back(exchange_id);
  }
  for (const std::uint64_t exchange_id : expired_ids) {
    restart_costs_.erase(exchange_id);
    const auto entry = exchanges_.find(exchange_id);
    if (entry != exchanges_.end()) entry->second->fail_exchange(error);
  }
}

void ClientConnection::handle_close(const net::CloseReason& reason) {
  const std::shared_ptr<ClientConnection> owner = shared_from_this();
  is_closed_ = true;
  end_flow_check();
  unsent_requests_.clear();
  while (!exchanges_.empty()) {
    exchanges_.begin()->second->fail_exchange(reason.description, reason.is_refused);
  }
}

class MultiplexedClient final : public Client {
 public:
  MultiplexedClient(Runtime& runtime, Address address, std::string secret)
      : runtime_(runtime), address_(std::move(address)), secret_(std::move(secret)) {}

  std::unique_ptr<Exchange> start_exchange(Request request, Task on_progress) override {
    if (needs_new_connection()) {
      if (connection_ && connection_->has_exchanges()) previous_connection_ = connection_;
      connection_ = std::make_shared<ClientConnection>(runtime_, address_, secret_);
    }
    return std::make_unique<MultiplexedExchange>(connection_, std::move(request),
                                                 std::move(on_progress));
  }

 private:
  [[nodiscard]] bool needs_new_connection() const {
    if (!connection_ || !connection_->is_usable()) return true;
    if (!connection_->is_suspect()) return false;
    // A slow server would otherwise collect a connection for each cancellation.
    const std::shared_ptr<ClientConnection> previous = previous_connection_.lock();
    return !connection_->has_exchanges() || !previous || !previous->has_exchanges();
  }

  Runtime& runtime_;
  Address address_;
  std::string secret_;
  std::shared_ptr<ClientConnection> connection_;
  std::weak_ptr<ClientConnection> previous_connection_;
};

}  // namespace

std::unique_ptr<Client> create_multiplexed_client(Runtime& runtime, Address address,
                                                  std::string secret) {
  return std::make_unique<MultiplexedClient>(runtime, std::move(address), std::move(secret));
}

}  // namespace kvhandoff::http
