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
}

}  // namespace kvhandoff::python
