#pragma once

#include <boost/intrusive/set.hpp>

#include "gateway/recovery_budget.h"
#include "kvhandoff/runtime.h"

namespace kvhandoff::gateway {

/// Decides when a request may search for a further attempt and start it. Each pass of the event
/// loop does a bounded amount of that work, so leases, polls and tokens never wait for the moves of
/// a whole instance. Speculative attempts also need a token of the `RecoveryBudget`.
class RecoveryQueue {
 public:
  /// Work is counted in prompt tokens. A pass ends with the start that reaches this amount.
  static constexpr std::size_t kMaxPassWork = std::size_t{256} << 10;
  /// The part of a start that does not depend on the prompt.
  static constexpr std::size_t kSearchWork = 4096;

  /// Lower values go first: lost attempts, and then the longest pause.
  struct Priority {
    auto operator<=>(const Priority&) const = default;

    bool is_speculative = false;
    /// The negated time for which no instance has worked on the request.
    Duration negated_pause{};
  };

  /// One request's position. Destroying it leaves the queue.
  class Entry : public boost::intrusive::set_base_hook<
                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    /// `on_turn` runs when `try_acquire` would succeed. It may destroy the entry.
    explicit Entry(Task on_turn) : on_turn_(std::move(on_turn)) {}
    friend bool operator<(const Entry& left, const Entry& right) {
      return left.priority_ < right.priority_;
    }

   private:
    friend class RecoveryQueue;

    const Task on_turn_;
    Priority priority_;
  };

  RecoveryQueue(Runtime& runtime, const RecoveryBudget& budget)
      : budget_(budget), pass_timer_(runtime.create_timer()) {}

  /// Returns whether the request may search now. Otherwise `entry` waits, with `priority`.
  [[nodiscard]] bool try_acquire(Entry& entry, Priority priority);
  /// Call it when a search has led to an attempt.
  void record_start(std::size_t token_count) { pass_work_ += token_count; }
  /// Call it at each tick, because the budget may have grown.
  void handle_tick();

 private:
  [[nodiscard]] bool may_start(const Priority& priority) const {
    return pass_work_ < kMaxPassWork &&
           (!priority.is_speculative || budget_.has_token(-priority.negated_pause));
  }
  /// Starts the next pass once the event loop has served its ready sockets.
  void schedule_pass();

  const RecoveryBudget& budget_;
  const std::unique_ptr<Timer> pass_timer_;
  boost::intrusive::multiset<Entry, boost::intrusive::constant_time_size<false>> entries_;
  /// The entry whose `on_turn_` runs.
  const Entry* current_entry_ = nullptr;
  std::size_t pass_work_ = 0;
  bool is_pass_scheduled_ = false;
};

}  // namespace kvhandoff::gateway
