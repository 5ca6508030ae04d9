// What vLLM and the connector answer to a request for a stream, without any I/O.
#pragma once

#include <random>

#include "unit/gateway/mock_model.h"

namespace kvhandoff::gateway {

struct MockServer {
  enum class ToolParser {
    kNone,
    /// A chunk without text has an empty delta.
    kPassesText,
    /// It also holds back a trailing "<", which could start a tool call.
    kWithholdsMarker,
  };

  MockModel model{};
  /// Each chunk has between 1 and this many tokens.
  std::size_t max_chunk_tokens = 1;
  ToolParser tool_parser = ToolParser::kNone;
  /// It renders `messages` even if kv_transfer_params has `prompt_token_ids`.
  bool ignores_prompt_token_ids = false;
  bool has_report = true;
  /// Changes the first token of a response, as rounding can.
  std::uint32_t first_token_noise = 0;
  std::size_t clock_offset = 0;
};

struct MockStream {
  std::string generation_report;
  std::vector<std::string> events;
};

/// `random` divides the tokens into chunks, and samples them if `body` has a temperature.
[[nodiscard]] MockStream generate_stream(const MockServer& server, std::string_view body,
                                         std::mt19937& random);

}  // namespace kvhandoff::gateway
