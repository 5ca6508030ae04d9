// Admission: whether a router starts, holds or refuses each request.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <utility>

#include "kvhandoff/types.h"

namespace kvhandoff::policy {

struct AdmissionOptions {
  /// The longest predicted wait at which a request is admitted under sustained load. A burst may
  /// wait three times as long.
  Duration max_queue_wait = std::chrono::seconds(1);
  /// The target for the time to first token is twice the service time plus `lateness_tolerance`.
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
  /// The failure domain of those devices, or empty for local prefill.
  std::string host{};
};

/// Keeps a fleet at the load at which it delivers most, whatever its bottleneck is.
///
/// Its signal is the measured against the predicted time to first token. By Little's law, the
/// requests that run at once are the throughput times that time. So the controller limits them to
/// the measured throughput times the target time: the limit grows while requests are early, and
/// shrinks while they are late. A request does not count while it is predicted to wait for a
/// device. Requests above the limit are *held* in the router, and a new request is refused if its
/// predicted wait, in the router and for a device, is too long.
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
  /// A held request that is first in its queue and has room under the limit. Try it next. If that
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
  [[nodiscard]] double get_concurrency_limit() const { return limit_; }
  [[nodiscard]] std::size_t get_held_count() const;

 private:
  enum class State {
    kHeld,
    /// It has started, and is predicted to wait for a device.
    kScheduled,
    /// It counts against the limit.
    kRunning,
    /// It is past its target, and still counts.
    kOverdue,
    /// It is overdue because of its host, so it neither counts nor is measured.
    kOutlier,
  };

  struct Request {
    State state = State::kHeld;
    bool is_short = false;
    Duration service_time{};
    TimePoint first_token_deadline;
    /// When its devices were predicted to start. It is `kScheduled` until then.
    TimePoint start_time;
    /// When it leaves `kScheduled` or `kRunning`, unless it has finished.
    TimePoint transition_time;
    std::string host;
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

  struct LateHost {
    std::set<RequestId> overdue_ids;
    /// Its overdue requests and its outliers.
    std::size_t open_count = 0;
    /// How many of its requests have become overdue since the last one that was on time.
    double consecutive_count = 0;
  };

  /// Means over first tokens. The times are in seconds.
  struct Averages {
    double sample_count = 0;
    double concurrency = 0;
    double service_time = 0;
    double measured_time = 0;

    void add_sample(const Averages& sample, double max_sample_count);
    /// The service time that the fleet delivers in each second, or 1 before the first sample.
    [[nodiscard]] double get_throughput() const;
  };

  [[nodiscard]] Request& get_request(RequestId request_id);
  void advance_requests(TimePoint now);
  void record_punctual_host(const std::string& host);
  void add_sample(TimePoint now, const Request& request);
  void end_period(TimePoint now);
  [[nodiscard]] double get_base_target(double service_time) const;
  [[nodiscard]] double get_target(double service_time) const;
  [[nodiscard]] bool is_saturated() const;
  [[nodiscard]] Duration predict_hold_time(const Lane& lane, double min_throughput) const;

  AdmissionOptions options_;
  std::size_t device_count_ = 1;
  std::unordered_map<RequestId, Request> requests_;
  RequestId last_request_id_ = 0;
  /// Indexed by `Request::is_short`.
  std::array<Lane, 2> lanes_;
  /// The requests that are scheduled or running, by `Request::transition_time`.
  std::set<std::pair<TimePoint, RequestId>> transitions_;
  /// The hosts that have an overdue request or an outlier.
  std::map<std::string, LateHost> late_hosts_;
  /// Over about one round: the time in which each running request is replaced.
  Averages averages_;
  Averages period_averages_;
  TimePoint period_end_ = TimePoint::min();
  /// Multiplies the target, where requests are slow even when few of them run.
  double target_scale_ = 1;
  /// The highest throughput of a period, since just before the limit began to hold requests.
  double peak_throughput_ = 0;
  bool has_met_target_ = false;
  double limit_;
  /// Until when predicted waits may exceed `max_queue_wait`. Empty while they do not.
  std::optional<TimePoint> burst_end_;
  /// No new burst starts before this time, because a request was refused recently.
  TimePoint overload_end_ = TimePoint::min();
  /// When a device is free for a request that is not short, by the latest forecast.
  TimePoint device_free_time_;
};

}  // namespace kvhandoff::policy
