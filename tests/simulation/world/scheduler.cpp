#include "simulation/world/scheduler.h"

#include <algorithm>
#include <stdexcept>
#include <tuple>
#include <utility>

namespace kvhandoff::simulation {
namespace {

constexpr std::uint64_t kMaxStepsWithoutAdvance = 2'000'000;

struct IsLater {
  bool operator()(const Wakeup& left, const Wakeup& right) const {
    return std::tie(left.time, left.sequence_number) > std::tie(right.time, right.sequence_number);
  }
};

}  // namespace

void Wakeup::run_task() const {
  if (!is_stale()) std::exchange(state->task, nullptr)();
}

void Scheduler::schedule_task(TimePoint time, Task task, Executor* executor) {
  schedule_wakeup(time, std::make_shared<Wakeup::State>(
                            Wakeup::State{.task = std::move(task), .executor = executor}));
}

void Scheduler::schedule_wakeup(TimePoint time, std::shared_ptr<Wakeup::State> state) {
  const std::uint64_t generation = state->generation;
  heap_.push_back({std::max(time, time_), next_sequence_number_++, generation, std::move(state)});
  std::push_heap(heap_.begin(), heap_.end(), IsLater{});
}

bool Scheduler::run_step(TimePoint end_time) {
  while (!heap_.empty() && heap_.front().time <= end_time) {
    std::pop_heap(heap_.begin(), heap_.end(), IsLater{});
    Wakeup wakeup = std::move(heap_.back());
    heap_.pop_back();
    if (wakeup.is_stale()) continue;

    if (wakeup.time > time_) step_count_at_last_advance_ = step_count_;
    time_ = wakeup.time;
    if (++step_count_ - step_count_at_last_advance_ > kMaxStepsWithoutAdvance) {
      throw std::runtime_error("livelock: tasks keep running without the clock advancing");
    }
    if (Executor* executor = wakeup.state->executor) {
      executor->dispatch_wakeup(std::move(wakeup));
    } else {
      wakeup.run_task();
    }
    return true;
  }
  time_ = std::max(time_, end_time);
  return false;
}

void Scheduler::drop_tasks() {
  // The destructors of a task's captures may schedule more tasks.
  while (!heap_.empty()) std::exchange(heap_, {}).clear();
}

VirtualTimer::VirtualTimer(Scheduler& scheduler, Executor* executor)
    : scheduler_(scheduler), state_(std::make_shared<Wakeup::State>()) {
  state_->executor = executor;
}

void VirtualTimer::start(Duration delay, Task task) {
  const Executor* executor = state_->executor;
  const TimePoint now = executor != nullptr ? executor->get_time() : scheduler_.get_time();
  ++state_->generation;
  std::swap(state_->task, task);
  scheduler_.schedule_wakeup(now + std::min(delay, TimePoint::max() - now), state_);
}

void VirtualTimer::cancel() {
  ++state_->generation;
  // The task's captures may own this timer, so they are destroyed last.
  const Task task = std::exchange(state_->task, nullptr);
}

void Executor::charge_cpu_time(Duration cpu_time) {
  busy_until_ = get_time() + cpu_time;
  cpu_time_ += cpu_time;
}

void Executor::pause() {
  halt_time_ = scheduler_.get_time() - get_downtime();
  ++pause_count_;
}

void Executor::resume() {
  if (pause_count_ == 1 && !is_stopped_) past_downtime_ += get_downtime();
  --pause_count_;
  schedule_backlog();
}

void Executor::stop() {
  halt_time_ = scheduler_.get_time() - get_downtime();
  is_stopped_ = true;
  backlog_timer_.cancel();
  std::exchange(backlog_, {}).clear();
}

void Executor::dispatch_wakeup(Wakeup wakeup) {
  if (is_stopped_) return;
  if (backlog_.empty() && !is_paused() && busy_until_ <= scheduler_.get_time()) {
    wakeup.run_task();
    return;
  }
  backlog_.push_back(std::move(wakeup));
  schedule_backlog();
}

void Executor::schedule_backlog() {
  if (backlog_.empty() || is_paused() || backlog_timer_.is_pending()) return;
  backlog_timer_.start(get_time() - scheduler_.get_time(), [this] {
    if (is_paused()) return;
    const Wakeup wakeup = std::move(backlog_.front());
    backlog_.pop_front();
    wakeup.run_task();
    schedule_backlog();
  });
}

}  // namespace kvhandoff::simulation
