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

}  // namespace

void bind_ticket(py::module_& module) {
  py::class_<Ticket>(module, "Ticket", "Names an offer, and entitles its holder to load it once.")
      .def_readonly("request_id", &Ticket::request_id)
      .def_readonly("attempt", &Ticket::attempt)
      .def_property_readonly("host", [](const Ticket& self) { return self.domain.host; })
      .def_property_readonly("pod", [](const Ticket& self) { return self.domain.pod; })
      .def_property_readonly("block_bytes",
                             [](const Ticket& self) { return self.layout.block_bytes; })
      .def_property_readonly("total_bytes",
                             [](const Ticket& self) { return self.layout.total_bytes; })
      .def_static(
          "merge", [](const std::vector<Ticket>& tickets) { return Ticket::merge(tickets); },
          py::arg("tickets"), "Combines one pod's ranks: block i is on rank i % len(tickets).")
      .def_static("from_json", &Ticket::from_json, py::arg("text"))
      .def("to_json", &Ticket::to_json)
      .def_static("from_dict", &convert_from_dict, py::arg("fields"))
      .def("to_dict", &convert_to_dict)
      .def(py::pickle(&convert_to_bytes, &convert_from_bytes))
      .def("__eq__", &Ticket::operator==, py::is_operator())
      .def("__repr__", &format_ticket);
}

}  // namespace kvhandoff::python
