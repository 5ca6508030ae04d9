// The description of one fault, as scenarios and the `fault` command give it.
#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <span>
#include <string_view>

#include "tools/cluster/target.h"

namespace kvhandoff::cluster {

/// docs/cli.md defines each action.
enum class FaultAction {
  kKill,
  kRestart,
  kPause,
  kPartition,
  kFreezeData,
  kThrottleData,
  kCorruptData,
  kDrain,
  kGracefulRestart,
  kHeal,
  kMove,
  kReplace,
  kThrottleCompute,
  kResetConnections,
  kDelayLookups,
  kDropLargePackets,
};

/// The name in snake case without the prefix, such as "freeze_data".
[[nodiscard]] std::string_view to_string(FaultAction action);
[[nodiscard]] std::span<const std::string_view> list_action_names();
/// Whether the nodes themselves carry out `action`, which requires `enable_fault_injection`.
[[nodiscard]] bool is_cooperative(FaultAction action);
/// Whether `action` leaves its target down until a restart.
[[nodiscard]] bool is_terminating(FaultAction action);
/// Whether `action` ends the processes of its target and starts new ones.
[[nodiscard]] bool is_restart(FaultAction action);
/// Whether `action` has no duration: a restart, `kResetConnections` or `kHeal`.
[[nodiscard]] bool is_instantaneous(FaultAction action);

using FaultId = std::uint64_t;

struct Fault {
  FaultAction action = FaultAction::kKill;
  Target target;
  /// Empty means until `heal` or `restart`. After it, a killed or drained target starts again.
  std::optional<std::chrono::milliseconds> duration;
  /// `kPartition` only. Empty means everything outside `target`.
  std::optional<Target> peer;
  /// `kThrottleData` only.
  std::optional<std::uint64_t> bytes_per_second;
  /// `kThrottleCompute` only: compute takes this many times as long.
  std::optional<double> slowdown;

  /// Reads the keys `action`, `target`, `duration_ms`, `peer`, `bytes_per_second` and `slowdown`.
  /// Throws std::invalid_argument that names any other key or a bad value.
  static Fault from_json(const boost::json::object& object);
  [[nodiscard]] boost::json::object to_json() const;
  /// Such as "pause pod/1 for 3000 ms".
  [[nodiscard]] std::string to_string() const;
  /// Throws std::invalid_argument if a target does not exist or a member does not suit `action`.
  void validate(const Settings& settings) const;
  bool operator==(const Fault&) const = default;
};

}  // namespace kvhandoff::cluster
