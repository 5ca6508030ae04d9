// Placement: the choice of a prefill or a decode instance for each request.
#pragma once

#include <map>
#include <random>

#include "kvhandoff/policy/outlier_detector.h"
#include "kvhandoff/policy/prefix_index.h"
#include "kvhandoff/policy/work_model.h"

namespace kvhandoff::policy {

/// A prompt goes ahead of those whose remaining prefill is this many times as long.
inline constexpr int kPrefillOvertakingFactor = 2;
/// What a request is expected to lose in a suspect domain, if it is no trial.
inline constexpr Duration kSuspectCost = std::chrono::milliseconds(500);

enum class InstanceRole { kPrefill, kDecode };

enum class Availability {
  kUnavailable,
  /// It is stalled or draining, and gets a request only if no other instance can.
  kLastResort,
  kAvailable,
};

struct InstanceInfo {
  /// A decode instance is a domain of its own.
  FailureDomain domain;
  Availability availability = Availability::kUnavailable;
  WorkModel work_model{};
  std::size_t prefix_cache_tokens = 0;
  /// A prefill instance can load `Demand::loadable_tokens` instead of computing them.
  bool can_load_history = false;
};

/// The time that an instance takes to load cached tokens from another one.
struct LoadCost {
  /// A load may delay its request by this much if it saves device time. It is about one decode
  /// step.
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(25);

  Duration latency{};
  UnitTime token_time{};

  [[nodiscard]] Duration estimate_load_time(std::size_t token_count) const {
    return latency + estimate_time(static_cast<double>(token_count), token_time);
  }
  /// Whether loading `token_count` tokens is better than computing them in `compute_time`. The load
  /// runs during the request's `wait` for the device.
  [[nodiscard]] bool is_worthwhile(std::size_t token_count, Duration compute_time,
                                   Duration wait = {}) const {
    const Duration time = estimate_load_time(token_count);
    return time - latency < compute_time && time < wait + compute_time + kMaxDelay;
  }
};

/// What an instance has published, over the requests of all routers.
struct InstanceLoad {
  /// 0 if it has measured none.
  UnitTime unit_time{};
  /// The time until new prefill would start, and until urgent prefill would.
  Duration wait{};
  Duration urgent_wait{};
  // For decode instances.
  std::size_t stream_count = 0;
  std::size_t free_tokens = SIZE_MAX;
  /// The streams without a first token, if that is known.
  std::optional<std::size_t> pending_count{};
  /// For prefill instances: the remaining times of the last prompts in the queue, from its end.
  /// A request overtakes them until one is not `kPrefillOvertakingFactor` times as long as itself.
  std::vector<Duration> overtakable_times{};
  /// The chance that a token which its prefix cache evicts now would have been used again.
  double cache_pressure = 0;
  /// For prefill instances: the share of their recent time that mostly cached prompts have taken.
  double cached_turn_share = 0;
};

struct Demand {
  std::size_t token_count = 0;
  /// May be null.
  const PromptPrefixes* prefixes = nullptr;
  /// The request has lost time to a failure. It goes ahead of queued work, and is never a trial.
  bool is_urgent = false;
  /// For a decode instance: the host that prefills the request, or empty for local prefill.
  std::string prefill_host{};
  /// For a decode instance. Requests with equal keys prefer the same few instances, on every
  /// router. A hash of the prefill instance's address lets most handoffs find an open connection.
  std::optional<std::uint64_t> affinity_key{};
  /// If set, it excludes the instances for which it returns false.
  std::function<bool(InstanceId)> accepts{};
  /// The request does not overtake longer ones, except on an instance that has half of it cached.
  bool keeps_order = false;
  /// For a prefill instance: the request is refused if its `get_net_wait` is longer. So any
  /// instance within this limit is preferred, whatever the others have cached.
  Duration max_wait = Duration::max();
  /// For a prefill instance: the length of a prefix that another instance can send to it.
  std::size_t loadable_tokens = 0;
  LoadCost load_cost{};
  /// If set, an instance for which it returns true costs `kSuspectCost` more, and gets no trial.
  std::function<bool(InstanceId)> avoids{};
};

struct Choice {
  InstanceId instance_id = 0;
  /// The part of the prompt that the instance probably has cached.
  double cached_share = 0;
  /// The time until prefill on this instance would start, and the time that it would then take.
  Duration wait{};
  Duration service_time{};
  /// `wait` without the unconfirmed bookings, which are estimates. Refuse only by this one.
  Duration published_wait{};
  /// Whether the instance probably has memory for the request.
  bool has_room = true;
  /// The prefill time of the tokens that the instance need not compute.
  Duration saved_time{};
  /// The part of the prompt that it has after a load, or 0 without one. `wait` includes the load.
  double history_share = 0;
  Duration load_time{};
  /// What the loaded tokens cost other requests, whose histories they evict.
  Duration eviction_time{};

  [[nodiscard]] Duration get_total_time() const { return wait + service_time; }
  /// Admission compares this with its limit. Otherwise a turn would be refused in favor of a cold
  /// prompt, or would compute its history elsewhere and lengthen the queues of other turns.
  [[nodiscard]] Duration get_net_wait() const {
    return std::max(published_wait - saved_time, Duration{});
  }
};

/// The start of a prompt that one instance probably has in its cache.
struct History {
  InstanceId instance_id = 0;
  std::size_t token_count = 0;
  /// The key of that prefix.
  std::uint64_t key = 0;
};

using BookingId = std::uint64_t;

/// Selects among the instances of one role.
///
/// A prefill instance is chosen by the expected end of the prefill, with prefix hits counted. A
/// decode instance is chosen by what the loss of the request's prefill host would cost there, and
/// by its streams. So a conversation stays with its cache, a hot prefix spreads, and so does the
/// fallback work of each host. A selection compares a bounded sample of the instances.
///
/// It does no I/O and reads no clock, and `now` never decreases. One thread at a time uses it.
/// Every call ignores an unknown id.
class InstanceSelector {
 public:
  InstanceSelector(InstanceRole role, std::uint64_t seed) : role_(role), random_(seed) {}

  /// Adds the instance if it is new.
  void update_instance(InstanceId instance_id, const InstanceInfo& info);
  void update_load(TimePoint now, InstanceId instance_id, const InstanceLoad& load);
  /// Records that the instance has cached a prompt, of which `new_tokens` were new to it. The keys
  /// expire after `prefix_cache_tokens` further new tokens. A router that knows the evictions
  /// passes 0, and calls `remove_prefixes`.
  void add_prefixes(InstanceId instance_id, std::span<const std::uint64_t> keys,
                    std::size_t new_tokens);
  void remove_prefixes(InstanceId instance_id, std::span<const std::uint64_t> keys);
  /// For an instance that has lost its cache, as in a restart.
  void clear_prefixes(InstanceId instance_id) { prefix_index_.remove_instance(instance_id); }
  void remove_instance(InstanceId instance_id);

  /// Up to `max_count` instances that hold a prefix of the prompt, the longest first. It heeds
  /// `Demand::accepts`, but neither load nor availability: a draining instance can be a source.
  [[nodiscard]] std::vector<History> find_histories(const Demand& demand,
                                                    std::size_t max_count) const;
  /// Returns nothing if no instance is acceptable. It reserves nothing.
  [[nodiscard]] std::optional<Choice> select_instance(TimePoint now, const Demand& demand);
  /// Counts a request that is on its way to the instance, on top of the published load.
  [[nodiscard]] BookingId add_booking(TimePoint now, const Demand& demand, const Choice& choice);
  /// From now on, the instance's published load includes the request.
  void confirm_booking(BookingId booking_id);
  /// The request needs no more prefill.
  void end_booking(BookingId booking_id);
  /// Counts local prefill until the instance next publishes its load.
  void add_wait(TimePoint now, InstanceId instance_id, Duration time);
  [[nodiscard]] Duration get_wait(TimePoint now, InstanceId instance_id);
  /// See `OutlierDetector`.
  OutlierDetector::Change record_result(TimePoint now, InstanceId instance_id, TimePoint start_time,
                                        OutlierDetector::Outcome outcome);
  /// For readmissions, and for the exchange with other routers.
  [[nodiscard]] OutlierDetector& get_outlier_detector() { return outliers_; }

  [[nodiscard]] bool is_limited(const FailureDomain& domain) const {
    return outliers_.is_limited(domain);
  }
  [[nodiscard]] bool are_most_failing() const { return outliers_.are_most_failing(); }
  [[nodiscard]] bool is_suspect(const FailureDomain& domain) const {
    return outliers_.is_suspect(domain);
  }
  /// The median over the available instances, or 0 if none has measured one.
  [[nodiscard]] UnitTime get_typical_unit_time() const { return typical_unit_time_; }
  [[nodiscard]] std::size_t count_available_instances() const { return available_count_; }
  /// Includes the instances of last resort.
  [[nodiscard]] std::size_t get_usable_count() const { return sorted_.size(); }
  [[nodiscard]] const std::vector<FailureDomain>& get_degraded_domains() const {
    return outliers_.get_limited_domains();
  }

 private:
  struct Instance {
    InstanceId id = 0;
    InstanceInfo info;
    InstanceLoad load;
    /// Both include the unconfirmed bookings.
    TimePoint queue_end;
    TimePoint urgent_queue_end;
    /// When it was last known to have work.
    TimePoint last_work_time;
    /// The sum over all bookings.
    Duration open_time{};
    /// Sums over the unconfirmed bookings.
    Duration booked_time{};
    Duration booked_urgent_time{};
    std::size_t booked_count = 0;
    std::size_t booked_tokens = 0;
    /// The local prefill that the loss of each prefill host would cause.
    std::unordered_map<std::string, Duration> fallback_times;
    std::uint64_t cache_position = 0;
  };

  struct Booking {
    InstanceId instance_id = 0;
    Duration service_time{};
    std::size_t token_count = 0;
    std::string prefill_host;
    bool is_urgent = false;
    bool is_confirmed = false;
  };

  [[nodiscard]] Instance* find_instance(InstanceId instance_id);
  [[nodiscard]] Choice create_choice(TimePoint now, const Demand& demand, const Instance& instance,
                                     double cached_share) const;
  /// Lower is better. `preference_index` is the instance's position for `Demand::affinity_key`.
  [[nodiscard]] Duration compute_cost(TimePoint now, const Demand& demand, const Instance& instance,
                                      const Choice& choice, std::size_t preference_index,
                                      double min_stream_count) const;
  /// Keeps the instance's prefixes.
  void erase_instance(InstanceId instance_id);
  /// Removes it from `sorted_` and `shuffled_`, if its availability has put it there.
  void remove_candidate(const Instance& instance);
  void update_domain(const FailureDomain& domain);
  void update_averages(TimePoint now);

  InstanceRole role_;
  std::minstd_rand random_;
  std::unordered_map<InstanceId, Instance> instances_;
  /// Those that are not unavailable: sorted by domain, so that all routers agree, and in any order.
  std::vector<Instance*> sorted_;
  std::vector<Instance*> shuffled_;
  std::size_t available_count_ = 0;
  std::map<FailureDomain, std::vector<const Instance*>> domain_members_;
  std::unordered_map<BookingId, Booking> bookings_;
  BookingId last_booking_id_ = 0;
  OutlierDetector outliers_;
  PrefixIndex prefix_index_;

  UnitTime typical_unit_time_{};
  double mean_stream_count_ = 0;
  /// A moving average over the last few bookings.
  std::size_t mean_token_count_ = 0;
  TimePoint next_average_time_;
};

}  // namespace kvhandoff::policy
