#include "gateway/openai/replay_log.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <boost/container_hash/hash.hpp>
#include <boost/json/serialize.hpp>

namespace kvhandoff::gateway {
namespace {

namespace json = boost::json;
using namespace std::string_view_literals;

/// Each attempt chooses its own values for these members.
constexpr std::array kIdentifierKeys = {"id"sv,      "created"sv, "created_at"sv,
                                        "item_id"sv, "call_id"sv, "signature"sv};
/// Identifiers occur only below these members. Others can repeat parts of the client's request,
/// such as a tool's schema with a property `id`.
constexpr std::array kStructureKeys = {"choices"sv, "delta"sv,  "tool_calls"sv, "response"sv,
                                       "message"sv, "output"sv, "item"sv,       "content_block"sv};
/// These members describe an instance, its cache, its speed or its context length.
constexpr std::array kUncomparedKeys = {"usage"sv, "system_fingerprint"sv, "metrics"sv,
                                        "kv_transfer_params"sv, "max_output_tokens"sv};

bool is_one_of(std::string_view key, const auto& keys) {
  return std::ranges::find(keys, key) != keys.end();
}

std::uint64_t hash_text(std::string_view text, std::uint64_t seed) {
  return XXH3_64bits_withSeed(text.data(), text.size(), seed);
}

std::string format_member(std::string_view key, const json::value& value) {
  return fmt::format("\"{}\":{}", key, json::serialize(value));
}

}  // namespace

void ReplayCursor::add_records(std::string_view records) {
  has_records_ = true;
  uncommitted_records_ += records;
}

ReplayCursor::EventKind ReplayCursor::read_event(const ReplayLog& log, json::object& event,
                                                 std::string_view& data) {
  replacements_.clear();
  read_structure(log, event);
  if (++event_count_ > log.event_count) {
    return apply_replacements(data) ? EventKind::kNew : EventKind::kDiverged;
  }
  const bool has_diverged = event_count_ == log.event_count && digest_ != log.digest;
  return has_diverged ? EventKind::kDiverged : EventKind::kReplayed;
}

void ReplayCursor::commit_events(ReplayLog& log) {
  log.records += uncommitted_records_;
  uncommitted_records_.clear();
  log.event_count = event_count_;
  log.digest = digest_;
  for (std::size_t index = log.identifiers.size(); index < identifiers_.size(); ++index) {
    log.identifiers.push_back(identifiers_[index]);
  }
  if (log.records.size() > kMaxReplayRecordBytes) std::string().swap(log.records);
}

void ReplayCursor::list_memory(const ReplayLog& log, http::PrefetchList& list) const {
  list.add_range(log.records.data() + log.records.size());
  for (const std::vector<json::value>* values : {&identifiers_, &log.identifiers}) {
    if (values->empty()) continue;
    list.add_range(values->data(), sizeof(json::value));
    if (const json::string* id = values->front().if_string())
      list.add_range(id->data(), id->size());
  }
}

// NOLINTNEXTLINE(misc-no-recursion): the parser has limited the depth.
void ReplayCursor::hash_value(const json::value& value) {
  if (const json::string* text = value.if_string()) {
    digest_ = hash_text(*text, digest_);
  } else if (const json::array* elements = value.if_array()) {
    boost::hash_combine(digest_, elements->size());
    for (const json::value& element : *elements) hash_value(element);
  } else if (const json::object* members = value.if_object()) {
    boost::hash_combine(digest_, members->size());
    for (const auto& [key, member] : *members) {
      digest_ = hash_text(key, digest_);
      hash_value(member);
    }
  } else if (value.is_number()) {
    boost::hash_combine(digest_, std::bit_cast<std::uint64_t>(value.to_number<double>()));
  } else {
    boost::hash_combine(digest_, value == true);
  }
  boost::hash_combine(digest_, value.kind());
}

// NOLINTNEXTLINE(misc-no-recursion): the parser has limited the depth.
void ReplayCursor::read_structure(const ReplayLog& log, json::object& members) {
  for (json::key_value_pair& member : members) {
    const std::string_view key = member.key();
    json::value& value = member.value();
    if (is_one_of(key, kUncomparedKeys)) continue;
    digest_ = hash_text(key, digest_);
    if ((value.is_string() || value.is_int64()) && is_one_of(key, kIdentifierKeys)) {
      read_identifier(log, member);
    } else if (!value.is_structured() || !is_one_of(key, kStructureKeys)) {
      hash_value(value);
    } else if (value.is_object()) {
      read_structure(log, value.get_object());
    } else {
      for (json::value& element : value.get_array()) {
        element.is_object() ? read_structure(log, element.get_object()) : hash_value(element);
      }
    }
  }
  digest_ = hash_text("}", digest_);
}

void ReplayCursor::read_identifier(const ReplayLog& log, json::key_value_pair& member) {
  json::value& value = member.value();
  const auto index =
      static_cast<std::size_t>(std::ranges::find(identifiers_, value) - identifiers_.begin());
  // The copy must not use the memory resource of the event.
  if (index == identifiers_.size()) identifiers_.emplace_back(value, json::storage_ptr());
  boost::hash_combine(digest_, index);
  if (has_unreplayed_events(log) || index >= log.identifiers.size()) return;
  const json::value& delivered_value = log.identifiers[index];
  if (value == delivered_value) return;
  replacements_.push_back(
      {format_member(member.key(), value), format_member(member.key(), delivered_value)});
  value = delivered_value;
}

// Serializing the event would round its numbers. No JSON string contains the text of a member,
// because that has unescaped quotes.
bool ReplayCursor::apply_replacements(std::string_view& data) {
  if (replacements_.empty()) return true;
  edited_data_.clear();
  for (const auto& [old_text, new_text] : replacements_) {
    const std::size_t offset = data.find(old_text);
    if (offset == std::string_view::npos) return false;
    edited_data_.append(data.substr(0, offset)).append(new_text);
    data.remove_prefix(offset + old_text.size());
  }
  data = edited_data_.append(data);
  return true;
}

}  // namespace kvhandoff::gateway
