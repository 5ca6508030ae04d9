// Admission: whether a router starts, holds or refuses each request.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <set>
#include <unordered_map>
#include <utility>

#include "kvhandoff/types.h"

namespace kvhandoff::policy {

struct AdmissionOptions {
  /// The longest predicted wait at which a request is admitted under sustained load. A burst may
  /// wait three times as long. While a rise of the load is being refused, the limit is half.
  Duration max_queue_wait = std::chrono::seconds(1);
  /// What the tight target adds to twice the service time.
  Duration lateness_tolerance = std::chrono::milliseconds(10);
  /// How many requests may run at once before any has been measured.
  std::size_t initial_concurrency = 16;
};

/// What the router predicts for one request, on the devices that it would use now.
struct Forecast {
  /// The time until those devices can start.
  Duration queue_wait{};
  /// The time from then until the first token, if nothing else ran on the fleet.
  Duration service_time{};
};

/// Keeps a fleet at the load at which it delivers most, whatever its bottleneck is.
///
/// Its signal is the measured against the predicted time to first token. By Little's law, the
/// requests that run at once are the throughput times that time. So the controller limits them to
/// the measured throughput times a target time. A request does not count while it is predicted to
/// wait for a device. Requests above the limit are *held* in the router, and a new request is
/// refused if its predicted wait, in the router and for a device, is too long.
///
/// The target depends on whether load can be the cause of lateness:
/// - While requests arrive about as fast as the fleet has just served them, it cannot. A failed
///   host or a slower network is the likely cause, and holding requests would not help. The target
///   is then *loose*: about eight times the service time, plus half of `max_queue_wait`.
/// - When arrivals rise by half, or even the loose target is missed, the target is *tight*: twice
///   the service time plus `lateness_tolerance`, or twice the time measured before, if that is
///   more.
///
/// A request that is far shorter than the open ones is *short*. Short requests have a queue and a
/// count of their own, so long work never locks them out.
///
/// For each request call `check_arrival`, `add_request`, `try_start` until it does not return
/// `kHold`, and `finish_request`. Retry the held requests after each `finish_request`, and also
/// every few tens of milliseconds, because other routers' work ends without notice.
///
/// It does no I/O and reads no clock, and `now` never decreases. One thread at a time uses it.
class AdmissionController {
 public:
  using RequestId = std::uint64_t;

  enum class Decision {
    kStart,
    kHold,
    /// The request can no longer meet its deadline.
    kRefuse,
  };

  /// Throws std::invalid_argument if a duration is negative or `initial_concurrency` is 0.
  explicit AdmissionController(const AdmissionOptions& options = {});

  /// The number of usable prefill devices. It bounds the throughput that a burst may expect.
  void set_device_count(std::size_t device_count) { device_count_ = device_count; }

  /// Returns nothing if the request is admitted to the queue. Otherwise it is refused, and the
  /// result is the predicted wait, after which a retry makes sense.
  [[nodiscard]] std::optional<Duration> check_arrival(TimePoint now, const Forecast& forecast,
                                                      TimePoint first_token_deadline);
  /// Like `check_arrival`, for a request that is not parsed yet and needs at least
  /// `min_service_time`. It takes constant time, and refuses only during an overload.
  [[nodiscard]] std::optional<Duration> check_overload(TimePoint now, Duration min_service_time);
  /// Appends a request to the held ones.
  [[nodiscard]] RequestId add_request(Duration service_time, TimePoint first_token_deadline);
  /// A held request that is first in its queue. Try it next. If that
  /// returns `kHold`, pass its id as `skipped_id` to get the first one of the other queue.
  [[nodiscard]] std::optional<RequestId> find_next_request(TimePoint now, RequestId skipped_id = 0);
  /// Decides on a held request, with a fresh `forecast`. Throws std::invalid_argument if
  /// `request_id` is not held.
  [[nodiscard]] Decision try_start(TimePoint now, RequestId request_id, const Forecast& forecast);
  /// Call it once for each `add_request`: at the first token, or when the request ends without
  /// one. Throws std::invalid_argument if `request_id` is not open.
  void finish_request(TimePoint now, RequestId request_id, bool has_first_token);

  /// Whether a request of `service_time` would be short now.
  [[nodiscard]] bool is_short(Duration service_time) const;
  [[nodiscard]] double get_concurrency_limit() const;
  [[nodiscard]] std::size_t get_held_count() const;

 private:
  enum class State {
    kHeld,
    /// It has started, and is predicted to wait for a device until `Request::start_time`.
    kScheduled,
    /// It counts against the limit.
    kRunning,
  };

  struct Request {
    State state = State::kHeld;
    bool is_short = false;
    Duration service_time{};
    TimePoint first_token_deadline;
    TimePoint start_time;
    /// The running requests of its lane at `start_time`, with itself.
    std::size_t concurrency = 0;
  };

  /// The open requests of one kind, short or not.
  struct Lane {
    /// In arrival order.
    std::set<RequestId> held_ids;
    Duration held_time{};
    /// The requests that are scheduled or running, and the sum of their service times.
    std::size_t started_count = 0;
    Duration started_time{};
    std::size_t running_count = 0;
  };

  /// Means over first tokens. Here and in the functions below, times are in seconds.
  struct Averages {
    double sample_count = 0;
    double concurrency = 0;
    double service_time = 0;
    double measured_time = 0;

    void add_sample(const Averages& sample, double max_sample_count);
    /// First tokens per second.
    [[nodiscard]] double get_rate() const;
    /// The service time that the fleet delivers in each second, or 1 before the first sample.
    [[nodiscard]] double get_throughput() const;
  };

  [[nodiscard]] Request& get_request(RequestId request_id);
  void record_arrival(TimePoint now);
  [[nodiscard]] std::optional<Duration> check_wait(TimePoint now, const Forecast& forecast,
                                                   TimePoint first_token_deadline);
  void start_scheduled_requests(TimePoint now);
  void add_sample(TimePoint now, const Request& request);
  void end_period(TimePoint now);
  [[nodiscard]] bool has_room(const Lane& lane, const Forecast& forecast,
                              double half_timeout) const;
  [[nodiscard]] bool are_arrivals_high() const;
  [[nodiscard]] bool is_target_tight() const;
  [[nodiscard]] bool is_near_target(double target) const;
  [[nodiscard]] double get_base_target(double service_time) const;
  [[nodiscard]] double get_target_scale(const Averages& averages) const;
  [[nodiscard]] double get_loose_target(double service_time) const;

  AdmissionOptions options_;
  std::size_t device_count_ = 1;
  std::unordered_map<RequestId, Request> requests_;
  RequestId last_request_id_ = 0;
  /// Indexed by `Request::is_short`.
  std::array<Lane, 2> lanes_;
  /// By `Request::start_time`.
  std::set<std::pair<TimePoint, RequestId>> scheduled_requests_;

  /// Over about one round: the time in which each running request is replaced.
  Averages averages_;
  /// The limit for the tight target. It is kept up to date under the loose one too.
  double tight_limit_;
  std::optional<TimePoint> last_arrival_time_;
  /// A moving average, in seconds, and the number of arrivals that it covers.
  double mean_arrival_gap_ = 0;
  double arrival_count_ = 0;
  /// Arrivals exceed `sustained_rate_` by half, or did so since requests began to be held.
  bool is_load_rising_ = false;
  /// The loose target was missed, and the fleet has not kept up for a period since.
  bool is_congested_ = false;

  /// A period lasts about a second. The fleet *keeps up* in it if nothing is held or refused.
  TimePoint period_start_;
  Averages period_averages_;
  /// First tokens per second, in the last period in which the fleet kept up. Empty if unknown.
  std::optional<double> sustained_rate_;
  /// The tight target over the base target, from the time to first token in that period.
  double target_scale_ = 1;
  /// The lowest such scale, since the fleet last became slower.
  double min_target_scale_ = std::numeric_limits<double>::infinity();
  /// Consecutive periods with less than half of `sustained_rate_`.
  int slow_period_count_ = 0;

  /// Since when predicted waits have exceeded `max_queue_wait`. Empty while they do not.
  std::optional<TimePoint> burst_start_;
  /// No new burst starts before this time, because a request was refused recently.
  TimePoint overload_end_ = TimePoint::min();
  /// When a device is free for a request that is not short, by the latest forecast.
  TimePoint device_free_time_;
};

}  // namespace kvhandoff::policy
