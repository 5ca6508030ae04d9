#pragma once

#include "gateway/demand_estimator.h"
#include "gateway/instance_pool.h"
#include "serving/role.h"

namespace kvhandoff::gateway {

/// Tells an autoscaler how many instances of each role one model needs.
///
/// Agents publish cumulative usage over the requests of all gateways, and each gateway adds its
/// refusals to the counter of one decode agent. So all gateways see the whole fleet's demand.
class ScalingMonitor {
 public:
  ScalingMonitor(const InstancePool& prefill_pool, const InstancePool& decode_pool)
      : prefill_pool_(prefill_pool), decode_pool_(decode_pool) {}

  /// Counts a response with status 429. Omit a retry, whose first attempt has been counted.
  void record_refusal() { ++refused_count_; }
  void handle_tick(TimePoint now);
  /// Whether the model has no instance, and its last decode instances left by a drain. After a
  /// crash it is only down.
  [[nodiscard]] bool is_model_removed() const {
    return is_decode_draining_ && decode_pool_.get_instance_count() == 0 &&
           prefill_pool_.get_instance_count() == 0;
  }
  /// Restores a removed model's gauges until `end_time`. An eviction drains instances too, and only
  /// the requests of clients tell it from a removal.
  void report_outage_until(TimePoint end_time) { outage_end_time_ = end_time; }
  /// Adds none for a removed model, except after `report_outage_until`.
  void add_gauges(const std::string& model_name, std::vector<serving::Gauge>& gauges) const;

 private:
  /// The cumulative fields of `proto::AgentMessage::Load`, or their increase.
  struct Counters {
    std::uint64_t connection_id = 0;
    std::uint64_t used_us = 0;
    std::uint64_t cold_prefill_us = 0;
    std::uint64_t admitted_count = 0;
    std::uint64_t refused_count = 0;
    /// An agent of an earlier release states no usage.
    bool is_unknown = false;
  };

  struct RoleState {
    /// Returns the role's own usage, and adds the increase of the other counters to `increase`.
    DemandEstimator::Sample read_pool(const InstancePool& pool, Duration duration,
                                      Counters& increase);

    std::unordered_map<policy::InstanceId, Counters> last_counters;
    DemandEstimator estimator;
  };

  /// Requires an available decode instance.
  void share_refusals();

  const InstancePool& prefill_pool_;
  const InstancePool& decode_pool_;
  RoleState prefill_;
  RoleState decode_;
  std::optional<TimePoint> last_sample_time_;
  std::optional<TimePoint> outage_end_time_;
  /// Those that no agent has been told of.
  std::uint64_t refused_count_ = 0;
  /// Whether all decode instances were draining at the last sample that had any.
  bool is_decode_draining_ = false;
};

/// Whether the header of OpenAI's and Anthropic's client libraries marks `request` as a retry.
[[nodiscard]] bool is_retry(const http::Request& request);

}  // namespace kvhandoff::gateway
