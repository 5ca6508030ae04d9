#include <system_error>

#include "bindings.h"

namespace kvhandoff::python {
namespace {

void translate_system_error(std::exception_ptr exception) {
  try {
    std::rethrow_exception(std::move(exception));
  } catch (const std::system_error& error) {
    PyErr_SetObject(PyExc_OSError, py::make_tuple(error.code().value(), error.what()).ptr());
  }
}

/// With pickle protocols 0 and 1, `object.__reduce_ex__` instantiates pybind11's base class, which
/// aborts the process. The reduction of protocol 2 is valid in every protocol.
void support_old_pickle_protocols(const py::module_& module) {
  for (const auto& [name, value] : module.attr("__dict__").cast<py::dict>()) {
    if (!py::isinstance<py::type>(value)) continue;
    value.attr("__reduce_ex__") = py::cpp_function(
        [](const py::object& self, int /*protocol*/) {
          return py::module_::import("builtins").attr("object").attr("__reduce_ex__")(self, 2);
        },
        py::is_method(value));
  }
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  py::register_local_exception_translator(translate_system_error);
  bind_events(module);
  bind_blocks(module);
  bind_ticket(module);
  bind_runtime(module);
  bind_liveness(module);
  bind_source(module);
  bind_loader(module);
  bind_policy(module);
  bind_agents(module);
  bind_paged(module);
  support_old_pickle_protocols(module);
}

}  // namespace kvhandoff::python
