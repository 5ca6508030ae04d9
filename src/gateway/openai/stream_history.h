#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/json/value.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "gateway/openai/generation_report.h"
#include "gateway/openai/replay_log.h"

namespace kvhandoff::gateway {

using Token = std::uint32_t;

/// Describes the request that resumes a stream. Its view is valid until the history changes.
struct ResumePoint {
  /// The `expected_report.resumed_token_count` output tokens.
  std::span<const Token> token_ids;
  GenerationReport expected_report;
};

/// Records what the client of a stream has received. Another attempt of the same model continues
/// the stream in one of three ways, none of which assumes anything about the engine's state:
///
/// - It *resumes* after the recorded tokens, if the engine reports that they and the prompt are all
///   of its state.
/// - It *replays* the recorded tokens as the output of the original request, if the engine confirms
///   that. Its events must begin with the recorded ones, apart from their identifiers.
/// - It *repeats* the original request, and its output must begin with the recorded text. The whole
///   response is then the output of that attempt.
///
/// It holds no state of any attempt. Each attempt writes to it through its own `StreamCursor`.
class StreamHistory {
 public:
  /// Records the `created` field of the first chunk.
  void set_creation_time(const boost::json::value& time) { creation_time_ = time; }
  /// Starts to load the memory that `StreamCursor::record_tokens` writes.
  void prefetch_output() const { __builtin_prefetch(token_ids_.data() + token_ids_.size()); }
  /// Records output that only a replay can be checked against, or that ends the generation.
  void require_replay() { requires_replay_ = true; }

  [[nodiscard]] bool has_output() const { return output_count_ > 0; }
  /// 0 unless the stream tracks tokens.
  [[nodiscard]] std::size_t count_output_tokens() const { return token_ids_.size(); }
  [[nodiscard]] std::size_t count_token_bytes() const {
    return token_ids_.capacity() * sizeof(Token);
  }
  [[nodiscard]] const boost::json::value& get_creation_time() const { return creation_time_; }
  /// Whether another attempt could produce the rest of the stream.
  [[nodiscard]] bool can_continue() const;
  /// Whether it could do so without generating the delivered output again.
  [[nodiscard]] bool is_resumable() const;
  /// Returns nothing if the next attempt gets no output tokens. Requires `can_continue`.
  [[nodiscard]] std::optional<ResumePoint> get_resume_point() const;

 private:
  friend class StreamCursor;
  /// The index of a choice, and the key of one of its fields.
  using FieldId = std::pair<std::int64_t, std::string>;

  [[nodiscard]] bool can_resume() const;
  [[nodiscard]] bool can_repeat() const;

  /// The report of the attempt that generated the first output.
  GenerationReport original_report_;
  /// How often an attempt has delivered events.
  std::size_t output_count_ = 0;
  bool requires_replay_ = false;
  /// Whether the output is in `token_ids_`, and not in `fields_`.
  bool tracks_tokens_ = false;
  std::vector<Token> token_ids_;
  boost::container::flat_map<FieldId, std::string> fields_;
  boost::json::value creation_time_;
  ReplayLog replay_log_;
};

/// The position of one attempt in a `StreamHistory`. The attempt *continues* the stream if the
/// history had output when the cursor was created. An attempt changes a history with output only
/// when it delivers more, which makes the cursors of all other attempts outdated.
class StreamCursor {
 public:
  /// Requires `history.can_continue()`.
  explicit StreamCursor(StreamHistory& history);

  /// Returns false if the attempt continues the stream with an unexpected `report`.
  [[nodiscard]] bool record_report(const GenerationReport& report);
  /// Call it before each event with data. An empty history becomes that of this attempt.
  void start_event();
  /// Takes the token ids of the next event of a stream that tracks tokens.
  [[nodiscard]] ReplayCursor::EventKind record_tokens(std::span<const Token> token_ids);
  /// Takes the next part of a choice's field `key`, such as `content`. Returns the suffix of `text`
  /// that the client does not have yet, or nothing if `text` contradicts what the client has.
  [[nodiscard]] std::optional<std::string_view> record_text(std::int64_t choice_index,
                                                            std::string_view key,
                                                            std::string_view text);

  /// Takes the rest of a line that starts with `kReplayFieldPrefix`.
  void add_replay_records(std::string_view records);
  /// Call it before an event that an engine sends only after a token. Without the engine's
  /// confirmation, a replay becomes a repetition. Returns false if that is impossible.
  [[nodiscard]] bool check_replay();
  /// As `ReplayCursor::read_event`. Every event is new unless the attempt is a replay.
  [[nodiscard]] ReplayCursor::EventKind read_event(boost::json::object& event,
                                                   std::string_view& data);
  /// Records that the new events and their text go to the client.
  void record_output();
  /// Empties the history, of which the client has received nothing.
  void discard_output();
  /// Adds the history and the buffers that a usual event touches.
  void list_memory(http::PrefetchList& list) const;

  [[nodiscard]] bool is_outdated() const { return output_count_ != history_.output_count_; }
  [[nodiscard]] bool is_repetition() const { return mode_ == Mode::kRepetition; }
  /// Whether `record_text` has any effect.
  [[nodiscard]] bool needs_text() const { return is_repetition() || !history_.requires_replay_; }
  [[nodiscard]] std::string_view get_replay_records() const { return history_.replay_log_.records; }
  /// The output tokens after which the attempt resumes the stream.
  [[nodiscard]] std::span<const Token> get_resumed_tokens() const;
  [[nodiscard]] const GenerationReport& get_report() const { return report_; }
  /// Empty unless the attempt continues the stream. Only a resumed one must match more than
  /// `model_digest`, and none may run tools.
  [[nodiscard]] const std::optional<GenerationReport>& get_expected_report() const {
    return expected_report_;
  }
  [[nodiscard]] bool lacks_expected_report() const {
    return expected_report_ && !has_expected_report_;
  }
  /// Whether the attempt has yet to generate text that the client has, of one or any choice.
  [[nodiscard]] bool has_unrepeated_text(std::optional<std::int64_t> choice_index = {}) const;

 private:
  enum class Mode { kFirstAttempt, kResumption, kReplay, kRepetition };

  [[nodiscard]] bool updates_replay_log() const;

  StreamHistory& history_;
  Mode mode_ = Mode::kFirstAttempt;
  /// The history's count after this attempt's latest output, or else at its start.
  std::size_t output_count_;
  GenerationReport report_;
  std::optional<GenerationReport> expected_report_;
  bool has_expected_report_ = false;
  /// How many of the history's token ids a repetition has yet to generate.
  std::size_t unrepeated_token_count_ = 0;
  /// How many bytes of each field a repetition has generated.
  boost::container::flat_map<StreamHistory::FieldId, std::size_t> offsets_;
  /// The text of the current event that the client lacks.
  std::vector<std::pair<StreamHistory::FieldId, std::string>> new_texts_;
  ReplayCursor replay_;
};

}  // namespace kvhandoff::gateway
