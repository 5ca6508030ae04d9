#include "bindings.h"
#include "completion_queue.h"
#include "kvhandoff/event_loop.h"

namespace kvhandoff::python {
namespace {

Runtime* start_runtime(const std::string& transport) {
  if (transport != "tcp" && transport != "ucx") {
    throw py::value_error(fmt::format("transport must be 'tcp' or 'ucx', got '{}'", transport));
  }
  return start_event_loop({.transport = transport == "ucx" ? Transport::kUcx : Transport::kTcp})
      .release();
}

}  // namespace

void bind_runtime(py::module_& module) {
  ThreadedClass<Runtime>(module, "Runtime").def(py::init(&start_runtime));

  py::class_<CompletionQueue, std::shared_ptr<CompletionQueue>>(module, "CompletionQueue")
      .def(py::init<int>())
      .def("pop_all", &CompletionQueue::pop_all);
}

}  // namespace kvhandoff::python
