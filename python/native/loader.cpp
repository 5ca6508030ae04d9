#include "kvhandoff/loader.h"

#include "bindings.h"
#include "completion_queue.h"
#include "event_queue.h"
#include "exported_blocks.h"

namespace kvhandoff::python {
namespace {

/// The caller's part of a load. Destroying it cancels the load, because nobody could learn when the
/// destination is free.
class LoadHandle {
 public:
  explicit LoadHandle(std::shared_ptr<Completion> completion)
      : completion_(std::move(completion)) {}
  LoadHandle(const LoadHandle&) = delete;
  LoadHandle& operator=(const LoadHandle&) = delete;
  ~LoadHandle() {
    if (!is_running()) return;
    cancel_load();
    const py::error_scope pending_error;
    constexpr const char* kMessage =
        "a running Load was garbage-collected, which cancelled it; keep a reference to it until it "
        "is done, or call cancel()";
    if (PyErr_WarnEx(PyExc_RuntimeWarning, kMessage, 1) < 0) PyErr_WriteUnraisable(nullptr);
  }

  /// The outcome is "loaded" or the fallback reason.
  void start_load(Loader& loader, const Ticket& ticket, const ExportedBlocks& destination,
                  const LoadOptions& options) {
    destination.validate_as_destination();
    loader_ = &loader;
    load_id_ = loader.start_load(ticket, destination.create_list(), options,
                                 [completion = completion_](const LoadResult& result) {
                                   const auto& reason = result.fallback_reason;
                                   completion->set_outcome(reason ? to_string(*reason) : "loaded",
                                                           result.detail);
                                 });
    completion_->mark_started();
  }

  [[nodiscard]] LoadId get_load_id() const { return load_id_; }

  [[nodiscard]] bool is_running() const {
    return completion_->is_started() && !completion_->has_outcome() && getpid() == creator_pid_;
  }

  /// Returns when no I/O targets the destination. It keeps the GIL, so that no other thread
  /// destroys the loader meanwhile. A loader that was destroyed earlier has set the outcome.
  void cancel_load() {
    if (!is_running()) return;
    loader_->cancel_load(load_id_);
    completion_->wait_for_outcome();
  }

 private:
  std::shared_ptr<Completion> completion_;
  pid_t creator_pid_ = getpid();
  Loader* loader_ = nullptr;
  LoadId load_id_ = 0;
};

/// Cancels a Python `Load`, and keeps the pending exception.
void cancel_interrupted_load(py::handle load) {
  const py::error_scope pending_error;
  const py::object attribute = py::getattr(load, "_handle", py::none());
  if (!py::isinstance<LoadHandle>(attribute)) return;
  auto& handle = attribute.cast<LoadHandle&>();
  if (!handle.is_running()) return;
  handle.cancel_load();
  // `is_done` releases the destination's buffers.
  if (!py::reinterpret_steal<py::object>(PyObject_CallMethod(load.ptr(), "is_done", nullptr))) {
    PyErr_WriteUnraisable(load.ptr());
  }
}

/// It owns no reference during the call, because the interpreter's exit unwinds a daemon thread's
/// stack without the GIL.
PyObject* call_load_method(PyObject* method, PyObject* arguments, PyObject* keywords) {
  PyObject* result = PyObject_Call(method, arguments, keywords);
  if (result == nullptr) {
    if (PyTuple_Size(arguments) > 0) cancel_interrupted_load(PyTuple_GetItem(arguments, 0));
    return nullptr;
  }
  if (PyErr_GivenExceptionMatches(result, PyExc_TimeoutError) == 0) return result;
  const auto error = py::reinterpret_steal<py::object>(result);
  PyErr_SetObject(PyExc_TimeoutError, error.ptr());
  return nullptr;
}

/// Decorates a method of `Load`, so that any exception from it cancels the load. A `try` cannot do
/// that, because a signal handler may raise at the entry of a Python function. A TimeoutError that
/// `method` returns is raised, and cancels nothing.
py::object cancel_load_on_exception(const py::function& method) {
  static PyMethodDef definition = {
      "load_method", reinterpret_cast<PyCFunction>(reinterpret_cast<void (*)()>(&call_load_method)),
      METH_VARARGS | METH_KEYWORDS, nullptr};
  const auto function =
      py::reinterpret_steal<py::object>(PyCFunction_NewEx(&definition, method.ptr(), nullptr));
  PyObject* result = function ? PyInstanceMethod_New(function.ptr()) : nullptr;
  if (result == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(result);
}

using ProgressState =
    std::tuple<std::size_t, std::size_t, std::size_t, Duration, std::optional<Duration>>;

ProgressState get_progress_state(const LoadProgress& self) {
  return {self.received_bytes, self.published_bytes, self.total_bytes, self.silence,
          self.remaining_time};
}

struct HoldHandle {
  OfferHold hold;
};

std::optional<std::string_view> get_name(std::optional<FallbackReason> reason) {
  return reason ? std::optional(to_string(*reason)) : std::nullopt;
}

void report_failure(Loader& loader, const FailureDomain& domain, const Address& data_address,
                    std::string_view reason_name) {
  for (const FallbackReason reason :
       {FallbackReason::kConnectionFailed, FallbackReason::kSilent, FallbackReason::kStalled}) {
    if (to_string(reason) == reason_name)
      return loader.report_failure(domain, data_address, reason);
  }
  throw std::invalid_argument(
      fmt::format("reason is {:?}, expected connection_failed, silent or stalled", reason_name));
}

}  // namespace

void bind_loader(py::module_& module) {
  bind_node_options<LoaderOptions>(module, "LoaderOptions")
      .def_readwrite("fleet_watcher", &LoaderOptions::fleet_watcher)
      .def_readwrite("fingerprint", &LoaderOptions::fingerprint)
      .def_readwrite("failure_scope", &LoaderOptions::failure_scope)
      .def_readwrite("silence_timeout", &LoaderOptions::silence_timeout)
      .def_readwrite("stall_timeout", &LoaderOptions::stall_timeout)
      .def_readwrite("connections_per_source", &LoaderOptions::connections_per_source)
      .def_readwrite("receive_runtimes", &LoaderOptions::receive_runtimes);

  py::class_<LoadOptions>(module, "LoadOptions")
      .def(py::init())
      .def_readwrite("timeout", &LoadOptions::timeout)
      .def_readwrite("recompute_time", &LoadOptions::recompute_time)
      .def_readwrite("first_block_index", &LoadOptions::first_block_index)
      .def_readwrite("content_digest", &LoadOptions::content_digest);

  py::class_<LoadProgress>(module, "LoadProgress", "The state of a running load.")
      .def_readonly("received_bytes", &LoadProgress::received_bytes)
      .def_readonly("published_bytes", &LoadProgress::published_bytes)
      .def_readonly("total_bytes", &LoadProgress::total_bytes)
      .def_readonly("silence", &LoadProgress::silence)
      .def_readonly("remaining_time", &LoadProgress::remaining_time)
      .def("__add__", &LoadProgress::operator+, py::is_operator(),
           "The state of two concurrent loads.")
      .def(py::pickle(&get_progress_state, [](const ProgressState& state) {
        return std::apply([](auto... values) { return LoadProgress{values...}; }, state);
      }));

  py::class_<HoldHandle>(module, "OfferHold", "Keeps an offer until it is closed or destroyed.")
      .def("close", [](HoldHandle& self) { self.hold.reset(); })
      .def("__enter__", [](const py::object& self) { return self; })
      .def("__exit__", [](HoldHandle& self, const py::args& /*exception*/) { self.hold.reset(); });

  ThreadedClass<LoadHandle>(module, "LoadHandle")
      .def(py::init<std::shared_ptr<Completion>>())
      .def("start_load", &LoadHandle::start_load, ReleaseGil())
      .def("get_load_id", &LoadHandle::get_load_id)
      .def("cancel_load", &LoadHandle::cancel_load);
  module.def("cancel_load_on_exception", &cancel_load_on_exception);

  // The last argument holds the objects that `options` points to, which outlive the loader.
  const auto create_loader = [](Runtime& runtime, const LoaderOptions& options,
                                const py::tuple& /*dependencies*/) {
    return new Loader(runtime, options);
  };
  ThreadedClass<Loader>(module, "Loader")
      .def(py::init(create_loader), py::keep_alive<1, 2>(), py::keep_alive<1, 4>())
      .def("get_progress", &Loader::get_progress, ReleaseGil())
      .def(
          "hold_offer",
          [](Loader& self, const Ticket& ticket) { return HoldHandle{self.hold_offer(ticket)}; },
          ReleaseGil())
      .def("release_offer", &Loader::release_offer, ReleaseGil())
      .def(
          "check_domain",
          [](Loader& self, const FailureDomain& domain) {
            return get_name(self.check_domain(domain));
          },
          ReleaseGil())
      .def(
          "check_ticket",
          [](Loader& self, const Ticket& ticket) { return get_name(self.check_ticket(ticket)); },
          ReleaseGil())
      .def("report_failure", &report_failure, ReleaseGil());
}

}  // namespace kvhandoff::python
