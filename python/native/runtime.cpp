#include "bindings.h"
#include "completion_queue.h"
#include "event_queue.h"
#include "exported_blocks.h"
#include "kvhandoff/event_loop.h"

namespace kvhandoff::python {
namespace {

/// `RdmaOptions` whose rank may be left to the node that uses them.
struct PartialRdmaOptions {
  RdmaOptions options;
  std::optional<std::size_t> rank;
};

PartialRdmaOptions create_rdma_options(std::string device, std::string pci_address,
                                       std::optional<std::size_t> rank, std::uint8_t traffic_class,
                                       std::size_t max_queue_pair_count) {
  return {{.device = std::move(device),
           .pci_address = std::move(pci_address),
           .traffic_class = traffic_class,
           .max_queue_pair_count = max_queue_pair_count},
          rank};
}

Runtime* start_runtime(const std::string& transport, std::vector<int> cpu_affinity,
                       EventQueue& events, PartialRdmaOptions rdma, std::size_t default_rank,
                       std::size_t send_thread_count) {
  if (transport != "tcp" && transport != "rdma") {
    throw py::value_error(fmt::format("transport must be 'tcp' or 'rdma', got '{}'", transport));
  }
  rdma.options.rank = rdma.rank.value_or(default_rank);
  return start_event_loop({.transport = transport == "rdma" ? Transport::kRdma : Transport::kTcp,
                           .cpu_affinity = std::move(cpu_affinity),
                           .on_event = events.create_sink(),
                           .rdma = std::move(rdma.options),
                           .send_thread_count = send_thread_count})
      .release();
}

void bind_rdma(py::module_& module) {
  const RdmaOptions defaults;
  py::class_<PartialRdmaOptions>(module, "RdmaOptions",
                                 "As `RdmaOptions` in kvhandoff/event_loop.h.")
      .def(py::init(&create_rdma_options), py::kw_only(), py::arg("device") = defaults.device,
           py::arg("pci_address") = defaults.pci_address, py::arg("rank") = py::none(),
           py::arg("traffic_class") = defaults.traffic_class,
           py::arg("max_queue_pair_count") = defaults.max_queue_pair_count);

  py::class_<PeerTransport>(module, "PeerTransport", "How the payload of one source arrives.")
      .def_property_readonly("address",
                             [](const PeerTransport& self) { return self.address.to_string(); })
      .def_property_readonly("transport",
                             [](const PeerTransport& self) { return to_string(self.transport); })
      .def_property_readonly("detail",
                             [](const PeerTransport& self) { return decode_text(self.detail); })
      .def_readonly("rdma_bytes", &PeerTransport::rdma_bytes)
      .def_readonly("tcp_bytes", &PeerTransport::tcp_bytes);
  module.def("list_peer_transports", &list_peer_transports, ReleaseGil());
}

}  // namespace

void bind_runtime(py::module_& module) {
  ThreadedClass<Runtime> runtime_class(module, "Runtime");
  bind_rdma(module);
  runtime_class
      .def(py::init(&start_runtime), py::arg("transport"), py::arg("cpus"), py::arg("events"),
           py::arg("rdma") = PartialRdmaOptions{}, py::arg("default_rank") = 0,
           py::arg("send_thread_count") = 0)
      .def(
          "register_cache",
          [](Runtime& self, const ExportedCache& cache) { register_memory(self, cache.cache); },
          ReleaseGil());

  py::class_<CompletionQueue, std::shared_ptr<CompletionQueue>>(module, "CompletionQueue")
      .def(py::init())
      .def("get_descriptor", &CompletionQueue::get_descriptor)
      .def("mark_finished", [](CompletionQueue& self,
                               const py::handle& /*weak_reference*/) { self.mark_finished(); })
      .def("is_finished", &CompletionQueue::is_finished)
      .def("close_descriptor", &CompletionQueue::close_descriptor)
      .def("pop_all", &CompletionQueue::pop_all);

  py::class_<Completion, std::shared_ptr<Completion>>(module, "Completion")
      .def(py::init<std::shared_ptr<CompletionQueue>, std::uint64_t>())
      .def("get_operation_id", &Completion::get_operation_id)
      .def("is_started", &Completion::is_started)
      .def("is_cancelled", &Completion::is_cancelled)
      .def("has_outcome", &Completion::has_outcome)
      .def("get_outcome", [](const Completion& self) {
        const auto& [name, detail] = self.get_outcome();
        return py::make_tuple(name, decode_text(detail));
      });
}

}  // namespace kvhandoff::python
