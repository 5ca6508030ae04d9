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
  /// Pauses the target for `pause_time` again and again, with short breaks.
  kRepeatedPause,
  /// Limits all that the target sends to `bytes_per_second`.
  kSlowLink,
  /// Loses 15% of the target's packets.
  kPacketLoss,
  /// Holds each write above `max_write_bytes`.
  kMtuBlackHole,
  /// Holds the traffic to the port of the target's tracker or agent, but to no other.
  kBlockRpcPort,
  kThrottleCompute,
  kHangCompute,
  /// The target's next kernel, if it starts during the fault, takes `compile_time` longer.
  kCompile,
  /// Runs `program_count` other programs on the CPUs of `Topology::shared_cpu_count`.
  kCpuContention,
  /// This fault and the next three need `Topology::has_api_servers`. It pauses only the engine.
  kPauseEngine,
  kPauseApi,
  /// Each request reaches the engine after `tokenizer_delay`.
  kDelayTokenizer,
  /// Each request gets `api_status` at once, while the health check passes.
  kFailRequests,
  kDelayLookups,
  kFailLookups,
  /// Drains the target, which never returns.
  kScaleDown,
  /// Adds a pod or a decode worker, for the target "pod" or "decode".
  kScaleUp,
};

inline constexpr std::size_t kFaultKindCount = static_cast<std::size_t>(FaultKind::kScaleUp) + 1;

/// The strongest verdict that a fault justifies.
enum class Severity { kNone, kQuarantined, kDead };

struct FaultTraits {
  std::string_view name;
  /// Against the pod that has the fault.
  Severity on_pod;
  /// Against any pod, if a majority of the trackers has such a fault.
  Severity on_tracker;
};

[[nodiscard]] const FaultTraits& get_traits(FaultKind kind);
[[nodiscard]] inline std::string_view to_string(FaultKind kind) {
  return get_traits(kind).name;
}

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
  RestartMode restart_mode = RestartMode::kInPlace;
  /// Each of these belongs to the kind whose comment or name mentions it.
  Duration pause_time = std::chrono::milliseconds(260);
  std::size_t max_write_bytes = 9000;
  int compute_slowdown = 5;
  Duration lookup_delay = std::chrono::seconds(5);
  Duration compile_time = std::chrono::seconds(3);
  int program_count = 1;
  Duration tokenizer_delay = std::chrono::milliseconds(2500);
  unsigned api_status = 503;
  /// Scale-ups only: the new node runs another model.
  bool has_other_model = false;
};

[[nodiscard]] inline bool needs_api_server(FaultKind kind) {
  return kind >= FaultKind::kPauseEngine && kind <= FaultKind::kFailRequests;
}

/// The kind, the target and the parameters that apply, for a trace.
[[nodiscard]] std::string describe_fault(const Fault& fault);

/// A fault that has started.
struct FaultRecord {
  Fault fault;
  Members targets;
  Members peers;
  /// The names that the targeted ranks had at the start and at the end of the fault.
  std::set<FailureDomain> domains;
  /// The names that `peers` had at the start of the fault.
  std::set<FailureDomain> peer_domains;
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
  /// The total time since `since` for which faults have paused `member`.
  [[nodiscard]] Duration get_pause_time(const Member& member, TimePoint since) const;

 private:
  /// Applies the fault to `member`, and returns what ends it.
  Task apply_fault(const FaultRecord& record, Member& member);
  Task block_links(const FaultRecord& record, const Node& node);
  /// Starts or ends a fault that is a condition of `node`.
  void set_conditions(const Fault& fault, const Member& member, Node& node, bool is_active);
  void repeat_pauses(const FaultRecord& record, const std::vector<Process*>& processes);
  void restart_targets(FaultRecord& record);
  void exit_when_drained(Member& member, const Process& process);

  World& world_;
  Fleet& fleet_;
  std::deque<FaultRecord> records_;
};

}  // namespace kvhandoff::simulation
