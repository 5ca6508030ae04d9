#include "tools/telemetry/log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "os/signal_mask.h"
#include "tools/telemetry/event_format.h"

namespace kvhandoff::telemetry {
namespace {

/// The queue is allocated at start-up, at about 400 bytes a line, in each of hundreds of processes.
constexpr std::size_t kMaxQueuedLines = 1024;

spdlog::level::level_enum parse_level(const std::string& name) {
  const spdlog::level::level_enum level = spdlog::level::from_str(name);
  if (level == spdlog::level::off && name != "off") {
    throw std::invalid_argument(
        fmt::format("log_level {:?} is not debug, info, warning, error or off", name));
  }
  return level;
}

spdlog::level::level_enum get_event_level(const Event& event) {
  if (event.name == "verdict" || event.name == "worker_lost" ||
      event.name == "connection_rejected" || (event.name == "finish" && event.reason == "failed")) {
    return spdlog::level::warn;
  }
  // Every consumer repeats each verdict as a change of its own view.
  return event.name == "view" ? spdlog::level::debug : spdlog::level::info;
}

/// The thread inherits a signal mask. So it never takes a signal that the main thread waits
/// for, and a closed standard error does not raise SIGPIPE.
std::shared_ptr<spdlog::details::thread_pool> start_writer_thread() {
  const os::ScopedSignalMask signal_mask(os::get_asynchronous_signals());
  return std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLines, 1);
}

}  // namespace

Log::Log(const std::string& node_name, const std::string& level_name)
    : previous_logger_(spdlog::default_logger()),
      writer_thread_(start_writer_thread()),
      logger_(std::make_shared<spdlog::async_logger>(
          node_name, std::make_shared<spdlog::sinks::stderr_sink_st>(), writer_thread_,
          spdlog::async_overflow_policy::overrun_oldest)) {
  logger_->set_level(parse_level(level_name));
  logger_->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %n %v", spdlog::pattern_time_type::utc);
  spdlog::set_default_logger(logger_);
}

Log::~Log() {
  spdlog::set_default_logger(previous_logger_);
  writer_thread_.reset();  // Joins the thread while the logger and its sink still exist.
}

void Log::write_event(const Event& event) {
  const spdlog::level::level_enum level = get_event_level(event);
  if (logger_->should_log(level)) logger_->log(level, format_log_message(event));
}

std::uint64_t Log::get_dropped_line_count() const {
  return writer_thread_->overrun_counter();
}

}  // namespace kvhandoff::telemetry
