#include "serving/metered_engine.h"

#include <algorithm>
#include <utility>

#include "serving/peer_baseline.h"
#include "serving/timeouts.h"

namespace kvhandoff::serving {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr std::size_t kMaxPendingChunkCount = 4;
/// The excess time at which a device is impaired. A hung device reaches it in this time, and one
/// that is 5 times too slow in twice this time, which leaves half of the budget for the rescue.
constexpr Duration kImpairedExcessTime = kAddedDelayBudget / 4;

policy::CostEstimator create_estimator(Duration horizon) {
  return policy::CostEstimator(
      {.prior_time_per_unit = Seconds(1), .prior_unit_count = 0.005, .horizon = horizon});
}

double to_slowdown(Duration time_per_nominal_second) {
  return std::max(Seconds(time_per_nominal_second).count(), 1.0);
}

}  // namespace

MeteredEngine::MeteredEngine(Runtime& runtime, std::unique_ptr<Engine> engine, Task on_chunk_done)
    : runtime_(runtime),
      on_chunk_done_(std::move(on_chunk_done)),
      max_chunk_bytes_(engine->get_max_chunk_bytes()),
      long_term_cost_(create_estimator(2 * kDeviceTimeout)),
      recent_cost_(create_estimator(kImpairedExcessTime)),
      engine_(std::move(engine)) {}

std::unique_ptr<Prefill> MeteredEngine::create_prefill(std::span<const Token> prompt,
                                                       PrefillOutput output) {
  return engine_->create_prefill(prompt, std::move(output));
}

std::size_t MeteredEngine::submit_chunk(Prefill& prefill, std::size_t begin,
                                        std::size_t total_bytes, Task on_done) {
  const std::size_t end = std::min(begin + max_chunk_bytes_, total_bytes);
  const Duration nominal_time = get_profile().get_nominal_prefill_time(end - begin);
  start_chunk(nominal_time);
  prefill.submit_chunk(begin, end, [this, nominal_time, on_done = std::move(on_done)] {
    finish_chunk(nominal_time);
    on_done();
    on_chunk_done_();
  });
  return end;
}

// A thread that has slept gets the CPU at once, so a shorter probe would not reveal contention.
void MeteredEngine::submit_probe() {
  const Duration nominal_time = std::chrono::ceil<Duration>(
      std::min<Seconds>(128 * get_profile().prefill_time_per_token, kDeviceTimeout / 64));
  start_chunk(nominal_time);
  engine_->submit_probe(nominal_time, [this, nominal_time] {
    finish_chunk(nominal_time);
    on_chunk_done_();
  });
}

void MeteredEngine::start_sequence(std::shared_ptr<const BlockList> state,
                                   Engine::SequenceCallback on_done) {
  engine_->start_sequence(std::move(state), std::move(on_done));
}

void MeteredEngine::submit_decode_step(Task on_done) {
  engine_->submit_decode_step([this, on_done = std::move(on_done)] {
    chunk_start_ = std::min(chunk_start_ + get_profile().decode_step_time, runtime_.get_time());
    on_done();
  });
}

void MeteredEngine::start_chunk(Duration nominal_time) {
  pending_time_ += nominal_time;
  if (pending_chunk_count_++ > 0) return;
  chunk_start_ = runtime_.get_time();
  was_last_chunk_slow_ = false;
  // An idle device gives no evidence, so its record fades.
  excess_time_ -= std::min(excess_time_, (chunk_start_ - last_chunk_end_) / 4);
}

void MeteredEngine::finish_chunk(Duration nominal_time) {
  const TimePoint now = runtime_.get_time();
  Duration time = get_running_time();
  was_last_chunk_slow_ = time > kToleratedSlowdown * nominal_time;
  // The workers have given up on the jobs that so long a pause delayed, and it is over for the
  // rest.
  if (time > kToleratedSlowdown * nominal_time + kAddedDelayBudget) {
    excess_time_ = {};
    time = nominal_time;
  }
  excess_time_ = std::min(get_excess_time(time, nominal_time), 2 * kImpairedExcessTime);
  recent_cost_.add_sample(now, Seconds(nominal_time).count(), time);
  // The limit keeps one pause of the process from looking like a slow device for seconds.
  batch_time_ += std::min(time, nominal_time + 2 * kImpairedExcessTime);
  batch_nominal_time_ += nominal_time;
  pending_time_ -= nominal_time;
  chunk_start_ = last_chunk_end_ = now;
  if (--pending_chunk_count_ > 0 && batch_time_ < kImpairedExcessTime) return;
  long_term_cost_.add_sample(now, Seconds(std::exchange(batch_nominal_time_, {})).count(),
                             std::exchange(batch_time_, {}));
}

bool MeteredEngine::has_capacity() const {
  return pending_chunk_count_ < kMaxPendingChunkCount;
}

Duration MeteredEngine::get_running_time() const {
  return is_prefilling() ? runtime_.get_time() - chunk_start_ : Duration{};
}

Duration MeteredEngine::get_excess_time(Duration time, Duration nominal_time) const {
  const auto tolerated_time =
      std::chrono::duration_cast<Duration>(kToleratedSlowdown * nominal_time);
  return std::max(excess_time_ + time - tolerated_time, Duration{});
}

double MeteredEngine::get_mean_slowdown() const {
  return to_slowdown(long_term_cost_.estimate_mean(runtime_.get_time(), 1));
}

double MeteredEngine::get_max_slowdown() const {
  return to_slowdown(long_term_cost_.estimate_bound(runtime_.get_time(), 1));
}

double MeteredEngine::get_recent_slowdown() const {
  const TimePoint now = runtime_.get_time();
  policy::CostEstimator cost = recent_cost_;
  if (is_prefilling()) {
    const Duration nominal_time = pending_time_ / pending_chunk_count_;
    if (get_running_time() > cost.estimate_mean(now, Seconds(nominal_time).count())) {
      cost.add_sample(now, Seconds(nominal_time).count(), get_running_time());
    }
  }
  return to_slowdown(cost.estimate_mean(now, 1));
}

bool MeteredEngine::is_impaired() const {
  if (!is_prefilling()) return false;
  const Duration excess_time =
      get_excess_time(get_running_time(), pending_time_ / pending_chunk_count_);
  return (was_last_chunk_slow_ || excess_time > excess_time_) &&
         std::max(excess_time, excess_time_) >= kImpairedExcessTime;
}

}  // namespace kvhandoff::serving
