#include "tools/telemetry/log.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "tools/telemetry/event_format.h"

namespace kvhandoff::telemetry {
namespace {

constexpr std::array<std::string_view, 14> kWarningEvents{
    "verdict",         "worker_lost",        "connection_rejected", "connect_failed",
    "lookup_failed",   "fast_path_degraded", "pod_degraded",        "pod_restored",
    "mismatch",        "engine_stall",       "engine_stall_end",    "worker_degraded",
    "worker_restored", "rdma_failover"};

spdlog::level::level_enum parse_level(const std::string& name) {
  const spdlog::level::level_enum level = spdlog::level::from_str(name);
  if (level == spdlog::level::off && name != "off") {
    throw std::invalid_argument(
        fmt::format("log_level {:?} is not debug, info, warning, error or off", name));
  }
  return level;
}

spdlog::level::level_enum get_event_level(const Event& event) {
  if (event.name == "registration_error" || event.name == "task_failed") return spdlog::level::err;
  if (std::ranges::find(kWarningEvents, event.name) != kWarningEvents.end() ||
      (event.name == "finish" && event.reason == "failed")) {
    return spdlog::level::warn;
  }
  // Every consumer repeats each verdict as a change of its own view.
  return event.name == "view" ? spdlog::level::debug : spdlog::level::info;
}

class LineSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit LineSink(std::shared_ptr<LineWriter> writer) : writer_(std::move(writer)) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    writer_->append_line({line.data(), line.size()});
  }
  void flush_() override {}

  std::shared_ptr<LineWriter> writer_;
};

}  // namespace

Log::Log(const std::string& node_name, const std::string& level_name)
    : previous_logger_(spdlog::default_logger()),
      writer_(std::make_shared<LineWriter>(STDERR_FILENO)),
      logger_(std::make_shared<spdlog::logger>(node_name, std::make_shared<LineSink>(writer_))) {
  logger_->set_level(parse_level(level_name));
  logger_->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %n %v", spdlog::pattern_time_type::utc);
  spdlog::set_default_logger(logger_);
}

Log::~Log() {
  spdlog::set_default_logger(previous_logger_);
  spdlog::drop(logger_->name());
}

void Log::write_event(const Event& event) {
  const spdlog::level::level_enum level = get_event_level(event);
  if (logger_->should_log(level)) logger_->log(level, format_log_message(event));
}

std::uint64_t Log::get_dropped_line_count() const {
  return writer_->get_lost_line_count();
}

}  // namespace kvhandoff::telemetry
