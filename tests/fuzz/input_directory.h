#pragma once

#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

namespace kvhandoff::fuzz {

/// A directory under the working directory, for parsers that read files.
class InputDirectory {
 public:
  InputDirectory() { std::filesystem::create_directory(path_); }
  ~InputDirectory() { std::filesystem::remove_all(path_); }

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

  /// Returns the file's path.
  std::filesystem::path write_file(std::string_view name, std::string_view content) const {
    std::ofstream(path_ / name, std::ios::binary) << content;
    return path_ / name;
  }

 private:
  std::filesystem::path path_ = "input-" + std::to_string(getpid());
};

}  // namespace kvhandoff::fuzz
