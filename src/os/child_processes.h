#pragma once

#include <set>
#include <string>

#include "kvhandoff/types.h"

namespace kvhandoff::os {

/// Forked children that succeed or fail together. None outlives this object or its thread.
class ChildProcesses {
 public:
  /// `name` appears in error messages, such as "load generator".
  explicit ChildProcesses(std::string name) : name_(std::move(name)) {}
  ChildProcesses(const ChildProcesses&) = delete;
  ChildProcesses& operator=(const ChildProcesses&) = delete;
  ~ChildProcesses();

  /// Runs `body` in a new child, which fails if it throws. The caller must have no other thread.
  void start_process(const Task& body);

  /// Returns whether every child has exited. Throws std::runtime_error if one failed.
  [[nodiscard]] bool poll_completion();
  /// Waits for every child, or throws std::runtime_error for the first that fails.
  void wait_for_completion();

 private:
  std::string name_;
  /// The children that have not been reaped.
  std::set<int> pids_;
};

}  // namespace kvhandoff::os
