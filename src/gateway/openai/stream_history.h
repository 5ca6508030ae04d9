#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "gateway/openai/generation_report.h"

namespace kvhandoff::gateway {

using Token = std::uint32_t;

/// Describes the request that resumes a stream. Its view is valid until the history changes.
struct ResumePoint {
  /// The original prompt, and `expected_report.resumed_token_count` output tokens.
  std::span<const Token> token_ids;
  GenerationReport expected_report;
};

/// Records what the client of a stream has received. Another attempt of the same model continues
/// the stream in one of two ways, neither of which assumes anything about the engine's state:
///
/// - It *resumes* after the recorded tokens, if the engine reports that they are all of its state.
/// - It *repeats* the original request, and its output must begin with the recorded text. The whole
///   response is then the output of that attempt.
class StreamHistory {
 public:
  /// Returns false if the attempt continues the stream with an unexpected `report`.
  [[nodiscard]] bool record_report(const GenerationReport& report);
  /// Returns false if a resumed attempt has a prompt other than that of its resume point.
  [[nodiscard]] bool record_prompt(std::vector<Token> token_ids);
  void record_tokens(std::span<const Token> token_ids) {
    token_ids_.insert(token_ids_.end(), token_ids.begin(), token_ids.end());
  }
  /// Takes the next part of a choice's field `key`, such as `content`. Returns the suffix of `text`
  /// that the client does not have yet, or nothing if `text` contradicts what the client has.
  [[nodiscard]] std::optional<std::string_view> record_text(std::int64_t choice_index,
                                                            std::string_view key,
                                                            std::string_view text);
  /// Starts to load the memory that `record_tokens` writes.
  void prefetch_output() const { __builtin_prefetch(token_ids_.data() + token_ids_.size()); }
  /// Records output that another attempt cannot be checked against, or that ends the generation.
  void forbid_continuation() { is_continuation_forbidden_ = true; }

  [[nodiscard]] bool can_continue() const;
  /// Returns nothing if the next attempt repeats the request. Requires `can_continue`.
  [[nodiscard]] std::optional<ResumePoint> start_next_attempt();
  /// Empty unless the attempt continues the stream. A repetition must match only `model_digest`.
  [[nodiscard]] const std::optional<GenerationReport>& get_expected_report() const {
    return expected_report_;
  }
  [[nodiscard]] bool lacks_expected_report() const {
    return expected_report_ && !has_expected_report_;
  }
  /// Whether the current attempt has yet to generate text that the client has, of one or any
  /// choice.
  [[nodiscard]] bool has_unrepeated_text(std::optional<std::int64_t> choice_index = {}) const;

 private:
  struct Field {
    std::string text;
    /// How much of `text` the current attempt has generated.
    std::size_t offset = 0;
  };

  [[nodiscard]] std::size_t count_output_tokens() const {
    return token_ids_.size() - prompt_token_count_;
  }
  [[nodiscard]] bool can_resume() const;
  [[nodiscard]] bool can_repeat() const;

  GenerationReport original_report_;
  std::optional<GenerationReport> expected_report_;
  bool has_expected_report_ = false;
  bool is_continuation_forbidden_ = false;
  /// The prompt and the output. A history has either `token_ids_` or `fields_`.
  std::vector<Token> token_ids_;
  std::size_t prompt_token_count_ = 0;
  boost::container::flat_map<std::pair<std::int64_t, std::string>, Field> fields_;
};

}  // namespace kvhandoff::gateway
