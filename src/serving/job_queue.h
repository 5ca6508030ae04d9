// The order in which a rank computes its jobs.
#pragma once

#include <algorithm>
#include <iterator>
#include <list>

#include "serving/timeouts.h"

namespace kvhandoff::serving {

/// Jobs run in arrival order, with two exceptions. An urgent job overtakes the others, but delays
/// none of them by more than kMaxReorderTime in all. Any job overtakes those whose deadline is more
/// than kMaxReorderTime later, so that long work does not lock out short work. Neither exception
/// takes more than half of the slack that the overtaken job had when it arrived.
///
/// All times are nominal. `add_job` takes time linear in the number of jobs that it overtakes.
template <typename Job>
class JobQueue {
 public:
  /// Few jobs are overtaken for this long, so the bystanders' p99 stays within the budget.
  static constexpr Duration kMaxReorderTime = 2 * kAddedDelayBudget;

  struct Entry {
    Job job;
    Duration remaining_time;
    TimePoint deadline;
    bool is_urgent = false;
    /// When it ends if the device runs at its nominal speed.
    TimePoint nominal_end{};
    /// How much longer any later job, and an urgent one, may delay it.
    Duration max_delay{};
    Duration max_urgent_delay = kMaxReorderTime;
    std::uint64_t arrival_index = 0;
  };
  using Iterator = typename std::list<Entry>::iterator;

  /// `start_time` is when the device will have finished the work that has left the queue.
  Iterator add_job(TimePoint start_time, Entry entry) {
    entry.arrival_index = ++last_arrival_index_;
    backlog_ += entry.remaining_time;
    entry.nominal_end = start_time + backlog_;
    auto position = entries_.end();
    for (; position != entries_.begin() && try_overtake(start_time, entry, *std::prev(position));
         --position) {
      entry.nominal_end -= std::prev(position)->remaining_time;
    }
    entry.max_delay = (entry.deadline - entry.nominal_end) / 2;
    return entries_.insert(position, std::move(entry));
  }

  void set_remaining_time(Iterator entry, Duration remaining_time) {
    backlog_ += remaining_time - entry->remaining_time;
    entry->remaining_time = remaining_time;
  }

  /// An urgent job that is cancelled returns its remaining time to the jobs that it has overtaken.
  void remove_job(Iterator entry) {
    const Duration time = entry->is_urgent ? entry->remaining_time : Duration{};
    for (auto other = std::next(entry); time > Duration::zero() && other != entries_.end();
         ++other) {
      other->nominal_end -= time;
      if (other->arrival_index > entry->arrival_index) continue;
      other->max_delay += time;
      other->max_urgent_delay = std::min(other->max_urgent_delay + time, kMaxReorderTime);
    }
    set_remaining_time(entry, {});
    entries_.erase(entry);
  }

  [[nodiscard]] Duration get_backlog() const { return backlog_; }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] Iterator begin() { return entries_.begin(); }
  [[nodiscard]] Iterator end() { return entries_.end(); }

 private:
  static bool try_overtake(TimePoint now, const Entry& entry, Entry& other) {
    // Urgency does not count against a job whose client allows a small fraction of the time.
    const auto has_priority = [now](const Entry& job, const Entry& rival) {
      return job.is_urgent && (job.deadline - now) / 4 <= rival.deadline - now;
    };
    if (has_priority(other, entry) || entry.remaining_time > other.max_delay) return false;
    if (other.deadline - entry.deadline <= kMaxReorderTime) {
      if (!has_priority(entry, other) || entry.remaining_time > other.max_urgent_delay)
        return false;
      other.max_urgent_delay -= entry.remaining_time;
    }
    other.max_delay -= entry.remaining_time;
    other.nominal_end += entry.remaining_time;
    return true;
  }

  std::list<Entry> entries_;
  Duration backlog_{};
  std::uint64_t last_arrival_index_ = 0;
};

}  // namespace kvhandoff::serving
