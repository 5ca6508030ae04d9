// What the user sees and does during a run: progress on standard error, and Ctrl-C.
#pragma once

#include <stdexcept>
#include <string_view>

#include "os/signal_mask.h"
#include "tools/bench/load_generator.h"

namespace kvhandoff::bench {

/// SIGINT or SIGTERM ended the run. Unwinding stops the cluster and the load generator.
class Interrupted : public std::runtime_error {
 public:
  explicit Interrupted(int number) : std::runtime_error("interrupted"), signal_number(number) {}
  int signal_number;
};

/// While the result exists, SIGINT and SIGTERM only make `sleep_interruptibly` throw. Call it while
/// the process has one thread.
[[nodiscard]] os::ScopedSignalMask defer_interrupts();
void sleep_interruptibly(Duration duration);

/// Prints one line. It is thread-safe.
void print_progress(std::string_view message);
void print_progress(double time_ms, std::string_view message);

/// Prints the load's counters periodically, until every request has ended.
void wait_for_load(LoadGenerator& load, const RunClock& clock, double traffic_end_ms);

}  // namespace kvhandoff::bench
