#include "tools/bench/json_fields.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/stream_parser.hpp>
#include <cmath>
#include <stdexcept>

namespace kvhandoff::bench {

namespace json = boost::json;

namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::size_t kMaxQuotedBytes = 60;

std::string describe_value(const json::value& value) {
  // Boost.JSON would print 2.5 as 2.5E0.
  return value.is_double() ? fmt::to_string(value.get_double())
                           : json::serialize(value).substr(0, kMaxQuotedBytes);
}

}  // namespace

json::value parse_json(std::string_view text, std::size_t first_line) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  json::stream_parser parser;
  json::error_code error;
  const std::string_view parsed = text.substr(0, parser.write(text.data(), text.size(), error));
  if (!error) parser.finish(error);
  if (error) {
    const auto line_offset = std::count(parsed.begin(), parsed.end(), '\n');
    std::string_view rest = text.substr(parsed.size(), kMaxQuotedBytes);
    rest = rest.substr(0, rest.find('\n'));
    throw std::invalid_argument(fmt::format(
        "line {}: not valid UTF-8 JSON: {} at {}", first_line + line_offset, error.message(),
        rest.empty() ? "the end of the line" : fmt::format("{:?}", rest)));
  }
  return parser.release();
}

JsonFields::JsonFields(const json::value& value, std::string prefix)
    : object_(value.if_object()), prefix_(std::move(prefix)) {
  if (object_ == nullptr) {
    const std::string name =
        prefix_.empty() ? "the top-level value" : prefix_.substr(0, prefix_.find_last_of(".:"));
    throw std::invalid_argument(
        fmt::format("{} must be a JSON object, got {}", name, describe_value(value)));
  }
}

const json::value* JsonFields::find_value(std::string_view key) {
  read_keys_.emplace(key);
  const json::value* value = object_->if_contains(key);
  return value == nullptr || value->is_null() ? nullptr : value;
}

std::optional<double> JsonFields::find_number(std::string_view key, Range range) {
  const json::value* value = find_value(key);
  if (value == nullptr) return std::nullopt;
  const double number = value->is_number() ? value->to_number<double>() : std::nan("");
  if (!(number >= range.minimum && number <= range.maximum)) {
    throw_error(key, fmt::format("must be a number from {} to {}, got {}", range.minimum,
                                 range.maximum, describe_value(*value)));
  }
  return number;
}

std::optional<std::uint64_t> JsonFields::find_integer(std::string_view key, Range range) {
  const std::optional<double> number = find_number(key, range);
  if (!number) return std::nullopt;
  if (std::trunc(*number) != *number) {
    throw_error(key, fmt::format("must be an integer, got {}", *number));
  }
  return static_cast<std::uint64_t>(*number);
}

std::optional<std::string> JsonFields::find_string(std::string_view key) {
  const json::value* value = find_value(key);
  if (value == nullptr) return std::nullopt;
  if (!value->is_string()) throw_error(key, "must be a string, got " + describe_value(*value));
  return std::string(value->get_string());
}

std::vector<std::string> JsonFields::find_strings(std::string_view key) {
  const json::value* value = find_value(key);
  if (value == nullptr) return {};
  if (!value->is_array()) return {get_string(key)};
  std::vector<std::string> strings;
  for (const json::value& element : value->get_array()) {
    if (!element.is_string()) throw_error(key, "must hold strings, got " + describe_value(element));
    strings.emplace_back(element.get_string());
  }
  return strings;
}

std::optional<JsonFields> JsonFields::find_object(std::string_view key) {
  const json::value* value = find_value(key);
  if (value == nullptr) return std::nullopt;
  return JsonFields(*value, fmt::format("{}{}.", prefix_, key));
}

std::vector<JsonFields> JsonFields::find_objects(std::string_view key) {
  const json::value* value = find_value(key);
  if (value == nullptr) return {};
  if (!value->is_array()) throw_error(key, "must be an array, got " + describe_value(*value));
  std::vector<JsonFields> objects;
  for (const json::value& element : value->get_array()) {
    objects.emplace_back(element, fmt::format("{}{}[{}].", prefix_, key, objects.size()));
  }
  return objects;
}

template <typename T>
T JsonFields::require_value(std::optional<T> value, std::string_view key) const {
  if (!value) throw_error(key, "is missing");
  return *std::move(value);
}

double JsonFields::get_number(std::string_view key, Range range) {
  return require_value(find_number(key, range), key);
}

std::uint64_t JsonFields::get_integer(std::string_view key, Range range) {
  return require_value(find_integer(key, range), key);
}

std::string JsonFields::get_string(std::string_view key) {
  return require_value(find_string(key), key);
}

json::object JsonFields::get_unread_fields() const {
  json::object fields;
  for (const auto& field : *object_) {
    if (!read_keys_.contains(std::string_view(field.key()))) fields[field.key()] = field.value();
  }
  return fields;
}

void JsonFields::reject_unread_fields() const {
  const json::object unread = get_unread_fields();
  if (unread.empty()) return;
  const std::string quoted_key = fmt::format("{:?}", std::string_view(unread.begin()->key()));
  throw_error(std::string_view(quoted_key).substr(1, quoted_key.size() - 2),
              fmt::format("is not a known key; the keys are {}", fmt::join(read_keys_, ", ")));
}

void JsonFields::throw_error(std::string_view key, std::string_view problem) const {
  throw std::invalid_argument(fmt::format("{}{} {}", prefix_, key, problem));
}

}  // namespace kvhandoff::bench
