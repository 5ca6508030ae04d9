// Applies faults to a fleet, and remembers them as the ground truth for the checks.
#pragma once

#include <deque>
#include <string>

#include "simulation/cluster/fleet.h"

namespace kvhandoff::simulation {

enum class FaultKind {
  /// The end of this fault and of the next three restarts the target; for a rank, its whole pod.
  kKill,
  kPowerLoss,
  /// Pauses the target's whole pod and kills the target, so only one rank's sockets close.
  kKillAndPauseSiblings,
  /// Drains the target, which exits when it is done.
  kDrain,
  kPause,
  kPartition,
  kPartitionOutbound,
  kPartitionInbound,
  kResetControl,
  kResetData,
  kFreezeData,
  kThrottleData,
  kCorruptData,
};

[[nodiscard]] std::string_view to_string(FaultKind kind);

struct Fault {
  FaultKind kind = FaultKind::kKill;
  /// As `Fleet::find_members` takes it.
  std::string target;
  Duration duration = std::chrono::hours(1);
  /// Partitions only. Empty means every other node.
  std::string peer;
  /// Throttling only.
  std::uint64_t bytes_per_second = 0;
  /// Resets only: the chance of each connection.
  double reset_probability = 1;
};

/// A fault that has started.
struct FaultRecord {
  Fault fault;
  Members targets;
  Members peers;
  TimePoint start_time;
  TimePoint end_time;
};

class FaultInjector {
 public:
  FaultInjector(World& world, Fleet& fleet) : world_(world), fleet_(fleet) {}

  /// Starts `fault` now, and schedules its end. Faults may overlap.
  void start_fault(const Fault& fault);
  [[nodiscard]] const std::deque<FaultRecord>& get_records() const { return records_; }
  /// When the last pause of `member` ended or will end.
  [[nodiscard]] TimePoint get_resume_time(const Member& member) const;

 private:
  /// Applies the fault to `member`, and returns what ends it.
  Task apply_fault(const FaultRecord& record, Member& member);
  Task block_links(const FaultRecord& record, const Node& node);
  Task change_data_conditions(const Fault& fault, Node& node);
  void exit_when_drained(Member& member, const Process& process);

  World& world_;
  Fleet& fleet_;
  std::deque<FaultRecord> records_;
};

}  // namespace kvhandoff::simulation
