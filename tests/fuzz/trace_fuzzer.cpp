#include <algorithm>

#include "fuzzer.h"
#include "tools/bench/trace.h"

void kvhandoff::fuzz::fuzz_input(std::string_view input) {
  const auto trace = try_parse([&] { return bench::parse_trace(input, {}); });
  if (!trace) return;
  require_invariant(std::ranges::is_sorted(*trace, {}, &bench::TraceRequest::timestamp_ms),
                    "the trace is sorted");
  for (const bench::TraceRequest& request : *trace) {
    require_invariant(bench::build_prompt(request).size() == request.input_length,
                      "the prompt has input_length tokens");
  }
}
