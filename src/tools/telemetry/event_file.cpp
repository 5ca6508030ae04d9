#include "tools/telemetry/event_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <system_error>

#include "os/files.h"

namespace kvhandoff::telemetry {

EventFile::EventFile(const std::filesystem::path& path)
    : file_(os::open_file(path, O_WRONLY | O_CREAT | O_APPEND, 0644)) {}

void EventFile::append_line(std::string_view line) {
  const ssize_t written_bytes = write(file_.get(), line.data(), line.size());
  if (written_bytes == std::ssize(line) || lost_line_count_++ > 0) return;
  spdlog::error("event_file_failed detail={:?}",
                written_bytes < 0 ? std::generic_category().message(errno) : "short write");
}

}  // namespace kvhandoff::telemetry
