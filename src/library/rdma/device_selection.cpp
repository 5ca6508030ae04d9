#include "library/rdma/device_selection.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sched.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <charconv>
#include <cstring>
#include <fstream>
#include <stdexcept>
#include <tuple>

namespace kvhandoff::rdma {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> split_text(std::string_view text, char separator) {
  std::vector<std::string> fields;
  boost::split(fields, text, [separator](char character) { return character == separator; });
  return fields;
}

std::optional<std::uint8_t> parse_byte(std::string_view text) {
  std::uint8_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

/// Returns -1 if the file does not start with a number.
double read_number(const fs::path& path) {
  double number = 0;
  return std::ifstream(path) >> number ? number : -1;
}

/// The number of PCI bridges, the root complex included, that are upstream of both devices.
std::ptrdiff_t count_common_bridges(const fs::path& first_link, const fs::path& second_link) {
  std::error_code error;
  const fs::path first = fs::canonical(first_link, error);
  const fs::path second = fs::canonical(second_link, error);
  const auto common_end = std::mismatch(first.begin(), first.end(), second.begin(), second.end());
  const auto root_complex = std::find_if(first.begin(), common_end.first, [](const fs::path& name) {
    return name.string().starts_with("pci0");
  });
  return std::distance(root_complex, common_end.first);
}

bool has_allowed_cpu(const fs::path& sysfs_directory, int numa_node) {
  cpu_set_t cpu_set{};
  ::sched_getaffinity(0, sizeof(cpu_set), &cpu_set);
  std::error_code error;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpu_set) &&
        fs::exists(
            sysfs_directory / fmt::format("devices/system/node/node{}/cpu{}", numa_node, cpu),
            error)) {
      return true;
    }
  }
  return false;
}

/// Higher is better: PCI proximity, then the NUMA node, then the link's rate.
using PortScore = std::tuple<std::ptrdiff_t, bool, double>;

PortScore score_port(const PortCandidate& port, const std::string& pci_address,
                     const fs::path& sysfs_directory) {
  const auto numa_node = static_cast<int>(read_number(port.directory / "device/numa_node"));
  const double rate = read_number(port.directory / fmt::format("ports/{}/rate", port.port_number));
  if (pci_address.empty()) return {0, has_allowed_cpu(sysfs_directory, numa_node), rate};
  const fs::path accelerator = sysfs_directory / "bus/pci/devices" / pci_address;
  return {count_common_bridges(port.directory / "device", accelerator),
          numa_node == read_number(accelerator / "numa_node"), rate};
}

std::string describe_ports(std::span<const PortCandidate> ports) {
  std::vector<std::string> names;
  for (const PortCandidate& port : ports) {
    names.push_back(fmt::format("{}:{}{}", port.device_name, port.port_number,
                                port.is_active ? "" : " (down)"));
  }
  if (!names.empty()) return fmt::format("the ports are {}", fmt::join(names, ", "));
  return "no InfiniBand or RoCE device is accessible in /dev/infiniband";
}

}  // namespace

std::vector<PortName> parse_port_names(std::string_view text) {
  std::vector<PortName> names;
  if (text.empty()) return names;
  for (const std::string& entry : split_text(text, ',')) {
    const std::vector<std::string> fields = split_text(entry, ':');
    const PortName name{fields[0], fields.size() > 1 ? parse_byte(fields[1]) : std::nullopt,
                        fields.size() > 2 ? parse_byte(fields[2]) : std::nullopt};
    if (name.device_name.empty() ||
        fields.size() != 1U + name.port_number.has_value() + name.gid_index.has_value()) {
      throw std::invalid_argument(fmt::format(
          "rdma_device is {:?}, expected NAME[:PORT[:GID_INDEX]], or several separated by commas",
          text));
    }
    names.push_back(name);
  }
  return names;
}

PortName select_port(std::vector<PortCandidate> candidates, const RdmaOptions& options,
                     const fs::path& sysfs_directory) {
  const std::string description = describe_ports(candidates);
  const std::vector<PortName> names = parse_port_names(options.device);
  const PortName name = names.empty() ? PortName{} : names[options.rank % names.size()];
  std::erase_if(candidates, [&](const PortCandidate& port) {
    return !names.empty() && (port.device_name != name.device_name ||
                              port.port_number != name.port_number.value_or(port.port_number));
  });
  if (candidates.empty()) {
    throw std::runtime_error(fmt::format(
        "transport rdma found no port{}: {}",
        names.empty() ? "" : fmt::format(" for rdma_device {:?}", options.device), description));
  }
  // A port that is down is the last choice, so that a node can start during a fabric outage.
  std::ranges::sort(candidates, {}, [](const PortCandidate& port) {
    return std::tie(port.device_name, port.port_number);
  });
  std::vector<const PortCandidate*> best_ports;
  std::pair<bool, PortScore> best_score;
  for (const PortCandidate& port : candidates) {
    const std::pair score(port.is_active, score_port(port, options.pci_address, sysfs_directory));
    if (score > best_score) best_ports.clear();
    if (best_ports.empty()) best_score = score;
    if (score == best_score) best_ports.push_back(&port);
  }
  const PortCandidate& port = *best_ports[options.rank % best_ports.size()];
  return {port.device_name, port.port_number, name.gid_index};
}

ibv_gid_entry select_gid(std::span<const ibv_gid_entry> entries, const PortName& port) {
  const auto score_entry = [](const ibv_gid_entry& entry) {
    in6_addr address{};
    std::memcpy(&address, entry.gid.raw, sizeof(address));
    return std::tuple(entry.gid_type == IBV_GID_TYPE_ROCE_V2, IN6_IS_ADDR_V4MAPPED(&address),
                      !IN6_IS_ADDR_LINKLOCAL(&address));
  };
  const ibv_gid_entry* best_entry = nullptr;
  for (const ibv_gid_entry& entry : entries) {
    if (entry.port_num != port.port_number) continue;
    if (port.gid_index && entry.gid_index != *port.gid_index) continue;
    if (best_entry == nullptr || score_entry(entry) > score_entry(*best_entry)) best_entry = &entry;
  }
  if (best_entry != nullptr) return *best_entry;
  throw std::runtime_error(
      fmt::format("port {} of {} has no GID{}", port.port_number.value_or(0), port.device_name,
                  port.gid_index ? fmt::format(" with index {}", *port.gid_index) : ""));
}

}  // namespace kvhandoff::rdma
