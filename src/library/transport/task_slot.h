#pragma once

#include <cstdint>
#include <memory>
#include <utility>

#include "kvhandoff/types.h"

namespace kvhandoff::transport {

/// Holds at most one pending task. Asio cannot cancel a completion handler that is already queued,
/// so handlers refer to the slot and do nothing once it was cleared, set again or destroyed.
class TaskSlot {
 public:
  TaskSlot() = default;
  TaskSlot(const TaskSlot&) = delete;
  TaskSlot& operator=(const TaskSlot&) = delete;
  ~TaskSlot() { clear(); }

  /// Replaces the pending task.
  void set(Task task) {
    ++state_->generation;
    // Destroying the previous task may destroy this slot, so that happens last.
    const Task previous = std::exchange(state_->task, std::move(task));
  }
  void clear() { set(nullptr); }
  [[nodiscard]] bool is_pending() const { return static_cast<bool>(state_->task); }

  /// Returns a completion handler that runs the task that is pending now, at most once.
  [[nodiscard]] auto make_handler() const {
    return [state = state_, generation = state_->generation](const auto&... /*results*/) {
      if (state->generation == generation && state->task) std::exchange(state->task, nullptr)();
    };
  }

 private:
  struct State {
    Task task;
    std::uint64_t generation = 0;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace kvhandoff::transport
