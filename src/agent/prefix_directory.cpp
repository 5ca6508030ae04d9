#include "agent/prefix_directory.h"

#include <algorithm>
#include <span>

namespace kvhandoff::agent {
namespace {

constexpr std::size_t kMaxMessageKeyCount = 1024;
/// It keeps the sums of token counts from overflowing.
constexpr std::uint64_t kMaxPromptTokens = std::uint64_t{1} << 32;
/// About this many turns make up the mean interval.
constexpr int kIntervalCount = 16;

using KeyField = google::protobuf::RepeatedField<std::uint64_t>;

/// Appends changes that have `keys` in `get_field`, each of which fits into a message. Unless
/// `sequence` is null, each gets its next value.
void append_changes(std::span<const std::uint64_t> keys,
                    KeyField* (proto::CachedPrefix::*get_field)(),
                    PrefixDirectory::Changes& changes, std::uint64_t* sequence = nullptr) {
  while (!keys.empty()) {
    const auto part = keys.first(std::min(keys.size(), kMaxMessageKeyCount));
    auto change = std::make_shared<proto::CachedPrefix>();
    ((*change).*get_field)()->Add(part.begin(), part.end());
    if (sequence != nullptr) change->set_sequence(++*sequence);
    changes.push_back(std::move(change));
    keys = keys.subspan(part.size());
  }
}

}  // namespace

PrefixDirectory::Update PrefixDirectory::add_prompt(const proto::CachedPrefix& prompt,
                                                    TimePoint now) {
  if (prompt.keys().empty()) return {};
  const std::size_t key_count = std::min<std::size_t>(prompt.keys_size(), kMaxPromptKeyCount);
  const std::size_t new_tokens = std::min(prompt.new_tokens(), kMaxPromptTokens);
  Record record{{prompt.keys().end() - static_cast<std::ptrdiff_t>(key_count), prompt.keys().end()},
                std::clamp<std::uint64_t>(prompt.prompt_tokens(), new_tokens, kMaxPromptTokens),
                new_tokens,
                now};
  record.is_cancellable = 4 * new_tokens >= record.prompt_tokens;
  KeyChanges changes;
  count_keys(record, changes);

  // A prompt that has the last key of a record continues that conversation.
  std::size_t known_tokens = 0;
  for (const std::uint64_t key : record.keys) {
    const auto entry = records_by_last_key_.find(key);
    if (entry == records_by_last_key_.end()) continue;
    Record earlier = remove_record(entry->second, changes);
    const Duration age = now - earlier.time;
    turn_interval_ +=
        (age - turn_interval_) / (turn_interval_ == Duration::zero() ? 1 : kIntervalCount);
    const std::size_t shared_tokens = earlier.prompt_tokens - earlier.own_tokens;
    record.own_tokens = std::max(
        record.own_tokens, record.prompt_tokens - std::min(shared_tokens, record.prompt_tokens));
    known_tokens = std::max(known_tokens, earlier.prompt_tokens);
    // An equal prompt may still be in the queue. Any other one is valid only if it was a hit.
    if (record.is_cancellable &&
        (key == record.keys.back() ||
         2 * (record.prompt_tokens - new_tokens) >= earlier.prompt_tokens)) {
      earlier.previous.reset();
      record.previous = std::make_unique<Record>(std::move(earlier));
    }
  }
  const bool is_urgent =
      !changes.added_keys.empty() && 4 * known_tokens <= 3 * record.prompt_tokens;
  insert_record(std::move(record));

  // A record stays while any part of it may be cached. To expect a hit wrongly costs a short wait,
  // but to forget one costs the whole history.
  while (records_.size() > 1 && (token_count_ - records_.back().own_tokens >= capacity_tokens_ ||
                                 key_count_ > kMaxKeyCount)) {
    remove_record(std::prev(records_.end()), changes);
  }
  return {encode_changes(changes), is_urgent};
}

// The intervals have a heavy tail, which is modeled as a Lomax distribution of shape 2.
double PrefixDirectory::estimate_cache_pressure(TimePoint now) const {
  if (token_count_ < capacity_tokens_ || records_.empty() || turn_interval_ <= Duration::zero())
    return 0;
  const double ratio = std::chrono::duration<double>(turn_interval_) /
                       (turn_interval_ + (now - records_.back().time));
  return ratio * ratio;
}

PrefixDirectory::Changes PrefixDirectory::cancel_prompt(std::uint64_t last_key) {
  const auto entry = records_by_last_key_.find(last_key);
  if (entry == records_by_last_key_.end() || !entry->second->is_cancellable) return {};
  KeyChanges changes;
  std::unique_ptr<Record> previous = std::move(entry->second->previous);
  if (previous && previous->keys.back() != last_key &&
      records_by_last_key_.contains(previous->keys.back())) {
    previous.reset();
  }
  if (previous) count_keys(*previous, changes);
  remove_record(entry->second, changes);
  if (previous) insert_record(std::move(*previous));
  return encode_changes(changes);
}

void PrefixDirectory::count_keys(const Record& record, KeyChanges& changes) {
  for (const std::uint64_t key : record.keys) {
    if (reference_counts_[key]++ == 0) changes.added_keys.push_back(key);
  }
}

void PrefixDirectory::insert_record(Record record) {
  token_count_ += record.own_tokens;
  key_count_ += record.keys.size();
  records_.push_front(std::move(record));
  records_by_last_key_[records_.front().keys.back()] = records_.begin();
}

PrefixDirectory::Record PrefixDirectory::remove_record(std::list<Record>::iterator record,
                                                       KeyChanges& changes) {
  for (const std::uint64_t key : record->keys) {
    const auto entry = reference_counts_.find(key);
    if (--entry->second > 0) continue;
    reference_counts_.erase(entry);
    changes.removed_keys.push_back(key);
  }
  token_count_ -= record->own_tokens;
  key_count_ -= record->keys.size();
  records_by_last_key_.erase(record->keys.back());
  Record removed = std::move(*record);
  records_.erase(record);
  return removed;
}

PrefixDirectory::Changes PrefixDirectory::encode_changes(const KeyChanges& key_changes) {
  const auto& [added_keys, removed_keys] = key_changes;
  // A turn usually adds a few keys and removes a few. Each gateway parses one change faster than
  // two.
  if (!added_keys.empty() && added_keys.size() + removed_keys.size() <= kMaxMessageKeyCount) {
    auto change = std::make_shared<proto::CachedPrefix>();
    change->mutable_keys()->Add(added_keys.begin(), added_keys.end());
    change->mutable_removed_keys()->Add(removed_keys.begin(), removed_keys.end());
    change->set_sequence(++sequence_);
    return {std::move(change)};
  }
  Changes changes;
  append_changes(added_keys, &proto::CachedPrefix::mutable_keys, changes, &sequence_);
  append_changes(removed_keys, &proto::CachedPrefix::mutable_removed_keys, changes, &sequence_);
  return changes;
}

PrefixDirectory::Changes PrefixDirectory::create_snapshot() const {
  // The last key alone finds a conversation's next turn, so those keys go first.
  std::vector<std::uint64_t> keys;
  keys.reserve(reference_counts_.size());
  for (const Record& record : records_) keys.push_back(record.keys.back());
  for (const auto& [key, count] : reference_counts_) {
    if (!records_by_last_key_.contains(key)) keys.push_back(key);
  }
  Changes changes;
  append_changes(keys, &proto::CachedPrefix::mutable_keys, changes);
  return changes;
}

void move_prefix_changes(PrefixDirectory::Changes& changes,
                         google::protobuf::RepeatedPtrField<proto::CachedPrefix>& field) {
  for (std::size_t key_count = 0; !changes.empty(); changes.pop_front()) {
    const proto::CachedPrefix& change = *changes.front();
    key_count += change.keys_size() + change.removed_keys_size();
    if (key_count > kMaxMessageKeyCount) break;
    *field.Add() = change;
  }
}

void write_prefix_changes(PrefixDirectory::Changes& changes, proto::AgentMessage& message) {
  move_prefix_changes(changes, *message.mutable_cached_prefixes());
  message.set_has_more_prefixes(!changes.empty());
}

}  // namespace kvhandoff::agent
