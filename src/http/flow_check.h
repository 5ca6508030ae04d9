#pragma once

#include <optional>

#include "library/net/channel.h"
#include "library/net/silence_timer.h"

namespace kvhandoff::http {

/// Finds out whether a silent multiplexed connection has lost its path, as after the loss of a NAT
/// entry. The evidence is that its server completes the handshake of another connection, which a
/// paused, hung or partitioned server does not.
///
/// The owner sends a request that needs an answer, creates the check, and destroys it at any input.
class FlowCheck {
 public:
  using LossHandler = std::function<void(Duration elapsed_time)>;

  /// `address` and `secret` outlive it. Once the path is probably lost, `on_loss` runs at every
  /// tick with the age of the check, and may destroy it.
  FlowCheck(Runtime& runtime, const Address& address, const std::string& secret,
            TimePoint silence_start_time, LossHandler on_loss);
  ~FlowCheck();

  /// Whether the server has answered on another connection.
  [[nodiscard]] bool has_other_flow() const { return loss_time_.has_value(); }

 private:
  class OtherConnection;

  void handle_tick(Duration elapsed_time);

  Runtime& runtime_;
  const Address& address_;
  const std::string& secret_;
  const TimePoint silence_start_time_;
  const LossHandler on_loss_;
  std::unique_ptr<OtherConnection> other_connection_;
  /// Both count from the start of `timer_`, which omits the pauses of this process.
  Duration connect_time_;
  std::optional<Duration> loss_time_;
  net::SilenceTimer timer_;
};

}  // namespace kvhandoff::http
