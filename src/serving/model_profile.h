// What every role knows of the model, whichever backend runs it.
#pragma once

#include <cstdint>
#include <string>

#include "kvhandoff/blocks.h"

namespace kvhandoff::serving {

using Token = std::uint32_t;

struct ModelProfile {
  /// Equal on two nodes only if they compute the same state and the same output.
  std::string fingerprint;
  std::size_t kv_bytes_per_token = 0;
  std::size_t block_bytes = 0;
  std::size_t max_prompt_tokens = 0;
  /// On an idle device. It is positive, and it is the unit in which measured costs are expressed.
  std::chrono::duration<double> prefill_time_per_token{};
  /// The time from one token of a stream to the next.
  Duration decode_step_interval{};
  /// The part of `decode_step_interval` for which a step occupies the worker's device.
  Duration decode_step_time{};

  [[nodiscard]] BlockLayout get_layout(std::size_t token_count) const {
    return {.block_bytes = block_bytes, .total_bytes = token_count * kv_bytes_per_token};
  }

  /// The prefill time of `byte_count` bytes of state on an idle device, rounded up.
  [[nodiscard]] Duration get_nominal_prefill_time(std::size_t byte_count) const {
    return std::chrono::ceil<Duration>(prefill_time_per_token * static_cast<double>(byte_count) /
                                       static_cast<double>(kv_bytes_per_token));
  }

  /// The time from the first to the last of `token_count` tokens.
  [[nodiscard]] Duration get_decode_time(std::uint32_t token_count) const {
    return (token_count - 1) * decode_step_interval;
  }
};

}  // namespace kvhandoff::serving
