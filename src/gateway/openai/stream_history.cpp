#include "gateway/openai/stream_history.h"

#include <algorithm>
#include <utility>

#include "library/assertion.h"

namespace kvhandoff::gateway {

bool StreamHistory::can_continue() const {
  return is_resumable() || (!original_report_.model_digest.empty() && can_repeat());
}

bool StreamHistory::is_resumable() const {
  return !has_output() ||
         (!original_report_.model_digest.empty() && (can_resume() || !replay_log_.records.empty()));
}

bool StreamHistory::can_resume() const {
  return !requires_replay_ && original_report_.is_resumable && tracks_tokens_ &&
         count_output_tokens() < original_report_.max_tokens;
}

bool StreamHistory::can_repeat() const {
  return !requires_replay_ && !tracks_tokens_;
}

std::optional<ResumePoint> StreamHistory::get_resume_point() const {
  KVHANDOFF_ASSERT(can_continue());
  if (!has_output() || !tracks_tokens_) return std::nullopt;
  GenerationReport expected = original_report_;
  expected.prompt_token_count += count_output_tokens();
  expected.max_tokens -= count_output_tokens();
  expected.resumed_token_count = count_output_tokens();
  return ResumePoint{.token_ids = token_ids_, .expected_report = expected};
}

StreamCursor::StreamCursor(StreamHistory& history)
    : history_(history), output_count_(history.output_count_) {
  if (!history.has_output()) return;
  const std::optional<ResumePoint> point = history.get_resume_point();
  const bool has_log = !history.replay_log_.records.empty();
  mode_ = has_log ? Mode::kReplay : Mode::kRepetition;
  if (point) mode_ = Mode::kResumption;
  expected_report_ = point ? point->expected_report : history.original_report_;
}

bool StreamCursor::record_report(const GenerationReport& report) {
  report_ = report;
  if (!expected_report_) return true;
  if (mode_ == Mode::kResumption && report.resumed_token_count == 0 && report.is_repeatable &&
      !history_.token_ids_.empty()) {
    // The engine has ignored the tokens, and generates them again.
    mode_ = Mode::kRepetition;
    expected_report_ = history_.original_report_;
    unrepeated_token_count_ = history_.token_ids_.size();
  }
  if (mode_ == Mode::kResumption && expected_report_->prompt_digest.empty()) {
    expected_report_->prompt_digest = report.prompt_digest;
  }
  has_expected_report_ =
      mode_ == Mode::kResumption
          ? report == *expected_report_
          : report.model_digest == expected_report_->model_digest && !report.has_side_effects &&
                (!history_.tracks_tokens_ || report.max_tokens == expected_report_->max_tokens);
  return has_expected_report_;
}

std::span<const Token> StreamCursor::get_resumed_tokens() const {
  return std::span(history_.token_ids_)
      .first(mode_ == Mode::kResumption ? expected_report_->resumed_token_count : 0);
}

void StreamCursor::start_event() {
  if (history_.has_output()) return;
  history_ = {};
  history_.original_report_ = report_;
}

ReplayCursor::EventKind StreamCursor::record_tokens(std::span<const Token> token_ids) {
  using enum ReplayCursor::EventKind;
  std::vector<Token>& delivered_ids = history_.token_ids_;
  if (unrepeated_token_count_ == 0) {
    history_.tracks_tokens_ = true;
    delivered_ids.insert(delivered_ids.end(), token_ids.begin(), token_ids.end());
    return kNew;
  }
  // The text of an event with both old and new tokens could not be split.
  if (token_ids.size() > unrepeated_token_count_) return kDiverged;
  const auto expected_ids = std::span(delivered_ids).last(unrepeated_token_count_);
  if (!std::ranges::equal(token_ids, expected_ids.first(token_ids.size()))) return kDiverged;
  unrepeated_token_count_ -= token_ids.size();
  return kReplayed;
}

std::optional<std::string_view> StreamCursor::record_text(std::int64_t choice_index,
                                                          std::string_view key,
                                                          std::string_view text) {
  if (text.empty() || !needs_text()) return text;
  StreamHistory::FieldId field_id(choice_index, key);
  if (is_repetition()) {
    const auto field = history_.fields_.find(field_id);
    const auto delivered_text =
        field == history_.fields_.end() ? "" : std::string_view(field->second);
    std::size_t& offset = offsets_[field_id];
    const auto repeated_text =
        delivered_text.substr(std::min(offset, delivered_text.size()), text.size());
    if (!text.starts_with(repeated_text)) return std::nullopt;
    offset += text.size();
    text.remove_prefix(repeated_text.size());
  }
  if (!text.empty()) new_texts_.emplace_back(std::move(field_id), text);
  return text;
}

bool StreamCursor::updates_replay_log() const {
  return !history_.has_output() || (!history_.replay_log_.records.empty() && !is_repetition());
}

void StreamCursor::add_replay_records(std::string_view records) {
  if (updates_replay_log()) replay_.add_records(records);
}

bool StreamCursor::check_replay() {
  if (mode_ != Mode::kReplay || replay_.has_records()) return true;
  mode_ = Mode::kRepetition;
  return history_.can_repeat();
}

ReplayCursor::EventKind StreamCursor::read_event(boost::json::object& event,
                                                 std::string_view& data) {
  if (mode_ != Mode::kReplay && !updates_replay_log()) return ReplayCursor::EventKind::kNew;
  return replay_.read_event(history_.replay_log_, event, data);
}

void StreamCursor::record_output() {
  if (updates_replay_log()) {
    replay_.commit_events(history_.replay_log_);
  } else if (is_repetition()) {
    history_.replay_log_ = {};
  }
  for (const auto& [field_id, text] : new_texts_) {
    // Sampling does not affect the role.
    if (!history_.original_report_.is_repeatable && field_id.second != "role") {
      history_.require_replay();
    }
    history_.fields_[field_id] += text;
  }
  new_texts_.clear();
  output_count_ = ++history_.output_count_;
}

void StreamCursor::discard_output() {
  history_ = {};
  output_count_ = 0;
}

void StreamCursor::list_memory(http::PrefetchList& list) const {
  list.add_range(&history_, sizeof(history_));
  list.add_range(history_.token_ids_.data() + history_.token_ids_.size());
  if (needs_text()) {
    list.add_range(new_texts_.data(), sizeof(new_texts_.front()));
    for (const auto& field : history_.fields_) {
      list.add_range(&field, sizeof(field));
      if (field.first.second != "role") list.add_range(field.second.data() + field.second.size());
    }
  }
  if (updates_replay_log()) replay_.list_memory(history_.replay_log_, list);
}

bool StreamCursor::has_unrepeated_text(std::optional<std::int64_t> choice_index) const {
  if (mode_ == Mode::kReplay) return replay_.has_unreplayed_events(history_.replay_log_);
  if (unrepeated_token_count_ > 0) return true;
  return is_repetition() && std::ranges::any_of(history_.fields_, [&](const auto& field) {
           if (choice_index && field.first.first != choice_index) return false;
           const auto offset = offsets_.find(field.first);
           return offset == offsets_.end() || offset->second < field.second.size();
         });
}

}  // namespace kvhandoff::gateway
