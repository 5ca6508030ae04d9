#include "gateway/openai/json_members.h"

#include <boost/json/serialize.hpp>

namespace kvhandoff::gateway {

namespace json = boost::json;

JsonMembers::JsonMembers(const http::JsonBody& body) {
  members_.reserve(body.members.size());
  for (const auto& [key, text] : body.members) members_.push_back({key, text});
}

void JsonMembers::remove_member(std::string_view key) {
  std::erase_if(members_, [&](const Member& member) { return member.key == key; });
}

void JsonMembers::set_member(std::string_view key, const json::value& value) {
  remove_member(key);
  members_.push_back(
      {.key = std::string(key), .new_text = json::serialize(key) + ':' + json::serialize(value)});
}

std::string JsonMembers::serialize() const {
  std::size_t byte_count = 2;
  for (const Member& member : members_) {
    byte_count += member.original_text.size() + member.new_text.size() + 1;
  }
  std::string text = "{";
  text.reserve(byte_count);
  for (const Member& member : members_) {
    if (text.size() > 1) text += ',';
    text.append(member.original_text).append(member.new_text);
  }
  return text += '}';
}

}  // namespace kvhandoff::gateway
