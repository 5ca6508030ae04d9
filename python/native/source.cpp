#include "kvhandoff/source.h"

#include "bindings.h"
#include "completion_queue.h"
#include "event_queue.h"
#include "exported_blocks.h"

namespace kvhandoff::python {
namespace {

/// They push "cancelled" at most once, and then "delivered" or "undelivered".
OfferCallbacks create_callbacks(const std::shared_ptr<CompletionQueue>& queue,
                                std::uint64_t operation_id) {
  return {.on_cancelled = [queue, operation_id] { queue->push(operation_id, "cancelled"); },
          .on_released =
              [queue, operation_id](bool delivered) {
                queue->push(operation_id, delivered ? "delivered" : "undelivered");
              }};
}

Offer* attach_blocks(Offer offer, const ExportedBlocks& blocks) {
  offer.attach(blocks.create_list());
  return new Offer(std::move(offer));
}

Offer* create_offer(Source& source, std::string request_id, std::uint32_t attempt,
                    std::string content_digest, const ExportedBlocks& blocks,
                    const std::shared_ptr<CompletionQueue>& queue, std::uint64_t operation_id) {
  return attach_blocks(
      source.create_offer(std::move(request_id), attempt, blocks.get_layout(),
                          create_callbacks(queue, operation_id), std::move(content_digest)),
      blocks);
}

Offer* create_offer_for_ticket(Source& source, const Ticket& ticket, const ExportedBlocks& blocks,
                               const std::shared_ptr<CompletionQueue>& queue,
                               std::uint64_t operation_id) {
  const BlockLayout& layout = blocks.get_layout();
  if (layout != ticket.layout) {
    throw std::invalid_argument(
        fmt::format("blocks holds {} bytes in blocks of {}, but the ticket has {} in blocks of {}",
                    layout.total_bytes, layout.block_bytes, ticket.layout.total_bytes,
                    ticket.layout.block_bytes));
  }
  return attach_blocks(source.create_offer(ticket, create_callbacks(queue, operation_id)), blocks);
}

}  // namespace

void bind_source(py::module_& module) {
  bind_node_options<SourceOptions>(module, "SourceOptions")
      .def_readwrite("listen_address", &SourceOptions::listen_address)
      .def_readwrite("advertised_host", &SourceOptions::advertised_host)
      .def_readwrite("domain", &SourceOptions::domain)
      .def_readwrite("rank", &SourceOptions::rank)
      .def_readwrite("rank_count", &SourceOptions::rank_count)
      .def_readwrite("service_address", &SourceOptions::service_address)
      .def_readwrite("trackers", &SourceOptions::trackers)
      .def_readwrite("fingerprint", &SourceOptions::fingerprint)
      .def_readwrite("progress_timeout", &SourceOptions::progress_timeout)
      .def_readwrite("offer_timeout", &SourceOptions::offer_timeout)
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
      .def("create_offer_for_ticket", &create_offer_for_ticket, py::keep_alive<0, 1>(),
           ReleaseGil())
      .def("report_progress", &Source::report_progress)
      .def("set_pending_work", &Source::set_pending_work)
      .def("set_progress_timeout", &Source::set_progress_timeout, ReleaseGil())
      .def("set_backlog", &Source::set_backlog, ReleaseGil())
      .def("is_stalled", &Source::is_stalled, ReleaseGil())
      .def("get_offer_count", &Source::get_offer_count, ReleaseGil())
      .def("get_registration_error", &Source::get_registration_error, ReleaseGil())
      .def("cancel_offer", &Source::cancel_offer, ReleaseGil())
      .def("start_drain", &Source::start_drain, ReleaseGil())
      .def("get_endpoint", &Source::get_endpoint)
      .def("is_registered", &Source::is_registered, ReleaseGil());
}

}  // namespace kvhandoff::python
