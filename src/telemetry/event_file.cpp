#include "telemetry/event_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <system_error>

namespace kvhandoff::telemetry {

EventFile::EventFile(const std::filesystem::path& path)
    : descriptor_(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644)) {
  if (descriptor_ < 0) {
    throw std::system_error(errno, std::generic_category(),
                            "cannot open the event file " + path.string());
  }
}

EventFile::~EventFile() {
  close(descriptor_);
}

void EventFile::append_line(std::string_view line) {
  const ssize_t written_bytes = write(descriptor_, line.data(), line.size());
  if (written_bytes == std::ssize(line) || lost_line_count_++ > 0) return;
  spdlog::error("event_file_failed detail={:?}",
                written_bytes < 0 ? std::generic_category().message(errno) : "short write");
}

}  // namespace kvhandoff::telemetry
