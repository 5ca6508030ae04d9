#pragma once

#include <utility>

#include "kvhandoff/event.h"

namespace kvhandoff::model {

/// Writes `compute_start` and `compute_end` of one prefill, if it has any step.
class ComputeLog {
 public:
  /// Both events have the fields of `subject`. `on_event` outlives this object.
  ComputeLog(const EventSink& on_event, Event subject)
      : on_event_(on_event), subject_(std::move(subject)) {}

  void add_step() { ++open_step_count_; }

  /// `computed_count` is 0 for a step that copies cached tokens.
  void finish_step(TimePoint start, TimePoint end, std::size_t computed_count) {
    if (!last_step_end_) write_event("compute_start", start);
    subject_.token_count = subject_.token_count.value_or(0) + computed_count;
    last_step_end_ = end;
    --open_step_count_;
    write_end_if_done();
  }

  /// No further step will be added.
  void close() {
    if (!std::exchange(is_closed_, true)) write_end_if_done();
  }

 private:
  void write_end_if_done() {
    if (is_closed_ && open_step_count_ == 0 && last_step_end_) {
      write_event("compute_end", *last_step_end_);
    }
  }

  void write_event(std::string_view name, TimePoint time) {
    subject_.name = name;
    subject_.time = time;
    on_event_(subject_);
  }

  const EventSink& on_event_;
  Event subject_;
  std::size_t open_step_count_ = 0;
  std::optional<TimePoint> last_step_end_;
  bool is_closed_ = false;
};

}  // namespace kvhandoff::model
