#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "tools/bench/load_plan.h"
#include "tools/bench/response.h"
#include "tools/bench/run_clock.h"

namespace kvhandoff::bench {

struct LoadProgress {
  std::uint64_t sent_count = 0;
  std::uint64_t open_count = 0;
  std::uint64_t completed_count = 0;
  std::uint64_t fallback_count = 0;
  std::uint64_t refused_count = 0;
  std::uint64_t error_count = 0;
};

/// Replays a trace. It uses worker processes instead of threads, because the
/// descriptor limit applies to each process. No worker outlives this object or its thread.
class LoadGenerator {
 public:
  /// Forks the workers, which wait for `start`. Call it while the process has one thread. `plan`
  /// outlives this object.
  explicit LoadGenerator(const LoadPlan& plan);
  ~LoadGenerator();

  /// Takes `plan.gateway_count` addresses. The trace's zero is shortly after this call. Throws
  /// std::runtime_error if a host name does not resolve.
  RunClock start(std::span<const Address> gateways);
  /// Sends later requests to the ports of `gateways`, whose hosts are those given to `start`.
  /// Thread-safe.
  void update_gateway_ports(std::span<const Address> gateways);

  /// Returns whether every request has ended. Throws std::runtime_error if a worker failed.
  [[nodiscard]] bool poll_completion();
  [[nodiscard]] LoadProgress get_progress() const;
  /// In the order of the trace. Read it after `poll_completion` returned true.
  [[nodiscard]] std::span<const Response> get_responses() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

/// The most streams that are open at once if every request is served without delay.
[[nodiscard]] std::size_t estimate_peak_stream_count(const Trace& trace);

/// When the last response ends, if each first token takes as long as the default timeout allows.
[[nodiscard]] double estimate_last_response_end_ms(const Trace& trace);

}  // namespace kvhandoff::bench
