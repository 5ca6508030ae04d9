// Chooses the port that an event loop uses, and its source address.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "kvhandoff/event_loop.h"
#include "library/rdma/verbs.h"

namespace kvhandoff::rdma {

/// One entry of `RdmaOptions::device`.
struct PortName {
  std::string device_name;
  std::optional<std::uint8_t> port_number{};
  std::optional<std::uint8_t> gid_index{};
};

struct PortCandidate {
  std::string device_name;
  std::uint8_t port_number = 1;
  /// The sysfs directory of the device, such as /sys/class/infiniband/mlx5_0.
  std::filesystem::path directory{};
  bool is_active = true;
};

/// Throws std::invalid_argument if `text` is not a value of `RdmaOptions::device`.
[[nodiscard]] std::vector<PortName> parse_port_names(std::string_view text);

/// Applies the rules of `RdmaOptions`. The result has a port number. Throws std::runtime_error if
/// `candidates` has no such port.
[[nodiscard]] PortName select_port(std::vector<PortCandidate> candidates,
                                   const RdmaOptions& options,
                                   const std::filesystem::path& sysfs_directory = "/sys");

/// Returns the entry that `port` names, or else the one that is most likely to be routable: RoCE v2
/// before v1, and IPv4 before IPv6 before link-local addresses. Throws std::runtime_error if there
/// is none.
[[nodiscard]] ibv_gid_entry select_gid(std::span<const ibv_gid_entry> entries,
                                       const PortName& port);

}  // namespace kvhandoff::rdma
