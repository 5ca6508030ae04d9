#pragma once

#include <filesystem>
#include <limits>
#include <string>
#include <vector>

#include "tools/bench/chat_prompts.h"
#include "tools/bench/trace.h"

namespace kvhandoff::bench {

/// A period in which the scenario makes a gateway unreachable, so that clients use the others.
struct GatewayOutage {
  std::size_t gateway_index = 0;
  double start_ms = 0;
  double end_ms = 0;
};

/// Everything that the load generator knows before the cluster starts.
struct LoadPlan {
  /// Not empty.
  const Trace& trace;
  ChatPrompts chat_prompts;
  /// As in `Scenario`.
  double cutoff_ms = std::numeric_limits<double>::infinity();
  bool sends_session_ids = false;
  std::size_t gateway_count = 1;
  std::vector<GatewayOutage> gateway_outages;
  std::string request_id_prefix = "request-";
  /// Empty means none.
  std::string api_key;
  /// Receives token_gaps.jsonl.
  std::filesystem::path output_directory;

  [[nodiscard]] std::string get_request_id(const TraceRequest& request) const {
    return request_id_prefix + std::to_string(request.line);
  }
};

}  // namespace kvhandoff::bench
