#include <algorithm>
#include <boost/json/parse.hpp>

#include "bench/scenario.h"
#include "fuzzer.h"

void kvhandoff::fuzz::fuzz_input(std::string_view input) {
  std::error_code error;
  const boost::json::value document = boost::json::parse(input, error);
  if (error) return;
  // A low rate keeps valid scenarios fast.
  const auto scenario =
      try_parse([&] { return bench::build_scenario(document, {.rate_scale = 0.1}); });
  if (!scenario) return;
  scenario->settings.validate();
  require_invariant(std::ranges::is_sorted(scenario->trace, {}, &bench::TraceRequest::timestamp_ms),
                    "the trace is sorted");
}
