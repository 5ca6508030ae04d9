#include "fuzzer.h"
#include "kvhandoff/types.h"

void kvhandoff::fuzz::fuzz_input(std::string_view input) {
  if (const auto address = try_parse([&] { return Address::parse(input); })) {
    require_invariant(Address::parse(address->to_string()) == address, "an address round-trips");
  }
}
