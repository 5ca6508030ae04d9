#include "gateway/openai/json_members.h"

#include <boost/json/serialize.hpp>
#include <utility>

namespace kvhandoff::gateway {

namespace json = boost::json;

constexpr std::size_t kMinSharedBytes = std::size_t{16} << 10;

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
  http::Request request;
  write_body(nullptr, request);
  return std::move(request.body);
}

void JsonMembers::write_body(const std::shared_ptr<const void>& owner,
                             http::Request& request) const {
  const auto is_shared = [&](const Member& member) {
    return owner && member.original_text.size() >= kMinSharedBytes;
  };
  std::size_t byte_count = 2;
  for (const Member& member : members_) {
    byte_count +=
        (is_shared(member) ? 0 : member.original_text.size()) + member.new_text.size() + 1;
  }
  std::string& text = request.body;
  text.reserve(byte_count);
  text += '{';
  for (const Member& member : members_) {
    if (&member != &members_.front()) text += ',';
    if (is_shared(member)) {
      request.body_prefix.push_back(http::share_text(std::exchange(text, {})));
      request.body_prefix.push_back({owner, member.original_text});
    } else {
      text.append(member.original_text).append(member.new_text);
    }
  }
  text += '}';
}

}  // namespace kvhandoff::gateway
