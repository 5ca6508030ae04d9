// Whole-file and JSON Lines I/O. Exceptions name the path.
#pragma once

#include <boost/json/value.hpp>
#include <filesystem>
#include <functional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "os/files.h"

namespace kvhandoff::bench {

/// Replaces the file with what `write_content` writes, or leaves it unchanged on an error.
void write_file(const std::filesystem::path& path,
                const std::function<void(std::ostream&)>& write_content);

void write_json_file(const std::filesystem::path& path, const boost::json::value& value);

/// Appends `lines` to a file of optional measurements, which several processes may share. It does
/// not throw, but prints a warning: after a failed write, the file's last line stays cut short.
void append_optional_lines(const std::filesystem::path& path, std::string_view lines);

/// Returns `parse(text of the file)`, and puts the path before a std::invalid_argument's message.
template <typename Parse>
auto parse_file(const std::filesystem::path& path, const Parse& parse) {
  try {
    return parse(os::read_file(path, SIZE_MAX));
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(path.string() + ": " + error.what());
  }
}

/// Calls `on_line` with each non-blank line's value and number, until it returns false.
void visit_json_lines(std::string_view text,
                      const std::function<bool(boost::json::value&, std::size_t)>& on_line);

}  // namespace kvhandoff::bench
