// The JSON text of the run record and the reports.
#pragma once

#include <boost/json/value.hpp>
#include <optional>
#include <string>

namespace kvhandoff::bench {

/// Like boost::json::serialize, but it rounds fractions to 6 decimals and prints 2.5 as 2.5, not as
/// 2.5E0. It puts the elements of the outermost `expanded_depth` levels on their own lines.
[[nodiscard]] std::string format_json(const boost::json::value& value, int expanded_depth = 0);

/// Null if `value` is empty or infinite.
[[nodiscard]] boost::json::value to_nullable(std::optional<double> value);

}  // namespace kvhandoff::bench
