// The time estimates that placement and admission share.
#pragma once

#include <algorithm>

#include "backends/fake/fake_model.h"

namespace kvhandoff::serving {

/// With this much local prefill ahead of it, a fallback still adds less than a second.
inline constexpr Duration kMaxSpreadExposure = std::chrono::milliseconds(400);

/// The prefill time of `byte_count` bytes on an idle device. Writing them takes time even where the
/// model's own cost is zero.
inline Duration estimate_prefill_time(const model::ModelOptions& model, std::size_t byte_count) {
  constexpr std::size_t kWrittenBytesPerNanosecond = 4;
  return std::max(model.get_prefill_time(byte_count),
                  Duration(byte_count / kWrittenBytesPerNanosecond + 1));
}

/// What a deadline must allow for a prefill. A read of the whole state follows it, and it shares
/// the machine with other work.
inline Duration add_prefill_slack(Duration prefill_time) {
  return prefill_time * 5 / 4;
}

/// The time from the first to the last of `token_count` tokens.
inline Duration estimate_decode_time(std::uint32_t token_count) {
  return (token_count - 1) * model::kDecodeStepInterval;
}

}  // namespace kvhandoff::serving
