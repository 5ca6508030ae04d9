#include "tools/bench/demo.h"

#include <fmt/format.h>

#include "os/files.h"
#include "tools/bench/json_fields.h"
#include "tools/bench/staged_run.h"

namespace kvhandoff::bench {
namespace {

/// Leaves most of 2 cores idle. With the default wait limit, a stall of a busy machine would get
/// requests refused, which is not what the demo shows.
constexpr std::string_view kScenario = R"({
  "pods": 3, "ranks_per_pod": 2, "decode_workers": 4, "max_queue_wait_ms": 10000,
  "kv_bytes_per_token": 1024, "block_bytes": 65536,
  "traffic": {"requests_per_second": 100, "duration_ms": 9000, "max_input_length": 16384,
              "mean_output_length": 20},
  "faults": [{"at_ms": 3000, "action": "pause", "target": "pod/1", "duration_ms": 3000}]
})";

std::string describe_outcome(const boost::json::value& figures) {
  const auto get_figure = [&](std::string_view pointer) {
    return figures.at_pointer(pointer).to_number<double>();
  };
  std::string text = fmt::format(
      "pod/1 stopped without closing a connection. {} requests were assigned to it.\n"
      "They fell back within {:.0f} ms, and their users waited {:.0f} ms for the first token\n"
      "(median), {:.0f} ms at most. The median of all requests was {:.0f} ms.\n",
      get_figure("/affected/count"), get_figure("/affected/fallback_delay_ms/max"),
      get_figure("/affected/ttft_ms/p50"), get_figure("/affected/ttft_ms/max"),
      get_figure("/ttft_ms/p50"));
  if (get_figure("/wrong_output") > 0) {
    return text +
           fmt::format("{} outputs differed from the reference.\n", get_figure("/wrong_output"));
  }
  return text + fmt::format("Every output matched the reference ({} of {} requests completed).\n",
                            get_figure("/succeeded"), get_figure("/request_count"));
}

}  // namespace

bool run_demo(std::filesystem::path output_directory) {
  if (output_directory.empty()) {
    output_directory =
        os::create_unique_directory(std::filesystem::temp_directory_path() / "kvhandoff-demo-");
  }
  const RunResult result =
      run_and_report(build_scenario(parse_json(kScenario), {}), {output_directory});
  const Report& report = result.report;
  if (report.violation_count > 0) fmt::print("\n{}", format_summary(report));
  fmt::print("\n{}Report: {}\n", describe_outcome(report.figures),
             std::filesystem::absolute(result.record_directory / "report.html").string());
  return report.violation_count == 0 && report.figures.at("failed") == 0;
}

}  // namespace kvhandoff::bench
