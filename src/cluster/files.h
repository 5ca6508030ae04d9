// Files and descriptors. Every function throws std::system_error that names the path.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "transport/file_descriptor.h"

namespace kvhandoff::cluster {

using transport::FileDescriptor;

/// Returns `result`, or throws std::system_error for errno if it is negative.
int check_system_call(int result, const std::string& description);

/// Adds O_CLOEXEC to `flags`.
[[nodiscard]] FileDescriptor open_file(const std::filesystem::path& path, int flags,
                                       unsigned mode = 0666);
/// For configuration and state: a file of more than 64 MiB is an error.
[[nodiscard]] std::string read_file(const std::filesystem::path& path);
/// A reader sees either the old or the new content.
void replace_file(const std::filesystem::path& path, std::string_view content);

}  // namespace kvhandoff::cluster
