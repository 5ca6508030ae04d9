#include "gateway/openai/stream_history.h"

#include <algorithm>
#include <utility>

#include "library/assertion.h"

namespace kvhandoff::gateway {

bool StreamHistory::can_continue() const {
  return !has_output_ || (!is_continuation_forbidden_ && !original_report_.model_digest.empty() &&
                          (token_ids_.empty() ? can_repeat() : can_resume()));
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

std::optional<ResumePoint> StreamHistory::get_resume_point() const {
  KVHANDOFF_ASSERT(can_continue());
  if (!has_output_ || token_ids_.empty()) return std::nullopt;
  GenerationReport expected = original_report_;
  expected.prompt_token_count = token_ids_.size();
  expected.max_tokens -= count_output_tokens();
  expected.resumed_token_count = count_output_tokens();
  return ResumePoint{.token_ids = token_ids_, .expected_report = expected};
}

StreamCursor::StreamCursor(StreamHistory& history) : history_(history) {
  if (!history.has_output()) return;
  const std::optional<ResumePoint> point = history.get_resume_point();
  expected_report_ = point ? point->expected_report : history.original_report_;
}

bool StreamCursor::record_report(const GenerationReport& report) {
  report_ = report;
  if (!expected_report_) return true;
  has_expected_report_ = history_.token_ids_.empty()
                             ? report.model_digest == expected_report_->model_digest
                             : report == *expected_report_;
  return has_expected_report_;
}

void StreamCursor::start_event() {
  if (history_.has_output()) return;
  history_ = {};
  history_.original_report_ = report_;
}

bool StreamCursor::record_prompt(std::vector<Token> token_ids) {
  if (expected_report_) return token_ids == history_.token_ids_;
  history_.prompt_token_count_ = token_ids.size();
  history_.token_ids_ = std::move(token_ids);
  return true;
}

std::optional<std::string_view> StreamCursor::record_text(std::int64_t choice_index,
                                                          std::string_view key,
                                                          std::string_view text) {
  if (text.empty() || (history_.is_continuation_forbidden_ && !expected_report_)) return text;
  const StreamHistory::FieldId field_id(choice_index, key);
  std::string& delivered_text = history_.fields_[field_id];
  if (expected_report_) {
    std::size_t& offset = offsets_[field_id];
    const auto repeated_text = std::string_view(delivered_text).substr(offset, text.size());
    if (!text.starts_with(repeated_text)) return std::nullopt;
    offset += text.size();
    text.remove_prefix(repeated_text.size());
  }
  delivered_text += text;
  return text;
}

bool StreamCursor::has_unrepeated_text(std::optional<std::int64_t> choice_index) const {
  return expected_report_ && std::ranges::any_of(history_.fields_, [&](const auto& field) {
           if (choice_index && field.first.first != choice_index) return false;
           const auto offset = offsets_.find(field.first);
           return offset == offsets_.end() || offset->second < field.second.size();
         });
}

}  // namespace kvhandoff::gateway
