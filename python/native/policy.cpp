// The classes of kvhandoff/policy that a router uses. They keep the GIL, which makes each call
// atomic.
#include <cmath>

#include "bindings.h"
#include "kvhandoff/policy/admission_controller.h"
#include "kvhandoff/policy/cost_estimator.h"
#include "kvhandoff/policy/instance_selector.h"
#include "kvhandoff/policy/rescue_policy.h"

namespace kvhandoff::python {
namespace {

using policy::AdmissionController;
using policy::AdmissionOptions;
using policy::Availability;
using policy::Choice;
using policy::CostEstimator;
using policy::CostEstimatorOptions;
using policy::InstanceId;
using policy::InstanceRole;
using policy::InstanceSelector;
using policy::RescuePolicy;
using Change = policy::OutlierDetector::Change;
using py::arg;

double require_non_negative(std::string_view name, double value) {
  if (std::isfinite(value) && value >= 0) return value;
  throw py::value_error(fmt::format("{} must be finite and at least 0, got {}", name, value));
}

/// A `policy::Demand` with the prefixes that it points to. It excludes instances by id, because a
/// Python predicate could change the selector during a selection.
struct OwnedDemand {
  std::unique_ptr<policy::PromptPrefixes> prefixes = std::make_unique<policy::PromptPrefixes>();
  policy::Demand demand;
};

OwnedDemand create_demand(std::uint32_t token_count,
                          const std::vector<std::pair<std::uint64_t, double>>& prefixes,
                          bool is_urgent, std::string prefill_host,
                          std::optional<std::uint64_t> affinity_key,
                          std::vector<InstanceId> excluded_ids,
                          std::optional<std::uint64_t> session_key) {
  OwnedDemand result;
  result.prefixes->session_key = session_key;
  for (const auto& [key, share] : prefixes) {
    if (require_non_negative("the share of a prefix", share) > 1) {
      throw py::value_error(fmt::format("the share of a prefix must be at most 1, got {}", share));
    }
    result.prefixes->keys.push_back(key);
    result.prefixes->shares.push_back(static_cast<float>(share));
  }
  result.demand = {token_count, result.prefixes.get(), is_urgent, std::move(prefill_host),
                   affinity_key};
  result.demand.accepts = [excluded_ids = std::move(excluded_ids)](InstanceId instance_id) {
    return std::ranges::count(excluded_ids, instance_id) == 0;
  };
  return result;
}

void bind_selector_values(py::module_& module) {
  py::enum_<InstanceRole>(module, "InstanceRole")
      .value("PREFILL", InstanceRole::kPrefill)
      .value("DECODE", InstanceRole::kDecode);
  py::enum_<Availability>(module, "Availability")
      .value("UNAVAILABLE", Availability::kUnavailable)
      .value("LAST_RESORT", Availability::kLastResort)
      .value("AVAILABLE", Availability::kAvailable);
  py::enum_<Change>(module, "OutlierChange")
      .value("NONE", Change::kNone)
      .value("DEGRADED", Change::kDegraded)
      .value("RESTORED", Change::kRestored);
  py::class_<OwnedDemand>(module, "Demand", "What one request needs of an instance.")
      .def(py::init(&create_demand), py::kw_only(), arg("token_count"),
           arg("prefixes") = py::tuple(), arg("is_urgent") = false, arg("prefill_host") = "",
           arg("affinity_key") = py::none(), arg("excluded_ids") = py::tuple(),
           arg("session_key") = py::none());
  py::class_<policy::History>(module, "History", "The start of a prompt that an instance holds.")
      .def_readonly("instance_id", &policy::History::instance_id)
      .def_readonly("token_count", &policy::History::token_count)
      .def_readonly("key", &policy::History::key);
  py::class_<Choice>(module, "Choice", "An instance, and the forecast of prefill there.")
      .def_readonly("instance_id", &Choice::instance_id)
      .def_readonly("cached_share", &Choice::cached_share)
      .def_readonly("wait", &Choice::wait)
      .def_readonly("service_time", &Choice::service_time)
      .def_readonly("published_wait", &Choice::published_wait)
      .def_readonly("has_room", &Choice::has_room);
}

void update_instance(InstanceSelector& selector, InstanceId instance_id, std::string host,
                     std::string pod, Availability availability, double step_work,
                     double attention_tokens, std::size_t prefix_cache_tokens) {
  const policy::WorkModel work_model{require_non_negative("step_work", step_work),
                                     require_non_negative("attention_tokens", attention_tokens)};
  selector.update_instance(
      instance_id,
      {{std::move(host), std::move(pod)}, availability, work_model, prefix_cache_tokens});
}

void update_load(InstanceSelector& selector, TimePoint now, InstanceId instance_id, Duration wait,
                 std::optional<Duration> urgent_wait, double unit_time, std::uint32_t stream_count,
                 std::optional<std::size_t> free_tokens, std::optional<std::size_t> pending_count) {
  selector.update_load(
      now, instance_id,
      {policy::UnitTime(require_non_negative("unit_time", unit_time)), wait,
       urgent_wait.value_or(wait), stream_count, free_tokens.value_or(SIZE_MAX), pending_count});
}

std::vector<std::string> get_degraded_pods(const InstanceSelector& selector) {
  std::vector<std::string> pods;
  for (const FailureDomain& domain : selector.get_degraded_domains()) pods.push_back(domain.pod);
  return pods;
}

void bind_selector(py::module_& module) {
  py::class_<InstanceSelector>(module, "InstanceSelector", "Selects among one role's instances.")
      .def(py::init<InstanceRole, std::uint64_t>(), arg("role"), arg("seed"))
      .def("update_instance", &update_instance, arg("instance_id"), py::kw_only(), arg("host"),
           arg("pod"), arg("availability") = Availability::kAvailable, arg("step_work") = 0,
           arg("attention_tokens") = 0, arg("prefix_cache_tokens") = 0)
      .def("update_load", &update_load, arg("now"), arg("instance_id"), py::kw_only(), arg("wait"),
           arg("urgent_wait") = py::none(), arg("unit_time") = 0, arg("stream_count") = 0,
           arg("free_tokens") = py::none(), arg("pending_count") = py::none())
      .def(
          "add_prefixes",
          [](InstanceSelector& self, InstanceId instance_id, const std::vector<std::uint64_t>& keys,
             std::uint32_t new_tokens) { self.add_prefixes(instance_id, keys, new_tokens); },
          arg("instance_id"), arg("keys"), arg("new_tokens"))
      .def(
          "remove_prefixes",
          [](InstanceSelector& self, InstanceId instance_id,
             const std::vector<std::uint64_t>& keys) { self.remove_prefixes(instance_id, keys); },
          arg("instance_id"), arg("keys"))
      .def("clear_prefixes", &InstanceSelector::clear_prefixes, arg("instance_id"))
      .def(
          "find_histories",
          [](const InstanceSelector& self, const OwnedDemand& owned, std::size_t max_count) {
            return self.find_histories(owned.demand, max_count);
          },
          arg("demand"), arg("max_count"))
      .def("remove_instance", &InstanceSelector::remove_instance, arg("instance_id"))
      .def(
          "select_instance",
          [](InstanceSelector& self, TimePoint now, const OwnedDemand& owned) {
            return self.select_instance(now, owned.demand);
          },
          arg("now"), arg("demand"))
      .def(
          "add_booking",
          [](InstanceSelector& self, TimePoint now, const OwnedDemand& owned,
             const Choice& choice) { return self.add_booking(now, owned.demand, choice); },
          arg("now"), arg("demand"), arg("choice"))
      .def("confirm_booking", &InstanceSelector::confirm_booking, arg("booking_id"))
      .def("end_booking", &InstanceSelector::end_booking, arg("booking_id"))
      .def("add_wait", &InstanceSelector::add_wait, arg("now"), arg("instance_id"), arg("time"))
      .def("get_wait", &InstanceSelector::get_wait, arg("now"), arg("instance_id"))
      .def(
          "record_result",
          [](InstanceSelector& self, TimePoint now, policy::InstanceId instance_id,
             TimePoint start_time, bool is_failure) {
            using enum policy::OutlierDetector::Outcome;
            return self.record_result(now, instance_id, start_time, is_failure ? kError : kSuccess);
          },
          arg("now"), arg("instance_id"), arg("start_time"), arg("is_failure"))
      .def("count_available_instances",
           [](const InstanceSelector& self) { return self.count_available_instances(); })
      .def(
          "is_suspect",
          [](const InstanceSelector& self, std::string host, std::string pod) {
            return self.is_suspect({std::move(host), std::move(pod)});
          },
          arg("host"), arg("pod"))
      .def("get_degraded_pods", &get_degraded_pods);
}

void bind_admission(py::module_& module) {
  const auto create_controller = [](Duration max_queue_wait, Duration lateness_tolerance) {
    return AdmissionController({max_queue_wait, lateness_tolerance});
  };
  const AdmissionOptions defaults;
  py::class_<AdmissionController>(module, "AdmissionController",
                                  "The limits by which a router holds or refuses requests.")
      .def(py::init(create_controller), py::kw_only(),
           arg("max_queue_wait") = defaults.max_queue_wait,
           arg("lateness_tolerance") = defaults.lateness_tolerance)
      .def("record_admission", &AdmissionController::record_admission, arg("prefill_time"))
      .def("record_refusal", &AdmissionController::record_refusal, arg("now"))
      .def("reduce_wait_limit", &AdmissionController::reduce_wait_limit, arg("now"),
           arg("wait_limit"), arg("prefill_time"))
      .def("record_first_token", &AdmissionController::record_first_token, arg("now"),
           arg("lateness") = Duration{})
      .def("get_overdue_limit",
           [](const AdmissionController& self) { return self.get_overdue_limit(); })
      .def("get_device_limit",
           [](const AdmissionController& self) { return self.get_device_limit(); })
      .def("get_wait_limit", &AdmissionController::get_wait_limit, arg("now"))
      .def("estimate_hold_time", &AdmissionController::estimate_hold_time, arg("now"),
           arg("held_count"))
      .def("update_wait_limit", &AdmissionController::update_wait_limit, arg("now"),
           arg("predicted_wait"));
}

void bind_rescue_policy(py::module_& module) {
  const auto try_rescue = [](RescuePolicy& self, Duration lost_time, Duration remaining_time,
                             Duration alternative_time, bool is_suspect, std::string_view host,
                             std::size_t start_index) {
    return self.try_rescue({lost_time, remaining_time, is_suspect, host, start_index},
                           alternative_time);
  };
  const auto record_late_handoff = [](RescuePolicy& self, Duration lost_time,
                                      std::string_view host) {
    self.record_late_handoff({.lost_time = lost_time, .host = host});
  };
  py::class_<RescuePolicy>(module, "RescuePolicy", "Decides when a request leaves a slow handoff.")
      .def(py::init<Duration>(), arg("max_lost_time"))
      .def("set_instances_per_host", &RescuePolicy::set_instances_per_host, arg("count"))
      .def("record_delivery", &RescuePolicy::record_delivery, arg("lost_time"))
      .def("record_late_handoff", record_late_handoff, py::kw_only(), arg("lost_time"), arg("host"))
      .def("get_outcome_count", [](const RescuePolicy& self) { return self.get_outcome_count(); })
      .def("try_rescue", try_rescue, py::kw_only(), arg("lost_time"), arg("remaining_time"),
           arg("alternative_time"), arg("is_suspect") = false, arg("host") = "",
           arg("start_index") = 0);
}

void bind_cost_estimator(py::module_& module) {
  const auto create_estimator = [](double prior_time_per_unit, double prior_unit_count,
                                   Duration horizon) {
    return CostEstimator({.prior_time_per_unit = std::chrono::duration<double>(prior_time_per_unit),
                          .prior_unit_count = prior_unit_count,
                          .horizon = horizon});
  };
  py::class_<CostEstimator>(module, "CostEstimator", "Estimates the time of work from samples.")
      .def(py::init(create_estimator), py::kw_only(), arg("prior_time_per_unit"),
           arg("prior_unit_count") = 0, arg("horizon") = CostEstimatorOptions{}.horizon)
      .def("add_sample", &CostEstimator::add_sample, arg("now"), arg("unit_count"), arg("time"))
      .def("estimate_mean", &CostEstimator::estimate_mean, arg("now"), arg("unit_count"))
      .def("estimate_bound", &CostEstimator::estimate_bound, arg("now"), arg("unit_count"));
}

}  // namespace

void bind_policy(py::module_& module) {
  bind_selector_values(module);
  bind_selector(module);
  bind_admission(module);
  bind_rescue_policy(module);
  bind_cost_estimator(module);
}

}  // namespace kvhandoff::python
