#include "gateway/openai/json_members.h"

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <utility>

namespace kvhandoff::gateway {

namespace json = boost::json;

JsonMembers::JsonMembers(const http::JsonBody& body, const std::shared_ptr<const void>& owner) {
  members_.reserve(body.members.size());
  for (const auto& [key, text] : body.members) members_.push_back({key, {owner, text}});
}

void JsonMembers::remove_member(std::string_view key) {
  std::erase_if(members_, [&](const Member& member) { return member.key == key; });
}

void JsonMembers::set_member(std::string_view key, const json::value& value) {
  remove_member(key);
  members_.push_back(
      {std::string(key), http::share_text(json::serialize(key) + ':' + json::serialize(value))});
}

void JsonMembers::merge_members(std::span<const std::string_view> editable_keys) {
  std::vector<const Member*> last_members(editable_keys.size());
  std::string merged_text;
  merged_text.reserve(count_text_bytes());
  for (const Member& member : members_) {
    if (const auto key = std::ranges::find(editable_keys, member.key); key != editable_keys.end()) {
      last_members[key - editable_keys.begin()] = &member;
    } else {
      merged_text.append(merged_text.empty() ? "" : ",").append(member.text.text);
    }
  }
  merged_text.shrink_to_fit();
  std::vector<Member> members;
  if (!merged_text.empty()) members.push_back({"", http::share_text(std::move(merged_text))});
  for (const Member* member : last_members) {
    if (member == nullptr) continue;
    members.push_back({member->key, http::share_text(std::string(member->text.text))});
  }
  members_ = std::move(members);
}

std::size_t JsonMembers::count_index_bytes() const {
  std::size_t byte_count = 0;
  for (const Member& member : members_) byte_count += sizeof(member) + member.key.size();
  return byte_count;
}

std::size_t JsonMembers::count_text_bytes() const {
  std::size_t byte_count = 0;
  for (const Member& member : members_) byte_count += member.text.text.size() + 1;
  return byte_count;
}

std::string JsonMembers::serialize() const {
  std::string text = "{";
  text.reserve(count_text_bytes() + 2);
  for (const Member& member : members_) {
    text.append(&member == &members_.front() ? "" : ",").append(member.text.text);
  }
  text += '}';
  return text;
}

void JsonMembers::append_members(http::Request& request) const {
  for (const Member& member : members_) {
    if (&member != &members_.front()) request.body += ',';
    request.append_body(member.text);
  }
  request.body += '}';
}

}  // namespace kvhandoff::gateway
