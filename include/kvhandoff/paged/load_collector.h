// The scheduler's view of the decode ranks' loads between an engine's steps.
#pragma once

#include "kvhandoff/agent/decode_agent.h"

namespace kvhandoff::paged {

/// Names one load of one request.
using ReportId = std::uint64_t;

struct LoadCollectorOptions {
  std::size_t rank_count = 1;
  /// Only the instance's ranks connect.
  Address listen_address{};
  /// As `SourceOptions::advertised_host`.
  std::string advertised_host{};
  std::string secret{};
};

/// An engine passes the result of `Receiver::poll_loads` to its scheduler with a step's output,
/// which is up to three steps after the event. Here it arrives at once, and progress and failures
/// go on to the agent. The engine still polls, so a lost connection costs only time. Thread-safe.
class LoadCollector {
 public:
  /// `agent` runs on `runtime`, and outlives the collector. Throws as `DecodeAgent` does.
  LoadCollector(Runtime& runtime, agent::DecodeAgent& agent, const LoadCollectorOptions& options);
  ~LoadCollector();

  [[nodiscard]] Address get_address() const;
  /// Call it for the agent's open `kLoad`, and pass the result to each `Receiver::report_load`.
  [[nodiscard]] ReportId add_load(agent::RequestId request_id);
  /// Call it before `DecodeAgent::finish_load`.
  void remove_load(ReportId report_id);
  /// If every rank is done without a failure, and `DecodeAgent::try_accept_load` succeeds, removes
  /// the load and returns its byte count. Otherwise it has no effect.
  [[nodiscard]] std::optional<std::size_t> try_accept_load(ReportId report_id);

 private:
  class Impl;
  Runtime& runtime_;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvhandoff::paged
