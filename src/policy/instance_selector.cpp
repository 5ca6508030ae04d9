#include "kvhandoff/policy/instance_selector.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "kvhandoff/policy/fallback_scheduler.h"

namespace kvhandoff::policy {
namespace {

/// A selection compares this many instances at random, beside those that it prefers.
constexpr std::size_t kSampleSize = 24;
/// It also compares this many holders of the prompt's prefixes, and as many of its session key.
constexpr std::size_t kHolderCount = 6;
/// The part of the uncached prefill that an instance with the session key is expected to save.
constexpr double kSessionSavingShare = 0.25;
/// Even without cache pressure, an eviction counts as this part of its tokens' prefill time. So a
/// conversation does not move for a negligible gain.
constexpr double kMinEvictionWeight = 1.0 / 128;
/// A miss is work, which counts twice, and the prompt that it computes evicts further ones. A load
/// also leaves a stale copy. See journal/conversation-overload.md.
constexpr double kComputePressureWeight = 4;
constexpr double kLoadPressureWeight = 16;
constexpr double kMaxTurnShare = 0.75;
/// An instance that has been idle for this long gets a new conversation that it delays little.
constexpr Duration kUnusedTime = std::chrono::seconds(1);
/// Each affinity key prefers this many instances. A step down their order costs this many streams.
constexpr std::size_t kPreferredCount = 8;
constexpr double kStreamsPerPreference = 3;
/// Unless it is the first sample, an instance counts as at most this many streams below the mean.
/// Otherwise one that has just lost its streams wins every comparison, and fails again under that
/// load.
constexpr double kMaxStreamDeficit = 2;
constexpr Duration kAverageInterval = std::chrono::milliseconds(100);
/// An instance's queue and its open bookings saturate here, so that no sum overflows.
constexpr Duration kMaxQueueTime = std::chrono::years(1);

Duration get_remaining_time(TimePoint now, TimePoint end) {
  return std::max(end, now) - now;
}

std::size_t count_cached_tokens(const Demand& demand, double cached_share) {
  return static_cast<std::size_t>(cached_share * static_cast<double>(demand.token_count));
}

TimePoint extend_queue(TimePoint now, TimePoint end, Duration time) {
  return now + std::min(get_remaining_time(now, end) + time, kMaxQueueTime);
}

}  // namespace

void InstanceSelector::update_instance(InstanceId instance_id, const InstanceInfo& info) {
  if (const Instance* old = find_instance(instance_id); old && old->info.domain != info.domain) {
    const std::uint64_t cache_position = old->cache_position;
    erase_instance(instance_id);
    instances_[instance_id].cache_position = cache_position;
  }
  if (info.prefix_cache_tokens == 0) clear_prefixes(instance_id);
  Instance& instance = instances_[instance_id];
  std::vector<const Instance*>& members = domain_members_[info.domain];
  if (std::ranges::find(members, &instance) == members.end()) members.push_back(&instance);
  remove_candidate(instance);
  instance.id = instance_id;
  instance.info = info;
  if (info.availability != Availability::kUnavailable) {
    const auto get_domain = [](const Instance* other) -> auto& {
      return other->info.domain;
    };
    sorted_.insert(std::ranges::upper_bound(sorted_, info.domain, {}, get_domain), &instance);
    shuffled_.push_back(&instance);
    if (info.availability == Availability::kAvailable) ++available_count_;
  }
  update_domain(info.domain);
}

void InstanceSelector::remove_candidate(const Instance& instance) {
  if (instance.info.availability == Availability::kUnavailable) return;
  std::erase(sorted_, &instance);
  std::erase(shuffled_, &instance);
  if (instance.info.availability == Availability::kAvailable) --available_count_;
}

void InstanceSelector::remove_instance(InstanceId instance_id) {
  clear_prefixes(instance_id);
  erase_instance(instance_id);
}

void InstanceSelector::erase_instance(InstanceId instance_id) {
  const auto entry = instances_.extract(instance_id);
  if (!entry) return;
  remove_candidate(entry.mapped());
  std::erase(domain_members_.at(entry.mapped().info.domain), &entry.mapped());
  std::erase_if(bookings_,
                [&](const auto& pair) { return pair.second.instance_id == instance_id; });
  update_domain(entry.mapped().info.domain);
}

void InstanceSelector::update_domain(const FailureDomain& domain) {
  std::optional<Availability> best;
  for (const Instance* instance : domain_members_.at(domain)) {
    best = std::max(best, {instance->info.availability});
  }
  if (!best) domain_members_.erase(domain);
  best ? outliers_.set_live(domain, best == Availability::kAvailable)
       : outliers_.remove_domain(domain);
}

void InstanceSelector::update_load(TimePoint now, InstanceId instance_id,
                                   const InstanceLoad& load) {
  Instance* instance = find_instance(instance_id);
  if (instance == nullptr) return;
  if (load.wait > Duration::zero() || instance->queue_end > now) instance->last_work_time = now;
  instance->load = load;
  instance->queue_end = now + load.wait + instance->booked_time;
  instance->urgent_queue_end = now + load.urgent_wait + instance->booked_urgent_time;
}

void InstanceSelector::add_prefixes(InstanceId instance_id, std::span<const std::uint64_t> keys,
                                    std::size_t new_tokens) {
  Instance* instance = find_instance(instance_id);
  if (instance == nullptr || instance->info.prefix_cache_tokens == 0) return;
  prefix_index_.add_prefixes(instance_id, keys, instance->cache_position);
  instance->cache_position += new_tokens;
  if (instance->cache_position > instance->info.prefix_cache_tokens) {
    prefix_index_.expire_prefixes(instance_id,
                                  instance->cache_position - instance->info.prefix_cache_tokens);
  }
}

void InstanceSelector::remove_prefixes(InstanceId instance_id,
                                       std::span<const std::uint64_t> keys) {
  prefix_index_.remove_prefixes(instance_id, keys);
}

std::vector<History> InstanceSelector::find_histories(const Demand& demand,
                                                      std::size_t max_count) const {
  std::vector<History> histories;
  if (demand.prefixes == nullptr) return histories;
  const PromptPrefixes& prefixes = *demand.prefixes;
  const PrefixIndex::Lookup lookup = prefix_index_.look_up_keys(prefixes.keys);
  // Requests with one shared prefix get different holders of it.
  const std::uint64_t seed = prefixes.keys.empty() ? 0 : prefixes.keys.back();
  for (const auto& [instance_id, key_index] :
       lookup.find_matches(max_count, seed, demand.accepts)) {
    histories.push_back({instance_id, count_cached_tokens(demand, prefixes.shares.at(key_index)),
                         prefixes.keys[key_index]});
  }
  return histories;
}

std::optional<Choice> InstanceSelector::select_instance(TimePoint now, const Demand& demand) {
  update_averages(now);
  std::optional<Choice> best;
  std::tuple<bool, bool, bool, Duration> best_rank;
  // A short prompt is in time even on a slow link.
  const bool can_be_trial = !demand.is_urgent && demand.token_count >= mean_token_count_;
  PrefixIndex::Lookup holders;
  PrefixIndex::Lookup session_holders;
  if (const PromptPrefixes* prefixes = demand.prefixes) {
    holders = prefix_index_.look_up_keys(prefixes->keys);
    if (prefixes->session_key) {
      session_holders = prefix_index_.look_up_keys({&*prefixes->session_key, 1});
    }
  }
  // Returns whether the instance is fully usable.
  const auto visit_instance = [&](const Instance& instance, std::size_t preference_index,
                                  bool is_first_sample = false) {
    const InstanceInfo& info = instance.info;
    if (info.availability == Availability::kUnavailable) return false;
    const std::optional<std::size_t> key_index = holders.find_key_index(instance.id);
    const Choice choice = create_choice(now, demand, instance,
                                        key_index ? demand.prefixes->shares.at(*key_index) : 0);
    // A session key affects only the order, so no deadline or refusal depends on it.
    Choice expected = choice;
    if (session_holders.find_key_index(instance.id)) {
      expected.service_time = estimate_time(1 - kSessionSavingShare, choice.service_time);
    }
    const bool is_full = role_ == InstanceRole::kPrefill ? choice.get_net_wait() > demand.max_wait
                                                         : !choice.has_room;
    std::tuple rank(info.availability == Availability::kLastResort, false, is_full,
                    compute_cost(now, demand, instance, expected, preference_index,
                                 is_first_sample ? 0 : mean_stream_count_ - kMaxStreamDeficit));
    // The other checks miss the cache, and cannot make the instance the best one.
    if (role_ == InstanceRole::kDecode && best && rank >= best_rank) {
      return info.availability == Availability::kAvailable;
    }
    if (demand.accepts && !demand.accepts(instance.id)) return false;
    const bool is_limited = outliers_.is_limited(info.domain);
    // Rescues empty the queues of a faulty domain, so it would attract work until it is degraded.
    const bool is_suspect =
        is_limited || (role_ == InstanceRole::kPrefill && outliers_.is_suspect(info.domain));
    const bool is_trial = is_suspect && can_be_trial &&
                          (is_limited || choice.wait == Duration::zero()) &&
                          outliers_.is_trial_due(now, info.domain);
    const bool is_avoided =
        (is_suspect && !is_trial) || (demand.avoids && demand.avoids(instance.id));
    std::get<1>(rank) = is_avoided && is_limited && !outliers_.is_recovering(info.domain);
    if (is_avoided) std::get<3>(rank) += kSuspectCost;
    if (!best || rank < best_rank) {
      best = choice;
      best_rank = rank;
    }
    return info.availability == Availability::kAvailable && !is_avoided;
  };

  if (demand.affinity_key) {
    for (std::size_t index = 0; index < std::min(kPreferredCount, sorted_.size()); ++index) {
      visit_instance(*sorted_[(*demand.affinity_key + index) % sorted_.size()], index);
    }
  }
  // Shuffling as it goes keeps the successor of unusable instances from getting their share.
  std::size_t usable_count = 0;
  for (std::size_t index = 0; index < shuffled_.size() && usable_count < kSampleSize; ++index) {
    std::swap(shuffled_[index], shuffled_[index + random_() % (shuffled_.size() - index)]);
    if (!visit_instance(*shuffled_[index], demand.affinity_key ? kPreferredCount : 0, index == 0)) {
      continue;
    }
    ++usable_count;
    if (role_ == InstanceRole::kPrefill && shuffled_[index]->queue_end <= now) break;
  }
  // The sample's first id is random, so each selection compares other holders of a shared prefix.
  const std::uint64_t seed = shuffled_.empty() ? 0 : shuffled_.front()->id;
  for (const PrefixIndex::Lookup* lookup : {&holders, &session_holders}) {
    for (const PrefixMatch& match : lookup->find_matches(kHolderCount, seed, demand.accepts)) {
      // Many instances hold a short prefix. If that counted as affinity, the others would stay
      // idle.
      const bool is_shared = lookup == &holders && demand.affinity_key &&
                             demand.prefixes->shares.at(match.key_index) < 0.5;
      visit_instance(instances_.at(match.instance_id), is_shared ? kPreferredCount : 0);
    }
  }
  return best;
}

Choice InstanceSelector::create_choice(TimePoint now, const Demand& demand,
                                       const Instance& instance, double cached_share) const {
  const bool goes_first = demand.is_urgent && role_ == InstanceRole::kPrefill;
  Choice choice{
      .instance_id = instance.id,
      .cached_share = cached_share,
      .wait = get_remaining_time(now, goes_first ? instance.urgent_queue_end : instance.queue_end),
      .published_wait = get_remaining_time(now, instance.queue_end - instance.booked_time),
      .has_room = instance.booked_tokens + demand.token_count < instance.load.free_tokens};
  // An instance publishes no change when it starts a further step, which delays urgent work too.
  if (goes_first) {
    choice.wait = std::max(choice.wait, std::min(instance.load.urgent_wait,
                                                 get_remaining_time(now, instance.queue_end)));
  }
  // An idle instance's figure is old, and only a request can renew it.
  UnitTime unit_time = instance.load.unit_time;
  if (unit_time == UnitTime::zero() || instance.queue_end <= now) unit_time = typical_unit_time_;
  if (unit_time == UnitTime::zero()) unit_time = kAssumedUnitTime;
  const WorkModel& model = instance.info.work_model;
  std::size_t cached_tokens = count_cached_tokens(demand, cached_share);
  const std::size_t history_end = std::min(demand.loadable_tokens, demand.token_count);
  const Duration history_time =
      estimate_time(model.count_work(cached_tokens, history_end), unit_time);
  if (instance.info.can_load_history && history_end > cached_tokens &&
      demand.load_cost.is_worthwhile(history_end - cached_tokens, history_time, choice.wait)) {
    choice.eviction_time = estimate_time(
        kMinEvictionWeight + kLoadPressureWeight * instance.load.cache_pressure, history_time);
    choice.load_time = demand.load_cost.estimate_load_time(history_end - cached_tokens);
    choice.history_share =
        static_cast<double>(history_end) / static_cast<double>(demand.token_count);
    cached_tokens = history_end;
  }
  choice.service_time = estimate_time(
      model.step_work + model.count_work(cached_tokens, demand.token_count), unit_time);
  // A slow device must not raise the wait that it may have.
  choice.saved_time = estimate_time(
      model.count_work(0, cached_tokens),
      typical_unit_time_ > UnitTime::zero() ? std::min(unit_time, typical_unit_time_) : unit_time);
  const Duration min_wait = get_remaining_time(now, instance.urgent_queue_end);
  const bool keeps_order = demand.keeps_order && 2 * cached_tokens < demand.token_count;
  for (const Duration time : instance.load.overtakable_times) {
    if (keeps_order || time < kPrefillOvertakingFactor * choice.service_time) break;
    for (Duration* wait : {&choice.wait, &choice.published_wait}) {
      *wait = std::max(*wait - time, std::min(*wait, min_wait));
    }
  }
  if (role_ == InstanceRole::kDecode && instance.load.pending_count) {
    const Duration max_wait =
        estimate_time(static_cast<double>(*instance.load.pending_count),
                      FallbackScheduler::kOvertakingFactor * choice.service_time);
    choice.published_wait = std::min(choice.published_wait, max_wait);
  }
  // Even a request that goes first, and its load, wait for the running step. An instance publishes
  // no change when it starts one, so it is half done on average.
  const std::size_t step_begin = mean_token_count_ / 2;
  const double step_work = role_ == InstanceRole::kPrefill
                               ? model.count_work(step_begin, step_begin + model.step_tokens)
                               : 0;
  const Duration step_wait = std::min(get_remaining_time(now, instance.queue_end),
                                      estimate_time(step_work / 2, unit_time));
  choice.wait = std::max(choice.wait, step_wait + choice.load_time);
  return choice;
}

Duration InstanceSelector::compute_cost(TimePoint now, const Demand& demand,
                                        const Instance& instance, const Choice& choice,
                                        std::size_t preference_index,
                                        double min_stream_count) const {
  const UnitTime unit_time =
      typical_unit_time_ > UnitTime::zero() ? typical_unit_time_ : kAssumedUnitTime;
  // Work delays later requests as well as its own, and urgent work delays the queued ones.
  if (role_ == InstanceRole::kPrefill) {
    // So does a load, on its links.
    const Duration overtaken_time = get_remaining_time(now + choice.wait, instance.queue_end);
    // An instance that lacks the system prompts would lose every tie, and so stay idle.
    const bool is_unused = choice.history_share > 0 &&
                           2 * demand.loadable_tokens < demand.token_count &&
                           now - instance.last_work_time > kUnusedTime;
    // The instance's cached turns will overtake a cold prompt, or wait for it, or have to move.
    const bool is_cold = std::max(choice.cached_share, choice.history_share) < 0.5;
    const double turn_share =
        is_cold ? std::clamp(instance.load.cached_turn_share, 0.0, kMaxTurnShare) : 0;
    // Nothing overtakes an urgent prompt, but it shares the device with the prompts that it has
    // overtaken, because their loads need a chunk at intervals.
    const Duration shared_time =
        demand.is_urgent ? std::min(overtaken_time, choice.service_time / 3)
                         : estimate_time(turn_share / (1 - turn_share), choice.service_time);
    const double weight = kComputePressureWeight * instance.load.cache_pressure;
    return estimate_time(weight, choice.service_time) + shared_time + choice.wait +
           2 * choice.service_time + choice.load_time + overtaken_time / 8 + choice.eviction_time -
           (is_unused ? LoadCost::kMaxDelay : Duration{});
  }
  const auto entry = instance.fallback_times.find(demand.prefill_host);
  const Duration fallback_time =
      choice.get_total_time() +
      (entry != instance.fallback_times.end() ? entry->second : Duration{});
  // Stream counts vary at random by about the root of their mean, so it takes a multiple of that to
  // outweigh a hit of the whole prompt. Affinity never outweighs the fallback of an equal prompt.
  const double streams_per_prompt = 4 + 4 * std::sqrt(mean_stream_count_);
  const double stream_count =
      std::max(static_cast<double>(instance.load.stream_count), min_stream_count) +
      static_cast<double>(instance.booked_count) +
      std::min(kStreamsPerPreference * static_cast<double>(preference_index), streams_per_prompt);
  const double prompt_work = instance.info.work_model.count_work(0, demand.token_count + 1);
  return fallback_time + estimate_time(prompt_work * stream_count / streams_per_prompt, unit_time);
}

BookingId InstanceSelector::add_booking(TimePoint now, const Demand& demand, const Choice& choice) {
  Instance* instance = find_instance(choice.instance_id);
  if (instance == nullptr) return 0;
  outliers_.record_start(now, instance->info.domain);
  mean_token_count_ = mean_token_count_ / 4 * 3 + demand.token_count / 4;
  instance->last_work_time = now;
  ++instance->booked_count;
  instance->booked_tokens += demand.token_count;
  const Duration time = std::min(choice.service_time, kMaxQueueTime - instance->open_time);
  instance->open_time += time;
  if (demand.prefill_host.empty()) {
    instance->booked_time += time;
    add_wait(now, choice.instance_id, time);
  } else {
    instance->fallback_times[demand.prefill_host] += time;
  }
  if (demand.is_urgent) {
    instance->booked_urgent_time += time;
    instance->urgent_queue_end = extend_queue(now, instance->urgent_queue_end, time);
  }
  bookings_[++last_booking_id_] = {choice.instance_id, time, demand.token_count,
                                   demand.prefill_host, demand.is_urgent};
  return last_booking_id_;
}

void InstanceSelector::confirm_booking(BookingId booking_id) {
  const auto entry = bookings_.find(booking_id);
  if (entry == bookings_.end() || std::exchange(entry->second.is_confirmed, true)) return;
  const Booking& booking = entry->second;
  Instance& instance = instances_.at(booking.instance_id);
  --instance.booked_count;
  instance.booked_tokens -= booking.token_count;
  if (booking.prefill_host.empty()) instance.booked_time -= booking.service_time;
  if (booking.is_urgent) instance.booked_urgent_time -= booking.service_time;
}

void InstanceSelector::end_booking(BookingId booking_id) {
  if (!bookings_.contains(booking_id)) return;
  const Booking booking = bookings_.at(booking_id);
  confirm_booking(booking_id);
  bookings_.erase(booking_id);
  Instance& instance = instances_.at(booking.instance_id);
  instance.open_time -= booking.service_time;
  if (booking.is_urgent && !booking.is_confirmed) instance.urgent_queue_end -= booking.service_time;
  if (!booking.prefill_host.empty()) {
    Duration& time = instance.fallback_times[booking.prefill_host];
    if ((time -= booking.service_time) == Duration::zero()) {
      instance.fallback_times.erase(booking.prefill_host);
    }
  } else if (!booking.is_confirmed) {
    instance.queue_end -= booking.service_time;
  }
}

void InstanceSelector::add_wait(TimePoint now, InstanceId instance_id, Duration time) {
  if (Instance* instance = find_instance(instance_id)) {
    instance->queue_end = extend_queue(now, instance->queue_end, time);
  }
}

Duration InstanceSelector::get_wait(TimePoint now, InstanceId instance_id) {
  const Instance* instance = find_instance(instance_id);
  return instance != nullptr ? get_remaining_time(now, instance->queue_end) : Duration{};
}

OutlierDetector::Change InstanceSelector::record_result(TimePoint now, InstanceId instance_id,
                                                        TimePoint start_time,
                                                        OutlierDetector::Outcome outcome) {
  const Instance* instance = find_instance(instance_id);
  if (instance == nullptr) return OutlierDetector::Change::kNone;
  return outliers_.record_result(now, instance->info.domain, start_time, outcome);
}

InstanceSelector::Instance* InstanceSelector::find_instance(InstanceId instance_id) {
  const auto entry = instances_.find(instance_id);
  return entry != instances_.end() ? &entry->second : nullptr;
}

void InstanceSelector::update_averages(TimePoint now) {
  if (now < next_average_time_ || sorted_.empty()) return;
  next_average_time_ = now + kAverageInterval;
  std::vector<UnitTime> unit_times;
  std::size_t stream_count = 0;
  for (const Instance* instance : sorted_) {
    if (instance->load.unit_time > UnitTime::zero()) unit_times.push_back(instance->load.unit_time);
    stream_count += instance->load.stream_count;
  }
  mean_stream_count_ = static_cast<double>(stream_count) / static_cast<double>(sorted_.size());
  if (unit_times.empty()) return;
  const auto median = unit_times.begin() + (std::ssize(unit_times) - 1) / 2;
  std::ranges::nth_element(unit_times, median);
  typical_unit_time_ = *median;
}

}  // namespace kvhandoff::policy
