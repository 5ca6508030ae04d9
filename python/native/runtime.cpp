#include "bindings.h"
#include "completion_queue.h"
#include "event_queue.h"
#include "kvhandoff/event_loop.h"

namespace kvhandoff::python {
namespace {

Runtime* start_runtime(const std::string& transport, std::vector<int> cpu_affinity,
                       EventQueue& events) {
  if (transport != "tcp" && transport != "ucx") {
    throw py::value_error(fmt::format("transport must be 'tcp' or 'ucx', got '{}'", transport));
  }
  return start_event_loop({.transport = transport == "ucx" ? Transport::kUcx : Transport::kTcp,
                           .cpu_affinity = std::move(cpu_affinity),
                           .on_event = events.create_sink()})
      .release();
}

}  // namespace

void bind_runtime(py::module_& module) {
  ThreadedClass<Runtime>(module, "Runtime").def(py::init(&start_runtime));

  py::class_<CompletionQueue, std::shared_ptr<CompletionQueue>>(module, "CompletionQueue")
      .def(py::init<int>())
      .def("pop_all", [](CompletionQueue& self) {
        py::list completions;
        for (const auto& [operation_id, outcome, detail] : self.pop_all()) {
          completions.append(py::make_tuple(operation_id, outcome, decode_text(detail)));
        }
        return completions;
      });
}

}  // namespace kvhandoff::python
