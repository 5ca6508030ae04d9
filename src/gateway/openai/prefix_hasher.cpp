#include "gateway/openai/prefix_hasher.h"

#include <xxhash.h>

#include <algorithm>

#include "http/request_fields.h"

namespace kvhandoff::gateway {
namespace {

namespace json = boost::json;

/// About 64 tokens. The distance between keys grows to this part of their offset, so a prompt of
/// 100,000 tokens has under a hundred.
constexpr std::size_t kMinKeyDistance = 256;
constexpr std::size_t kKeyDistanceDivisor = 16;

// NOLINTNEXTLINE(misc-no-recursion): the parser has limited the depth.
void append_content(const json::value& value, std::string& content) {
  if (const json::string* text = value.if_string()) {
    content += *text;
  } else if (const json::array* elements = value.if_array()) {
    for (const json::value& element : *elements) append_content(element, content);
  } else if (const json::object* members = value.if_object()) {
    for (const auto& [key, member] : *members) append_content(member, content);
  } else if (value.is_int64()) {
    const auto token = static_cast<std::uint32_t>(value.get_int64());
    content.append(reinterpret_cast<const char*>(&token), sizeof(token));
  }
}

std::string join_content(const json::object& fields, std::span<const char* const> keys) {
  std::string content;
  for (const char* key : keys) {
    if (const json::value* value = http::find_field(fields, key)) append_content(*value, content);
  }
  return content;
}

}  // namespace

policy::PromptPrefixes hash_prefixes(const json::object& fields,
                                     std::span<const std::uint32_t> token_ids) {
  const std::string scope = join_content(fields, std::array{"model"}) + '\0' +
                            join_content(fields, std::array{"cache_salt"});
  std::string content = join_content(fields, kPromptFields);
  content +=
      std::string_view(reinterpret_cast<const char*>(token_ids.data()), token_ids.size_bytes());
  policy::PromptPrefixes prefixes;
  std::uint64_t key = XXH3_64bits(scope.data(), scope.size());
  for (std::size_t begin = 0, end = kMinKeyDistance; end <= content.size();
       begin = end, end += std::max(kMinKeyDistance, end / kKeyDistanceDivisor)) {
    key = XXH3_64bits_withSeed(content.data() + begin, end - begin, key);
    prefixes.keys.push_back(key);
    prefixes.shares.push_back(static_cast<float>(end) / static_cast<float>(content.size()));
  }
  return prefixes;
}

}  // namespace kvhandoff::gateway
