#include "tools/bench/files.h"

#include <fcntl.h>

#include <fstream>
#include <system_error>
#include <tuple>

#include "tools/bench/json_fields.h"
#include "tools/bench/json_format.h"

namespace kvhandoff::bench {

namespace json = boost::json;

void write_file(const std::filesystem::path& path,
                const std::function<void(std::ostream&)>& write_content) {
  os::write_replacement(path, [&](const std::filesystem::path& temporary_path) {
    // Without truncation, the file keeps the blocks of `os::preallocate_replacement`.
    std::ignore = os::open_file(temporary_path, O_WRONLY | O_CREAT);
    std::ofstream file(temporary_path, std::ios::binary | std::ios::in);
    if (file) write_content(file);
    if (!file.flush()) {
      throw std::system_error(os::get_last_error(), "cannot write " + path.string());
    }
    std::filesystem::resize_file(temporary_path, static_cast<std::uintmax_t>(file.tellp()));
    os::sync_file(temporary_path);
  });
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

}  // namespace kvhandoff::bench
