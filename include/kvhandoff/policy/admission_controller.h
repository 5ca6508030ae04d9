// Admission: whether a router starts, holds or refuses each request.
#pragma once

#include <array>
#include <optional>

#include "kvhandoff/types.h"

namespace kvhandoff::policy {

struct AdmissionOptions {
  /// The longest predicted wait at which a request is admitted under sustained load. A longer mean
  /// prefill time replaces it; below a second, a proportional part of that time does.
  Duration max_queue_wait = std::chrono::seconds(1);
  /// How far the mean lateness of first tokens may exceed that of the earliest ones, or their
  /// recent jitter, before requests are held.
  Duration lateness_tolerance = std::chrono::milliseconds(75);
};

/// The instances publish their own queues. This controller covers every other bottleneck, such as a
/// network or shared CPUs, from one signal: the requests whose first token is later than predicted.
///
/// By Little's law, those *overdue* requests are the throughput times the mean lateness. While they
/// are more than the recent peak throughput and the tolerated lateness explain, the router holds
/// new requests in a queue. The signal needs no completed request, and ends with its cause.
///
/// It does no I/O and reads no clock, and `now` never decreases. One thread at a time uses it.
class AdmissionController {
 public:
  /// A burst may wait this many times `max_queue_wait`, and may last as long. If it has over twice
  /// the throughput, it may last half of `max_queue_wait`, and then wait only as long.
  static constexpr int kBurstFactor = 3;
  /// This many overdue requests hold none, whatever the throughput.
  static constexpr std::size_t kMinOverdueLimit = 32;
  static constexpr std::size_t kInitialDeviceLimit = 16;
  static constexpr std::size_t kMinDeviceLimit = 2;
  static constexpr Duration kProgressTime = std::chrono::milliseconds(250);

  /// Throws std::invalid_argument unless each duration is between 0 and a day.
  explicit AdmissionController(const AdmissionOptions& options = {});

  /// Call it for each request that is not refused, with the prefill time of its uncached tokens.
  void record_admission(Duration prefill_time);
  /// `lateness` counts from the time that undisturbed devices would have needed.
  void record_first_token(TimePoint now, Duration lateness = {});
  /// Call it at most once for a request, when its prefill has run for `kProgressTime`. `lateness`
  /// is that of its expected end. So a long prompt raises the device limit before its first token.
  void record_progress(Duration lateness);
  /// Call it several times a second, with whether the router or most decode instances lack CPU
  /// time. A stream needs that time until its end, so late first tokens would show it too late.
  void update_starvation(TimePoint now, bool is_starved);
  /// Returns whether a request may start, and counts it if so. While starvation is frequent, starts
  /// are paced: below the recent throughput during a starvation, and above it in between.
  [[nodiscard]] bool try_start_request(TimePoint now);
  /// Requests start only while fewer than this are overdue.
  [[nodiscard]] std::size_t get_overdue_limit() const;
  /// The same for those whose remote prefill is unfinished. Each may become local prefill on one of
  /// `decode_count` devices, whose present speed nothing has measured.
  [[nodiscard]] std::size_t get_overdue_prefill_limit(std::size_t decode_count) const;
  /// That of the last first tokens.
  [[nodiscard]] Duration get_median_lateness() const { return median_lateness_; }
  /// Devices may share a resource, so a new router uses few at once, and one more for each first
  /// token that is on time. It starts with no more than the number of prefills of `prefill_time`
  /// that one device would finish in half of `timeout`, but with at least `kMinDeviceLimit`.
  [[nodiscard]] std::size_t get_device_limit(Duration prefill_time = {},
                                             Duration timeout = {}) const;
  /// How long a request would be held behind `held_count` others.
  [[nodiscard]] Duration estimate_hold_time(TimePoint now, std::size_t held_count) const;
  /// Call it for each arrival, with its predicted wait in the router and for a device. Refuse the
  /// request if that exceeds the result.
  [[nodiscard]] Duration update_wait_limit(TimePoint now, Duration predicted_wait);
  /// Call it for each request that the router or an instance has refused for overload.
  void record_refusal(TimePoint now) { refusals_.add_event(now); }
  /// The part of `wait_limit` for a request with `prefill_time`. While requests are refused, a long
  /// prompt may wait less, so it gets only the devices that shorter ones leave idle.
  [[nodiscard]] Duration reduce_wait_limit(TimePoint now, Duration wait_limit,
                                           Duration prefill_time) const;
  /// The limit of `update_wait_limit`, without an arrival. It lets a router refuse a request before
  /// parsing it.
  [[nodiscard]] Duration get_wait_limit(TimePoint now) const;

 private:
  /// The events of about the last `horizon`.
  struct Rate {
    std::chrono::duration<double> horizon{1};
    double value = 0;
    TimePoint time;

    [[nodiscard]] double get_value(TimePoint now) const;
    void add_event(TimePoint now, double weight = 1) {
      *this = {horizon, get_value(now) + weight, now};
    }
  };

  /// At the peak throughput, if first tokens are this late.
  [[nodiscard]] std::size_t estimate_overdue_count(Duration lateness) const;

  [[nodiscard]] Duration get_max_queue_wait() const;
  [[nodiscard]] bool is_pacing(TimePoint now) const;

  AdmissionOptions options_;
  /// A moving average over the admitted requests.
  Duration mean_prefill_time_{};
  Rate arrival_rate_;
  Rate throughput_;
  Rate refusals_{std::chrono::seconds(5)};
  /// The present throughput would fall with the limit, and lower it further.
  double peak_throughput_ = 0;
  /// A ring buffer, and a low quantile of it: the lateness that even the fastest requests have.
  std::array<Duration, 32> latenesses_{};
  std::size_t first_token_count_ = 0;
  Duration base_lateness_{};
  Duration median_lateness_{};
  /// The base lateness, or the mean without the long delays if that is more.
  Duration tolerated_lateness_{};
  std::size_t on_time_count_ = 0;
  /// The seconds of recent starvation, and whether it goes on.
  Rate starvation_{std::chrono::seconds(2)};
  bool is_starved_ = false;
  TimePoint next_start_time_ = TimePoint::min();
  /// Since when, and until when, predicted waits have been long.
  std::optional<TimePoint> burst_start_;
  TimePoint burst_end_;
};

}  // namespace kvhandoff::policy
