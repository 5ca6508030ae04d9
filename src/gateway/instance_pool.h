#pragma once

#include "gateway/common_delay.h"
#include "gateway/gateway.h"
#include "gateway/instance.h"
#include "gateway/pod_symptoms.h"
#include "gateway/update_relay.h"
#include "http/relay_loads.h"

namespace kvhandoff::gateway {

using Outcome = policy::OutlierDetector::Outcome;

/// What the polls of a gateway's pools show of its own link.
struct LinkState {
  std::size_t instance_count = 0;
  /// The tick at which the latest poll that has an answer was sent. The link worked until then.
  std::uint64_t answered_tick = 0;
  /// The last tick at which a poll was unanswered after `timeouts::kPollInterval`.
  std::uint64_t overdue_tick = 0;
  /// The last tick at which an answer arrived over `timeouts::kPollInterval` after its poll.
  std::uint64_t late_answer_tick = 0;
};

/// The instances of one role that a gateway knows, and the selector that chooses among them.
class InstancePool {
 public:
  /// An instance is silent when a poll is unanswered for `poll_timeout`. Pools that share `link`
  /// must have the same ticks.
  InstancePool(Runtime& runtime, const GatewayOptions& options, policy::InstanceRole role,
               Duration poll_timeout,
               std::shared_ptr<LinkState> link = std::make_shared<LinkState>());

  /// Take `FleetCallbacks::on_pod`, `on_consumer` and `is_consumer_usable`.
  void update_pod(const PodStatus& status);
  void update_consumer(const ConsumerInfo& consumer, bool is_listed);
  [[nodiscard]] bool is_consumer_available(const ConsumerInfo& consumer) const;
  /// Call it at each tick. `has_quorum` says whether a majority of the trackers answers.
  void check_instances(bool has_quorum);
  /// Passes the latest load of the instance to the selector.
  void update_load(const Instance& instance);
  /// Makes the next tick poll the instances whose load is older than `kRoomPollInterval`. An agent
  /// does not publish that memory has become free.
  void request_loads() { needs_loads_ = true; }
  /// These two feed the selector, and tell the other gateways what their detectors need.
  [[nodiscard]] policy::BookingId add_booking(const policy::Demand& demand,
                                              const policy::Choice& choice);
  void record_result(policy::InstanceId instance_id, TimePoint start_time, Outcome outcome);

  [[nodiscard]] policy::InstanceSelector& get_selector() { return selector_; }
  [[nodiscard]] const policy::InstanceSelector& get_selector() const { return selector_; }
  [[nodiscard]] const PodSymptoms& get_symptoms() const { return symptoms_; }
  [[nodiscard]] bool should_avoid(policy::InstanceId instance_id) const {
    return symptoms_.should_avoid(get_instance(instance_id).listing_.domain.pod);
  }
  /// The instance stays valid while it has an open dispatch.
  [[nodiscard]] Instance& get_instance(policy::InstanceId instance_id) const {
    return *instances_by_id_.at(instance_id);
  }
  /// Whether its device is much slower than a typical one at present.
  [[nodiscard]] bool has_slow_device(const Instance& instance) const;
  /// Whether over half of the usable instances lack CPU time. Placement avoids fewer by their
  /// streams and queues.
  [[nodiscard]] bool are_most_starved() const {
    return 2 * starved_ids_.size() > selector_.get_usable_count();
  }
  /// Returns null if the pool has forgotten it.
  [[nodiscard]] Instance* find_instance(policy::InstanceId instance_id) const {
    const auto entry = instances_by_id_.find(instance_id);
    return entry == instances_by_id_.end() ? nullptr : entry->second;
  }
  [[nodiscard]] TimePoint get_time() const { return runtime_.get_time(); }
  /// Whether the trackers have excluded the pod of a known instance at or after `time`.
  [[nodiscard]] bool was_excluded_since(policy::InstanceId instance_id, TimePoint time) const {
    const auto entry = exclusion_times_.find(instance_id);
    return entry != exclusion_times_.end() && entry->second >= time;
  }
  /// Includes the unusable ones.
  [[nodiscard]] std::size_t get_instance_count() const { return instances_.size(); }
  /// The sum of `Instance::get_outage_count`, forgotten instances included.
  [[nodiscard]] std::uint64_t get_outage_count() const { return outage_count_; }
  /// Returns the error for a request that no instance can take. It names a failed API, if any.
  [[nodiscard]] http::RequestError create_unavailable_error() const;
  [[nodiscard]] std::vector<const Instance*> find_instances(
      const std::function<bool(const Instance&)>& matches) const;
  /// Includes unusable instances, so that an outage does not make a model unknown.
  [[nodiscard]] bool has_adapter(const std::string& name) const {
    return summary_.adapters.contains(name);
  }
  [[nodiscard]] bool has_model_name(const std::string& name) const {
    return summary_.model_names.contains(name);
  }
  /// These consider the instances that can get a request.
  [[nodiscard]] bool has_usable_instances() const { return !summary_.fingerprints.empty(); }
  [[nodiscard]] bool has_fingerprint(const std::string& fingerprint) const {
    return summary_.fingerprints.contains(fingerprint);
  }
  [[nodiscard]] const PoolSummary::Counts<std::string>& get_fingerprints() const {
    return summary_.fingerprints;
  }
  [[nodiscard]] bool has_several_fingerprints() const { return summary_.fingerprints.size() > 1; }
  [[nodiscard]] bool has_several_limits() const { return summary_.validation_digests.size() > 1; }
  [[nodiscard]] bool has_prefix_caches() const { return summary_.prefix_cache_count > 0; }
  [[nodiscard]] bool supports_event_ids() const { return summary_.missing_event_id_count == 0; }
  /// The share of the pods that a failure or a degradation has taken away.
  [[nodiscard]] double get_lost_share() const {
    return static_cast<double>(summary_.lost_pods.size() +
                               selector_.get_degraded_domains().size()) /
           static_cast<double>(std::max<std::size_t>(summary_.pods.size(), 1));
  }
  [[nodiscard]] std::size_t get_max_instances_per_host() const {
    return summary_.host_sizes.empty() ? 0 : summary_.host_sizes.rbegin()->first;
  }

  /// Gets each valid hello with the address of its agent, and returns whether the instance has this
  /// pool's model. It must not change the pool.
  std::function<bool(const std::string&, const proto::AgentMessage::Hello&)> claim_instance =
      [](const auto&, const auto&) { return true; };

 private:
  friend class Instance;
  using Change = policy::OutlierDetector::Change;
  using Notice = proto::OutlierNotice;

  using InstanceMap = std::map<std::pair<std::string, std::string>, std::unique_ptr<Instance>>;

  /// Makes the next tick check the instance.
  void request_check(Instance& instance);
  void set_check_tick(Instance& instance, std::uint64_t tick_index);
  [[nodiscard]] Duration get_poll_interval(const Instance& instance) const;
  /// Keeps the instances that connect together from being polled at one tick, in a large pool.
  void stagger_polls(Instance& instance) const;
  /// Adds the instance if it is new.
  void set_listing(const std::string& address, const Instance::Listing& listing);
  /// Polls a few other instances while no recent answer shows that the gateway's link works.
  void probe_link();
  /// A lease also ends because this gateway's messages are late. While they are, a pod keeps its
  /// last verdict, and the lease of each decode instance decides whether it loads from that pod.
  void update_expired_listing(Instance::Listing& listing) const;
  void check_step_groups();
  void update_selector(Instance& instance);
  void update_starved_ids(const Instance& instance);
  static void send_notice(Instance& instance, Notice::Kind kind, Duration age = {});
  void handle_notice(const Instance& instance, const Notice& notice);
  void record_symptom(const Instance& instance);
  void emit_change(const FailureDomain& domain, Change change) const;
  void report_bad_address(const std::exception& error) const;
  /// Call it after a change of anything in the instance's `PoolSummary::Entry`.
  void update_summary(Instance& instance);

  Runtime& runtime_;
  const GatewayOptions& options_;
  const policy::InstanceRole role_;
  const Duration poll_timeout_;
  const Duration idle_poll_interval_;
  policy::InstanceSelector selector_;
  PodSymptoms symptoms_;
  const std::shared_ptr<LinkState> link_;
  CommonDelay poll_delay_;
  CommonDelay upload_delay_;
  /// Whether an `Instance::get_message_allowance` of the last tick has exceeded `poll_timeout_`.
  bool is_delayed_ = false;
  /// The instances that `probe_link` polls: the last to answer, and those after the last probed.
  policy::InstanceId last_answered_id_ = 0;
  std::pair<std::string, std::string> last_probed_key_;
  const std::shared_ptr<http::RelayLoads> relay_loads_ = std::make_shared<http::RelayLoads>();
  /// The batches of decode instances are rarer, so they pay off sooner.
  UpdateRelay relay_{options_.max_direct_update_rate /
                     (role_ == policy::InstanceRole::kDecode ? 4 : 1)};
  /// By the name of their pod, which is empty for decode instances, and the address of their agent.
  /// The trackers still list a dead pod when another one has taken over its addresses.
  InstanceMap instances_;
  /// Each instance, by its `check_tick_` and its id. So a tick visits no idle instance.
  std::map<std::pair<std::uint64_t, policy::InstanceId>, InstanceMap::iterator> checks_;
  std::uint64_t tick_index_ = 0;
  std::unordered_map<policy::InstanceId, Instance*> instances_by_id_;
  std::unordered_map<policy::InstanceId, TimePoint> exclusion_times_;
  /// The listed consumers of each service address, oldest first. A successor may be listed before
  /// its predecessor is removed, and a misconfigured consumer may advertise another's address.
  std::map<std::string, std::vector<ConsumerInfo>> consumers_by_address_;
  std::set<policy::InstanceId> starved_ids_;
  policy::InstanceId last_instance_id_ = 0;
  std::uint64_t outage_count_ = 0;
  bool needs_loads_ = false;
  PoolSummary summary_;
};

}  // namespace kvhandoff::gateway
