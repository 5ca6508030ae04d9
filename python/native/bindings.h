// The parts of the module kvhandoff._native. python/kvhandoff wraps them in the public API.
//
// No Python object ever reaches an I/O thread, so none waits for the GIL: callbacks only set a
// `Completion`, and the Python layer keeps each buffer alive until that has its outcome.
#pragma once

#include <unistd.h>

#include <memory>

#include "casters.h"

namespace kvhandoff::python {

namespace py = pybind11;

using ReleaseGil = py::call_guard<py::gil_scoped_release>;

/// Leaks the object in a forked child, which lacks the I/O thread that the destructor waits for.
struct CreatorOnlyDeleter {
  pid_t creator_pid = getpid();

  template <typename T>
  void operator()(T* object) const {
    if (getpid() == creator_pid) {
      delete object;
    }
  }
};

/// Binds a class whose destructor needs an I/O thread.
template <typename T, typename... Bases>
using ThreadedClass = py::class_<T, Bases..., std::unique_ptr<T, CreatorOnlyDeleter>>;

/// Text that came from a peer need not be UTF-8.
inline py::object decode_text(const std::string& text) {
  return py::bytes(text).attr("decode")("utf-8", "backslashreplace");
}

void bind_events(py::module_& module);
void bind_blocks(py::module_& module);
void bind_ticket(py::module_& module);
void bind_runtime(py::module_& module);
void bind_liveness(py::module_& module);
void bind_source(py::module_& module);
void bind_loader(py::module_& module);
void bind_policy(py::module_& module);
void bind_agents(py::module_& module);
void bind_paged(py::module_& module);

}  // namespace kvhandoff::python
