#include "gateway/openai/stream_history.h"

#include <algorithm>
#include <utility>

#include "library/assertion.h"

namespace kvhandoff::gateway {

bool StreamHistory::record_report(const GenerationReport& report) {
  if (!expected_report_) original_report_ = report;
  if (!expected_report_) return true;
  has_expected_report_ = token_ids_.empty() ? report.model_digest == expected_report_->model_digest
                                            : report == *expected_report_;
  return has_expected_report_;
}

bool StreamHistory::record_prompt(std::vector<Token> token_ids) {
  if (expected_report_) return token_ids == token_ids_;
  token_ids_ = std::move(token_ids);
  prompt_token_count_ = token_ids_.size();
  return true;
}

std::optional<std::string_view> StreamHistory::record_text(std::int64_t choice_index,
                                                           std::string_view key,
                                                           std::string_view text) {
  if (text.empty() || (is_continuation_forbidden_ && !expected_report_)) return text;
  Field& field = fields_[{choice_index, std::string(key)}];
  const auto repeated_text = std::string_view(field.text).substr(field.offset, text.size());
  if (!text.starts_with(repeated_text)) return std::nullopt;
  field.offset += text.size();
  text.remove_prefix(repeated_text.size());
  field.text += text;
  return text;
}

bool StreamHistory::has_unrepeated_text(std::optional<std::int64_t> choice_index) const {
  return expected_report_ && std::ranges::any_of(fields_, [&](const auto& entry) {
           const auto& [id, field] = entry;
           return field.offset < field.text.size() && (!choice_index || id.first == choice_index);
         });
}

bool StreamHistory::can_continue() const {
  return !is_continuation_forbidden_ && !original_report_.model_digest.empty() &&
         (token_ids_.empty() ? can_repeat() : can_resume());
}

bool StreamHistory::can_resume() const {
  return original_report_.is_resumable && prompt_token_count_ > 0 &&
         original_report_.prompt_token_count == prompt_token_count_ &&
         count_output_tokens() < original_report_.max_tokens;
}

// Sampling does not affect the role.
bool StreamHistory::can_repeat() const {
  return original_report_.is_repeatable || std::ranges::all_of(fields_, [](const auto& entry) {
           return entry.first.second == "role";
         });
}

std::optional<ResumePoint> StreamHistory::start_next_attempt() {
  KVHANDOFF_ASSERT(can_continue());
  GenerationReport& expected = expected_report_.emplace(original_report_);
  has_expected_report_ = false;
  for (auto& [key, field] : fields_) field.offset = 0;
  if (token_ids_.empty()) return std::nullopt;
  expected.prompt_token_count = token_ids_.size();
  expected.max_tokens -= count_output_tokens();
  expected.resumed_token_count = count_output_tokens();
  return ResumePoint{.token_ids = token_ids_, .expected_report = expected};
}

}  // namespace kvhandoff::gateway
