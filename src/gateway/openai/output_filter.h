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
    /// The attempt has not repeated what the client has. Rounding or other settings can cause that
    /// without a fault.
    kDiverged,
  };

  State state = State::kOpen;
  std::string detail{};
  /// With `kEngineFailed`, the engine's error object if it stands for status 500.
  std::string internal_error{};
  /// With `kEngineFailed`, whether the error stands for status 503, as that of an abort or a pause.
  bool is_unavailable = false;
};

/// How many of a prompt's tokens were in a prefix cache.
struct CacheUsage {
  /// When the request arrived.
  std::size_t hit_count = 0;
  /// After its prefill.
  std::size_t stored_count = 0;
};

/// Removes kv_transfer_params from a response that is not a stream. `cache_usage` replaces the
/// engine's counts, in which every transferred token is a hit.
[[nodiscard]] OutputStatus filter_response(std::string& body,
                                           std::optional<CacheUsage> cache_usage);

/// Parses the stream of one attempt, and passes on the whole events that the client lacks, without
/// kv_transfer_params and replay records. It records them in the `StreamHistory` that all attempts
/// of a request share.
class StreamParser {
 public:
  /// With `tracks_tokens`, the engine's stream has token ids, and can resume instead of repeating.
  /// The client's stream has the ids only with `keeps_token_ids`. `history` is as for
  /// `StreamCursor`.
  StreamParser(StreamHistory& history, bool tracks_tokens, bool keeps_token_ids = false)
      : history_(history),
        cursor_(history),
        tracks_tokens_(tracks_tokens),
        keeps_token_ids_(keeps_token_ids) {}

  /// Moves the complete events at the front of `input` to `output`, up to one that ends the stream.
  /// An error or an abort is never appended.
  [[nodiscard]] const OutputStatus& filter_events(std::string& input, std::string& output);
  /// Takes the report of the attempt, before its first event. No stream continues without
  /// the reports of both attempts.
  const OutputStatus& record_report(std::string_view text);
  /// Records that the client has received none of the output, so the next attempt starts afresh.
  void discard_output() { cursor_.discard_output(); }
  /// `usage` is as in `filter_response`.
  void set_cache_usage(std::optional<CacheUsage> usage) { cache_usage_ = usage; }
  /// Adds what a usual call of `filter_events` touches.
  void list_memory(http::PrefetchList& list) const {
    list.add_range(this, sizeof(*this));
    cursor_.list_memory(list);
  }

  [[nodiscard]] std::optional<CacheUsage> get_cache_usage() const { return cache_usage_; }
  [[nodiscard]] bool tracks_tokens() const { return tracks_tokens_; }
  /// It has the defaults until `record_report`.
  [[nodiscard]] const GenerationReport& get_report() const { return cursor_.get_report(); }
  [[nodiscard]] const StreamHistory& get_history() const { return history_; }
  /// These two are for `EngineRequest::create_decode_request`, before any attempt delivers more
  /// output.
  [[nodiscard]] std::string_view get_replay_records() const { return cursor_.get_replay_records(); }
  [[nodiscard]] std::span<const Token> get_resumed_tokens() const {
    return cursor_.get_resumed_tokens();
  }
  /// Whether another attempt has delivered output that this one does not know. `filter_events` then
  /// writes nothing, and gives `kDiverged`.
  [[nodiscard]] bool is_outdated() const { return cursor_.is_outdated(); }
  /// Whether a repetition or a replay has yet to reach the end of what the client has.
  [[nodiscard]] bool has_unrepeated_text() const { return cursor_.has_unrepeated_text(); }
  /// How many events have had data, unlike keep-alive comments.
  [[nodiscard]] std::size_t get_event_count() const { return event_count_; }
  /// Without token ids, each event counts as one token.
  [[nodiscard]] std::size_t count_output_tokens() const {
    return tracks_tokens_ ? history_.count_output_tokens() : event_count_;
  }
  [[nodiscard]] const OutputStatus& get_status() const { return status_; }

 private:
  [[nodiscard]] bool is_repetition() const { return !tracks_tokens_ && cursor_.is_repetition(); }
  /// Removes the line with replay records from the start of `event`, if it has one.
  void consume_replay_records(std::string_view& event);
  /// Returns whether `event` follows the replayed ones. It and its text `data` then have the
  /// client's identifiers. `follows_token` is false if an engine sends it before it generates.
  [[nodiscard]] bool read_event(boost::json::object& event, std::string_view& data,
                                bool follows_token);
  void filter_chunk(std::string_view data, std::string& output);
  void filter_text_chunk(std::string_view data, boost::json::object& chunk, bool has_usage_edits,
                         std::string& output);
  /// For /v1/responses and /v1/messages.
  void filter_named_event(std::string_view data, std::string& output);
  /// Appends one event, whose data is the concatenation of `data` and `data_suffix`.
  void append_event(std::string& output, std::string_view data, std::string_view data_suffix = {});
  /// Records the token ids of `chunk`, and edits it for the client. Returns whether the client
  /// lacks it.
  [[nodiscard]] bool track_chunk(boost::json::object& chunk);
  struct TextChanges {
    /// Whether the chunk has anything that the client lacks.
    bool is_new = true;
    bool has_choice_edits = false;
    bool repeats_prompt = false;
  };
  /// Records the text of `chunk`, and removes from its choice what the client has.
  [[nodiscard]] TextChanges record_chunk_text(boost::json::object& chunk);
  /// Records the text of `choice`, and removes what the client has. Returns whether any is left.
  [[nodiscard]] bool record_choice_text(std::int64_t index, boost::json::object& choice);
  /// Records the finish reason of `choice`, after its text. Returns whether the client lacks it.
  /// The client's choice must end at the same point, so a repeated one allows no `has_new_output`.
  [[nodiscard]] bool record_finish_reason(std::int64_t index, const boost::json::object& choice,
                                          bool has_new_output);
  /// Gives `chunk` the first attempt's `created`. Returns whether that has changed it.
  bool restore_creation_time(boost::json::object& chunk);

  StreamHistory& history_;
  StreamCursor cursor_;
  bool tracks_tokens_;
  bool keeps_token_ids_;
  std::optional<CacheUsage> cache_usage_;
  OutputStatus status_;
  /// The `id:` or `event:` line of the current event, if any.
  std::string field_line_;
  /// Named events that precede the first token or end an item. They wait for the next other event.
  std::string held_events_;
  bool expects_prompt_ = true;
  std::size_t event_count_ = 0;
};

}  // namespace kvhandoff::gateway
