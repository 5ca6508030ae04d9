#pragma once

#include <map>

#include "agent/timeouts.h"
#include "kvhandoff/agent.pb.h"
#include "kvhandoff/agent/agent.h"
#include "library/net/units.h"

namespace kvhandoff::agent {

/// The latest `PhaseReport` on each dispatch. It does no I/O and reads no clock.
class PhaseTable {
 public:
  /// Returns whether the dispatch has entered this phase only now.
  bool record_phase(TimePoint now, std::uint64_t dispatch_id, const std::string& phase) {
    Entry& entry = entries_[dispatch_id];
    entry.time = now;
    return std::exchange(entry.phase, phase) != phase;
  }
  void remove_old_entries(TimePoint now) {
    std::erase_if(entries_, [&](const auto& entry) {
      return now - entry.second.time > timeouts::kGatewayCheckInterval;
    });
  }
  /// Makes `report` say that the engine lacks its request, and why.
  void write_absence(TimePoint now, proto::Report& report) const {
    report.mutable_absent();
    const auto entry = entries_.find(report.dispatch_id());
    if (entry == entries_.end()) return;
    report.mutable_phase()->set_name(entry->second.phase);
    report.mutable_phase()->set_overdue_us(
        net::to_microseconds(now - entry->second.time - kPhaseReportInterval));
  }

 private:
  struct Entry {
    std::string phase;
    TimePoint time;
  };

  std::map<std::uint64_t, Entry> entries_;
};

}  // namespace kvhandoff::agent
