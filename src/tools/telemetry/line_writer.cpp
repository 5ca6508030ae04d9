#include "tools/telemetry/line_writer.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <condition_variable>
#include <cstdio>
#include <mutex>
#include <tuple>
#include <utility>

#include "os/files.h"
#include "os/signal_mask.h"

namespace kvhandoff::telemetry {
namespace {

namespace fs = std::filesystem;

/// About 5 s of the events of a saturated gateway.
constexpr std::size_t kMaxQueuedFileBytes = std::size_t{16} << 20;
constexpr std::size_t kMaxQueuedDescriptorBytes = std::size_t{1} << 20;
constexpr auto kExitTimeout = std::chrono::milliseconds(500);
/// A line is written after this delay, with those that have followed it. A timer wakes the writer
/// thread, so that it neither preempts the producer nor wakes for each line of a burst.
constexpr std::chrono::nanoseconds kBatchDelay = std::chrono::milliseconds(10);
/// A delay of 0 would disarm the timer.
constexpr std::chrono::nanoseconds kMinDelay{1};
constexpr int kRotationCheckIntervalMs = 500;
/// With O_NONBLOCK, opening a FIFO that has no reader fails instead of blocking.
constexpr int kOpenFlags = O_WRONLY | O_CREAT | O_APPEND | O_NONBLOCK | O_CLOEXEC;
constexpr unsigned kFileMode = 0644;

/// The whole lines at the start of `text` that a pipe takes in one atomic write, so that the lines
/// of several processes do not interleave. A longer first line is returned alone.
std::string_view get_first_chunk(std::string_view text) {
  const std::size_t last_newline = text.rfind('\n', PIPE_BUF - 1);
  return text.substr(0,
                     (last_newline == std::string_view::npos ? text.find('\n') : last_newline) + 1);
}

using FileId = std::pair<dev_t, ino_t>;

/// Returns zeros on failure.
FileId get_file_id(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 ? FileId{status.st_dev, status.st_ino} : FileId{};
}

/// Empty unless `descriptor` refers to a regular file that has a name.
fs::path get_file_path(int descriptor) {
  std::error_code ignored;
  const fs::path path = fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor), ignored);
  return fs::is_regular_file(path, ignored) ? path : fs::path();
}

struct NamedFile {
  FileId id;
  fs::path path;
};

/// Standard error at the first call. After a rotation, its descriptor no longer leads to that path.
const NamedFile& get_initial_error_file() {
  static const NamedFile file{get_file_id(STDERR_FILENO), get_file_path(STDERR_FILENO)};
  return file;
}

}  // namespace

/// The destination. Only the writer thread uses it, and each of its functions may block.
class LineWriter::Output {
 public:
  Output(os::FileDescriptor file, std::string header_line)
      : file_(std::move(file)), header_line_(std::move(header_line)), pending_text_(header_line_) {
    const NamedFile& error_file = get_initial_error_file();
    path_ =
        error_file.id == get_file_id(file_.get()) ? error_file.path : get_file_path(file_.get());
    // After `2>`, the offset would stay beyond the end of a truncated file.
    if (!path_.empty()) ::fcntl(file_.get(), F_SETFL, ::fcntl(file_.get(), F_GETFL) | O_APPEND);
  }

  /// Returns how many of `lines` were lost, and leaves the cause in errno.
  std::uint64_t write_lines(std::string_view lines) {
    follow_rotation();
    pending_text_.erase(0, write_text(pending_text_));
    if (pending_text_.empty()) {
      const std::size_t written_bytes = write_text(lines);
      const bool is_line_cut = written_bytes > 0 && lines[written_bytes - 1] != '\n';
      lines.remove_prefix(written_bytes);
      if (is_line_cut) pending_text_ = lines.substr(0, lines.find('\n') + 1);
      lines.remove_prefix(pending_text_.size());
    }
    if (pending_text_.empty() && was_truncated()) {
      schedule_header();
      pending_text_.erase(0, write_text(pending_text_));
    }
    return static_cast<std::uint64_t>(std::ranges::count(lines, '\n'));
  }

  /// The longest wait for a line, or -1. The successor of a rotated file needs its header even if
  /// no line follows.
  [[nodiscard]] int get_idle_timeout_ms() const {
    return header_line_.empty() || path_.empty() ? -1 : kRotationCheckIntervalMs;
  }

 private:
  /// Returns the number of bytes written before the first error.
  [[nodiscard]] std::size_t write_text(std::string_view text) {
    std::size_t offset = 0;
    while (offset < text.size()) {
      const std::string_view chunk = get_first_chunk(text.substr(offset));
      const ssize_t byte_count = ::write(file_.get(), chunk.data(), chunk.size());
      if (byte_count > 0) {
        offset += static_cast<std::size_t>(byte_count);
      } else if (errno == EAGAIN) {
        pollfd request{.fd = file_.get(), .events = POLLOUT};
        ::poll(&request, 1, -1);
      } else {
        break;
      }
    }
    bytes_since_header_ += offset;
    return offset;
  }

  /// A truncation during a batch leaves a file that is not empty, and has no header.
  [[nodiscard]] bool was_truncated() const {
    struct stat status {};
    return !path_.empty() && ::fstat(file_.get(), &status) == 0 &&
           std::cmp_less(status.st_size, bytes_since_header_);
  }

  void schedule_header() {
    pending_text_ = header_line_;
    bytes_since_header_ = 0;
  }

  void follow_rotation() {
    struct stat named_file {};
    if (path_.empty()) return;
    if (::stat(path_.c_str(), &named_file) != 0 || named_file.st_ino != inode_) {
      os::FileDescriptor successor(::open(path_.c_str(), kOpenFlags, kFileMode));
      if (!successor.is_open()) return;
      file_ = std::move(successor);
      inode_ = get_file_id(file_.get()).second;
      schedule_header();
    } else if (named_file.st_size == 0) {
      schedule_header();
    }
  }

  os::FileDescriptor file_;
  ino_t inode_ = get_file_id(file_.get()).second;
  /// Empty unless `file_` is a regular file.
  fs::path path_;
  std::string header_line_;
  std::size_t bytes_since_header_ = 0;
  /// Precedes the next line: the header, or the rest of a line that a full disk cut. So only the
  /// last line of a file can be incomplete.
  std::string pending_text_;
};

struct LineWriter::Queue {
  void record_loss(std::uint64_t line_count, int error) {
    last_error = error;
    lost_line_count += line_count;
  }

  void schedule_write(std::chrono::nanoseconds delay) const {
    const itimerspec setting{.it_value = {.tv_nsec = delay.count()}};
    ::timerfd_settime(timer.get(), 0, &setting, nullptr);
  }

  void write_until_closed(Output& output) {
    std::string batch;
    for (bool is_last_batch = false; !is_last_batch; batch.clear()) {
      {
        const std::lock_guard lock(mutex);
        batch.swap(lines);
        is_write_scheduled = false;
        is_last_batch = is_closed;
      }
      if (const std::uint64_t count = output.write_lines(batch)) record_loss(count, errno);
      // After an interrupted wait, the next batch is merely early or empty.
      pollfd request{.fd = timer.get(), .events = POLLIN};
      if (!is_last_batch && ::poll(&request, 1, output.get_idle_timeout_ms()) > 0) {
        std::uint64_t expiry_count = 0;
        std::ignore = ::read(timer.get(), &expiry_count, sizeof(expiry_count));
      }
    }
    const std::lock_guard lock(mutex);
    is_finished = true;
    condition.notify_all();
  }

  std::size_t max_bytes = 0;
  os::FileDescriptor timer;
  /// Never held during I/O. It guards `lines` and the three flags.
  std::mutex mutex;
  std::condition_variable condition;
  std::string lines;
  bool is_write_scheduled = false;
  bool is_closed = false;
  bool is_finished = false;
  std::atomic<std::uint64_t> lost_line_count = 0;
  std::atomic<int> last_error = 0;
};

LineWriter::LineWriter(const fs::path& path, std::string header_line) {
  start_thread({os::open_file(path, kOpenFlags, kFileMode), std::move(header_line)},
               kMaxQueuedFileBytes);
}

LineWriter::LineWriter(int descriptor) {
  start_thread({os::FileDescriptor(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0)), {}},
               kMaxQueuedDescriptorBytes);
}

void LineWriter::start_thread(Output output, std::size_t max_queued_bytes) {
  queue_ = std::make_shared<Queue>();
  queue_->max_bytes = max_queued_bytes;
  const int timer = ::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC);
  os::check_system_call(timer, "timerfd_create");
  queue_->timer = os::FileDescriptor(timer);
  // The thread inherits this mask. So it never takes a signal that the main thread waits for, and
  // neither a closed pipe nor a file size limit ends the process.
  const os::ScopedSignalMask signal_mask(os::get_asynchronous_signals());
  thread_ = std::thread([queue = queue_, thread_output = std::move(output)]() mutable {
    queue->write_until_closed(thread_output);
  });
}

LineWriter::~LineWriter() {
  std::unique_lock lock(queue_->mutex);
  queue_->is_closed = true;
  queue_->schedule_write(kMinDelay);
  const bool is_finished =
      queue_->condition.wait_for(lock, kExitTimeout, [this] { return queue_->is_finished; });
  lock.unlock();
  if (is_finished) {
    thread_.join();
  } else {
    thread_.detach();
  }
}

void LineWriter::append_line(std::string_view line) {
  const std::lock_guard lock(queue_->mutex);
  if (queue_->lines.size() + line.size() > queue_->max_bytes) {
    queue_->record_loss(1, ENOBUFS);
    return;
  }
  queue_->lines += line;
  if (!line.ends_with('\n')) queue_->lines += '\n';
  if (!std::exchange(queue_->is_write_scheduled, true)) queue_->schedule_write(kBatchDelay);
}

std::uint64_t LineWriter::get_lost_line_count() const {
  return queue_->lost_line_count;
}

std::error_code LineWriter::get_last_error() const {
  return {queue_->last_error, std::generic_category()};
}

void record_error_log_path() {
  std::ignore = get_initial_error_file();
}

void print_error_line(const std::string& message) {
  try {
    LineWriter(STDERR_FILENO).append_line(message);
  } catch (const std::system_error&) {
    // The process has no descriptor or thread to spare, which `message` may be about.
    std::fprintf(stderr, "%s\n", message.c_str());
  }
}

}  // namespace kvhandoff::telemetry
