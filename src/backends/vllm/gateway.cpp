#include "backends/vllm/gateway.h"

#include "backends/vllm/proxied_request.h"
#include "http/openai_api.h"
#include "http/request_fields.h"
#include "serving/gauges.h"

namespace kvhandoff::vllm {
namespace {

/// An engine finishes its current step before it starts a request, and a step with prefill in it
/// takes far longer than the controller's default.
constexpr Duration kLatenessTolerance = std::chrono::milliseconds(500);

/// A request that needs no model execution, such as /tokenize. Any decode instance answers it.
class ForwardedRequest final : public http::PendingResponse {
 public:
  ForwardedRequest(std::shared_ptr<Engine> engine, const http::Request& request,
                   http::Responder& responder)
      : engine_(engine), responder_(responder) {
    exchange_.emplace(std::move(engine),
                      http::Request{.method = request.method == "HEAD" ? "GET" : request.method,
                                    .path = request.path,
                                    .headers = select_forwarded_headers(request),
                                    .body = request.method == "POST" ? request.body : ""},
                      [this] { check_exchange(); });
  }

 private:
  void check_exchange() {
    if (exchange_->is_complete()) {
      responder_.send_response(exchange_->get_response());
    } else if (!exchange_->get_error().empty() || !engine_->is_available()) {
      responder_.send_response(
          http::RequestError(503, "no_decode_worker", "", "the decode instance did not answer")
              .to_response());
    } else {
      return;
    }
    exchange_.reset();
  }

  std::shared_ptr<Engine> engine_;
  http::Responder& responder_;
  std::optional<EngineExchange> exchange_;
};

class EngineGateway final : public Gateway {
 public:
  EngineGateway(Runtime& runtime, const GatewayOptions& options)
      : context_{.runtime = runtime,
                 .on_event = options.on_event,
                 .fleet = {runtime,
                           {.trackers = options.trackers,
                            .secret = options.secret,
                            .is_router = true,
                            .on_event = options.on_event}},
                 .admission = {runtime,
                               {.max_queue_wait = options.max_queue_wait,
                                .lateness_tolerance = kLatenessTolerance}}} {}

  void add_routes(http::Server& server) override {
    for (const char* path : {kChatPath, "/v1/completions"}) {
      server.add_route("POST", path, http::Access::kRequiresApiKey,
                       std::bind_front(&EngineGateway::start_completion, this));
    }
    for (const auto& [method, path] :
         {std::pair("GET", "/v1/models"), std::pair("GET", "/version"),
          std::pair("POST", "/tokenize"), std::pair("POST", "/detokenize")}) {
      server.add_route(method, path, http::Access::kRequiresApiKey,
                       std::bind_front(&EngineGateway::forward_request, this));
    }
    http::add_health_route(server);
  }

  [[nodiscard]] bool is_ready() const override {
    return !is_draining_ && context_.fleet.get_available_decode_count() > 0;
  }

  [[nodiscard]] std::vector<serving::Gauge> get_gauges() const override {
    const EngineFleet& fleet = context_.fleet;
    const Duration prefill_time =
        context_.planner.get_cost_model().estimate_prefill_time(context_.runtime.get_time(), 1000);
    return {
        serving::create_open_requests_gauge(context_.open_request_count),
        serving::get_healthy_pods_gauge(get_pods()),
        serving::create_gauge("degraded_pods", "Healthy pods that get only trial handoffs.",
                              get_degraded_domains().size()),
        serving::create_gauge("held_requests", "Requests that wait in this gateway for admission.",
                              context_.admission.get_held_count()),
        serving::create_gauge("prefill_instances", "Prefill instances in full use.",
                              fleet.get_rank_selector().get_rank_counts().usable),
        serving::create_gauge("connected_workers",
                              "Decode workers that take this gateway's requests.",
                              fleet.get_available_decode_count()),
        {"estimated_prefill_seconds", "The measured prefill time of 1,000 tokens.",
         std::chrono::duration<double>(prefill_time).count()}};
  }

  void start_drain() override { is_draining_ = true; }
  [[nodiscard]] bool is_drained() const override { return context_.open_request_count == 0; }

  [[nodiscard]] std::vector<PodStatus> get_pods() const override {
    return context_.fleet.get_watcher().get_pods();
  }
  [[nodiscard]] std::vector<FailureDomain> get_degraded_domains() const override {
    return context_.fleet.get_rank_selector().get_degraded_domains();
  }

 private:
  std::unique_ptr<http::PendingResponse> start_completion(const http::Request& request,
                                                          http::Responder& responder) {
    const std::string request_id = http::read_request_id(request, context_.runtime);
    try {
      return std::make_unique<ProxiedRequest>(context_, request, request_id, responder);
    } catch (const http::RequestError& error) {
      http::Response response = error.to_response();
      response.headers.push_back({http::kRequestIdHeader, request_id});
      responder.send_response(response);
      return nullptr;
    }
  }

  std::unique_ptr<http::PendingResponse> forward_request(const http::Request& request,
                                                         http::Responder& responder) {
    const auto choice =
        context_.fleet.get_worker_selector().select_worker(context_.runtime.get_time(), {});
    if (!choice) {
      throw http::RequestError(503, "no_decode_worker", "", "no decode instance is available");
    }
    return std::make_unique<ForwardedRequest>(context_.fleet.get_decode_engine(choice->worker),
                                              request, responder);
  }

  GatewayContext context_;
  bool is_draining_ = false;
};

}  // namespace

std::unique_ptr<Gateway> create_gateway(Runtime& runtime, const GatewayOptions& options) {
  return std::make_unique<EngineGateway>(runtime, options);
}

}  // namespace kvhandoff::vllm
