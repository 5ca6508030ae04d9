#include "tools/check/json_mapping.h"

#include <array>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <cerrno>
#include <fstream>
#include <system_error>

namespace kvhandoff::check {
namespace {

std::ifstream open_input_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  file.peek();
  if (!file.is_open() || file.bad()) {
    throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
  }
  return file;
}

/// Returns false if `text` is not JSON.
bool parse_object(std::string_view text, const ObjectCallback& on_object) {
  std::array<unsigned char, 4096> buffer;
  boost::json::monotonic_resource memory(buffer.data(), buffer.size());
  boost::json::error_code error;
  const boost::json::value value = boost::json::parse(text, error, &memory);
  if (error) return false;
  if (!value.is_object()) throw std::invalid_argument("expected a JSON object");
  on_object(value.get_object());
  return true;
}

}  // namespace

void read_json_file(const std::filesystem::path& path, const ObjectCallback& on_object) {
  std::ifstream file = open_input_file(path);
  const std::string text(std::istreambuf_iterator<char>(file), {});
  try {
    if (!parse_object(text, on_object)) throw std::invalid_argument("not valid JSON");
  } catch (const std::invalid_argument& error) {
    throw std::runtime_error(fmt::format("{}: {}", path.string(), error.what()));
  }
}

void read_json_lines(const std::filesystem::path& path, Record& record,
                     const ObjectCallback& on_object) {
  std::ifstream file = open_input_file(path);
  std::string line;
  for (std::size_t line_number = 1; std::getline(file, line); ++line_number) {
    try {
      if (line.empty() || parse_object(line, on_object)) continue;
      // A restarted node appends its first line to whatever its predecessor left.
      const std::size_t restart_offset = line.rfind('{');
      const bool has_restart = line.find("\"node_start\"", restart_offset) != std::string::npos;
      const bool is_cut = (file.eof() && line.starts_with('{')) ||
                          (has_restart && parse_object(line.substr(restart_offset), on_object));
      if (!is_cut) throw std::invalid_argument("not valid JSON");
      record.warnings.push_back(
          fmt::format("{}: line {} is cut short, as by a full disk, and was left out",
                      path.string(), line_number));
    } catch (const std::invalid_argument& error) {
      throw std::runtime_error(
          fmt::format("{}: line {}: {}", path.string(), line_number, error.what()));
    }
  }
}

void require_fields(const boost::json::object& object,
                    std::initializer_list<std::string_view> keys) {
  for (const std::string_view key : keys) {
    const boost::json::value* value = object.if_contains(key);
    if (value == nullptr || value->is_null()) {
      throw std::invalid_argument(fmt::format("field {} is missing", key));
    }
  }
}

}  // namespace kvhandoff::check
