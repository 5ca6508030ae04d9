#include "kvhandoff/source.h"

#include "bindings.h"
#include "completion_queue.h"
#include "event_queue.h"
#include "exported_blocks.h"

namespace kvhandoff::python {
namespace {

/// The producer's part of an offer. Destroying it withdraws an offer that is not fully published.
/// Every function needs the GIL.
class OfferHandle {
 public:
  explicit OfferHandle(std::shared_ptr<Completion> completion)
      : completion_(std::move(completion)) {}

  Ticket create_offer(const py::object& source, std::string request_id, std::uint32_t attempt,
                      std::string content_digest, const ExportedBlocks& blocks) {
    return start_offer(source, blocks, [&](Source& native_source) {
      return native_source.create_offer(std::move(request_id), attempt, blocks.get_layout(),
                                        create_callbacks(), std::move(content_digest));
    });
  }

  Ticket create_offer_for_ticket(const py::object& source, const Ticket& ticket,
                                 const ExportedBlocks& blocks) {
    const BlockLayout& layout = blocks.get_layout();
    if (layout != ticket.layout) {
      throw std::invalid_argument(fmt::format(
          "blocks holds {} bytes in blocks of {}, but the ticket has {} in blocks of {}",
          layout.total_bytes, layout.block_bytes, ticket.layout.total_bytes,
          ticket.layout.block_bytes));
    }
    return start_offer(source, blocks, [&](Source& native_source) {
      return native_source.create_offer(ticket, create_callbacks());
    });
  }

  /// One thread at a time may call it. It does nothing after the last byte or a withdrawal.
  void publish_bytes(std::size_t byte_count) {
    const std::shared_ptr<Producer> producer = producer_;
    if (!producer) return;
    const bool is_last = byte_count == producer->offer.get_ticket().layout.total_bytes;
    {
      const py::gil_scoped_release release;
      producer->offer.publish(byte_count);
    }
    if (is_last) producer_.reset();
  }

  /// Any thread may call it, also during `publish_bytes`.
  void withdraw_if_incomplete() {
    if (!producer_ || getpid() != creator_pid_) return;
    completion_->mark_cancelled();
    producer_.reset();
  }

 private:
  struct Producer {
    /// Declared first, because the offer must not outlive it.
    py::object source;
    Offer offer;
  };

  /// The outcome is "delivered" or "undelivered".
  [[nodiscard]] OfferCallbacks create_callbacks() const {
    return {.on_cancelled = [completion = completion_] { completion->mark_cancelled(); },
            .on_released =
                [completion = completion_](bool delivered) {
                  completion->set_outcome(delivered ? "delivered" : "undelivered");
                }};
  }

  Ticket start_offer(const py::object& source, const ExportedBlocks& blocks,
                     const std::function<Offer(Source&)>& create_native_offer) {
    auto& native_source = source.cast<Source&>();
    Offer offer = [&] {
      const py::gil_scoped_release release;
      Offer created = create_native_offer(native_source);
      completion_->mark_started();
      created.attach(blocks.create_list());
      return created;
    }();
    Ticket ticket = offer.get_ticket();
    // The notification of an earlier cancellation may have found no producer to withdraw.
    if (!completion_->is_cancelled()) {
      producer_ = std::make_shared<Producer>(Producer{source, std::move(offer)});
    }
    return ticket;
  }

  std::shared_ptr<Completion> completion_;
  pid_t creator_pid_ = getpid();
  std::shared_ptr<Producer> producer_;
};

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
      .def_readwrite("is_decode_pod", &SourceOptions::is_decode_pod)
      .def_readwrite("window_bytes", &SourceOptions::window_bytes);

  ThreadedClass<OfferHandle>(module, "OfferHandle")
      .def(py::init<std::shared_ptr<Completion>>())
      .def("create_offer", &OfferHandle::create_offer)
      .def("create_offer_for_ticket", &OfferHandle::create_offer_for_ticket)
      .def("publish_bytes", &OfferHandle::publish_bytes)
      .def("withdraw_if_incomplete", &OfferHandle::withdraw_if_incomplete);

  ThreadedClass<Source>(module, "Source")
      .def(py::init<Runtime&, SourceOptions>(), py::keep_alive<1, 2>())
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
