#pragma once

#include <cstdint>
#include <vector>

#include "tools/bench/trace.h"

namespace kvhandoff::bench {

/// For each request, the prompt tokens that one unlimited cache of all earlier prompts and answers
/// would lack. Each count is at least 1, because an engine always computes the last token.
[[nodiscard]] std::vector<std::uint32_t> count_new_tokens(const Trace& trace);

}  // namespace kvhandoff::bench
