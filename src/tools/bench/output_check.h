#pragma once

#include <span>
#include <vector>

#include "tools/bench/load_plan.h"
#include "tools/bench/response.h"

namespace kvhandoff::bench {

/// Whether the text received is not a prefix of the reference, or a completed response is short.
/// `reference` is computed from `request` if it is null.
[[nodiscard]] bool is_wrong_output(const model::ModelOptions& model, const TraceRequest& request,
                                   const Response& response,
                                   const model::Decoder* reference = nullptr);

/// `is_wrong_output` for each request. It uses every CPU, so call it after the cluster has stopped.
[[nodiscard]] std::vector<bool> find_wrong_outputs(const model::ModelOptions& model,
                                                   const LoadPlan& plan,
                                                   std::span<const Response> responses);

}  // namespace kvhandoff::bench
