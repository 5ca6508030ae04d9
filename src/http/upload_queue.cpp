#include "http/upload_queue.h"

namespace kvhandoff::http {
namespace {

/// About 1 ms of work.
constexpr std::size_t kMaxBytesPerPass = std::size_t{1} << 20;

}  // namespace

void UploadQueue::add_step(std::uint64_t upload_id, Step step) {
  if (steps_.empty()) schedule_pass();
  steps_.emplace(upload_id, std::move(step));
}

void UploadQueue::schedule_pass() {
  timer_->start(Duration::zero(), [this] { run_steps(); });
}

void UploadQueue::run_steps() {
  for (std::size_t byte_count = 0; byte_count < kMaxBytesPerPass && !steps_.empty();) {
    byte_count += steps_.extract(steps_.begin()).mapped()();
  }
  if (!steps_.empty()) schedule_pass();
}

}  // namespace kvhandoff::http
