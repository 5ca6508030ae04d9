#pragma once

#include <memory>
#include <string>
#include <vector>

#include "kvhandoff/default_timeouts.h"
#include "kvhandoff/event.h"
#include "kvhandoff/fleet_watcher.h"
#include "kvhandoff/runtime.h"

namespace kvhandoff {

struct TrackerOptions {
  /// Any address other than loopback requires `secret`.
  Address listen_address;
  /// Every tracker of the fleet, this one included. Empty means that it is the only one.
  std::vector<Address> trackers;
  /// Authenticates every connection. It has at least 16 bytes. During a rotation it holds up to
  /// four hexadecimal or base64 secrets, one on each line; two nodes connect if they share one.
  std::string secret;
  /// `kConnection` makes the tracker a plain directory that neither votes nor quarantines.
  FailureScope failure_scope = FailureScope::kPod;
  /// A rank that is silent for this long quarantines its pod. The pod is dead after this time or
  /// 1.5 s, whichever is longer. At least 200 ms.
  Duration heartbeat_timeout = defaults::kHeartbeatTimeout;
  /// A probe fails when its connection is silent for this long. That causes no vote if the rank
  /// served a probe on a new connection meanwhile. At least 200 ms.
  Duration probe_timeout = defaults::kProbeTimeout;
  /// How often each rank of a healthy pod is probed without a report.
  Duration idle_probe_interval = defaults::kIdleProbeInterval;
  /// The `Address::tracker_group` of this tracker's own entry in `trackers`.
  std::uint16_t group = 0;
  EventSink on_event = ignore_event;
};

/// One voter on the liveness of pods. Run three, on separate hosts. It stores nothing on disk.
/// Thread-safe.
class Tracker {
 public:
  /// Throws std::invalid_argument on bad options and std::system_error if it cannot listen.
  Tracker(Runtime& runtime, TrackerOptions options);
  ~Tracker();

  /// The bound address, with the port that was chosen if 0 was requested.
  [[nodiscard]] Address get_address() const;
  /// Whether a majority of the trackers has accepted it, it has decided on every pod that is
  /// healthy, and as many watchers have reached it as reach a majority. It then stays true. Wait
  /// for it before restarting the next tracker.
  [[nodiscard]] bool has_caught_up() const;
  /// The majority's verdicts on the prefill pods, as this tracker sees them.
  [[nodiscard]] std::vector<PodStatus> get_pods() const;

 private:
  class Impl;
  Runtime& runtime_;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvhandoff
