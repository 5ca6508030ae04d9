#pragma once

#include <atomic>
#include <filesystem>
#include <string_view>

#include "os/file_descriptor.h"

namespace kvhandoff::telemetry {

/// An append-only file without a user-space buffer, so that a line survives SIGKILL. Thread-safe.
class EventFile {
 public:
  /// Creates the file if it does not exist. Throws std::system_error.
  explicit EventFile(const std::filesystem::path& path);

  /// A failure, such as a full disk, is counted and must not stop the node.
  void append_line(std::string_view line);
  [[nodiscard]] std::uint64_t get_lost_line_count() const { return lost_line_count_; }

 private:
  os::FileDescriptor file_;
  std::atomic<std::uint64_t> lost_line_count_ = 0;
};

}  // namespace kvhandoff::telemetry
