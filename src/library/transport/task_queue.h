#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include "kvhandoff/types.h"

namespace kvhandoff::transport {

/// A lock-free queue with many producers and one consumer. A producer that is preempted at any
/// instruction delays only its own task.
class TaskQueue {
 public:
  TaskQueue() = default;
  TaskQueue(const TaskQueue&) = delete;
  TaskQueue& operator=(const TaskQueue&) = delete;
  ~TaskQueue() { discard_tasks(); }

  void push(Task task) {
    auto* node = new Node{std::move(task), newest_.load(std::memory_order_relaxed)};
    while (!newest_.compare_exchange_weak(node->next, node, std::memory_order_release,
                                          std::memory_order_relaxed)) {
    }
  }

  /// Runs the tasks that are queued now, oldest first. Those that they push wait for the next call.
  /// After the first task that ends past `deadline`, it returns false if others remain. If a task
  /// throws, `handle_exception` runs in the catch block and the batch continues.
  [[nodiscard]] bool run_tasks(TimePoint deadline, const Task& handle_exception) {
    append_batch();
    while (oldest_ != nullptr) {
      const std::unique_ptr<Node> node(std::exchange(oldest_, oldest_->next));
      try {
        node->task();
      } catch (...) {
        handle_exception();
      }
      if (oldest_ != nullptr && std::chrono::steady_clock::now() >= deadline) return false;
    }
    return true;
  }

  /// Destroys every task, including those that the destructors push.
  void discard_tasks() {
    for (append_batch(); oldest_ != nullptr; append_batch()) {
      delete std::exchange(oldest_, oldest_->next);
    }
  }

 private:
  struct Node {
    Task task;
    Node* next;
  };

  /// Moves the nodes of the stack to the end of the list, in push order.
  void append_batch() {
    Node* const last = newest_.exchange(nullptr, std::memory_order_acquire);
    if (last == nullptr) return;
    Node* first = nullptr;
    for (Node* node = last; node != nullptr;) {
      Node* const older = std::exchange(node->next, first);
      first = std::exchange(node, older);
    }
    (oldest_ == nullptr ? oldest_ : last_->next) = first;
    last_ = last;
  }

  /// The top of the producers' stack.
  std::atomic<Node*> newest_ = nullptr;
  /// The consumer's list. `last_` is valid unless `oldest_` is null.
  Node* oldest_ = nullptr;
  Node* last_ = nullptr;
};

}  // namespace kvhandoff::transport
