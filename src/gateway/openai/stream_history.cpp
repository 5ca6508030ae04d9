#include "gateway/openai/stream_history.h"

#include <algorithm>
#include <utility>

#include "library/assertion.h"

namespace kvhandoff::gateway {
namespace {

/// At the end of a response, an engine flushes what it would otherwise withhold: an incomplete
/// character as U+FFFD, and whitespace or punctuation that may start a tool call.
bool is_never_withheld(std::string_view text) {
  constexpr std::string_view kMarkerCharacters = "<>[]{}()|`\n\r\t";
  constexpr std::string_view kReplacementCharacter = "\xEF\xBF\xBD";
  return !text.ends_with(' ') && text.find_first_of(kMarkerCharacters) == std::string_view::npos &&
         text.find(kReplacementCharacter) == std::string_view::npos;
}

}  // namespace

StreamHistory::Verdict StreamHistory::record_report(const GenerationReport& report) {
  if (!expected_report_) {
    original_report_ = report;
    return Verdict::kAccepted;
  }
  has_expected_report_ = report == *expected_report_;
  if (has_expected_report_) return Verdict::kAccepted;

  GenerationReport corrected = *expected_report_;
  corrected.resumed_token_count = report.resumed_token_count;
  corrected.resumed_text_bytes = report.resumed_text_bytes;
  if (report != corrected || is_corrected_ || report.resumed_text_bytes > text_.size() ||
      report.resumed_token_count >= expected_report_->resumed_token_count) {
    return Verdict::kRejected;
  }
  is_corrected_ = true;
  output_token_count_ = report.resumed_token_count;
  text_offset_ = report.resumed_text_bytes;
  return Verdict::kCorrected;
}

bool StreamHistory::record_prompt(std::vector<Token> token_ids) {
  if (expected_report_) return std::ranges::equal(token_ids, token_ids_);
  if (expects_early_token_) {
    return std::ranges::equal(token_ids, std::span(token_ids_).first(prompt_token_count_));
  }
  token_ids_ = std::move(token_ids);
  prompt_token_count_ = token_ids_.size();
  return true;
}

std::optional<std::string_view> StreamHistory::record_output(std::span<const Token> token_ids,
                                                             std::string_view text) {
  if (expects_early_token_) {
    if (token_ids.empty() || token_ids.front() != token_ids_.back() || !text.starts_with(text_)) {
      return std::nullopt;
    }
    token_ids = token_ids.subspan(1);
    expects_early_token_ = false;
  }
  const std::string_view repeated_text = std::string_view(text_).substr(text_offset_, text.size());
  if (!text.starts_with(repeated_text)) return std::nullopt;
  token_ids_.insert(token_ids_.end(), token_ids.begin(), token_ids.end());
  if (text.empty()) return text;
  output_token_count_ = token_ids_.size() - prompt_token_count_;
  text_offset_ += text.size();
  text.remove_prefix(repeated_text.size());
  text_ += text;
  is_corrected_ = false;
  return text;
}

bool StreamHistory::allows_early_token(GenerationReport report) const {
  report.max_tokens = original_report_.max_tokens;
  return report.allows_early_token && report == original_report_;
}

bool StreamHistory::expect_early_token() {
  if (!can_resume() || token_ids_.size() != prompt_token_count_ + 1 || text_.empty() ||
      !is_never_withheld(text_)) {
    return false;
  }
  expects_early_token_ = true;
  text_offset_ = 0;
  return true;
}

bool StreamHistory::can_resume() const {
  return !is_resume_forbidden_ && original_report_.is_resumable && prompt_token_count_ > 0 &&
         original_report_.prompt_token_count == prompt_token_count_ &&
         output_token_count_ < original_report_.max_tokens;
}

ResumePoint StreamHistory::start_resume() {
  KVHANDOFF_ASSERT(can_resume());
  if (std::exchange(expects_early_token_, false)) text_offset_ = text_.size();
  token_ids_.resize(prompt_token_count_ + output_token_count_);
  GenerationReport& expected = expected_report_.emplace(original_report_);
  expected.prompt_token_count = token_ids_.size();
  expected.max_tokens -= output_token_count_;
  expected.resumed_token_count = output_token_count_;
  expected.resumed_text_bytes = text_offset_;
  has_expected_report_ = false;
  return {.token_ids = token_ids_, .text = text_, .expected_report = expected};
}

}  // namespace kvhandoff::gateway
