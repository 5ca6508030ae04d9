// The gateway: it serves the OpenAI API in front of engine instances that run agents.
#pragma once

#include <memory>

#include "http/server.h"
#include "kvhandoff/default_timeouts.h"
#include "kvhandoff/fleet_watcher.h"
#include "serving/instance_status.h"
#include "serving/role.h"

namespace kvhandoff::telemetry {
class RequestMetrics;
class SpanSink;
}  // namespace kvhandoff::telemetry

namespace kvhandoff::gateway {

struct GatewayOptions {
  std::vector<Address> trackers;
  std::string secret;
  /// If not empty, only instances with this fingerprint are used.
  std::string fingerprint{};
  /// The fleet's models, if it is known to have several. Each counts even without an instance.
  std::vector<std::string> model_names{};
  /// `kConnection` is the comparison baseline, which waits 30 s for a silent prefill instance.
  FailureScope failure_scope = FailureScope::kPod;
  /// The longest predicted wait for prefill that is accepted under sustained load.
  Duration max_queue_wait = std::chrono::seconds(1);
  /// A request without X-Request-Timeout-Ms has this long for its first token, plus a multiple of
  /// its predicted prefill time.
  Duration default_timeout = std::chrono::seconds(10);
  /// As `LoaderOptions::silence_timeout`, for the connections to agents.
  Duration silence_timeout = defaults::kSilenceTimeout;
  /// For all open requests together: their bodies, and the token ids that let a stream move.
  std::size_t max_total_body_bytes = std::size_t{3} << 30;
  /// How long a decode instance is expected to run once it drains.
  Duration decode_drain_timeout = std::chrono::seconds(30);
  /// How many instances of both roles together may crash or stall while they have one request,
  /// before it gets no further attempt. At least 2.
  std::size_t max_failed_attempts = 3;
  /// Set it for vLLM, whose beam search drops the dispatch, so that no agent can report on it.
  bool forwards_beam_search = false;
  /// From this many updates of prefill instances a second, the gateway takes them in batches. For
  /// decode instances a quarter suffices.
  std::size_t max_direct_update_rate = 2000;
  /// That of the gateway's server, or null. The connections to instances count against it.
  std::shared_ptr<http::DescriptorBudget> descriptors{};
  EventSink on_event = ignore_event;
  /// These two may be null. They must outlive the gateway.
  telemetry::RequestMetrics* metrics = nullptr;
  telemetry::SpanSink* spans = nullptr;
};

class Gateway : public serving::Role {
 public:
  /// Adds /health and the routes that go to the engines. Destroy `server` before the gateway.
  virtual void add_routes(http::Server& server) = 0;
  /// Makes `server` the HTTP proxy of another router. It authenticates no client.
  virtual void add_proxy_routes(http::Server& server) = 0;
  /// The process exits at `time`. The gateway refuses the requests that cannot end before it.
  virtual void set_exit_time(TimePoint time) = 0;
  /// The fleet as this gateway sees it.
  [[nodiscard]] virtual std::vector<PodStatus> get_pods() const = 0;
  [[nodiscard]] virtual std::vector<FailureDomain> get_degraded_domains() const = 0;
  [[nodiscard]] virtual std::vector<serving::InstanceStatus> get_instances() const = 0;
  [[nodiscard]] virtual std::size_t get_prefill_instance_count() const = 0;
  [[nodiscard]] virtual std::size_t get_decode_instance_count() const = 0;
};

[[nodiscard]] std::unique_ptr<Gateway> create_gateway(Runtime& runtime, GatewayOptions options);

}  // namespace kvhandoff::gateway
