#include "bindings.h"
#include "completion_queue.h"
#include "event_queue.h"
#include "kvhandoff/event_loop.h"

namespace kvhandoff::python {
namespace {

Runtime* start_runtime(const std::string& transport, std::vector<int> cpu_affinity,
                       EventQueue& events) {
  if (transport != "tcp") {
    throw py::value_error(fmt::format("transport must be 'tcp', got '{}'", transport));
  }
  return start_event_loop({.transport = Transport::kTcp,
                           .cpu_affinity = std::move(cpu_affinity),
                           .on_event = events.create_sink()})
      .release();
}

}  // namespace

void bind_runtime(py::module_& module) {
  ThreadedClass<Runtime>(module, "Runtime").def(py::init(&start_runtime));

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
