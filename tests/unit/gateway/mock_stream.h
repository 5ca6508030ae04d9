// What vLLM and the connector answer to a request for a stream, without any I/O.
#pragma once

#include <random>

#include "unit/gateway/mock_model.h"

namespace kvhandoff::gateway {

struct MockServer {
  enum class Parser {
    kNone,
    /// It holds back a trailing "<", which could start a tool call.
    kWithholdsMarker,
    /// It also sends the text before the first "<" as reasoning.
    kReasoning,
    /// It also sends the text after the second "<" as a tool call, with a random id.
    kToolCall,
  };

  MockModel model{};
  /// Each chunk has between 1 and this many tokens.
  std::size_t max_chunk_tokens = 1;
  Parser parser = Parser::kNone;
  /// Like SentencePiece, it drops a space at the start of the output.
  bool strips_leading_space = false;
  bool has_report = true;
  std::string model_digest = "model";
  /// The output token at this index differs, as it can through rounding.
  std::size_t perturbed_token_index = SIZE_MAX;
  std::size_t creation_time = 0;
};

struct MockStream {
  std::string generation_report;
  std::vector<std::string> events;
};

/// `random` divides the tokens into chunks, and samples them if `body` has a temperature.
[[nodiscard]] MockStream generate_stream(const MockServer& server, std::string_view body,
                                         std::mt19937& random);

}  // namespace kvhandoff::gateway
