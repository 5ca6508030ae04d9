#pragma once

#include <algorithm>

#include "kvhandoff/runtime.h"

namespace kvhandoff::agent {

/// Decides from the retransmissions of an agent's connections whether its host loses many packets.
/// The times of handoffs cannot tell such a host from a busy one. It does no I/O.
///
/// It is a cumulative sum (CUSUM) of the log-likelihood ratio of 15% loss against 1.5%.
class LossMeter {
 public:
  /// Takes two successive readings of one connection.
  void add_sample(const PacketCounts& previous, const PacketCounts& current) {
    // One outage or full queue loses all that a connection has in flight.
    const int lost_count =
        std::min(static_cast<int>(current.lost_count - previous.lost_count), kMaxLossesPerSample);
    const double sent_count = current.sent_count - previous.sent_count;
    score_ =
        std::clamp(score_ + kLossScore * lost_count - kPacketScore * sent_count, 0.0, kMaxScore);
    is_lossy_ = score_ > (is_lossy_ ? kRecoveryScore : kLossyScore);
  }

  [[nodiscard]] bool is_lossy() const { return is_lossy_; }
  /// Whether there are losses that later packets have not outweighed yet.
  [[nodiscard]] bool needs_samples() const { return score_ > 0; }

 private:
  static constexpr int kMaxLossesPerSample = 2;
  static constexpr double kLossScore = 2.45;
  static constexpr double kPacketScore = 0.147;
  static constexpr double kRecoveryScore = 5;
  static constexpr double kLossyScore = 9;
  static constexpr double kMaxScore = 12;

  double score_ = 0;
  bool is_lossy_ = false;
};

}  // namespace kvhandoff::agent
