#pragma once

#include <list>
#include <map>

#include "kvhandoff/tracker.h"
#include "library/tracker/pod_record.h"
#include "library/transfer/receiver.h"

namespace kvhandoff::tracker {

/// Finds out whether an overdue rank still runs, however slow its link is. Each probe has its own
/// connection, so it waits for no retransmission of another, and it outlasts the probe timeout, so
/// a long queue does not fail it. A failure is no evidence. See journal/silence-and-death.md.
///
/// A rank without an open probe always gets one, so none is lost for a probe that was never sent.
/// Further ones only hedge against lost packets. They back off, and share a limit.
class LivenessProber {
 public:
  LivenessProber(Runtime& runtime, const TrackerOptions& options);

  /// Call it at intervals while the rank is overdue. `on_passed` is posted, and does not run after
  /// the prober is destroyed.
  void request_probe(const RankProcess& process, Task on_passed);

 private:
  struct OpenProbes {
    std::list<transfer::Receiver> receivers;
    /// Since the start of the latest probe.
    std::size_t request_count = 0;
  };

  Runtime& runtime_;
  transfer::ReceiveOptions receive_options_;
  /// By data address and process id. No entry is empty.
  std::map<std::pair<Address, std::uint64_t>, OpenProbes> probes_;
  /// The probes beyond one for each rank.
  std::size_t hedge_count_ = 0;
};

}  // namespace kvhandoff::tracker
