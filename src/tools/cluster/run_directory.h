// The files through which a launcher, its nodes and the other commands find each other.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "os/files.h"
#include "tools/cluster/fault.h"

namespace kvhandoff::cluster {

inline constexpr std::string_view kClusterFileName = "cluster.json";
inline constexpr std::string_view kSettingsFileName = "node-settings.toml";
inline constexpr std::string_view kFaultTableFileName = "fault-table.bin";
inline constexpr std::string_view kControlSocketFileName = "control.sock";

struct NodeInfo {
  Target target;
  /// The name in events and logs. It differs from `target` after the `replace` action.
  std::string name;
  /// The labels of a supervisor or a rank.
  FailureDomain domain;
  /// Empty while the node is down.
  std::optional<int> pid;
  /// False while it starts or drains.
  bool is_ready = false;
  /// A supervisor has no address.
  std::optional<Address> admin_address;
  /// A tracker's port, the agent of a rank or decode worker, or a gateway's API.
  std::optional<Address> service_address;
  /// The OpenAI API of a rank or decode worker.
  std::optional<Address> api_address{};
  /// Ranks only.
  std::optional<Address> data_address;
  /// Empty for a supervisor. All are in `RUN_DIRECTORY/events`.
  std::filesystem::path event_file;
  /// The processes of a pod share one.
  std::filesystem::path log_file;
};

/// The content of cluster.json.
struct ClusterState {
  Settings settings;
  /// In the order of `list_nodes`. The file omits the nodes that are down, so reading it restores
  /// only their `target` and `domain`.
  std::vector<NodeInfo> nodes;
  std::vector<Fault> faults;
};

[[nodiscard]] std::string format_url(const Address& address);
[[nodiscard]] std::filesystem::path get_event_file(const std::filesystem::path& run_directory,
                                                   const Target& node);
[[nodiscard]] std::filesystem::path get_log_file(const std::filesystem::path& run_directory,
                                                 const Target& node);

/// The files that earlier launchers have left in `run_directory`. Throws std::runtime_error if a
/// launcher runs there, or if one would overwrite a file that no launcher wrote.
[[nodiscard]] std::vector<std::filesystem::path> list_launcher_files(
    const std::filesystem::path& run_directory);
/// Creates `run_directory`, and returns a lock on it. Throws as `list_launcher_files` does.
[[nodiscard]] os::FileDescriptor claim_run_directory(const std::filesystem::path& run_directory);
/// Removes the logs and event files of an earlier run from a claimed directory.
void remove_node_files(const std::filesystem::path& run_directory);

void write_cluster_state(const std::filesystem::path& run_directory, const ClusterState& state);
/// Throws std::runtime_error unless a ready cluster runs in `run_directory`.
[[nodiscard]] ClusterState read_cluster_state(const std::filesystem::path& run_directory);

}  // namespace kvhandoff::cluster
