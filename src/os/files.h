// Files and descriptors. Every function throws std::system_error that names the path.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include "os/file_descriptor.h"

namespace kvhandoff::os {

/// Returns `result`, or throws std::system_error for errno if it is negative.
int check_system_call(int result, const std::string& description);

/// Adds O_CLOEXEC to `flags`.
[[nodiscard]] FileDescriptor open_file(const std::filesystem::path& path, int flags,
                                       unsigned mode = 0666);
/// A file of more than `max_bytes` is an error. The default suits configuration and state.
[[nodiscard]] std::string read_file(const std::filesystem::path& path,
                                    std::size_t max_bytes = std::size_t{64} << 20);
/// A reader sees either the old or the new content.
void replace_file(const std::filesystem::path& path, std::string_view content);
/// Calls `write_content` with a temporary path, and renames that file to `path`. If it throws,
/// `path` is unchanged.
void write_replacement(const std::filesystem::path& path,
                       const std::function<void(const std::filesystem::path&)>& write_content);
/// Allocates `byte_count` bytes in the temporary file of this process's next `write_replacement` of
/// `path`. That call must overwrite the file from its start, and then truncate it.
void preallocate_replacement(const std::filesystem::path& path, std::size_t byte_count);
/// Whether `path` has the name of a temporary file of `write_replacement`.
[[nodiscard]] bool is_replacement_path(const std::filesystem::path& path);
/// Waits until the file's content is on its disk.
void sync_file(const std::filesystem::path& path);
/// Creates a directory whose path is `prefix` and a random suffix.
[[nodiscard]] std::filesystem::path create_unique_directory(const std::filesystem::path& prefix);
/// Creates `path`, and allocates `byte_count` bytes for later appends if its file system can. A
/// truncation to the file's own size frees the remainder.
void preallocate_appends(const std::filesystem::path& path, std::size_t byte_count);
/// A path that names the open file even after it is renamed. It is valid only in this process.
[[nodiscard]] std::filesystem::path get_descriptor_path(const FileDescriptor& file);

}  // namespace kvhandoff::os
