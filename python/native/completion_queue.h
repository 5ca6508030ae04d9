#pragma once

#include <sys/eventfd.h>

#include <cstdint>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

namespace kvhandoff::python {

/// Carries the outcomes of operations from I/O threads to Python. Thread-safe. Its mutex is never
/// held while the GIL is requested.
class CompletionQueue {
 public:
  /// An operation id and the name of its outcome.
  using Completion = std::pair<std::uint64_t, std::string>;

  /// Each `push` increments the eventfd `event_descriptor`, which the caller owns.
  explicit CompletionQueue(int event_descriptor) : event_descriptor_(event_descriptor) {}

  void push(std::uint64_t operation_id, std::string_view outcome) {
    {
      const std::scoped_lock lock(mutex_);
      completions_.emplace_back(operation_id, outcome);
    }
    eventfd_write(event_descriptor_, 1);
  }

  std::vector<Completion> pop_all() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(completions_, {});
  }

 private:
  int event_descriptor_;
  std::mutex mutex_;
  std::vector<Completion> completions_;
};

}  // namespace kvhandoff::python
