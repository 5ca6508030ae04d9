#include "library/transport/cpu_affinity.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <stdexcept>

namespace kvhandoff::transport {
namespace {

/// Adds the CPUs of each thread of a process to `cpu_set`. Returns false if none is visible.
bool add_process_cpus(pid_t process_id, cpu_set_t& cpu_set) {
  bool has_thread = false;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", process_id), error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    cpu_set_t thread_cpu_set;
    if (::sched_getaffinity(std::stoi(entry->path().filename()), sizeof(thread_cpu_set),
                            &thread_cpu_set) == 0) {
      CPU_OR(&cpu_set, &cpu_set, &thread_cpu_set);
      has_thread = true;
    }
  }
  return has_thread;
}

/// With one of these variables, OpenMP pins the main thread as soon as its library is loaded. No
/// thread then has the affinity with which the process was started.
bool is_openmp_binding_requested() {
  for (const char* name : {"OMP_PROC_BIND", "OMP_PLACES", "GOMP_CPU_AFFINITY", "KMP_AFFINITY"}) {
    const char* const value = std::getenv(name);
    if (value != nullptr && ::strcasecmp(value, "false") != 0) return true;
  }
  return false;
}

cpu_set_t get_default_cpu_set() {
  cpu_set_t cpu_set{};
  add_process_cpus(::getpid(), cpu_set);
  if (is_openmp_binding_requested() && !add_process_cpus(::getppid(), cpu_set)) {
    // The first process of a container has no visible parent. The kernel applies its cpuset.
    std::memset(&cpu_set, 0xff, sizeof(cpu_set));
  }
  return cpu_set;
}

}  // namespace

void set_cpu_affinity(std::thread& thread, std::span<const int> cpus) {
  cpu_set_t cpu_set = cpus.empty() ? get_default_cpu_set() : cpu_set_t{};
  for (const int cpu : cpus) {
    if (cpu < 0 || cpu >= CPU_SETSIZE) {
      throw std::invalid_argument(
          fmt::format("cpu_affinity contains {}, expected 0 to {}", cpu, CPU_SETSIZE - 1));
    }
    CPU_SET(cpu, &cpu_set);
  }
  // If the default is refused, the thread keeps the affinity that it inherited.
  if (::pthread_setaffinity_np(thread.native_handle(), sizeof(cpu_set), &cpu_set) != 0 &&
      !cpus.empty()) {
    throw std::invalid_argument(
        fmt::format("cpu_affinity {} contains no CPU that this process may use", cpus));
  }
}

}  // namespace kvhandoff::transport
