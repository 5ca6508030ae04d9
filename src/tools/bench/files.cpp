#include "tools/bench/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>
#include <system_error>
#include <tuple>

#include "tools/bench/json_fields.h"
#include "tools/bench/json_format.h"
#include "tools/bench/progress.h"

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

void append_optional_lines(const std::filesystem::path& path, std::string_view lines) {
  try {
    const std::string description = "cannot write " + path.string();
    const os::FileDescriptor file = os::open_file(path, O_RDWR | O_CREAT | O_APPEND);
    os::check_system_call(::flock(file.get(), LOCK_EX), description);
    // Readers accept a cut line only at the end of a file.
    char last_byte = '\n';
    if (const off_t byte_count = ::lseek(file.get(), 0, SEEK_END); byte_count > 0) {
      os::check_system_call(static_cast<int>(::pread(file.get(), &last_byte, 1, byte_count - 1)),
                            description);
    }
    if (last_byte != '\n') return;
    while (!lines.empty()) {
      lines.remove_prefix(static_cast<std::size_t>(os::check_system_call(
          static_cast<int>(::write(file.get(), lines.data(), lines.size())), description)));
    }
  } catch (const std::system_error& error) {
    print_progress(fmt::format("warning: {}; its figures are incomplete", error.what()));
  }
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
