#include "library/rdma/fence_queue.h"

namespace kvhandoff::rdma {

FenceQueue::~FenceQueue() {
  for (const Fence& fence : fences_) fence.end.wait();
}

FenceId FenceQueue::start_fence(std::unique_ptr<Link> link) {
  if (!link || !link->has_posted_buffers()) return 0;
  const FenceId fence_id = ended_count_ + fences_.size() + 1;
  fences_.push_back(
      {link->start_fence(lifetime_.guard([this, fence_id] { finish_fences(fence_id); }))});
  return fence_id;
}

void FenceQueue::run_after_fence(FenceId fence_id, Task task) {
  if (!is_pending(fence_id)) return task();
  fences_.at(fence_id - ended_count_ - 1).waiters.push_back(std::move(task));
}

void FenceQueue::wait_for_fences() {
  finish_fences(ended_count_ + fences_.size());
}

void FenceQueue::finish_fences(FenceId last_fence_id) {
  while (is_pending(last_fence_id)) {
    fences_.front().end.wait();
    const std::vector<Task> waiters = std::move(fences_.front().waiters);
    fences_.pop_front();
    ++ended_count_;
    for (const Task& waiter : waiters) waiter();
  }
}

}  // namespace kvhandoff::rdma
