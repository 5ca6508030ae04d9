// The gateway in front of vLLM instances that run the connector. See docs/vllm.md.
#pragma once

#include <memory>

#include "http/server.h"
#include "kvhandoff/fleet_watcher.h"
#include "serving/role.h"

namespace kvhandoff::vllm {

/// Requests with images are far larger than those with text.
inline constexpr std::size_t kMaxBodyBytes = std::size_t{32} << 20;

struct GatewayOptions {
  std::vector<Address> trackers;
  std::string secret;
  /// The longest predicted wait for prefill that is accepted under sustained load.
  Duration max_queue_wait = std::chrono::seconds(10);
  EventSink on_event = ignore_event;
};

class Gateway : public serving::Role {
 public:
  /// Adds /health and the routes that go to the engines. Destroy `server` before the gateway.
  virtual void add_routes(http::Server& server) = 0;
  [[nodiscard]] virtual std::vector<PodStatus> get_pods() const = 0;
  [[nodiscard]] virtual std::vector<FailureDomain> get_degraded_domains() const = 0;
};

[[nodiscard]] std::unique_ptr<Gateway> create_gateway(Runtime& runtime,
                                                      const GatewayOptions& options);

}  // namespace kvhandoff::vllm
