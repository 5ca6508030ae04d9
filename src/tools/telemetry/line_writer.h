// Output that never blocks its producer. journal/nonblocking-output.md explains the design.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <system_error>
#include <thread>

namespace kvhandoff::telemetry {

/// Appends lines to a file or a pipe from a thread of its own. If a regular file is renamed,
/// removed or truncated, as log rotation does, it continues in a file at the original path.
/// Thread-safe.
class LineWriter {
 public:
  /// Creates `path` if it does not exist, and starts it and each of its successors with
  /// `header_line`. Throws std::system_error.
  LineWriter(const std::filesystem::path& path, std::string header_line);
  /// Writes to a duplicate of `descriptor`, such as STDERR_FILENO. Throws std::system_error.
  explicit LineWriter(int descriptor);
  /// Waits for the queued lines, but for at most 500 ms.
  ~LineWriter();
  LineWriter(const LineWriter&) = delete;
  LineWriter& operator=(const LineWriter&) = delete;

  /// Queues `line`, with a newline if it ends without one. The line is lost if writing it fails, or
  /// if the queue is full: 16 MiB for a path, and 1 MiB for a descriptor.
  void append_line(std::string_view line);
  [[nodiscard]] std::uint64_t get_lost_line_count() const;
  /// Why the latest lost line was lost. ENOBUFS stands for a full queue.
  [[nodiscard]] std::error_code get_last_error() const;

 private:
  class Output;
  struct Queue;
  void start_thread(Output output, std::size_t max_queued_bytes);

  /// Shared with the thread, which outlives this object if a write blocks.
  std::shared_ptr<Queue> queue_;
  std::thread thread_;
};

/// Call it at start-up, so that writers that start after a rotation of standard error's file
/// continue at the original path.
void record_error_log_path();

/// Writes `message` and a newline to standard error, and gives up after 500 ms.
void print_error_line(const std::string& message);

}  // namespace kvhandoff::telemetry
