#include "gateway/instance_pool.h"

#include "agent/timeouts.h"
#include "gateway/handoff_progress.h"
#include "library/net/random.h"
#include "library/net/units.h"

namespace kvhandoff::gateway {

using policy::InstanceRole;

/// A tick fetches further prefixes from this many agents, so that their answers take a few ms.
constexpr std::size_t kMaxPrefixPollCount = 32;
/// The polls of this many instances at one tick take a few ms.
constexpr std::ptrdiff_t kMaxPollBurst = 256;
/// How many instances `probe_link` tries at one tick, besides the last to answer.
constexpr int kLinkProbeCount = 2;

InstancePool::InstancePool(Runtime& runtime, const GatewayOptions& options, InstanceRole role,
                           Duration poll_timeout, std::shared_ptr<LinkState> link)
    : runtime_(runtime),
      options_(options),
      role_(role),
      poll_timeout_(poll_timeout),
      idle_poll_interval_(role == InstanceRole::kPrefill ? timeouts::kIdlePrefillPollInterval
                                                         : timeouts::kIdleDecodePollInterval),
      selector_(role, net::generate_random<std::uint64_t>(runtime)),
      link_(std::move(link)),
      poll_delay_({.normal_delay = timeouts::kPollInterval,
                   .max_allowance = timeouts::kMaxPollAllowance,
                   .window = std::chrono::seconds(1)}),
      upload_delay_({.normal_delay = timeouts::kMaxIntakeTime,
                     .max_allowance = timeouts::kMaxUploadAllowance,
                     .window = std::chrono::seconds(3)}) {}

void InstancePool::update_pod(const PodStatus& status) {
  for (auto entry = instances_.lower_bound({status.domain.pod, ""});
       entry != instances_.end() && entry->first.first == status.domain.pod; ++entry) {
    const std::string& address = entry->first.second;
    if (std::ranges::count(status.ranks, address, &RankStatus::service_address) == 0) {
      set_listing(address,
                  {.domain = entry->second->listing_.domain, .has_expired = status.ranks.empty()});
    }
  }
  // The comparison baseline knows only whether a rank's connection is open.
  const bool is_baseline = options_.failure_scope == FailureScope::kConnection;
  // An instance is a rank with a service address, and adjacent ranks without one. The loop has to
  // reach that rank last. It is the first of them, or with vLLM, whose engine core has it, the
  // last.
  const bool is_address_first = !status.ranks.empty() && !status.ranks[0].service_address.empty();
  Instance::Listing listing;
  for (std::size_t index = 0; index < status.ranks.size(); ++index) {
    const RankStatus* rank =
        &status.ranks[is_address_first ? status.ranks.size() - 1 - index : index];
    if (!listing.is_listed) listing = {status.domain, true, status.verdict == Verdict::kHealthy};
    listing.is_stalled |= rank->is_stalled && !is_baseline;
    listing.is_healthy &=
        rank->connected && !listing.is_stalled && (is_baseline || !rank->is_overdue);
    if (rank->service_address.empty()) continue;
    listing.is_lost = !listing.is_healthy && !is_baseline && status.verdict != Verdict::kDraining &&
                      status.verdict != Verdict::kIncompatible;
    listing.is_excluded =
        status.verdict == Verdict::kDead || status.verdict == Verdict::kQuarantined;
    listing.has_expired = status.verdict == Verdict::kUnknown && rank->connected;
    set_listing(rank->service_address, std::exchange(listing, {}));
  }
}

void InstancePool::update_consumer(const ConsumerInfo& consumer, bool is_listed) {
  const std::string& address = consumer.service_address;
  std::vector<ConsumerInfo>& consumers = consumers_by_address_[address];
  std::erase(consumers, consumer);
  if (is_listed) consumers.push_back(consumer);
  // The oldest listing names the instance, because a later one may have a wrong address.
  const std::string& name = consumers.empty() ? consumer.name : consumers.front().name;
  if (is_listed || instances_.contains({"", address}))
    set_listing(address, {{name, name}, !consumers.empty()});
  if (consumers.empty()) consumers_by_address_.erase(address);
}

bool InstancePool::is_consumer_available(const ConsumerInfo& consumer) const {
  // An agent does not send its name, so it is identified only if one consumer lists its address.
  const auto consumers = consumers_by_address_.find(consumer.service_address);
  if (consumers == consumers_by_address_.end() || consumers->second != std::vector{consumer})
    return false;
  const auto entry = instances_.find({"", consumer.service_address});
  // An instance is available before its API has answered the first probe.
  return entry != instances_.end() && !entry->second->api_monitor_.is_probing() &&
         entry->second->get_availability() == policy::Availability::kAvailable;
}

void InstancePool::set_listing(const std::string& address, const Instance::Listing& listing) {
  const std::pair key(role_ == InstanceRole::kPrefill ? listing.domain.pod : "", address);
  auto entry = instances_.find(key);
  if (entry == instances_.end()) {
    try {
      auto instance = std::make_unique<Instance>(*this, ++last_instance_id_, address);
      instances_by_id_[last_instance_id_] = instance.get();
      entry = instances_.emplace(key, std::move(instance)).first;
      ++link_->instance_count;
      checks_.emplace(std::pair(0, last_instance_id_), entry);
    } catch (const std::invalid_argument& error) {
      return report_bad_address(error);
    }
  }
  const Instance::Listing previous = std::exchange(entry->second->listing_, listing);
  const bool was_excluded = previous.is_excluded;
  entry->second->listing_.has_expired &= previous.is_healthy || previous.has_expired;
  update_expired_listing(entry->second->listing_);
  entry->second->listing_.is_excluded |= was_excluded && !listing.is_healthy;
  if (listing.is_excluded) exclusion_times_[entry->second->id_] = get_time();
  if (was_excluded && listing.is_healthy) {
    selector_.get_outlier_detector().record_readmission(runtime_.get_time(), listing.domain);
    symptoms_.record_readmission(runtime_.get_time(), listing.domain.pod);
  }
  update_selector(*entry->second);
  request_check(*entry->second);
}

void InstancePool::update_expired_listing(Instance::Listing& listing) const {
  if (!listing.has_expired) return;
  listing.is_healthy = is_delayed_;
  listing.is_lost = listing.is_listed && !is_delayed_;
}

void InstancePool::probe_link() {
  // The other pool may have found the overdue poll after this one's last tick.
  if (instances_.empty() || link_->overdue_tick + 1 < tick_index_ ||
      link_->answered_tick + timeouts::kPollInterval / timeouts::kGatewayTickInterval >=
          tick_index_) {
    return;
  }
  const auto send_probe = [](Instance* instance) {
    if (instance != nullptr && !instance->silence_) instance->send_poll();
  };
  send_probe(find_instance(last_answered_id_));
  for (int count = 0; count < kLinkProbeCount; ++count) {
    auto entry = instances_.upper_bound(last_probed_key_);
    if (entry == instances_.end()) entry = instances_.begin();
    last_probed_key_ = entry->first;
    send_probe(entry->second.get());
  }
}

void InstancePool::check_step_groups() {
  std::set<std::string_view> failed_groups;
  for (const auto& [key, instance] : instances_) {
    const std::string& group = instance->hello_.step_group();
    if (!group.empty() && instance->has_failed()) failed_groups.insert(group);
  }
  for (const auto& [key, instance] : instances_) {
    const bool has_failed = failed_groups.contains(instance->hello_.step_group());
    if (std::exchange(instance->has_group_failed_, has_failed) != has_failed)
      update_selector(*instance);
  }
}

void InstancePool::request_check(Instance& instance) {
  if (instance.check_tick_ > tick_index_ + 1) set_check_tick(instance, tick_index_ + 1);
}

void InstancePool::set_check_tick(Instance& instance, std::uint64_t tick_index) {
  auto node = checks_.extract({instance.check_tick_, instance.id_});
  node.key().first = instance.check_tick_ = tick_index;
  checks_.insert(std::move(node));
}

Duration InstancePool::get_poll_interval(const Instance& instance) const {
  const auto instance_count = std::ssize(instances_);
  if (needs_loads_) {
    return timeouts::kRoomPollInterval * std::clamp(instance_count / kMaxPollBurst, 1L, 10L);
  }
  if (!instance.dispatches_.empty()) return timeouts::kIdleDecodePollInterval;
  // The trackers unlist a silent decode instance, and only a poll makes this gateway avoid it.
  if (!instance.listing_.is_listed) return idle_poll_interval_;
  return std::clamp(instance_count * timeouts::kIdlePollSpacing, idle_poll_interval_,
                    timeouts::kMaxIdlePollInterval);
}

void InstancePool::stagger_polls(Instance& instance) const {
  if (std::ssize(instances_) <= kMaxPollBurst) return;
  const std::uint64_t tick_count = get_poll_interval(instance) / timeouts::kGatewayTickInterval;
  instance.poll_tick_ = tick_index_ - instance.id_ % tick_count;
}

void InstancePool::check_instances(bool has_quorum) {
  if (needs_loads_) {
    for (const auto& [key, instance] : instances_) request_check(*instance);
  }
  ++tick_index_;
  relay_.handle_tick(runtime_.get_time());
  poll_delay_.advance_time(timeouts::kGatewayTickInterval);
  upload_delay_.advance_time(timeouts::kGatewayTickInterval);
  Duration max_allowance = poll_delay_.get_allowance();
  std::size_t prefix_poll_count = 0;
  while (!checks_.empty() && checks_.begin()->first.first <= tick_index_) {
    const InstanceMap::iterator entry = checks_.begin()->second;
    Instance& instance = *entry->second;
    instance.check_connection();
    if (instance.has_hello_) max_allowance = std::max(max_allowance, instance.uncounted_silence_);
    if (instance.has_more_prefixes_ && !instance.silence_ &&
        ++prefix_poll_count <= kMaxPrefixPollCount) {
      instance.send_poll();
    }
    // Trackers also unlist an instance that has only paused, and may fail before they list it
    // again.
    const bool may_return =
        !instance.has_other_model_ &&
        (!has_quorum || instance.get_silence() < timeouts::kUnlistedInstanceRetention);
    if (instance.listing_.is_listed || may_return || !instance.dispatches_.empty()) {
      set_check_tick(instance, instance.compute_check_tick());
      continue;
    }
    selector_.remove_instance(instance.id_);
    instances_by_id_.erase(instance.id_);
    starved_ids_.erase(instance.id_);
    exclusion_times_.erase(instance.id_);
    relay_.remove_instance(instance);
    checks_.erase({instance.check_tick_, instance.id_});
    if (instance.summary_entry_) summary_.remove_entry(*instance.summary_entry_);
    instances_.erase(entry);
    --link_->instance_count;
  }
  needs_loads_ = false;
  probe_link();
  if (is_delayed_ != (max_allowance > poll_timeout_)) {
    is_delayed_ = !is_delayed_;
    for (const auto& [key, instance] : instances_) {
      update_expired_listing(instance->listing_);
      if (instance->listing_.has_expired) update_selector(*instance);
    }
  }
  symptoms_.expire_symptoms(runtime_.get_time(), summary_.pods.size());
  if (summary_.step_group_member_count > 0) check_step_groups();
}

policy::BookingId InstancePool::add_booking(const policy::Demand& demand,
                                            const policy::Choice& choice) {
  Instance& instance = get_instance(choice.instance_id);
  if (selector_.is_limited(instance.listing_.domain)) send_notice(instance, Notice::TRIAL_START);
  return selector_.add_booking(runtime_.get_time(), demand, choice);
}

void InstancePool::record_result(policy::InstanceId instance_id, TimePoint start_time,
                                 Outcome outcome) {
  if (!instances_by_id_.contains(instance_id)) return;
  Instance& instance = get_instance(instance_id);
  const FailureDomain& domain = instance.listing_.domain;
  const TimePoint now = runtime_.get_time();
  policy::OutlierDetector& detector = selector_.get_outlier_detector();
  if (detector.try_share_result(now, domain, start_time, outcome)) {
    send_notice(instance, static_cast<Notice::Kind>(outcome), now - start_time);
  }
  if (outcome == Outcome::kError) record_symptom(instance);
  if (outcome == Outcome::kSuccess) symptoms_.record_success(now, domain.pod);
  const Change change = detector.record_result(now, domain, start_time, outcome);
  if (change == Change::kDegraded) send_notice(instance, Notice::DEGRADATION);
  emit_change(domain, change);
}

static_assert(static_cast<int>(Outcome::kSuccess) == proto::OutlierNotice::SUCCESS &&
                  static_cast<int>(Outcome::kReportedFault) == proto::OutlierNotice::REPORTED_FAULT,
              "a notice carries an outcome as its numeric value");

void InstancePool::send_notice(Instance& instance, Notice::Kind kind, Duration age) {
  if (!instance.is_connected()) return;
  Notice& notice = *instance.get_output().add_outlier_notices();
  notice.set_kind(kind);
  notice.set_age_us(net::to_microseconds(age));
}

void InstancePool::handle_notice(const Instance& instance, const Notice& notice) {
  if (!Notice::Kind_IsValid(notice.kind())) return;
  const FailureDomain& domain = instance.listing_.domain;
  const TimePoint now = runtime_.get_time();
  policy::OutlierDetector& detector = selector_.get_outlier_detector();
  if (notice.kind() == Notice::ERROR) record_symptom(instance);
  if (notice.kind() < Notice::DEGRADATION) {
    const TimePoint start_time = now - net::from_microseconds(notice.age_us());
    return emit_change(domain, detector.record_shared_result(now, domain, start_time,
                                                             static_cast<Outcome>(notice.kind())));
  }
  using enum policy::OutlierDetector::Notice;
  emit_change(domain,
              detector.record_notice(
                  now, domain, notice.kind() == Notice::DEGRADATION ? kDegradation : kTrialStart));
}

void InstancePool::record_symptom(const Instance& instance) {
  symptoms_.record_symptom(runtime_.get_time(), instance.listing_.domain.pod, instance.id_);
}

void InstancePool::emit_change(const FailureDomain& domain, Change change) const {
  if (change == Change::kNone) return;
  const TimePoint now = runtime_.get_time();
  const bool is_degraded = change == Change::kDegraded;
  options_.on_event(role_ == InstanceRole::kPrefill
                        ? Event{.name = is_degraded ? "pod_degraded" : "pod_restored",
                                .time = now,
                                .domain = domain,
                                .reason = is_degraded ? "late" : "on_time"}
                        : Event{.name = is_degraded ? "worker_degraded" : "worker_restored",
                                .time = now,
                                .peer = domain.pod});
}

void InstancePool::update_selector(Instance& instance) {
  const proto::AgentMessage::Hello& hello = instance.hello_;
  const policy::Availability previous =
      std::exchange(instance.availability_, instance.assess_availability());
  selector_.update_instance(instance.id_,
                            {instance.listing_.domain,
                             instance.availability_,
                             {hello.step_work(), hello.attention_tokens(), hello.step_tokens()},
                             hello.prefix_cache_tokens(),
                             hello.can_load_history()});
  update_summary(instance);
  update_starved_ids(instance);
  if (role_ == InstanceRole::kDecode && previous == policy::Availability::kAvailable &&
      instance.availability_ != previous && !instance.load_.is_draining() &&
      !instance.load_.is_paused()) {
    std::string detail = instance.describe_api_failure();
    if (detail.empty()) detail = "an instance of its step group has failed";
    options_.on_event({.name = "worker_lost",
                       .time = runtime_.get_time(),
                       .detail = !instance.has_hello_    ? "its connection closed"
                                 : instance.is_silent()  ? "it answers no poll"
                                 : instance.has_failed() ? "its engine makes no progress"
                                                         : detail.c_str(),
                       .peer = instance.listing_.domain.pod});
  }
}

void InstancePool::update_starved_ids(const Instance& instance) {
  if (instance.is_usable() && instance.load_.is_starved()) {
    starved_ids_.insert(instance.id_);
  } else {
    starved_ids_.erase(instance.id_);
  }
}

bool InstancePool::has_slow_device(const Instance& instance) const {
  const policy::UnitTime typical_time = selector_.get_typical_unit_time();
  return typical_time > policy::UnitTime::zero() &&
         policy::UnitTime(instance.load_.unit_seconds()) > kMaxHealthySlowdown * typical_time;
}

http::RequestError InstancePool::create_unavailable_error() const {
  std::string message = "no decode instance is available";
  for (const auto& [key, instance] : instances_) {
    if (!instance->has_hello_ || instance->get_api_state() == ApiMonitor::State::kResponsive)
      continue;
    message += "; " + instance->listing_.domain.pod + ": " + instance->describe_api_failure();
    break;
  }
  return {503, "no_decode_worker", "", message};
}

void InstancePool::update_load(const Instance& instance) {
  const proto::AgentMessage::Load& load = instance.load_;
  update_starved_ids(instance);
  std::vector<Duration> overtakable_times;
  for (const std::uint64_t time_us : load.overtakable_us()) {
    overtakable_times.push_back(net::from_microseconds(time_us));
  }
  selector_.update_load(runtime_.get_time(), instance.id_,
                        {.unit_time = policy::UnitTime(load.unit_seconds()),
                         .wait = net::from_microseconds(load.wait_us()),
                         .urgent_wait = net::from_microseconds(load.urgent_wait_us()),
                         .stream_count = load.stream_count(),
                         .free_tokens = load.free_tokens(),
                         .pending_count = load.pending_count(),
                         .overtakable_times = std::move(overtakable_times),
                         .cache_pressure = load.cache_pressure(),
                         .cached_turn_share = load.cached_turn_share()});
}

std::vector<const Instance*> InstancePool::find_instances(
    const std::function<bool(const Instance&)>& matches) const {
  std::vector<const Instance*> result;
  for (const auto& [key, instance] : instances_) {
    if (matches(*instance)) result.push_back(instance.get());
  }
  return result;
}

void InstancePool::report_bad_address(const std::exception& error) const {
  net::report_rejection(options_.on_event, runtime_.get_time(),
                        {net::CloseCause::kRejected, error.what()});
}

void InstancePool::update_summary(Instance& instance) {
  const proto::AgentMessage::Hello& hello = instance.hello_;
  PoolSummary::Entry entry{
      .pod = role_ == InstanceRole::kPrefill ? instance.listing_.domain.pod : "",
      .is_lost = instance.listing_.is_lost,
      .adapters = {instance.adapters_.begin(), instance.adapters_.end()},
      .model_names = {hello.model_names().begin(), hello.model_names().end()},
      .has_step_group = !hello.step_group().empty() || instance.has_group_failed_,
      .is_usable = instance.is_usable(),
      .host = instance.listing_.domain.host,
      .fingerprint = hello.fingerprint(),
      .validation_digest = hello.limits().validation_digest(),
      .has_prefix_cache = hello.prefix_cache_tokens() > 0,
      .supports_event_ids = hello.supports_event_ids()};
  if (instance.has_other_model_) entry.model_names.clear();
  summary_.add_entry(entry);
  if (const auto previous = std::exchange(instance.summary_entry_, std::move(entry))) {
    summary_.remove_entry(*previous);
  }
}

}  // namespace kvhandoff::gateway
