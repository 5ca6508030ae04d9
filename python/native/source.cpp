#include "kvhandoff/source.h"

#include "bindings.h"
#include "completion_queue.h"
#include "exported_blocks.h"

namespace kvhandoff::python {
namespace {

/// Pushes "cancelled" at most once, and then "delivered" or "undelivered".
Offer* create_offer(Source& source, std::string request_id, std::uint32_t attempt,
                    const ExportedBlocks& blocks, const std::shared_ptr<CompletionQueue>& queue,
                    std::uint64_t operation_id) {
  OfferCallbacks callbacks{
      .on_cancelled = [queue, operation_id] { queue->push(operation_id, "cancelled"); },
      .on_released =
          [queue, operation_id](bool delivered) {
            queue->push(operation_id, delivered ? "delivered" : "undelivered");
          },
  };
  auto offer = std::make_unique<Offer>(source.create_offer(
      std::move(request_id), attempt, blocks.get_layout(), std::move(callbacks)));
  offer->attach(blocks.create_list());
  return offer.release();
}

}  // namespace

void bind_source(py::module_& module) {
  py::class_<SourceOptions>(module, "SourceOptions")
      .def(py::init())
      .def_readwrite("listen_address", &SourceOptions::listen_address)
      .def_readwrite("advertised_host", &SourceOptions::advertised_host)
      .def_readwrite("domain", &SourceOptions::domain)
      .def_readwrite("rank", &SourceOptions::rank)
      .def_readwrite("rank_count", &SourceOptions::rank_count)
      .def_readwrite("service_address", &SourceOptions::service_address)
      .def_readwrite("trackers", &SourceOptions::trackers)
      .def_readwrite("secret", &SourceOptions::secret)
      .def_readwrite("claim_timeout", &SourceOptions::claim_timeout)
      .def_readwrite("consumer_timeout", &SourceOptions::consumer_timeout)
      .def_readwrite("window_bytes", &SourceOptions::window_bytes)
      .def_readwrite("borrow_caller_memory", &SourceOptions::borrow_caller_memory);

  ThreadedClass<Offer>(module, "Offer")
      .def("get_ticket", &Offer::get_ticket, py::return_value_policy::copy)
      .def("publish", &Offer::publish, ReleaseGil());

  ThreadedClass<Source>(module, "Source")
      .def(py::init<Runtime&, SourceOptions>(), py::keep_alive<1, 2>())
      .def("create_offer", &create_offer, py::keep_alive<0, 1>(), ReleaseGil())
      .def("cancel_offer", &Source::cancel_offer, ReleaseGil())
      .def("start_drain", &Source::start_drain, ReleaseGil())
      .def("get_address", &Source::get_address, ReleaseGil())
      .def("is_registered", &Source::is_registered, ReleaseGil());
}

}  // namespace kvhandoff::python
