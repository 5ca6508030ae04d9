#include "bench/files.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <cmath>
#include <fstream>
#include <system_error>

#include "bench/json_fields.h"

namespace kvhandoff::bench {

namespace json = boost::json;

namespace {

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

void write_file(const std::filesystem::path& path,
                const std::function<void(std::ostream&)>& write_content) {
  std::ofstream file(path, std::ios::binary);
  if (file) write_content(file);
  if (!file.flush()) throw std::system_error(os::get_last_error(), "cannot write " + path.string());
}

void write_json_file(const std::filesystem::path& path, const json::value& value) {
  write_file(path, [&](std::ostream& file) { file << format_json(value, 2) << '\n'; });
}

void visit_json_lines(std::string_view text,
                      const std::function<bool(json::value&, std::size_t)>& on_line) {
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(text.size(), line.size() + 1));
    if (line.find_first_not_of(" \t\r\xEF\xBB\xBF") == std::string_view::npos) continue;
    json::value value = parse_json(line, line_number);
    if (!on_line(value, line_number)) return;
  }
}

std::string format_json(const json::value& value, int expanded_depth) {
  std::string text;
  append_json(value, 0, expanded_depth, text);
  return text;
}

}  // namespace kvhandoff::bench
