#include "os/files.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <system_error>

namespace kvhandoff::os {

int check_system_call(int result, const std::string& description) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), description);
  return result;
}

FileDescriptor open_file(const std::filesystem::path& path, int flags, unsigned mode) {
  const std::string description = "cannot open " + path.string();
  return FileDescriptor(
      check_system_call(::open(path.c_str(), flags | O_CLOEXEC, mode), description));
}

std::string read_file(const std::filesystem::path& path, std::size_t max_bytes) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  const std::string description = "cannot read " + path.string();
  std::string content;
  std::array<char, 16384> buffer{};
  while (const int byte_count = check_system_call(
             static_cast<int>(::read(file.get(), buffer.data(), buffer.size())), description)) {
    content.append(buffer.data(), static_cast<std::size_t>(byte_count));
    if (content.size() > max_bytes) {
      throw std::system_error(std::make_error_code(std::errc::file_too_large), description);
    }
  }
  return content;
}

void replace_file(const std::filesystem::path& path, std::string_view content) {
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  const FileDescriptor file = open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC);
  const std::string description = "cannot write " + temporary_path.string();
  while (!content.empty()) {
    content.remove_prefix(static_cast<std::size_t>(check_system_call(
        static_cast<int>(::write(file.get(), content.data(), content.size())), description)));
  }
  std::filesystem::rename(temporary_path, path);
}

}  // namespace kvhandoff::os
