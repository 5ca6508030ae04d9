#pragma once

#include <cstdint>
#include <deque>
#include <future>
#include <memory>
#include <vector>

#include "library/net/lifetime.h"
#include "library/rdma/link.h"

namespace kvhandoff::rdma {

/// Zero names a fence that has ended.
using FenceId = std::uint64_t;

/// Ends links without blocking the runtime's thread, and runs what has to wait until the device no
/// longer accesses their buffers. It outlives the connections whose links it ends. Destroying it
/// waits for the device, and drops the waiters.
class FenceQueue {
 public:
  ~FenceQueue();

  /// `link` may be null. Fences end in the order in which they start.
  [[nodiscard]] FenceId start_fence(std::unique_ptr<Link> link);
  [[nodiscard]] bool is_pending(FenceId fence_id) const { return fence_id > ended_count_; }
  /// Runs `task` inline unless the fence is pending. The waiters of a fence run in order.
  void run_after_fence(FenceId fence_id, Task task);
  /// Blocks until every fence has ended, and runs the waiters.
  void wait_for_fences();

 private:
  struct Fence {
    std::future<void> end;
    std::vector<Task> waiters{};
  };

  void finish_fences(FenceId last_fence_id);

  /// Their ids follow `ended_count_`.
  std::deque<Fence> fences_;
  std::uint64_t ended_count_ = 0;
  net::Lifetime lifetime_;
};

}  // namespace kvhandoff::rdma
