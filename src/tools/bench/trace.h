// The requests of a run, and the trace files that they can be read from. docs/bench.md describes
// the formats.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "backends/fake/fake_model.h"

namespace kvhandoff::bench {

/// The number of tokens that one hash id stands for in Mooncake's format.
inline constexpr std::size_t kHashBlockTokens = 512;
/// The default timeout is this plus the generation time.
inline constexpr double kDefaultFirstTokenTimeoutMs = 30'000;

/// The messages that a turn appends to its conversation. Lengths include the role's token.
struct ChatMessages {
  std::uint32_t user_length = 0;
  /// Only a first turn has a system prompt. Equal indices mean equal text.
  std::uint32_t system_length = 0;
  std::uint32_t system_index = 0;

  bool operator==(const ChatMessages&) const = default;
};

/// A request's position in a conversation.
struct Turn {
  /// Both are counted from 1.
  std::size_t conversation = 0;
  std::uint32_t number = 1;
  /// The index in the trace of the previous turn.
  std::optional<std::size_t> previous_index;
  /// If set, the turn is due this long after the previous one has ended, but not before
  /// `earliest_ms`. The request's `timestamp_ms` is then only an estimate.
  std::optional<double> delay_ms;
  double earliest_ms = 0;
  /// If set, the prompt is the earlier messages, their answers and these messages, and `hash_ids`
  /// describe only the new user message. Otherwise the request describes its whole prompt.
  std::optional<ChatMessages> messages;

  bool operator==(const Turn&) const = default;
};

struct TraceRequest {
  /// Counted from 1, and unique in the trace.
  std::size_t line = 0;
  double timestamp_ms = 0;
  std::uint32_t input_length = 0;
  std::uint32_t output_length = 0;
  /// Equal ids mean equal tokens. Blocks past the last id are unique to this request.
  std::vector<std::uint64_t> hash_ids;
  /// For the whole response. A whole number.
  double timeout_ms = 0;
  /// If set, the client disconnects this long after `timestamp_ms`.
  std::optional<double> cancel_after_ms;
  /// The number of tokens that one of `hash_ids` stands for.
  std::size_t hash_block_tokens = kHashBlockTokens;
  std::optional<Turn> turn;

  [[nodiscard]] const ChatMessages* find_messages() const {
    return turn && turn->messages ? &*turn->messages : nullptr;
  }
  [[nodiscard]] std::optional<std::size_t> find_previous_index() const {
    return turn ? turn->previous_index : std::nullopt;
  }
  /// Whether the end of the previous turn decides when this request is sent.
  [[nodiscard]] bool is_follow_up() const { return turn && turn->delay_ms; }
  bool operator==(const TraceRequest&) const = default;
};

/// Sorted by `timestamp_ms`.
using Trace = std::vector<TraceRequest>;

/// Adapts a recorded trace to a smaller or larger cluster. Limits apply after scaling.
struct TraceOptions {
  std::size_t max_request_count = std::numeric_limits<std::size_t>::max();
  /// Multiplies timestamps, so 0.1 replays ten times faster.
  double time_scale = 1;
  double input_length_scale = 1;
  double output_length_scale = 1;
  std::optional<std::uint32_t> max_input_length;
  std::optional<std::uint32_t> max_output_length;
  /// The unit of a numeric timestamp. Empty means the unit of the file's format.
  std::optional<double> timestamp_unit_ms;
};

/// Recognizes the format from `text`. Throws std::invalid_argument, which names the line and the
/// field.
[[nodiscard]] Trace parse_trace(std::string_view text, const TraceOptions& options);

/// Sorts `trace`, and sets `number` and `previous_index` of each turn.
void sort_trace(Trace& trace);

/// The seed of the tokens in a block that no other request has.
[[nodiscard]] std::uint64_t get_unique_block_seed(const TraceRequest& request,
                                                  std::size_t block_index);

/// For a request without `messages`.
[[nodiscard]] std::vector<model::Token> build_prompt(const TraceRequest& request);

[[nodiscard]] double get_generation_time_ms(std::uint32_t output_length);
[[nodiscard]] double get_prefill_time_ms(const model::ModelOptions& model,
                                         std::size_t input_length);

}  // namespace kvhandoff::bench
