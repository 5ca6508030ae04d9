#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <utility>

#include "kvhandoff/event.h"
#include "library/net/channel.h"
#include "library/net/server.h"
#include "library/net/silence_timer.h"
#include "library/timeouts.h"

namespace kvhandoff::net {

struct PersistentClientOptions {
  Address address;
  std::string secret;
  /// How often the owner calls `poll`.
  Duration poll_interval{};
  EventSink on_event = ignore_event;
  /// The least silence timeout of a connection that has reached the server's host, and awaits its
  /// first message. The server is then merely slow, and a replacement would queue behind it.
  Duration first_message_timeout{};
};

/// Keeps a control connection to one server, and replaces it when it closes or goes silent. It has
/// no periodic timer, so that one wake-up of the owner serves all its clients. A handler must not
/// destroy the client.
template <typename Incoming>
class PersistentClient {
 public:
  PersistentClient(Runtime& runtime, PersistentClientOptions options)
      : runtime_(runtime), options_(std::move(options)), clock_(options_.poll_interval) {
    connect();
  }
  virtual ~PersistentClient() = default;

  /// Drops the connection if nothing arrived for `silence_timeout`, and reconnects when due.
  void poll(Duration silence_timeout) {
    const Duration silence = clock_.measure_silence(runtime_.get_time());
    if (connection_ && connection_->is_awaiting_server()) {
      silence_timeout = std::max(silence_timeout, options_.first_message_timeout);
    }
    if (connection_ && silence >= silence_timeout) {
      handle_close({CloseCause::kStreamEnd, "the connection went silent"});
    }
    if (!connection_ && runtime_.get_time() >= next_connect_time_) connect();
  }

  /// Drops `message` unless the connection is open.
  void send(const google::protobuf::MessageLite& message) {
    if (is_connected()) connection_->send(message);
  }

  [[nodiscard]] bool is_connected() const { return connection_ && connection_->is_open(); }
  /// Whether it is connected or connecting.
  [[nodiscard]] bool has_connection() const { return connection_ != nullptr; }
  /// Whether the last attempt to connect was refused. A paused server still accepts connections.
  [[nodiscard]] bool is_refused() const { return is_refused_; }

 protected:
  virtual void handle_connect() = 0;
  virtual void handle_message(const Incoming& message) = 0;
  /// Follows each `handle_connect`.
  virtual void handle_disconnect(const std::string& description) = 0;

  /// Counts silence from now on.
  void reset_silence() { clock_.record_input(runtime_.get_time()); }

  /// No attempt to connect starts within `delay` from now.
  void delay_reconnect(Duration delay) { next_connect_time_ = runtime_.get_time() + delay; }

  /// Ends the present connection.
  void handle_close(const CloseReason& reason) {
    // A misconfigured peer fails every attempt in the same way, which is reported once.
    if (std::exchange(last_failure_, reason.description) != reason.description) {
      report_failure(reason);
    }
    is_refused_ = reason.is_refused;
    // `reason` may belong to the connection.
    const std::string description = reason.description;
    connection_.reset();
    if (!std::exchange(has_opened_, false)) return;
    // A reset is no sign that the server is gone, so the first attempt does not wait for `poll`.
    reconnect_timer_->start(std::max(next_connect_time_ - runtime_.get_time(), Duration::zero()),
                            [this] { connect(); });
    handle_disconnect(description);
  }

 private:
  class Connection final : public MessageChannel<Incoming> {
   public:
    explicit Connection(PersistentClient& client)
        : MessageChannel<Incoming>(
              client.runtime_, client.runtime_.connect(client.options_.address, Traffic::kControl),
              Side::kClient, client.options_.secret),
          client_(client) {}

    [[nodiscard]] bool is_awaiting_server() const {
      return this->has_reached_host() && !has_received_message_;
    }

   private:
    void handle_open() override {
      client_.has_opened_ = true;
      client_.is_refused_ = false;
      client_.last_failure_.clear();
      client_.handle_connect();
    }
    void handle_input() override { client_.reset_silence(); }
    void handle_message(const Incoming& message) override {
      has_received_message_ = true;
      client_.handle_message(message);
    }
    void handle_close(const CloseReason& reason) override { client_.handle_close(reason); }

    PersistentClient& client_;
    bool has_received_message_ = false;
  };

  void connect() {
    reset_silence();
    reconnect_timer_->cancel();
    next_connect_time_ = runtime_.get_time() + timeouts::kReconnectInterval;
    connection_ = std::make_unique<Connection>(*this);
  }

  void report_failure(const CloseReason& reason) const {
    const bool is_rejection = reason.cause == CloseCause::kRejected;
    if (has_opened_ && !is_rejection) return;
    options_.on_event({.name = is_rejection ? "connection_rejected" : "connect_failed",
                       .time = runtime_.get_time(),
                       .detail = reason.description,
                       .peer = options_.address.to_string()});
  }

  Runtime& runtime_;
  PersistentClientOptions options_;
  SilenceClock clock_;
  std::unique_ptr<Connection> connection_;
  bool has_opened_ = false;
  bool is_refused_ = false;
  TimePoint next_connect_time_;
  std::string last_failure_;
  std::unique_ptr<Timer> reconnect_timer_ = runtime_.create_timer();
};

}  // namespace kvhandoff::net
