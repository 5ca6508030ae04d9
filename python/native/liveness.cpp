#include "bindings.h"
#include "kvhandoff/fleet_watcher.h"
#include "kvhandoff/tracker.h"

namespace kvhandoff::python {
namespace {

std::vector<std::string> get_service_addresses(const PodStatus& pod) {
  std::vector<std::string> addresses;
  addresses.reserve(pod.ranks.size());
  for (const RankStatus& rank : pod.ranks) {
    addresses.push_back(rank.service_address);
  }
  return addresses;
}

}  // namespace

void bind_liveness(py::module_& module) {
  py::enum_<FailureScope>(module, "FailureScope")
      .value("POD", FailureScope::kPod)
      .value("HOST", FailureScope::kHost);
  py::class_<FailureDomain>(module, "FailureDomain").def(py::init<std::string, std::string>());

  py::class_<PodStatus>(module, "PodStatus", "The verdict of a majority of the trackers on a pod.")
      .def_property_readonly("host", [](const PodStatus& self) { return self.domain.host; })
      .def_property_readonly("pod", [](const PodStatus& self) { return self.domain.pod; })
      .def_property_readonly("verdict",
                             [](const PodStatus& self) { return to_string(self.verdict); })
      .def_readonly("incarnation", &PodStatus::incarnation)
      .def_readonly("evidence", &PodStatus::evidence)
      .def_property_readonly("service_addresses", &get_service_addresses);

  py::class_<FleetWatcherOptions>(module, "FleetWatcherOptions")
      .def(py::init())
      .def_readwrite("trackers", &FleetWatcherOptions::trackers)
      .def_readwrite("secret", &FleetWatcherOptions::secret);
  ThreadedClass<FleetWatcher>(module, "FleetWatcher")
      .def(py::init<Runtime&, FleetWatcherOptions>(), py::keep_alive<1, 2>())
      .def("get_pods", &FleetWatcher::get_pods, ReleaseGil())
      .def("has_quorum", &FleetWatcher::has_quorum, ReleaseGil());

  py::class_<TrackerOptions>(module, "TrackerOptions")
      .def(py::init())
      .def_readwrite("listen_address", &TrackerOptions::listen_address)
      .def_readwrite("trackers", &TrackerOptions::trackers)
      .def_readwrite("secret", &TrackerOptions::secret)
      .def_readwrite("failure_scope", &TrackerOptions::failure_scope)
      .def_readwrite("heartbeat_timeout", &TrackerOptions::heartbeat_timeout);
  ThreadedClass<Tracker>(module, "Tracker")
      .def(py::init<Runtime&, TrackerOptions>(), py::keep_alive<1, 2>())
      .def("get_address", &Tracker::get_address, ReleaseGil());
}

}  // namespace kvhandoff::python
