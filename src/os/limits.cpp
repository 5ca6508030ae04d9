#include "os/limits.h"

#include <fmt/format.h>
#include <malloc.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <stdexcept>
#include <vector>

#include "os/files.h"

namespace kvhandoff::os {
namespace {

namespace fs = std::filesystem;

/// The directories of this process's cgroups and of their ancestors, in cgroup v2 and in the cgroup
/// v1 hierarchy of `controller`.
std::vector<fs::path> list_cgroup_directories(const std::string& controller) {
  std::vector<fs::path> directories;
  std::ifstream groups("/proc/self/cgroup");
  std::string hierarchy;
  std::string controllers;
  std::string group;
  while (std::getline(groups, hierarchy, ':') && std::getline(groups, controllers, ':') &&
         std::getline(groups, group)) {
    const bool has_controller =
        fmt::format(",{},", controllers).find(',' + controller + ',') != std::string::npos;
    if (!controllers.empty() && !has_controller) continue;
    directories.push_back(fs::path("/sys/fs/cgroup") / (has_controller ? controller : ""));
    for (const fs::path& name : fs::path(group).relative_path()) {
      directories.push_back(directories.back() / name);
    }
  }
  return directories;
}

}  // namespace

std::uint32_t get_cpu_count() {
  cpu_set_t cpus;
  check_system_call(::sched_getaffinity(0, sizeof(cpus), &cpus), "sched_getaffinity");
  std::int64_t cpu_count = CPU_COUNT(&cpus);
  for (const fs::path& directory : list_cgroup_directories("cpu")) {
    // Without a quota, the files are missing or hold "max" or -1.
    std::int64_t quota_us = 0;
    std::int64_t period_us = 0;
    std::ifstream(directory / "cpu.max") >> quota_us >> period_us;
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
    if (quota_us > 0 && period_us > 0) {
      cpu_count = std::min(cpu_count, (quota_us + period_us - 1) / period_us);
    }
  }
  return static_cast<std::uint32_t>(cpu_count);
}

std::uint64_t get_physical_memory_bytes() {
  return static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
}

std::uint64_t get_memory_limit() {
  std::uint64_t lowest_limit = UINT64_MAX;
  for (const fs::path& directory : list_cgroup_directories("memory")) {
    for (const char* file_name : {"memory.max", "memory.limit_in_bytes"}) {
      std::ifstream file(directory / file_name);
      if (std::uint64_t limit = 0; file >> limit) lowest_limit = std::min(lowest_limit, limit);
    }
  }
  return lowest_limit;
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

void retain_freed_buffers(int max_buffer_bytes) {
  ::mallopt(M_MMAP_THRESHOLD, max_buffer_bytes);
  ::mallopt(M_TRIM_THRESHOLD, 2 * max_buffer_bytes);
}

}  // namespace kvhandoff::os
