#include <algorithm>

#include "fuzzer.h"
#include "tools/bench/json_fields.h"
#include "tools/bench/scenario.h"

void kvhandoff::fuzz::fuzz_input(std::string_view input) {
  // The low rate keeps valid scenarios fast.
  const auto scenario = try_parse(
      [&] { return bench::build_scenario(bench::parse_json(input), {.rate_scale = 0.01}); });
  if (!scenario) return;
  scenario->settings.validate();
  require_invariant(std::ranges::is_sorted(scenario->trace, {}, &bench::TraceRequest::timestamp_ms),
                    "the trace is sorted");
}
