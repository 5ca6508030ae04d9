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
  /// If a task throws, `handle_exception` runs in the catch block and the batch continues.
  void run_tasks(const Task& handle_exception) {
    for (Node* next = take_batch(); next != nullptr;) {
      const std::unique_ptr<Node> node(std::exchange(next, next->next));
      try {
        node->task();
      } catch (...) {
        handle_exception();
      }
    }
  }

  /// Destroys every task, including those that the destructors push.
  void discard_tasks() {
    while (Node* next = take_batch()) {
      while (next != nullptr) delete std::exchange(next, next->next);
    }
  }

 private:
  struct Node {
    Task task;
    Node* next;
  };

  /// Empties the stack and returns its nodes in push order.
  Node* take_batch() {
    Node* oldest = nullptr;
    for (Node* node = newest_.exchange(nullptr, std::memory_order_acquire); node != nullptr;) {
      Node* const older = std::exchange(node->next, oldest);
      oldest = std::exchange(node, older);
    }
    return oldest;
  }

  std::atomic<Node*> newest_ = nullptr;
};

}  // namespace kvhandoff::transport
