#pragma once

#include <string>

#include "tools/bench/figures.h"

namespace kvhandoff::bench {

/// One page that needs no network and no other file. `figures` is the content of report.json.
[[nodiscard]] std::string render_html_report(const RunAnalysis& analysis,
                                             const boost::json::object& figures,
                                             std::span<const PairedTurn> turns = {});

}  // namespace kvhandoff::bench
