#include "os/files.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <system_error>

namespace kvhandoff::os {
namespace {

constexpr const char* kTemporaryExtension = ".kvhandoff-";

std::filesystem::path get_temporary_path(const std::filesystem::path& path) {
  return path.string() + kTemporaryExtension + std::to_string(::getpid());
}

std::string describe_allocation(const std::filesystem::path& path, std::size_t byte_count) {
  return "cannot reserve " + std::to_string(byte_count) + " bytes for " + path.string();
}

}  // namespace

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
  write_replacement(path, [&](const std::filesystem::path& temporary_path) {
    const FileDescriptor file = open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC);
    const std::string description = "cannot write " + path.string();
    while (!content.empty()) {
      content.remove_prefix(static_cast<std::size_t>(check_system_call(
          static_cast<int>(::write(file.get(), content.data(), content.size())), description)));
    }
  });
}

void write_replacement(const std::filesystem::path& path,
                       const std::function<void(const std::filesystem::path&)>& write_content) {
  const std::filesystem::path temporary_path = get_temporary_path(path);
  try {
    write_content(temporary_path);
    std::filesystem::rename(temporary_path, path);
  } catch (...) {
    std::error_code ignored;
    std::filesystem::remove(temporary_path, ignored);
    throw;
  }
}

void preallocate_replacement(const std::filesystem::path& path, std::size_t byte_count) {
  const FileDescriptor file = open_file(get_temporary_path(path), O_WRONLY | O_CREAT);
  if (const int error = ::posix_fallocate(file.get(), 0, static_cast<off_t>(byte_count))) {
    throw std::system_error(error, std::generic_category(), describe_allocation(path, byte_count));
  }
}

bool is_replacement_path(const std::filesystem::path& path) {
  const std::string extension = path.extension();
  const std::size_t id_offset = std::string_view(kTemporaryExtension).size();
  return extension.starts_with(kTemporaryExtension) && extension.size() > id_offset &&
         extension.find_first_not_of("0123456789", id_offset) == std::string::npos;
}

void sync_file(const std::filesystem::path& path) {
  check_system_call(::fdatasync(open_file(path, O_RDONLY).get()), "cannot write " + path.string());
}

std::filesystem::path create_unique_directory(const std::filesystem::path& prefix) {
  std::string path = prefix.string() + "XXXXXX";
  const std::string description = "cannot create " + path;
  check_system_call(::mkdtemp(path.data()) == nullptr ? -1 : 0, description);
  return path;
}

void preallocate_appends(const std::filesystem::path& path, std::size_t byte_count) {
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT);
  const std::string description = describe_allocation(path, byte_count);
  const int result =
      ::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(byte_count));
  if (result < 0 && errno != EOPNOTSUPP) check_system_call(result, description);
}

std::filesystem::path get_descriptor_path(const FileDescriptor& file) {
  return "/proc/self/fd/" + std::to_string(file.get());
}

}  // namespace kvhandoff::os
