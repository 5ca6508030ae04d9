// Answers which injected faults affected a node, and when.
#pragma once

#include <functional>
#include <initializer_list>
#include <limits>
#include <unordered_map>

#include "tools/check/record.h"

namespace kvhandoff::check {

inline constexpr double kForever = std::numeric_limits<double>::infinity();

struct Interval {
  double begin_ms = 0;
  double end_ms = 0;

  [[nodiscard]] double get_length_ms() const { return end_ms - begin_ms; }
  [[nodiscard]] bool overlaps(const Interval& other) const {
    return begin_ms <= other.end_ms && other.begin_ms <= end_ms;
  }
  [[nodiscard]] bool contains(const Interval& other) const {
    return begin_ms <= other.begin_ms && other.end_ms <= end_ms;
  }
  [[nodiscard]] Interval widen(double before_ms, double after_ms) const {
    return {begin_ms - before_ms, end_ms + after_ms};
  }
};

/// When the event may have happened.
[[nodiscard]] Interval get_possible_interval(const EventRecord& event);

struct TimedFault : FaultRecord {
  /// When the fault may have been in effect. Exemptions use this interval.
  Interval possible;
  /// When it certainly was. Required reactions use this one.
  std::optional<Interval> certain;
};

[[nodiscard]] bool has_action(const TimedFault& fault,
                              std::initializer_list<std::string_view> actions);
/// Whether `fault` is from `report --faults`, so that `applied_ms` precedes its injection.
[[nodiscard]] bool is_imported(const TimedFault& fault);
/// Whether `fault` sends SIGKILL to its target.
[[nodiscard]] bool kills_target(const TimedFault& fault);
/// "pod/3" for "pod/3" and its processes, and empty for any other name.
[[nodiscard]] std::string_view get_pod_name(std::string_view node);

class FaultTimeline {
 public:
  using Predicate = std::function<bool(const TimedFault&)>;

  explicit FaultTimeline(const Record& record);

  /// Without `heal`, which only ends other faults, and after `split_fault`.
  [[nodiscard]] const std::vector<TimedFault>& get_faults() const { return faults_; }

  /// "host/1" for a pod of that host or one of its processes, and empty for any other name.
  [[nodiscard]] std::string get_host_name(std::string_view node) const;
  /// Whether `node`, which may be a pod, is `target` or a part of it.
  [[nodiscard]] bool is_inside(std::string_view node, std::string_view target) const;
  /// Whether the fault acts on `node` or on a process that shares its pod, or cuts either off.
  [[nodiscard]] bool affects_node(const TimedFault& fault, std::string_view node) const;
  /// Whether the fault kills or pauses `sender`, or cuts it off from `receiver`.
  [[nodiscard]] bool blocks_messages(const TimedFault& fault, std::string_view sender,
                                     std::string_view receiver) const;

  /// Whether a fault that matches `predicate` may have been in effect within `interval`.
  [[nodiscard]] bool has_fault(Interval interval, const Predicate& predicate) const;
  /// The same, for any fault that affects `node`.
  [[nodiscard]] bool has_node_fault(std::string_view node, Interval interval) const;
  /// Whether `node` may have been killed, or paused until the run's end, within `interval`. The
  /// events that were due at that time may then be missing.
  [[nodiscard]] bool was_terminated(std::string_view node, Interval interval) const;
  /// For how much of `interval` the process may have been stopped.
  [[nodiscard]] double get_paused_ms(std::string_view node, Interval interval) const;
  /// Whether no fault affected a majority of the trackers within `interval`.
  [[nodiscard]] bool has_tracker_majority(Interval interval) const;

 private:
  using EventsByNode = std::unordered_map<std::string_view, std::vector<const EventRecord*>>;

  /// Each pod or other node of a host or of "all" can restart by itself, and so gets its own fault.
  [[nodiscard]] std::vector<FaultRecord> split_fault(
      const FaultRecord& record, const std::vector<const EventRecord*>& node_starts) const;
  /// When every process that `fault` affects had certainly started again, or else `kForever`.
  [[nodiscard]] double find_restart_ms(const TimedFault& fault,
                                       const std::vector<const EventRecord*>& node_starts) const;
  [[nodiscard]] TimedFault compute_intervals(const FaultRecord& record,
                                             const std::vector<const EventRecord*>& node_starts,
                                             const EventsByNode& events_by_node) const;

  const RunSettings& settings_;
  std::vector<TimedFault> faults_;
};

}  // namespace kvhandoff::check
