#pragma once

#include <sys/eventfd.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <system_error>
#include <utility>
#include <vector>

namespace kvhandoff::python {

/// Tells Python which operations have changed their state. Thread-safe. Its mutex is never held
/// while the GIL is requested, and only `push` is called without the GIL.
class CompletionQueue {
 public:
  /// An operation id, and whether that operation has ended. Otherwise it was cancelled.
  using Notification = std::pair<std::uint64_t, bool>;

  CompletionQueue() : descriptor_(eventfd(0, EFD_CLOEXEC)) {
    if (descriptor_ < 0) throw std::system_error(errno, std::generic_category(), "eventfd");
  }
  CompletionQueue(const CompletionQueue&) = delete;
  CompletionQueue& operator=(const CompletionQueue&) = delete;
  // It takes no lock, which in a forked child could be held by a thread that no longer exists.
  ~CompletionQueue() {
    if (descriptor_ >= 0) close(descriptor_);
  }

  /// An eventfd that `push` and `mark_finished` increment.
  [[nodiscard]] int get_descriptor() const { return descriptor_; }

  void push(Notification notification) {
    const std::scoped_lock lock(mutex_);
    notifications_.push_back(notification);
    if (descriptor_ >= 0) eventfd_write(descriptor_, 1);
  }

  /// Says that no further operation will end. Call it once, before `close_descriptor`.
  void mark_finished() {
    if (getpid() != creator_pid_) return;
    is_finished_ = true;
    eventfd_write(descriptor_, 1);
  }
  [[nodiscard]] bool is_finished() const { return is_finished_; }

  /// Later notifications wake nobody.
  void close_descriptor() {
    const std::scoped_lock lock(mutex_);
    close(std::exchange(descriptor_, -1));
  }

  std::vector<Notification> pop_all() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(notifications_, {});
  }

 private:
  int descriptor_;
  pid_t creator_pid_ = getpid();
  std::atomic<bool> is_finished_ = false;
  std::mutex mutex_;
  std::vector<Notification> notifications_;
};

/// The state of one load or offer. An I/O thread writes it, and any thread reads it without a lock,
/// so neither a signal handler nor a finalizer depends on another Python thread for it.
class Completion {
 public:
  /// The name of the outcome, and an explanation that may be empty.
  using Outcome = std::pair<std::string, std::string>;

  Completion(std::shared_ptr<CompletionQueue> queue, std::uint64_t operation_id)
      : queue_(std::move(queue)), operation_id_(operation_id) {}

  [[nodiscard]] std::uint64_t get_operation_id() const { return operation_id_; }

  /// From now on, the library may use the operation's memory until it sets the outcome.
  void mark_started() { is_started_ = true; }
  [[nodiscard]] bool is_started() const { return is_started_; }

  void mark_cancelled() {
    if (!is_cancelled_.exchange(true)) queue_->push({operation_id_, false});
  }
  [[nodiscard]] bool is_cancelled() const { return is_cancelled_; }

  /// Call it at most once.
  void set_outcome(std::string_view name, std::string detail = {}) {
    outcome_ = {std::string(name), std::move(detail)};
    has_outcome_ = true;
    has_outcome_.notify_all();
    queue_->push({operation_id_, true});
  }
  [[nodiscard]] bool has_outcome() const { return has_outcome_; }
  /// Blocks until the outcome is set.
  void wait_for_outcome() const { has_outcome_.wait(false); }
  /// Requires `has_outcome`.
  [[nodiscard]] const Outcome& get_outcome() const { return outcome_; }

 private:
  std::shared_ptr<CompletionQueue> queue_;
  std::uint64_t operation_id_;
  std::atomic<bool> is_started_ = false;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<bool> has_outcome_ = false;
  Outcome outcome_;
};

}  // namespace kvhandoff::python
