#include "kvhandoff/loader.h"

#include "bindings.h"
#include "completion_queue.h"
#include "exported_blocks.h"

namespace kvhandoff::python {
namespace {

/// Pushes "loaded" or the fallback reason, exactly once.
LoadId start_load(Loader& loader, const Ticket& ticket, const ExportedBlocks& destination,
                  const LoadOptions& options, const std::shared_ptr<CompletionQueue>& queue,
                  std::uint64_t operation_id) {
  destination.validate_as_destination();
  return loader.start_load(
      ticket, destination.create_list(), options, [queue, operation_id](const LoadResult& result) {
        queue->push(operation_id,
                    result.fallback_reason ? to_string(*result.fallback_reason) : "loaded");
      });
}

std::optional<std::string_view> check_domain(Loader& loader, const FailureDomain& domain) {
  const std::optional<FallbackReason> reason = loader.check_domain(domain);
  return reason ? std::optional(to_string(*reason)) : std::nullopt;
}

}  // namespace

void bind_loader(py::module_& module) {
  py::class_<LoaderOptions>(module, "LoaderOptions")
      .def(py::init())
      .def_readwrite("fleet_watcher", &LoaderOptions::fleet_watcher)
      .def_readwrite("secret", &LoaderOptions::secret)
      .def_readwrite("failure_scope", &LoaderOptions::failure_scope)
      .def_readwrite("silence_timeout", &LoaderOptions::silence_timeout)
      .def_readwrite("stall_timeout", &LoaderOptions::stall_timeout)
      .def_readwrite("receive_runtimes", &LoaderOptions::receive_runtimes);

  py::class_<LoadOptions>(module, "LoadOptions")
      .def(py::init())
      .def_readwrite("timeout", &LoadOptions::timeout)
      .def_readwrite("recompute_time", &LoadOptions::recompute_time);

  // The last argument holds the objects that `options` points to, which outlive the loader.
  const auto create_loader = [](Runtime& runtime, const LoaderOptions& options,
                                const py::tuple& /*dependencies*/) {
    return new Loader(runtime, options);
  };
  ThreadedClass<Loader>(module, "Loader")
      .def(py::init(create_loader), py::keep_alive<1, 2>(), py::keep_alive<1, 4>())
      .def("start_load", &start_load, ReleaseGil())
      .def(
          "cancel_load", [](Loader& self, LoadId load_id) { self.cancel_load(load_id); },
          ReleaseGil())
      .def("check_domain", &check_domain, ReleaseGil());
}

}  // namespace kvhandoff::python
