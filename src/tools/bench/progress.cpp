#include "tools/bench/progress.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <tuple>

#include "os/signals.h"

namespace kvhandoff::bench {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(20);
/// A long run reports less often than each second, so that it prints about this many lines.
constexpr double kTargetLineCount = 120;

}  // namespace

os::ScopedSignalMask defer_interrupts() {
  return os::ScopedSignalMask(os::get_stop_signals());
}

void sleep_interruptibly(Duration duration) {
  if (const auto number = os::wait_for_signal(os::get_stop_signals(), duration)) {
    throw Interrupted(*number);
  }
}

void print_progress(std::string_view message) {
  // A full disk or a closed pipe must not end the run, and `fmt::print` would throw.
  std::ignore = std::fputs(fmt::format("{}\n", message).c_str(), stderr);
}

void print_progress(double time_ms, std::string_view message) {
  print_progress(fmt::format("{:7.1f} s  {}", time_ms / 1000, message));
}

void wait_for_load(LoadGenerator& load, const RunClock& clock, double traffic_end_ms) {
  const double interval_ms =
      1000 * std::max(1.0, std::round(traffic_end_ms / 1000 / kTargetLineCount));
  double next_line_ms = interval_ms;
  for (bool is_complete = false; !is_complete;) {
    sleep_interruptibly(kPollInterval);
    is_complete = load.poll_completion();
    if (!is_complete && clock.get_now_ms() < next_line_ms) continue;
    next_line_ms += interval_ms;
    const LoadProgress progress = load.get_progress();
    print_progress(
        clock.get_now_ms(),
        fmt::format("sent {:<6} open {:<6} completed {:<6} local prefill {:<5} "
                    "refused {:<5} errors {}",
                    progress.sent_count, progress.open_count, progress.completed_count,
                    progress.fallback_count, progress.refused_count, progress.error_count));
  }
}

}  // namespace kvhandoff::bench
