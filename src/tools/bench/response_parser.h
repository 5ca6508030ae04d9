#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "tools/bench/response.h"

namespace kvhandoff::bench {

/// Turns the bytes of one streamed completion or chat into a `Response`. It does no I/O, and
/// no heap allocation for each token.
class ResponseParser {
 public:
  /// Receives the time of each token event but the first, and the time since the previous one.
  using GapCallback = std::function<void(double now_ms, double gap_ms)>;

  /// `response` outlives the parser.
  ResponseParser(Response& response, GapCallback on_token_gap);
  ~ResponseParser();

  /// Consumes bytes that arrived at `now_ms`. Returns true once the response is whole or malformed;
  /// `response.outcome` is then set.
  bool consume_bytes(std::string_view bytes, double now_ms);

  /// Sets `text_hash` and the token gaps from what has arrived. Call it once, on any outcome.
  void summarize_tokens();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvhandoff::bench
