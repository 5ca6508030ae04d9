#include "tools/cluster/fault_table.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <stdexcept>
#include <system_error>

#include "os/files.h"

namespace kvhandoff::cluster {

/// A file of zeros is an empty table.
struct FaultTable::Layout {
  /// A sequence lock: odd while `rule_count` and `rules` are being written.
  std::atomic<std::uint64_t> generation;
  std::size_t rule_count;
  std::array<FaultRule, kMaxRuleCount> rules;
  /// The node's index plus 1, or 0 for a port outside the cluster.
  std::array<std::atomic<std::uint32_t>, UINT16_MAX + 1> port_owners;
  /// 0 for a port that names no tracker.
  std::array<std::atomic<std::uint16_t>, UINT16_MAX + 1> port_aliases;
};

FaultTable::FaultTable(int descriptor, int protection) {
  void* memory = ::mmap(nullptr, sizeof(Layout), protection, MAP_SHARED, descriptor, 0);
  os::check_system_call(memory == MAP_FAILED ? -1 : 0, "cannot map the fault table");
  layout_.reset(static_cast<Layout*>(memory),
                [](Layout* layout) { ::munmap(layout, sizeof(Layout)); });
}

FaultTable FaultTable::create_file(const std::filesystem::path& path) {
  std::filesystem::remove(path);
  const os::FileDescriptor file = os::open_file(path, O_RDWR | O_CREAT | O_EXCL, 0600);
  // On a full disk, an access to a hole in a mapped file raises SIGBUS.
  if (const int error = ::posix_fallocate(file.get(), 0, sizeof(Layout))) {
    throw std::system_error(error, std::generic_category(), "cannot allocate " + path.string());
  }
  return {file.get(), PROT_READ | PROT_WRITE};
}

FaultTable FaultTable::open_file(const std::filesystem::path& path) {
  const os::FileDescriptor file = os::open_file(path, O_RDONLY);
  if (std::filesystem::file_size(path) != sizeof(Layout)) {
    throw std::invalid_argument(path.string() + " is not a fault table");
  }
  return {file.get(), PROT_READ};
}

void FaultTable::set_port_owner(std::uint16_t port, std::uint32_t node_index) {
  layout_->port_owners[port] = node_index + 1;
}

std::optional<std::uint32_t> FaultTable::find_port_owner(std::uint16_t port) const {
  const std::uint32_t entry = layout_->port_owners[port];
  return entry == 0 ? std::nullopt : std::optional(entry - 1);
}

void FaultTable::set_port_alias(std::uint16_t name_port, std::uint16_t current_port) {
  layout_->port_aliases[name_port] = current_port;
}

std::optional<std::uint16_t> FaultTable::find_port_alias(std::uint16_t name_port) const {
  const std::uint16_t entry = layout_->port_aliases[name_port];
  return entry == 0 ? std::nullopt : std::optional(entry);
}

void FaultTable::write_rules(std::span<const FaultRule> rules) {
  if (rules.size() > kMaxRuleCount) {
    throw std::invalid_argument(
        fmt::format("at most {} cooperative faults can be active", kMaxRuleCount));
  }
  layout_->generation.fetch_add(1);
  layout_->rule_count = rules.size();
  std::copy(rules.begin(), rules.end(), layout_->rules.begin());
  layout_->generation.fetch_add(1);
}

void FaultTable::refresh_snapshot(FaultSnapshot& snapshot) const {
  const std::uint64_t generation = layout_->generation.load();
  if (generation == snapshot.generation || generation % 2 != 0) return;
  const auto* first_rule = layout_->rules.data();
  std::vector<FaultRule> rules(first_rule,
                               first_rule + std::min(layout_->rule_count, kMaxRuleCount));
  std::atomic_thread_fence(std::memory_order_acquire);
  if (layout_->generation.load() == generation) snapshot = {generation, std::move(rules)};
}

}  // namespace kvhandoff::cluster
