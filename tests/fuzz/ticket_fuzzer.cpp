#include "fuzzer.h"
#include "kvhandoff/ticket.h"

void kvhandoff::fuzz::fuzz_input(std::string_view input) {
  for (const auto parse : {&Ticket::from_json, &Ticket::from_bytes}) {
    const auto ticket = try_parse([&] { return parse(input); });
    if (!ticket) continue;
    require_invariant(Ticket::from_bytes(ticket->to_bytes()) == ticket, "bytes round-trip");
    require_invariant(Ticket::from_json(ticket->to_json()) == ticket, "JSON round-trips");
    try_parse([&] { return Ticket::merge(std::array{*ticket, *ticket}); });
  }
}
