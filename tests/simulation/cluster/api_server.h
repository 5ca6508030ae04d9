#pragma once

#include <optional>
#include <set>

#include "backends/fake/roles.h"
#include "http/client.h"
#include "http/server.h"
#include "simulation/world/loopback_runtime.h"

namespace kvhandoff::simulation {

/// An API server in a process of its own, as vLLM has. It relays each request to the fake engine on
/// its node, so the two can fail separately. It applies the API faults of `HostConditions` and the
/// body members of vllm_profile.h, and replays streams.
class ApiServer {
 public:
  ApiServer(World& world, Process& engine_process, const model::EngineOptions& options,
            Duration start_delay);
  /// Kills its process, which closes the connections of the whole node.
  ~ApiServer();

  /// The runtime for the engine. It keeps the engine's own API off the network.
  [[nodiscard]] Runtime& get_engine_runtime() { return *engine_runtime_; }
  [[nodiscard]] Process& get_process() { return process_; }
  [[nodiscard]] std::size_t get_open_request_count() const { return open_request_count_; }
  [[nodiscard]] bool is_sampled(const std::string& request_id) const {
    return sampled_request_ids_.contains(request_id);
  }

  /// Sees each request, and may change it. If it returns a response, the engine gets no request.
  std::function<std::optional<http::Response>(http::Request&)> on_request;
  /// Sees each part of a response body, and may change it.
  std::function<void(std::string&)> on_output;

 private:
  class Relay;

  void start_listening(const model::EngineOptions& options);

  const model::ModelOptions model_;
  Random& random_;
  Process& process_;
  LoopbackRuntime loopback_;
  std::unique_ptr<Runtime> engine_runtime_;
  std::size_t open_request_count_ = 0;
  std::set<std::string> sampled_request_ids_;
  std::unique_ptr<http::Client> client_;
  std::unique_ptr<http::RequestServer> server_;
  std::unique_ptr<Timer> start_timer_;
};

}  // namespace kvhandoff::simulation
