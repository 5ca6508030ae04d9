#include "os/limits.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <stdexcept>

#include "os/files.h"

namespace kvhandoff::os {
namespace {

/// The lowest value of `file_name` in `group` and its ancestors. A missing file or "max" is no
/// limit.
std::uint64_t read_cgroup_limit(const std::filesystem::path& mount, std::filesystem::path group,
                                std::string_view file_name) {
  std::uint64_t lowest_limit = UINT64_MAX;
  for (;; group = group.parent_path()) {
    std::ifstream file(mount / group.relative_path() / file_name);
    if (std::uint64_t limit = 0; file >> limit) lowest_limit = std::min(lowest_limit, limit);
    if (!group.has_relative_path()) return lowest_limit;
  }
}

}  // namespace

std::uint32_t get_cpu_count() {
  cpu_set_t cpus;
  check_system_call(::sched_getaffinity(0, sizeof(cpus), &cpus), "sched_getaffinity");
  return static_cast<std::uint32_t>(CPU_COUNT(&cpus));
}

std::uint64_t get_memory_limit() {
  auto limit = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  std::ifstream groups("/proc/self/cgroup");
  std::string hierarchy;
  std::string controllers;
  std::string group;
  while (std::getline(groups, hierarchy, ':') && std::getline(groups, controllers, ':') &&
         std::getline(groups, group)) {
    if (controllers.empty()) {
      limit = std::min(limit, read_cgroup_limit("/sys/fs/cgroup", group, "memory.max"));
    } else if (controllers == "memory") {
      limit = std::min(limit,
                       read_cgroup_limit("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes"));
    }
  }
  return limit;
}

std::uint64_t raise_descriptor_limit(std::uint64_t required_count) {
  rlimit limit{};
  check_system_call(::getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  if (limit.rlim_max < required_count) {
    throw std::runtime_error(fmt::format(
        "this topology needs {} file descriptors in one process, but the hard RLIMIT_NOFILE is {}; "
        "raise it (ulimit -Hn) or use fewer nodes",
        required_count, limit.rlim_max));
  }
  limit.rlim_cur = limit.rlim_max;
  check_system_call(::setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
  return limit.rlim_cur;
}

}  // namespace kvhandoff::os
