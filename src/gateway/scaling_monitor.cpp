#include "gateway/scaling_monitor.h"

#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

bool is_available(const Instance& instance) {
  return instance.get_availability() == policy::Availability::kAvailable;
}

/// A decode instance that offers no history states no host. It shares its fate at least with the
/// other instances of its API server.
std::string_view get_host(const Instance& instance) {
  const proto::AgentMessage::Hello& hello = instance.get_hello();
  return hello.has_sources() ? hello.sources().host() : hello.api_address();
}

}  // namespace

bool is_retry(const http::Request& request) {
  return request.find_header("X-Stainless-Retry-Count").value_or("0") != "0";
}

DemandEstimator::Sample ScalingMonitor::RoleState::read_pool(const InstancePool& pool,
                                                             Duration duration,
                                                             Counters& increase) {
  DemandEstimator::Sample sample{.duration = duration};
  std::unordered_map<std::string_view, std::size_t> counts_by_host;
  std::erase_if(last_counters,
                [&](const auto& entry) { return pool.find_instance(entry.first) == nullptr; });
  for (const Instance* instance : pool.find_instances(&Instance::is_usable)) {
    const proto::AgentMessage::Load& load = instance->get_load();
    if (is_available(*instance)) {
      sample.host_instance_count =
          std::max(sample.host_instance_count, ++counts_by_host[get_host(*instance)]);
    }
    increase.is_unknown |= !load.has_used_us();
    const Counters counters{instance->get_hello().connection_id(), load.used_us(),
                            load.cold_prefill_us(), load.admitted_count(), load.refused_count()};
    const Counters last = std::exchange(last_counters[instance->get_id()], counters);
    // A new connection may be that of a new process, whose counters start at 0.
    if (counters.connection_id != last.connection_id) continue;
    const auto get_increase = [&](std::uint64_t Counters::*counter) {
      return counters.*counter - std::min(counters.*counter, last.*counter);
    };
    sample.used_time += net::from_microseconds(get_increase(&Counters::used_us));
    for (const auto counter :
         {&Counters::cold_prefill_us, &Counters::admitted_count, &Counters::refused_count}) {
      increase.*counter += get_increase(counter);
    }
  }
  return sample;
}

void ScalingMonitor::handle_tick(TimePoint now) {
  if (!last_sample_time_) last_sample_time_ = now;
  const Duration duration = now - *last_sample_time_;
  if (duration < DemandEstimator::kSampleInterval) return;
  last_sample_time_ = now;
  if (decode_pool_.get_instance_count() > 0) {
    const auto is_staying = [](const Instance& each) { return !each.get_load().is_draining(); };
    is_decode_draining_ = decode_pool_.find_instances(is_staying).empty();
  }
  Counters increase;
  DemandEstimator::Sample prefill = prefill_.read_pool(prefill_pool_, duration, increase);
  DemandEstimator::Sample decode = decode_.read_pool(decode_pool_, duration, increase);
  // An autoscaler without a value changes nothing, but it would follow one that is too low.
  if (increase.is_unknown) {
    prefill_.estimator = decode_.estimator = {};
    refused_count_ = 0;
    return;
  }
  // An outage shows no demand, so the estimates keep their values.
  if (decode.host_instance_count == 0) return;
  share_refusals();
  prefill.used_time += net::from_microseconds(increase.cold_prefill_us);
  prefill.admitted_count = decode.admitted_count = static_cast<double>(increase.admitted_count);
  prefill.refused_count = decode.refused_count = static_cast<double>(increase.refused_count);
  prefill_.estimator.add_sample(prefill);
  decode_.estimator.add_sample(decode);
}

void ScalingMonitor::share_refusals() {
  if (refused_count_ == 0) return;
  Instance& instance =
      decode_pool_.get_instance(decode_pool_.find_instances(is_available).front()->get_id());
  instance.get_output().set_refused_count(std::exchange(refused_count_, 0));
  instance.send_poll();
}

void ScalingMonitor::add_gauges(const std::string& model_name,
                                std::vector<serving::Gauge>& gauges) const {
  if (is_model_removed() && outage_end_time_ <= last_sample_time_) return;
  const auto add_role = [&](const char* role, const InstancePool& pool, const RoleState& state) {
    const serving::Labels labels{{"model", model_name}, {"role", role}};
    gauges.push_back({"available_instances", "Instances that take this gateway's requests.",
                      static_cast<double>(pool.get_selector().count_available_instances()),
                      labels});
    const std::optional<DemandEstimator::Estimate>& estimate = state.estimator.get_estimate();
    if (!estimate) return;
    gauges.push_back({"demanded_instances",
                      "Instances that the fleet's admitted and refused requests would keep busy.",
                      estimate->demand, labels});
    gauges.push_back(
        {"required_instances",
         "Instances that the fleet needs, with headroom and a reserve for a lost host.",
         static_cast<double>(estimate->required_count), labels});
  };
  add_role("prefill", prefill_pool_, prefill_);
  add_role("decode", decode_pool_, decode_);
}

}  // namespace kvhandoff::gateway
