#include "kvhandoff/ticket.h"

#include "bindings.h"

namespace kvhandoff::python {
namespace {

py::object convert_to_dict(const Ticket& ticket) {
  return py::module_::import("json").attr("loads")(ticket.to_json());
}

Ticket convert_from_dict(const py::dict& fields) {
  return Ticket::from_json(py::module_::import("json").attr("dumps")(fields).cast<std::string>());
}

py::bytes convert_to_bytes(const Ticket& ticket) {
  return ticket.to_bytes();
}

Ticket convert_from_bytes(const py::bytes& bytes) {
  return Ticket::from_bytes(std::string(bytes));
}

/// Omits the capabilities, because a repr ends up in logs.
py::str format_ticket(const Ticket& ticket) {
  return py::str("<Ticket request_id={!r} attempt={} pod={!r} total_bytes={}>")
      .format(ticket.request_id, ticket.attempt, ticket.domain.pod, ticket.layout.total_bytes);
}

Ticket create_ticket(const SourceEndpoint& endpoint, std::string request_id,
                     std::size_t block_bytes, std::size_t total_bytes, std::uint32_t attempt,
                     std::string content_digest, const std::string& key) {
  return Ticket::create(endpoint, std::move(request_id), attempt, {block_bytes, total_bytes},
                        std::move(content_digest), key);
}

SourceEndpoint create_endpoint(std::string host, std::string pod, Address address,
                               std::uint32_t rank, std::string fingerprint,
                               std::uint64_t instance_id) {
  return {{std::move(host), std::move(pod)},
          std::move(address),
          rank,
          std::move(fingerprint),
          instance_id};
}

using EndpointState =
    std::tuple<std::string, std::string, Address, std::uint32_t, std::string, std::uint64_t>;

EndpointState get_endpoint_state(const SourceEndpoint& self) {
  return {self.domain.host, self.domain.pod,  self.address,
          self.rank,        self.fingerprint, self.instance_id};
}

void bind_endpoint(py::module_& module) {
  py::class_<SourceEndpoint>(module, "SourceEndpoint",
                             "What another process needs to create tickets for a Source.")
      .def(py::init(&create_endpoint), py::kw_only(), py::arg("host"), py::arg("pod"),
           py::arg("address"), py::arg("rank") = 0, py::arg("fingerprint") = "",
           py::arg("instance_id") = 0)
      .def_property_readonly("host", [](const SourceEndpoint& self) { return self.domain.host; })
      .def_property_readonly("pod", [](const SourceEndpoint& self) { return self.domain.pod; })
      .def_readonly("address", &SourceEndpoint::address)
      .def_readonly("rank", &SourceEndpoint::rank)
      .def_readonly("fingerprint", &SourceEndpoint::fingerprint)
      .def_readonly("instance_id", &SourceEndpoint::instance_id)
      .def(
          py::pickle(&get_endpoint_state,
                     [](const EndpointState& state) { return std::apply(create_endpoint, state); }))
      .def("__eq__", &SourceEndpoint::operator==, py::is_operator());
}

}  // namespace

void bind_ticket(py::module_& module) {
  bind_endpoint(module);
  py::class_<Ticket>(module, "Ticket", "Names an offer, and entitles its holder to load it once.")
      .def_readonly("request_id", &Ticket::request_id)
      .def_readonly("attempt", &Ticket::attempt)
      .def_property_readonly("host", [](const Ticket& self) { return self.domain.host; })
      .def_property_readonly("pod", [](const Ticket& self) { return self.domain.pod; })
      .def_property_readonly("block_bytes",
                             [](const Ticket& self) { return self.layout.block_bytes; })
      .def_property_readonly("total_bytes",
                             [](const Ticket& self) { return self.layout.total_bytes; })
      .def_readonly("fingerprint", &Ticket::fingerprint)
      .def_property_readonly("content_digest",
                             [](const Ticket& self) { return py::bytes(self.content_digest); })
      .def_static("create", &create_ticket, py::arg("endpoint"), py::arg("request_id"),
                  py::kw_only(), py::arg("block_bytes"), py::arg("total_bytes"),
                  py::arg("attempt") = 0, py::arg("content_digest") = py::bytes(),
                  py::arg("key") = py::bytes(),
                  "Names an offer that Source.create_offer(ticket, blocks) creates, then or later.")
      .def_static(
          "merge", [](const std::vector<Ticket>& tickets) { return Ticket::merge(tickets); },
          py::arg("tickets"), "Combines one pod's ranks, which must be in increasing order.")
      .def_static("from_json", &Ticket::from_json, py::arg("text"))
      .def("to_json", &Ticket::to_json)
      .def_static("from_dict", &convert_from_dict, py::arg("fields"))
      .def("to_dict", &convert_to_dict)
      .def(py::pickle(&convert_to_bytes, &convert_from_bytes))
      .def("__eq__", &Ticket::operator==, py::is_operator())
      .def("__repr__", &format_ticket);
}

}  // namespace kvhandoff::python
