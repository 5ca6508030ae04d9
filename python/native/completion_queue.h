#pragma once

#include <sys/eventfd.h>

#include <cstdint>
#include <mutex>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

namespace kvhandoff::python {

/// Carries the outcomes of operations from I/O threads to Python. Thread-safe. Its mutex is never
/// held while the GIL is requested.
class CompletionQueue {
 public:
  /// An operation id, the name of its outcome, and an explanation that may be empty.
  using Completion = std::tuple<std::uint64_t, std::string, std::string>;

  /// Each `push` increments the eventfd `event_descriptor`, which the caller owns.
  explicit CompletionQueue(int event_descriptor) : event_descriptor_(event_descriptor) {}

  void push(std::uint64_t operation_id, std::string_view outcome, std::string_view detail = {}) {
    {
      const std::scoped_lock lock(mutex_);
      completions_.emplace_back(operation_id, outcome, detail);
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
