// Turns what decode instances send into what the client receives. It does no I/O.
#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <string>
#include <vector>

#include "gateway/openai/stream_history.h"

namespace kvhandoff::gateway {

/// What an engine's output says about its request.
struct OutputStatus {
  enum class State {
    kOpen,
    kComplete,
    /// The engine aborted the request or failed, so another instance may succeed.
    kEngineFailed,
    /// The engine found the request invalid. `detail` is its error object.
    kRejected,
    /// The engine has corrected the resume point of a stream, and can serve the next attempt.
    kResumeCorrected,
  };

  State state = State::kOpen;
  std::string detail{};
};

/// Removes kv_transfer_params from a response that is not a stream. `cached_tokens` replaces the
/// engine's count, which includes every transferred token.
[[nodiscard]] OutputStatus filter_response(std::string& body,
                                           std::optional<std::size_t> cached_tokens);

/// Passes whole events of a stream through, without kv_transfer_params. If it tracks tokens and has
/// the engines' reports, it can join the streams of successive attempts into one.
class StreamFilter {
 public:
  /// With `tracks_tokens`, the engine's stream has token ids. The client's has them only with
  /// `keeps_token_ids`.
  explicit StreamFilter(bool tracks_tokens, bool keeps_token_ids = false)
      : tracks_tokens_(tracks_tokens), keeps_token_ids_(keeps_token_ids) {}

  /// Moves the complete events at the front of `input` to `output`, up to one that ends the stream.
  /// An error or an abort is never appended.
  [[nodiscard]] const OutputStatus& filter_events(std::string& input, std::string& output);
  /// Takes the report of the current attempt, before its first event. No stream resumes
  /// without the first attempt's report, and no resumed attempt completes without its own.
  const OutputStatus& record_report(std::string_view text);
  /// Starts the client's stream with the token in a prefill instance's whole `stream`, or does
  /// nothing if `report` or the token does not allow that. If the current attempt then generates
  /// another token, its state becomes `kResumeCorrected`. Call it after `record_report`.
  void filter_early_token(std::string_view report, std::string_view stream, std::string& output);
  /// `count` is as in `filter_response`.
  void set_cached_tokens(std::optional<std::size_t> count) { cached_tokens_ = count; }

  [[nodiscard]] std::optional<std::size_t> get_cached_tokens() const { return cached_tokens_; }
  [[nodiscard]] bool tracks_tokens() const { return tracks_tokens_; }
  [[nodiscard]] bool has_output() const { return has_output_; }
  /// Whether another attempt could produce the rest of the stream.
  [[nodiscard]] bool can_continue() const { return !has_output_ || history_.can_resume(); }
  /// Expects the stream of a new attempt. If the client has output, it returns where that attempt
  /// must resume. Requires `can_continue`.
  [[nodiscard]] std::optional<ResumePoint> start_next_attempt();

 private:
  void filter_chunk(std::string_view data, std::string& output);
  /// For /v1/responses and /v1/messages.
  void filter_named_event(std::string_view data, std::string& output);
  /// Appends one event, whose data is the concatenation of `data` and `data_suffix`.
  void append_event(std::string& output, std::string_view data, std::string_view data_suffix = {});
  // These return whether the client receives the chunk.
  [[nodiscard]] bool track_chunk(boost::json::object& chunk, std::vector<Token> prompt);
  [[nodiscard]] bool track_choice(boost::json::object& choice);
  [[nodiscard]] bool reject_chunk(const char* detail);

  bool tracks_tokens_;
  bool keeps_token_ids_;
  bool has_output_ = false;
  std::optional<std::size_t> cached_tokens_;
  OutputStatus status_;
  StreamHistory history_;
  /// The `id:` or `event:` line of the current event, if any.
  std::string field_line_;
  /// Named events that precede the first token. Until then, another attempt can replace them.
  std::string held_events_;
  bool expects_prompt_ = true;
  /// The `created` field of the first chunk.
  boost::json::value creation_time_;
  bool has_other_creation_time_ = false;
};

}  // namespace kvhandoff::gateway
