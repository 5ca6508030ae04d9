// The virtual clock, and the queue of everything that will happen.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "kvhandoff/runtime.h"

namespace kvhandoff::simulation {

class Executor;

/// One start of a timer. It is stale once the timer's generation has moved on.
struct Wakeup {
  struct State {
    Task task;
    std::uint64_t generation = 0;
    Executor* executor = nullptr;
  };

  [[nodiscard]] bool is_stale() const { return state->generation != generation; }
  void run_task() const;

  TimePoint time;
  std::uint64_t sequence_number = 0;
  std::uint64_t generation = 0;
  std::shared_ptr<State> state;
};

/// Runs tasks in the order of their time, and of their scheduling if the times are equal.
class Scheduler {
 public:
  static constexpr TimePoint kStartTime{std::chrono::hours(1)};

  [[nodiscard]] TimePoint get_time() const { return time_; }
  [[nodiscard]] std::uint64_t get_step_count() const { return step_count_; }

  /// Without `executor`, the task belongs to the environment and no fault delays it.
  void schedule_task(TimePoint time, Task task, Executor* executor = nullptr);
  void schedule_wakeup(TimePoint time, std::shared_ptr<Wakeup::State> state);
  /// Runs the next task that is due by `end_time`. If there is none, it advances the clock to
  /// `end_time` and returns false. Throws std::runtime_error if tasks never let the clock advance.
  bool run_step(TimePoint end_time);
  void drop_tasks();

 private:
  TimePoint time_ = kStartTime;
  std::uint64_t next_sequence_number_ = 0;
  std::uint64_t step_count_ = 0;
  std::uint64_t step_count_at_last_advance_ = 0;
  std::vector<Wakeup> heap_;
};

class VirtualTimer final : public Timer {
 public:
  explicit VirtualTimer(Scheduler& scheduler, Executor* executor = nullptr);
  VirtualTimer(const VirtualTimer&) = delete;
  ~VirtualTimer() override { cancel(); }

  void start(Duration delay, Task task) override;
  void cancel() override;
  [[nodiscard]] bool is_pending() const { return state_->task != nullptr; }

 private:
  Scheduler& scheduler_;
  std::shared_ptr<Wakeup::State> state_;
};

/// One process's thread. Its tasks wait, in order, while it is paused or its CPU is busy.
class Executor {
 public:
  explicit Executor(Scheduler& scheduler) : scheduler_(scheduler), backlog_timer_(scheduler) {}

  /// The scheduler's time, plus the CPU time that was charged and has not passed yet.
  [[nodiscard]] TimePoint get_time() const { return std::max(scheduler_.get_time(), busy_until_); }
  [[nodiscard]] Duration get_cpu_time() const { return cpu_time_; }
  [[nodiscard]] bool is_paused() const { return pause_count_ > 0; }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  /// For how long it has been paused or stopped without a break. Zero while it runs.
  [[nodiscard]] Duration get_downtime() const {
    return is_paused() || is_stopped_ ? scheduler_.get_time() - halt_time_ : Duration{};
  }
  /// A clock that stands still while the thread is paused or stopped.
  [[nodiscard]] TimePoint get_running_time() const {
    return scheduler_.get_time() - past_downtime_ - get_downtime();
  }

  void charge_cpu_time(Duration cpu_time);
  /// Pauses nest: the thread runs again after as many calls of `resume`.
  void pause();
  void resume();
  /// No task runs after this call.
  void stop();
  void dispatch_wakeup(Wakeup wakeup);

 private:
  void schedule_backlog();

  Scheduler& scheduler_;
  TimePoint busy_until_;
  TimePoint halt_time_;
  Duration past_downtime_{};
  Duration cpu_time_{};
  int pause_count_ = 0;
  bool is_stopped_ = false;
  std::deque<Wakeup> backlog_;
  VirtualTimer backlog_timer_;
};

}  // namespace kvhandoff::simulation
