// Gives the input to the load generator's client as a response, in pieces.
#include "fuzzer.h"
#include "tools/bench/response_parser.h"

void kvhandoff::fuzz::fuzz_input(std::string_view input) {
  bench::Response response;
  bench::ResponseParser parser(response, [](double /*now_ms*/, double gap_ms) {
    require_invariant(gap_ms >= 0, "token gaps are not negative");
  });
  const std::size_t piece_bytes = 1 + input.size() % 97;
  for (std::size_t offset = 0; offset < input.size(); offset += piece_bytes) {
    if (parser.consume_bytes(input.substr(offset, piece_bytes), offset)) break;
  }
  parser.summarize_tokens();
}
