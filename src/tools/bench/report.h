#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <string>

#include "tools/bench/baseline.h"
#include "tools/bench/output_directory.h"
#include "tools/check/check.h"

namespace kvhandoff::bench {

struct Report {
  /// The content of report.json.
  boost::json::object figures;
  /// Empty if the record has no events, so that only the outputs could be checked.
  std::optional<check::CheckResult> check_result;
  std::uint64_t violation_count = 0;
  /// Whether `complete_record` held or, without events, any request succeeded.
  bool is_complete = false;

  [[nodiscard]] bool has_passed() const { return is_complete && violation_count == 0; }
};

/// Checks the record, and writes report.json and report.html into its directory.
Report write_reports(const check::Record& record, const OutputDirectory& directory,
                     const std::optional<Baseline>& baseline);

/// The headline figures and the promises, for a terminal.
[[nodiscard]] std::string format_summary(const Report& report);

}  // namespace kvhandoff::bench
