#include "bindings.h"
#include "event_queue.h"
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

struct SubscriptionHandle {
  FleetWatcher::Subscription subscription;
};

SubscriptionHandle* subscribe(FleetWatcher& watcher, const std::shared_ptr<EventQueue>& queue) {
  return new SubscriptionHandle{watcher.subscribe(queue->create_fleet_callbacks())};
}

void set_advertisement(FleetWatcherOptions& options,
                       const std::pair<std::string, std::string>& value) {
  options.advertisement = {.name = value.first, .service_address = value.second};
}

}  // namespace

void bind_liveness(py::module_& module) {
  py::enum_<FailureScope>(module, "FailureScope")
      .value("POD", FailureScope::kPod)
      .value("HOST", FailureScope::kHost);
  py::class_<FailureDomain>(module, "FailureDomain").def(py::init<std::string, std::string>());

  py::class_<RankStatus>(module, "RankStatus", "One rank of a pod.")
      .def_readonly("data_address", &RankStatus::data_address)
      .def_readonly("service_address", &RankStatus::service_address)
      .def_readonly("is_connected", &RankStatus::connected)
      .def_readonly("is_stalled", &RankStatus::is_stalled)
      .def_readonly("is_overdue", &RankStatus::is_overdue);

  py::class_<PodStatus>(module, "PodStatus", "The verdict of a majority of the trackers on a pod.")
      .def_property_readonly("host", [](const PodStatus& self) { return self.domain.host; })
      .def_property_readonly("pod", [](const PodStatus& self) { return self.domain.pod; })
      .def_property_readonly("verdict",
                             [](const PodStatus& self) { return to_string(self.verdict); })
      .def_readonly("incarnation", &PodStatus::incarnation)
      .def_readonly("fingerprint", &PodStatus::fingerprint)
      .def_property_readonly("ranks", [](const PodStatus& self) { return self.ranks; })
      .def_readonly("evidence", &PodStatus::evidence)
      .def_property_readonly("service_addresses", &get_service_addresses);

  bind_node_options<FleetWatcherOptions>(module, "FleetWatcherOptions")
      .def_readwrite("trackers", &FleetWatcherOptions::trackers)
      .def_readwrite("is_router", &FleetWatcherOptions::is_router)
      .def_readwrite("watches_decode_pods", &FleetWatcherOptions::watches_decode_pods)
      .def_property("advertisement", nullptr, &set_advertisement)
      .def_readwrite("fingerprint", &FleetWatcherOptions::fingerprint);
  const ThreadedClass<SubscriptionHandle> subscription_class(module, "Subscription");
  ThreadedClass<FleetWatcher>(module, "FleetWatcher")
      .def(py::init<Runtime&, FleetWatcherOptions>(), py::keep_alive<1, 2>())
      .def("get_pods", &FleetWatcher::get_pods, ReleaseGil())
      .def("subscribe", &subscribe, py::keep_alive<0, 1>(), ReleaseGil())
      .def("get_registration_error", &FleetWatcher::get_registration_error, ReleaseGil())
      .def("set_advertised", &FleetWatcher::set_advertised, ReleaseGil())
      .def("is_registered", &FleetWatcher::is_registered, ReleaseGil())
      .def("has_quorum", &FleetWatcher::has_quorum, ReleaseGil());

  bind_node_options<TrackerOptions>(module, "TrackerOptions")
      .def_readwrite("listen_address", &TrackerOptions::listen_address)
      .def_readwrite("trackers", &TrackerOptions::trackers)
      .def_readwrite("failure_scope", &TrackerOptions::failure_scope)
      .def_readwrite("group", &TrackerOptions::group)
      .def_readwrite("heartbeat_timeout", &TrackerOptions::heartbeat_timeout);
  ThreadedClass<Tracker>(module, "Tracker")
      .def(py::init<Runtime&, TrackerOptions>(), py::keep_alive<1, 2>())
      .def("get_address", &Tracker::get_address, ReleaseGil());
}

}  // namespace kvhandoff::python
