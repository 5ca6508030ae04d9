// The classes of kvhandoff/policy that a router uses. They keep the GIL, which makes each call
// atomic.
#include "bindings.h"
#include "kvhandoff/policy/admission_controller.h"
#include "kvhandoff/policy/cost_estimator.h"
#include "kvhandoff/policy/rank_selector.h"
#include "kvhandoff/policy/worker_selector.h"

namespace kvhandoff::python {
namespace {

using policy::AdmissionController;
using policy::AdmissionOptions;
using policy::CostEstimator;
using policy::CostEstimatorOptions;
using policy::Forecast;
using policy::HandoffOutcome;
using policy::Placement;
using policy::RankSelector;
using policy::WorkerChoice;
using policy::WorkerDemand;
using policy::WorkerSelector;
using py::arg;

std::vector<std::string> get_degraded_pods(const RankSelector& selector) {
  std::vector<std::string> pods;
  for (const FailureDomain& domain : selector.get_degraded_domains()) pods.push_back(domain.pod);
  return pods;
}

void bind_rank_selector(py::module_& module) {
  py::class_<Placement::Rank>(module, "PlacedRank")
      .def_readonly("rank", &Placement::Rank::rank)
      .def_readonly("data_address", &Placement::Rank::data_address)
      .def_readonly("service_address", &Placement::Rank::service_address);
  py::class_<Placement>(module, "Placement", "The ranks of one pod that prefill a request.")
      .def_property_readonly("host", [](const Placement& self) { return self.domain.host; })
      .def_property_readonly("pod", [](const Placement& self) { return self.domain.pod; })
      .def_property_readonly("ranks", [](const Placement& self) { return self.ranks; })
      .def_readonly("queue_wait", &Placement::queue_wait);
  py::enum_<HandoffOutcome>(module, "HandoffOutcome")
      .value("DELIVERED", HandoffOutcome::kDelivered)
      .value("ABANDONED", HandoffOutcome::kAbandoned)
      .value("CANCELLED", HandoffOutcome::kCancelled);
  py::class_<RankSelector>(module, "RankSelector", "Selects the prefill ranks for each request.")
      .def(py::init<std::uint64_t>(), arg("seed"))
      .def("update_pod", &RankSelector::update_pod, arg("now"), arg("status"))
      .def(
          "update_backlogs",
          [](RankSelector& self, TimePoint now, const std::string& pod,
             const std::vector<Duration>& backlogs) { self.update_backlogs(now, pod, backlogs); },
          arg("now"), arg("pod"), arg("backlogs"))
      .def("select_ranks", &RankSelector::select_ranks, arg("now"), arg("prefill_time"),
           arg("max_rank_count") = 1, arg("excluded_host") = "")
      .def("start_handoff", &RankSelector::start_handoff, arg("now"), arg("placement"),
           arg("prefill_time"))
      .def("finish_prefill", &RankSelector::finish_prefill, arg("now"), arg("handoff_id"))
      .def("finish_handoff", &RankSelector::finish_handoff, arg("now"), arg("handoff_id"),
           arg("outcome"))
      .def("get_usable_count",
           [](const RankSelector& self) { return self.get_rank_counts().usable; })
      .def("get_degraded_pods", &get_degraded_pods);
}

void bind_admission(py::module_& module) {
  py::class_<Forecast>(module, "Forecast", "What a router predicts for one request.")
      .def(py::init<Duration, Duration>(), py::kw_only(), arg("queue_wait"), arg("service_time"))
      .def_readonly("queue_wait", &Forecast::queue_wait)
      .def_readonly("service_time", &Forecast::service_time);
  py::enum_<AdmissionController::Decision>(module, "Decision")
      .value("START", AdmissionController::Decision::kStart)
      .value("HOLD", AdmissionController::Decision::kHold)
      .value("REFUSE", AdmissionController::Decision::kRefuse);
  const auto create_controller = [](Duration max_queue_wait, Duration lateness_tolerance,
                                    std::size_t initial_concurrency) {
    return AdmissionController({.max_queue_wait = max_queue_wait,
                                .lateness_tolerance = lateness_tolerance,
                                .initial_concurrency = initial_concurrency});
  };
  const AdmissionOptions defaults;
  py::class_<AdmissionController>(module, "AdmissionController",
                                  "Decides whether a router starts, holds or refuses each request.")
      .def(py::init(create_controller), py::kw_only(),
           arg("max_queue_wait") = defaults.max_queue_wait,
           arg("lateness_tolerance") = defaults.lateness_tolerance,
           arg("initial_concurrency") = defaults.initial_concurrency)
      .def("set_device_count", &AdmissionController::set_device_count, arg("device_count"))
      .def("check_arrival", &AdmissionController::check_arrival, arg("now"), arg("forecast"),
           arg("first_token_deadline"))
      .def("add_request", &AdmissionController::add_request, arg("service_time"),
           arg("first_token_deadline"))
      .def("find_next_request", &AdmissionController::find_next_request, arg("now"),
           arg("skipped_id") = 0)
      .def("try_start", &AdmissionController::try_start, arg("now"), arg("request_id"),
           arg("forecast"))
      .def("finish_request", &AdmissionController::finish_request, arg("now"), arg("request_id"),
           arg("has_first_token"))
      .def("get_concurrency_limit", &AdmissionController::get_concurrency_limit)
      .def("get_held_count", &AdmissionController::get_held_count);
}

void bind_worker_selector(py::module_& module) {
  py::class_<WorkerDemand>(module, "WorkerDemand", "What one request needs of a decode worker.")
      .def(py::init<std::string, std::optional<std::uint64_t>, Duration, std::size_t>(),
           py::kw_only(), arg("host") = "", arg("affinity_key") = py::none(), arg("prefill_time"),
           arg("state_bytes"));
  py::class_<WorkerChoice>(module, "WorkerChoice")
      .def_readonly("worker", &WorkerChoice::worker)
      .def_readonly("local_prefill", &WorkerChoice::local_prefill);
  py::class_<WorkerSelector>(module, "WorkerSelector",
                             "Selects the decode worker for each request.")
      .def(py::init<std::uint64_t>(), arg("seed"))
      .def("update_worker", &WorkerSelector::update_worker, arg("worker"), arg("capacity_bytes"))
      .def("update_load", &WorkerSelector::update_load, arg("now"), arg("worker"),
           arg("prefill_queue"), arg("slowdown"))
      .def("remove_worker", &WorkerSelector::remove_worker, arg("worker"))
      .def(
          "select_worker",
          [](WorkerSelector& self, TimePoint now, const WorkerDemand& demand,
             const std::vector<std::string>& excluded_workers) {
            return self.select_worker(now, demand, excluded_workers);
          },
          arg("now"), arg("demand"), arg("excluded_workers") = py::tuple())
      .def("add_assignment", &WorkerSelector::add_assignment, arg("worker"), arg("demand"))
      .def("record_fallback", &WorkerSelector::record_fallback, arg("assignment_id"))
      .def("record_first_token", &WorkerSelector::record_first_token, arg("assignment_id"))
      .def("release_assignment", &WorkerSelector::release_assignment, arg("assignment_id"));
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
  bind_rank_selector(module);
  bind_admission(module);
  bind_worker_selector(module);
  bind_cost_estimator(module);
}

}  // namespace kvhandoff::python
