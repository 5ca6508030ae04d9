#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "os/limits.h"

namespace kvhandoff::bench {

/// Calls `process_index` with each index below `count`, on a thread for each CPU. The threads have
/// ended when it returns.
template <typename ProcessIndex>
void run_in_parallel(std::size_t count, const ProcessIndex& process_index) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads(os::get_cpu_count());
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t index = next_index++; index < count; index = next_index++) {
        process_index(index);
      }
    });
  }
}

}  // namespace kvhandoff::bench
