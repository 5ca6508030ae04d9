// Groups a record's faults into episodes, and times the cluster's reaction to each.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tools/check/record.h"

namespace kvhandoff::bench {

/// One fault on one pod, or several that overlap in time. A rank's fault counts against its pod.
/// If a host is the failure domain, it counts against each pod of that host.
struct Episode {
  /// In an episode of `list_decode_episodes`, the decode worker.
  std::string pod;
  /// Each distinct action and type of target, such as "pause supervisor + kill rank".
  std::string kind;
  double start_ms = 0;
  /// The end of the run if the fault was never undone.
  double end_ms = 0;

  /// From `start_ms` to the first verdict.
  std::optional<double> detection_ms;
  /// From the first verdict to the last transfer that started before readmission, or at any time
  /// from an incarnation that was declared dead; 0 if none did.
  std::optional<double> last_transfer_start_ms;
  /// From the first verdict until the last gateway or decode worker knew of it.
  std::optional<double> last_view_ms;
  /// From `end_ms` to the pod's next transfer.
  std::optional<double> recovery_ms;
  /// Whether a process of the node ended, and its prefix cache with it.
  bool loses_cache = false;
};

/// "rank" for "pod/3/rank/5", "host" for "host/1", and so on.
[[nodiscard]] std::string get_target_type(const std::string& target);

/// Sorted by `start_ms`.
[[nodiscard]] std::vector<Episode> list_episodes(const check::Record& record);

/// The same for decode workers, without the reaction times.
[[nodiscard]] std::vector<Episode> list_decode_episodes(const check::Record& record);

/// Whether [start_ms, end_ms] overlaps the episode.
[[nodiscard]] inline bool overlaps_episode(const Episode& episode, double start_ms, double end_ms) {
  return start_ms <= episode.end_ms && episode.start_ms <= end_ms;
}

}  // namespace kvhandoff::bench
