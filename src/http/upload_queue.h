#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "kvhandoff/runtime.h"

namespace kvhandoff::http {

/// Limits the work on large request bodies in one pass of the loop, so that tokens are written in
/// between. The oldest upload goes first. If all advanced together, a burst would be complete, and
/// then parsed, in a single pass.
class UploadQueue {
 public:
  /// Returns how many bytes it has read or parsed.
  using Step = std::function<std::size_t()>;

  explicit UploadQueue(Runtime& runtime) : timer_(runtime.create_timer()) {}

  /// The result is not 0. Uploads take their turns in the order of their ids.
  [[nodiscard]] std::uint64_t allocate_id() { return ++last_id_; }
  /// Runs `step` once, never inline.
  void add_step(std::uint64_t upload_id, Step step);
  void remove_step(std::uint64_t upload_id) { steps_.erase(upload_id); }

 private:
  void schedule_pass();
  void run_steps();

  std::map<std::uint64_t, Step> steps_;
  std::uint64_t last_id_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace kvhandoff::http
