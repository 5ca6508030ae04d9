#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "kvhandoff/liveness.pb.h"
#include "library/liveness/quorum.h"
#include "library/timeouts.h"

namespace kvhandoff::liveness {

/// Whether the routers can send requests to a watcher, by each tracker's latest lease. A watcher
/// may start before any router, and then counts as confirmed until one fails to confirm it in time.
class ConfirmationState {
 public:
  explicit ConfirmationState(std::size_t tracker_count) : answers_(tracker_count) {}

  void record_lease(TimePoint now, std::size_t tracker_index,
                    const proto::TrackerMessage::Lease& lease) {
    if (is_final_) return;
    Answer& answer = answers_[tracker_index];
    answer = lease.confirmed_router_count() > 0 ? Answer::kConfirmed : Answer::kNoRouter;
    if (lease.pending_router_count() > 0 || lease.has_error()) answer = Answer::kPending;
    const auto has_majority = [&](Answer min_answer) {
      const std::size_t count =
          std::ranges::count_if(answers_, [&](Answer other) { return other >= min_answer; });
      return count >= get_majority(answers_.size());
    };
    is_final_ = has_majority(Answer::kConfirmed);
    if (has_majority(Answer::kNoRouter)) {
      is_confirmed_ = true;
      wait_start_time_.reset();
      return;
    }
    wait_start_time_ = wait_start_time_.value_or(now);
    if (now - *wait_start_time_ >= timeouts::kConfirmationTimeout) is_confirmed_ = false;
  }
  /// Returns true once if some router has withheld its confirmation for too long.
  [[nodiscard]] bool take_error(TimePoint now) {
    return wait_start_time_ && now - *wait_start_time_ >= timeouts::kConfirmationErrorDelay &&
           !std::exchange(has_reported_error_, true);
  }
  void discard_answer(std::size_t tracker_index) { answers_[tracker_index] = Answer::kPending; }

  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }

 private:
  enum class Answer { kPending, kNoRouter, kConfirmed };

  std::vector<Answer> answers_;
  std::optional<TimePoint> wait_start_time_;
  bool is_confirmed_ = false;
  /// Routers have reached the watcher, so its address works.
  bool is_final_ = false;
  bool has_reported_error_ = false;
};

}  // namespace kvhandoff::liveness
