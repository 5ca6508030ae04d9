#pragma once

#include <array>
#include <memory>

#include "kvhandoff/runtime.h"

namespace kvhandoff::tracker {

/// Finds out whether a process has closed its listening port. It holds a connection to the port
/// and sends nothing. A process that is exiting can still accept a connection and then reset it,
/// and a reset during the TCP handshake looks like a refusal. So only two refusals in a row count,
/// and every other error leads to another attempt.
class PortCheck {
 public:
  /// `on_refused` runs at most once, and must not destroy the check.
  PortCheck(Runtime& runtime, Address address, Task on_refused)
      : runtime_(runtime),
        address_(std::move(address)),
        on_refused_(std::move(on_refused)),
        retry_timer_(runtime.create_timer()) {
    connect();
  }
  PortCheck(const PortCheck&) = delete;
  PortCheck& operator=(const PortCheck&) = delete;

 private:
  void connect() {
    // Every transport listens on a TCP port, and a control connection is plain TCP.
    stream_ = runtime_.connect(address_, Traffic::kControl);
    stream_->wait_readable([this] { read_input(); });
  }

  void read_input() {
    std::array<std::byte, 256> discarded_bytes{};
    const MutableBytes buffer(discarded_bytes);
    const std::error_code error = stream_->read_some({&buffer, 1}).error;
    if (!error) return stream_->wait_readable([this] { read_input(); });
    stream_.reset();
    refusal_count_ = error == std::errc::connection_refused ? refusal_count_ + 1 : 0;
    if (refusal_count_ == 1) return connect();
    if (refusal_count_ == 2) return on_refused_();
    retry_timer_->start(retry_delay_, [this] { connect(); });
    retry_delay_ *= 2;
  }

  Runtime& runtime_;
  Address address_;
  Task on_refused_;
  std::unique_ptr<Stream> stream_;
  std::unique_ptr<Timer> retry_timer_;
  int refusal_count_ = 0;
  Duration retry_delay_ = std::chrono::milliseconds(1);
};

}  // namespace kvhandoff::tracker
