// The Unix socket in the run directory through which `fault` reaches the launcher. A client sends
// one line of JSON. For a fault it reads an error message or nothing, and for `{"phase_of":
// TARGET}` an error message or the name of a `TargetPhase`.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "tools/cluster/fault.h"

namespace boost::asio {
class io_context;
}  // namespace boost::asio

namespace kvhandoff::cluster {

/// How far the least advanced process of a target has started. A draining one is `kStarted`.
enum class TargetPhase { kDown, kStarted, kReady };

/// Only the owner of the process can connect. Destroy it after its context has stopped.
class ControlServer {
 public:
  /// An exception from `on_fault` or `get_phase` goes to the client.
  ControlServer(boost::asio::io_context& context, const std::filesystem::path& run_directory,
                std::function<void(const Fault&)> on_fault,
                std::function<TargetPhase(const Target&)> get_phase);
  ~ControlServer();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

/// Returns once the launcher has applied `fault`. Throws std::runtime_error with its error.
void send_fault(const std::filesystem::path& run_directory, const Fault& fault);
/// Unlike cluster.json, the answer is current even on a full disk. Throws as `send_fault` does.
[[nodiscard]] TargetPhase fetch_target_phase(const std::filesystem::path& run_directory,
                                             const Target& target);

}  // namespace kvhandoff::cluster
