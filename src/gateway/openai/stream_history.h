#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "gateway/openai/generation_report.h"

namespace kvhandoff::gateway {

using Token = std::uint32_t;

/// Describes the request that continues a stream. Its views are valid until the history changes.
struct ResumePoint {
  /// The original prompt, and `expected_report.resumed_token_count` output tokens.
  std::span<const Token> token_ids;
  /// All text that the client has.
  std::string_view text;
  GenerationReport expected_report;
};

/// Records what the client of a stream has received, and decides whether another attempt provably
/// continues it. It knows no tokenizer and no server default: it compares the engines' reports.
class StreamHistory {
 public:
  enum class Verdict {
    kAccepted,
    /// The attempt resumed after too many tokens. `start_resume` now uses the engine's count.
    kCorrected,
    kRejected,
  };

  [[nodiscard]] Verdict record_report(const GenerationReport& report);
  /// Returns false if a resumed attempt has a prompt other than that of its resume point.
  [[nodiscard]] bool record_prompt(std::vector<Token> token_ids);
  /// Returns the suffix of `text` that the client does not have yet, or nothing if `text`
  /// contradicts what the client has.
  [[nodiscard]] std::optional<std::string_view> record_output(std::span<const Token> token_ids,
                                                              std::string_view text);
  /// Starts to load the memory that `record_output` writes.
  void prefetch_output() const {
    __builtin_prefetch(token_ids_.data() + token_ids_.size());
    __builtin_prefetch(text_.data() + text_.size());
  }
  /// Records output that a new request would not reproduce, or that ends the generation.
  void forbid_resume() { is_resume_forbidden_ = true; }

  /// Whether a prefill instance with `report` generates the first token as the current attempt
  /// does.
  [[nodiscard]] bool allows_early_token(GenerationReport report) const;
  /// The output so far came from a prefill instance, so the current attempt has yet to repeat it.
  /// Returns false unless that output is one token, after which the stream could resume.
  [[nodiscard]] bool expect_early_token();
  [[nodiscard]] bool expects_early_token() const { return expects_early_token_; }

  [[nodiscard]] bool can_resume() const;
  /// Starts the next attempt. Requires `can_resume`.
  [[nodiscard]] ResumePoint start_resume();
  /// The report that the current attempt must have. Empty unless it resumes the stream.
  [[nodiscard]] const std::optional<GenerationReport>& get_expected_report() const {
    return expected_report_;
  }
  /// Whether the current attempt has yet to generate some text that the client has.
  [[nodiscard]] bool is_repeating() const { return text_offset_ < text_.size(); }
  /// Whether the client's output would be that of one instance if the current attempt ended now.
  [[nodiscard]] bool can_finish() const {
    return (!expected_report_ || has_expected_report_) && !is_repeating();
  }

 private:
  GenerationReport original_report_;
  std::optional<GenerationReport> expected_report_;
  bool has_expected_report_ = false;
  bool is_resume_forbidden_ = false;
  bool expects_early_token_ = false;
  /// Whether an engine has corrected the resume point since the last output. It bounds the retries.
  bool is_corrected_ = false;
  /// The prompt and the output.
  std::vector<Token> token_ids_;
  std::size_t prompt_token_count_ = 0;
  std::string text_;
  /// The output tokens up to the current attempt's last text, and where that text ends in `text_`.
  std::size_t output_token_count_ = 0;
  std::size_t text_offset_ = 0;
};

}  // namespace kvhandoff::gateway
