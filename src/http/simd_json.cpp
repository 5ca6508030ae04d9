#include "http/simd_json.h"

#include <simdjson.h>

#include <boost/json/parse.hpp>

#include "http/request_fields.h"

namespace kvhandoff::http {
namespace {

namespace json = boost::json;
namespace ondemand = simdjson::ondemand;

constexpr std::size_t kMaxDepth = kMaxJsonDepth / 2;
/// A thread keeps the buffers for its largest text, which take a few times that size.
constexpr std::size_t kMaxTextBytes = std::size_t{16} << 20;

// simdjson validates only what is visited, so these functions visit every value.

bool convert_value(ondemand::value source, std::size_t depth, json::value& target);

ondemand::parser& get_parser() {
  thread_local ondemand::parser parser;
  return parser;
}

/// Unescapes a long string straight into `target`. `max_byte_count` bounds its length.
bool convert_string(ondemand::value source, std::size_t max_byte_count, json::string& target) {
  std::string_view text;
  if (max_byte_count < 4 * simdjson::SIMDJSON_PADDING) {
    if (source.get(text) != simdjson::SUCCESS) return false;
    target = text;
    return true;
  }
  ondemand::raw_json_string raw_text;
  target.reserve(max_byte_count + simdjson::SIMDJSON_PADDING);
  auto* output = reinterpret_cast<std::uint8_t*>(target.data());
  if (source.get(raw_text) != simdjson::SUCCESS ||
      get_parser().unescape(raw_text, output).get(text) != simdjson::SUCCESS) {
    return false;
  }
  *output = 0;
  target.grow(text.size());
  return true;
}

// NOLINTNEXTLINE(misc-no-recursion): `depth` is limited.
bool convert_array(ondemand::value source, std::size_t depth, json::array& target) {
  ondemand::array elements;
  if (source.get(elements) != simdjson::SUCCESS) return false;
  for (auto result : elements) {
    ondemand::value element;
    if (result.get(element) != simdjson::SUCCESS ||
        !convert_value(element, depth + 1, target.emplace_back(nullptr))) {
      return false;
    }
  }
  return true;
}

// NOLINTNEXTLINE(misc-no-recursion)
bool convert_object(ondemand::value source, std::size_t depth, json::object& target) {
  ondemand::object members;
  if (source.get(members) != simdjson::SUCCESS) return false;
  for (auto member : members) {
    std::string_view key;
    if (member.unescaped_key().get(key) != simdjson::SUCCESS) return false;
    const auto [entry, is_new] = target.emplace(key, nullptr);
    if (!is_new || !convert_value(member.value_unsafe().value(), depth + 1, entry->value())) {
      return false;
    }
  }
  return true;
}

// NOLINTNEXTLINE(misc-no-recursion)
bool convert_value(ondemand::value source, std::size_t depth, json::value& target) {
  const std::string_view token = source.raw_json_token();
  if (token.empty() || depth > kMaxDepth) return false;
  if (token.front() == '[') return convert_array(source, depth, target.emplace_array());
  if (token.front() == '{') return convert_object(source, depth, target.emplace_object());
  if (token.front() == '"') {
    return convert_string(source, token.size(), target.emplace_string());
  }
  // The two parsers have different ranges and rounding for numbers.
  json::error_code error;
  target = json::parse(token, error, target.storage());
  return !error;
}

}  // namespace

bool try_parse_with_simd(std::string_view text, std::size_t padding_bytes, JsonBody& body) {
  static_assert(kJsonPaddingBytes >= simdjson::SIMDJSON_PADDING);
  if (text.size() > kMaxTextBytes) return false;
  std::string copy;
  if (padding_bytes < kJsonPaddingBytes) copy.reserve(text.size() + kJsonPaddingBytes);
  const char* const padded_text =
      padding_bytes < kJsonPaddingBytes ? copy.append(text).data() : text.data();
  ondemand::document document;
  ondemand::object members;
  if (get_parser()
              .iterate(padded_text, text.size(), text.size() + kJsonPaddingBytes)
              .get(document) != simdjson::SUCCESS ||
      document.get_object().get(members) != simdjson::SUCCESS) {
    return false;
  }
  for (auto result : members) {
    ondemand::field member;
    if (std::move(result).get(member) != simdjson::SUCCESS) return false;
    // Only whitespace and the opening quote lie between a key and the preceding separator.
    const auto key_offset = static_cast<std::size_t>(member.key().raw() - padded_text);
    const std::size_t separator_offset = text.find_last_of("{,", key_offset - 1);
    std::string_view key;
    json::value value(body.fields.storage());
    if (member.unescaped_key().get(key) != simdjson::SUCCESS ||
        (key == "prompt" && member.value().raw_json_token().starts_with('[')) ||
        !convert_value(member.value(), 1, value)) {
      return false;
    }
    body.fields.insert_or_assign(key, std::move(value));
    if (!body.members.empty())
      body.members.back().text.remove_suffix(text.size() - separator_offset);
    body.members.push_back({std::string(key), text.substr(separator_offset + 1)});
  }
  if (!body.members.empty()) body.members.back().text.remove_suffix(text.size() - text.rfind('}'));
  // Any other result means that text follows the object.
  return document.current_location().error() == simdjson::OUT_OF_BOUNDS;
}

}  // namespace kvhandoff::http
