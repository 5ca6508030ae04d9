#pragma once

#include <list>

#include "kvhandoff/tracker.h"
#include "library/timeouts.h"
#include "library/tracker/pod_record.h"
#include "library/transfer/receiver.h"

namespace kvhandoff::tracker {

/// Finds out whether an overdue rank still runs, however slow its link is. Each probe has its own
/// connection, so it waits for no retransmission of another, and it outlasts the probe timeout, so
/// a long queue does not fail it. A failure is no evidence. See journal/silence-and-death.md.
class LivenessProber {
 public:
  LivenessProber(Runtime& runtime, const TrackerOptions& options)
      : runtime_(runtime),
        receive_options_{.secret = options.secret, .silence_timeout = timeouts::kRankLossTimeout} {}

  /// `on_passed` is posted, and does not run after the prober is destroyed.
  void start_probe(const RankProcess& process, Task on_passed) {
    if (receivers_.size() == kMaxOpenProbeCount) return;
    const auto receiver = receivers_.emplace(receivers_.end(), runtime_, receive_options_);
    receiver->start_probe(
        /*read_id=*/1, process.data_address, transfer::kSmallProbeBytes,
        [this, receiver, on_passed = std::move(on_passed)](const transfer::ReadOutcome& outcome) {
          receivers_.erase(receiver);
          if (!outcome.failure) on_passed();
        },
        process.process_id);
  }

 private:
  /// Enough for every rank of a host with 8 pods of 8. It bounds the tracker's sockets.
  static constexpr std::size_t kMaxOpenProbeCount = 512;

  Runtime& runtime_;
  transfer::ReceiveOptions receive_options_;
  std::list<transfer::Receiver> receivers_;
};

}  // namespace kvhandoff::tracker
