// The Unix socket in the run directory through which `fault` reaches the launcher. A client sends
// one fault as a line of JSON, and reads an error message or nothing.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "tools/cluster/fault.h"

namespace boost::asio {
class io_context;
}  // namespace boost::asio

namespace kvhandoff::cluster {

/// Only the owner of the process can connect. Destroy it after its context has stopped.
class ControlServer {
 public:
  /// An exception from `on_fault` goes to the client.
  ControlServer(boost::asio::io_context& context, const std::filesystem::path& run_directory,
                std::function<void(const Fault&)> on_fault);
  ~ControlServer();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

/// Returns once the launcher has applied `fault`. Throws std::runtime_error with its error.
void send_fault(const std::filesystem::path& run_directory, const Fault& fault);

}  // namespace kvhandoff::cluster
