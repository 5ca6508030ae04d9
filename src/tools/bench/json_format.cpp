#include "tools/bench/json_format.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <cmath>

namespace kvhandoff::bench {
namespace {

namespace json = boost::json;

void append_json(const json::value& value, int depth, int expanded_depth, std::string& text) {
  if (value.is_double()) {
    const double rounded = std::round(value.get_double() * 1e6) / 1e6;
    text += std::isfinite(rounded) ? fmt::to_string(rounded) : "null";
    return;
  }
  if (value.is_primitive()) {
    text += json::serialize(value);
    return;
  }
  const auto append_line_break = [&](int indent_depth) {
    if (depth < expanded_depth) text += fmt::format("\n{:{}}", "", 2 * indent_depth);
  };
  const bool is_object = value.is_object();
  const std::size_t size = is_object ? value.get_object().size() : value.get_array().size();
  text += is_object ? '{' : '[';
  for (std::size_t index = 0; index < size; ++index) {
    if (index > 0) text += ',';
    append_line_break(depth + 1);
    if (is_object) text += json::serialize(value.get_object().begin()[index].key()) + ':';
    append_json(is_object ? value.get_object().begin()[index].value() : value.get_array()[index],
                depth + 1, expanded_depth, text);
  }
  if (size > 0) append_line_break(depth);
  text += is_object ? '}' : ']';
}

}  // namespace

std::string format_json(const json::value& value, int expanded_depth) {
  std::string text;
  append_json(value, 0, expanded_depth, text);
  return text;
}

json::value to_nullable(std::optional<double> value) {
  return value && std::isfinite(*value) ? json::value(*value) : json::value(nullptr);
}

}  // namespace kvhandoff::bench
