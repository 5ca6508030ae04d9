// Runs a tracker's data probes.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "library/tracker/pod_health_table.h"
#include "library/transfer/receiver.h"

namespace kvhandoff::tracker {

/// Two lost packets can silence one TCP connection for a whole probe timeout. So a probe that is
/// late gets hedges: the same read on new connections, which lose packets independently. They never
/// extend the timeout. See journal/lossy-networks.md. Every `now` is observed time.
class Prober {
 public:
  using ResultHandler = std::function<void(const ProbeResult&)>;

  Prober(Runtime& runtime, const TrackerOptions& options);

  /// `on_done` is posted, and does not run after the prober is destroyed.
  void start_probe(TimePoint now, const TrackerActions::Probe& probe, ResultHandler on_done);
  void start_due_hedges(TimePoint now);

 private:
  struct HedgedProbe {
    Address address;
    std::size_t byte_count = 0;
    TimePoint next_hedge_time;
    /// One connection each, which closes when the probe ends.
    std::list<transfer::Receiver> hedges{};
    bool has_passed_hedge = false;
  };

  [[nodiscard]] ProbeResult finish_probe(ProbeId probe_id, const transfer::ReadOutcome& outcome);

  Runtime& runtime_;
  transfer::ReceiveOptions receive_options_;
  Duration hedge_interval_;
  transfer::Receiver receiver_;
  std::map<ProbeId, HedgedProbe> hedged_probes_;
  /// Over all of `hedged_probes_`.
  std::size_t open_hedge_count_ = 0;
};

}  // namespace kvhandoff::tracker
