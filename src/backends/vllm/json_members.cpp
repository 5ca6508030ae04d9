#include "backends/vllm/json_members.h"

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parser.hpp>
#include <boost/json/serialize.hpp>

#include "http/request_fields.h"
#include "library/assertion.h"

namespace kvhandoff::vllm {

namespace json = boost::json;

JsonMembers::JsonMembers(std::string_view text) {
  json::monotonic_resource memory;
  json::parse_options options;
  options.max_depth = http::kMaxJsonDepth;
  json::parser parser({}, options);
  std::size_t offset = text.find('{') + 1;
  // Parses one value with the whitespace around it, and skips the separator that follows.
  const auto read_value = [&] {
    parser.reset(&memory);
    json::error_code error;
    offset += parser.write_some(text.substr(offset), error) + 1;
    KVHANDOFF_ASSERT(!error && offset <= text.size());
    return parser.release();
  };
  while (text.find('"', offset) != std::string_view::npos) {
    const std::size_t member_offset = offset;
    const json::value key = read_value();
    read_value();
    members_.push_back({.key = std::string(key.as_string()),
                        .original_text = text.substr(member_offset, offset - 1 - member_offset)});
  }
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
  std::string text = "{";
  for (const Member& member : members_) {
    if (text.size() > 1) text += ',';
    text.append(member.original_text).append(member.new_text);
  }
  return text += '}';
}

}  // namespace kvhandoff::vllm
