#include "gateway/gateway.h"

#include <fmt/format.h>

#include "gateway/client_request.h"
#include "gateway/cors_policy.h"
#include "gateway/forwarding.h"
#include "gateway/instance_list.h"
#include "gateway/relay_monitor.h"
#include "gateway/router_proxy.h"
#include "http/request_fields.h"
#include "library/net/periodic_timer.h"
#include "serving/gauges.h"

namespace kvhandoff::gateway {
namespace {

/// After a refusal for the hold time, requests are refused until that time has fallen to this share
/// of its limit. Otherwise each start of a held request would let several bodies be parsed.
constexpr double kResumeShare = 0.75;
/// Fewer running requests of a model are not the cause of a lack of CPU time.
constexpr std::size_t kMinPacedRequestCount = 32;

std::nullptr_t send_error(const http::RequestError& error, const std::string& request_id,
                          http::Responder& responder) {
  http::Response response = error.to_response();
  response.headers.push_back({http::kRequestIdHeader, request_id});
  responder.send_response(response);
  return nullptr;
}

class FleetGateway final : public Gateway {
 public:
  FleetGateway(Runtime& runtime, GatewayOptions options)
      : models_(runtime, std::move(options)),
        tick_timer_(runtime, timeouts::kGatewayTickInterval, [this] { handle_tick(); }) {
    tick_timer_.start();
  }

  void add_routes(http::Server& server) override {
    for (Runtime* thread : server.get_relay_threads()) relay_monitor_.add_thread(*thread);
    server.set_cors_handler(std::bind_front(&CorsPolicy::create_answer, &cors_policy_));
    for (const char* path : kHandoffPaths) {
      server.add_route("POST", path, http::Access::kRequiresApiKey,
                       [this](const http::Request& request, http::Responder& responder) {
                         CompletionInput input(request, shared_.options, shared_.runtime);
                         return start_completion(input, responder);
                       });
      server.add_preparer(path, std::bind_front(&FleetGateway::prepare_completion, this));
      server.add_header_filter(path, std::bind_front(&FleetGateway::filter_completion, this));
    }
    const auto add_forwarded_routes = [&](const char* method, const auto& paths, bool runs_model) {
      for (const char* path : paths) {
        server.add_route(method, path, http::Access::kRequiresApiKey,
                         std::bind_front(&FleetGateway::forward_to_decode, this, runs_model));
        server.add_preparer(path, [this, runs_model](const http::Request& request) {
          return std::bind_front(&FleetGateway::forward_validated_request, this, runs_model,
                                 validate_forwarded_body(request));
        });
      }
    };
    add_forwarded_routes(
        "GET",
        std::array{"/v1/models", "/v1/models/*", "/version", "/tokenizer_info", "/ping",
                   "/health_generate", "/inference/v1/render_fingerprint"},
        /*runs_model=*/false);
    add_forwarded_routes("POST", kRenderingPaths, /*runs_model=*/false);
    add_forwarded_routes("POST", kExecutionPaths, /*runs_model=*/true);
    // Clients of vLLM call it before their first request.
    server.add_get_route("/health", http::Access::kPublic, [] {
      return http::Response{.content_type = "text/plain; charset=utf-8", .body = "ok\n"};
    });
  }

  void add_proxy_routes(http::Server& server) override { add_router_proxy_routes(models_, server); }

  [[nodiscard]] bool is_ready() const override {
    return !is_draining_ && has_found_fleet_ && models_.sum_contexts([](const Context& context) {
      return context.decode_pool.has_usable_instances();
    }) > 0;
  }

  [[nodiscard]] std::vector<serving::Gauge> get_gauges() const override {
    using serving::create_gauge;
    Duration prefill_time{};
    for (const Context& context : models_.get_contexts()) {
      prefill_time = std::max(prefill_time, estimate_typical_prefill_time(context.prefill_pool));
    }
    std::vector<serving::Gauge> gauges{
        serving::create_open_requests_gauge(count_requests()),
        serving::get_healthy_pods_gauge(get_pods()),
        create_gauge("degraded_pods", "Healthy pods that get only trial handoffs.",
                     get_degraded_domains().size()),
        create_gauge("held_requests", "Requests that wait in this gateway for admission.",
                     models_.sum_contexts(
                         [](const Context& context) { return context.held_requests.size(); })),
        create_gauge("overdue_requests", "Requests whose first token is later than predicted.",
                     models_.sum_contexts(&Context::overdue_count)),
        create_gauge("prefill_instances", "Prefill instances that take this gateway's requests.",
                     get_prefill_instance_count()),
        create_gauge("connected_workers", "Decode workers that take this gateway's requests.",
                     get_decode_instance_count()),
        create_gauge("tracker_majority", "1 if a majority of each tracker group answers.",
                     shared_.watcher->has_all_quorums() ? 1 : 0),
        {"estimated_prefill_seconds", "The measured prefill time of 1,000 tokens.",
         std::chrono::duration<double>(prefill_time).count()}};
    for (const Context& context : models_.get_contexts()) {
      context.scaling.add_gauges(context.model_name, gauges);
    }
    return gauges;
  }

  void set_exit_time(TimePoint time) override { shared_.exit_time = time; }
  void start_drain() override { is_draining_ = true; }
  [[nodiscard]] bool is_drained() const override { return count_requests() == 0; }
  [[nodiscard]] std::vector<PodStatus> get_pods() const override {
    return shared_.watcher->get_pods();
  }
  [[nodiscard]] std::vector<FailureDomain> get_degraded_domains() const override {
    std::vector<FailureDomain> domains;
    for (const Context& context : models_.get_contexts()) {
      std::ranges::copy(context.prefill_pool.get_selector().get_degraded_domains(),
                        std::back_inserter(domains));
    }
    return domains;
  }
  [[nodiscard]] std::vector<serving::InstanceStatus> get_instances() const override {
    std::vector<serving::InstanceStatus> statuses;
    for (const Context& context : models_.get_contexts()) {
      list_instances(context.prefill_pool, "prefill", context.model_name, statuses);
      list_instances(context.decode_pool, "decode", context.model_name, statuses);
    }
    return statuses;
  }
  [[nodiscard]] std::size_t get_prefill_instance_count() const override {
    return models_.sum_contexts([](const Context& context) {
      return context.prefill_pool.get_selector().count_available_instances();
    });
  }
  [[nodiscard]] std::size_t get_decode_instance_count() const override {
    return models_.sum_contexts([](const Context& context) {
      return context.decode_pool.get_selector().count_available_instances();
    });
  }

 private:
  [[nodiscard]] std::size_t count_requests() const {
    return models_.sum_contexts([](const Context& context) { return context.requests.size(); });
  }

  /// How long a new request would be held, if that exceeds `share` of the limit whatever its model.
  [[nodiscard]] std::optional<Duration> find_excessive_hold_time(TimePoint now,
                                                                 double share) const {
    std::optional<Duration> min_wait;
    for (const Context& context : models_.get_contexts()) {
      if (!context.decode_pool.has_usable_instances() && context.held_requests.empty()) continue;
      const Duration wait = context.estimate_hold_time(now);
      if (wait <= share * context.admission.get_wait_limit(now)) return std::nullopt;
      min_wait = std::min(wait, min_wait.value_or(wait));
    }
    return min_wait;
  }

  /// It runs on a relay thread, and so reads only an atomic.
  http::Handler filter_completion() {
    const Duration wait = excessive_hold_time_;
    if (wait == Duration::zero()) return nullptr;
    return [this, wait](const http::Request& request, http::Responder& responder) {
      return refuse_completion(request, http::read_request_id(request, shared_.runtime), wait,
                               responder);
    };
  }

  /// Under overload this is the common case, so it parses nothing and throws no exception.
  std::nullptr_t refuse_completion(const http::Request& request, const std::string& request_id,
                                   Duration wait, http::Responder& responder) {
    const TimePoint now = shared_.runtime.get_time();
    shared_.options.on_event({.name = "request", .time = now, .request_id = request_id});
    shared_.options.on_event({.name = "finish",
                              .time = now,
                              .request_id = request_id,
                              .reason = "refused",
                              .detail = std::string(serving::causes::kGatewayHold.name)});
    // Its model is unknown, and most probably the one with the longest backlog.
    const auto context = std::ranges::max_element(
        models_.get_contexts(), {}, [](const Context& each) { return each.held_requests.size(); });
    if (!is_retry(request)) context->scaling.record_refusal();
    std::ignore = context->admission.update_wait_limit(now, wait);
    return send_error(create_overload_error(serving::causes::kGatewayHold, wait), request_id,
                      responder);
  }

  /// It runs on a relay thread too.
  http::Handler prepare_completion(const http::Request& request) {
    // The queue may have filled during the upload.
    if (http::Handler refusal = filter_completion()) return refusal;
    const auto input =
        std::make_shared<CompletionInput>(request, shared_.options, *request.relay_thread);
    input->parse_body();
    return [this, input](const http::Request& /*request*/, http::Responder& responder) {
      return start_completion(*input, responder);
    };
  }

  std::unique_ptr<http::PendingResponse> start_completion(CompletionInput& input,
                                                          http::Responder& responder) {
    const http::Request& request = input.get_request();
    const std::string& request_id = input.get_request_id();
    if (const auto wait = find_excessive_hold_time(shared_.runtime.get_time(), 1)) {
      excessive_hold_time_ = *wait;
      return refuse_completion(request, request_id, *wait, responder);
    }
    try {
      if (input.is_beam_search()) {
        return forward_to_decode(/*runs_model=*/true, request, responder);
      }
      return std::make_unique<ClientRequest>(models_, input, responder);
    } catch (const http::RequestError& error) {
      return send_error(error, request_id, responder);
    }
  }

  std::unique_ptr<http::PendingResponse> forward_to_decode(bool runs_model,
                                                           const http::Request& request,
                                                           http::Responder& responder) {
    return forward_validated_request(runs_model, validate_forwarded_body(request), request,
                                     responder);
  }

  std::unique_ptr<http::PendingResponse> forward_validated_request(bool runs_model,
                                                                   const ForwardedBody& body,
                                                                   const http::Request& request,
                                                                   http::Responder& responder) {
    if (request.path == "/v1/models") {
      return list_models(models_, create_forwarded_request(request), responder);
    }
    const policy::PromptPrefixes prefixes;
    Context& context = request.method != "POST" && body.model.empty()
                           ? models_.get_default_context()
                           : models_.select_context(body.model);
    Placement placement(context, body.model, prefixes, 0);
    if (runs_model && body.needs_abort_check) placement.require_abort_check();
    const auto choice = placement.select_decode(nullptr, /*accepts_full=*/true);
    if (!choice) throw context.decode_pool.create_unavailable_error();
    return forward_request(context, context.decode_pool.get_instance(choice->instance_id),
                           create_forwarded_request(request), responder,
                           {.query_model = runs_model ? std::nullopt : std::optional(body.model),
                            .client_timeout = http::read_timeout(request)});
  }

  void handle_tick() {
    const bool has_quorum = shared_.watcher->has_quorum();
    if (!has_found_fleet_ || is_due(tick_index_, std::chrono::seconds(1))) {
      cors_policy_.update_options(models_);
    }
    has_found_fleet_ = has_found_fleet_ ||
                       (shared_.watcher->has_all_quorums() && !models_.has_pending_instances());
    ++tick_index_;
    const TimePoint now = shared_.runtime.get_time();
    starvation_.add_sample(tick_timer_.get_delay());
    const bool is_starved =
        (count_requests() > 0 && relay_monitor_.probe_threads(now)) || starvation_.is_starved();
    for (Context& context : models_.get_contexts()) {
      const std::size_t running_count = context.requests.size() - context.held_requests.size();
      context.admission.update_starvation(
          now, running_count >= kMinPacedRequestCount &&
                   (is_starved || context.decode_pool.are_most_starved()));
      check_context(context, has_quorum);
    }
    if (!find_excessive_hold_time(now, kResumeShare)) excessive_hold_time_ = Duration::zero();
  }

  void check_context(Context& context, bool has_quorum) {
    context.prefill_pool.check_instances(has_quorum);
    context.decode_pool.check_instances(has_quorum);
    context.rescue_policy.set_instances_per_host(context.prefill_pool.get_max_instances_per_host());

    const TimePoint now = shared_.runtime.get_time();
    context.scaling.handle_tick(now);
    context.recovery_budget.set_load(context.requests.size(),
                                     context.decode_pool.get_instance_count());
    context.recovery_budget.advance_time(timeouts::kGatewayTickInterval);
    context.redirect_budget.advance_time(timeouts::kGatewayTickInterval);
    for (auto next = context.requests.begin(); next != context.requests.end();) {
      RequestEntry& entry = *next++;
      entry.output_silence += timeouts::kGatewayTickInterval;
      entry.client_silence += timeouts::kGatewayTickInterval;
      if (!relay_monitor_.update_entry(entry, now)) continue;
      if (entry.client_silence >= timeouts::kKeepAliveInterval) entry.request.send_keep_alive(now);
      if (!entry.is_flowing()) entry.request.check_progress(now, tick_index_);
    }
    if (!context.held_requests.empty()) context.schedule_release();
    context.recovery_queue.handle_tick();
    context.history_replicator.handle_tick();
  }

  ModelTable models_;
  SharedState& shared_ = models_.get_shared_state();
  RelayMonitor relay_monitor_;
  net::StarvationDetector starvation_{timeouts::kMaxGatewayDelay};
  CorsPolicy cors_policy_;
  net::PeriodicTimer tick_timer_;
  std::uint64_t tick_index_ = 0;
  /// While it is not 0, requests are refused at their header. Relay threads read it.
  std::atomic<Duration> excessive_hold_time_{};
  /// Without a majority of each tracker group, or without the instances' hellos, a
  /// model can be unknown. A later loss of either affects every gateway, so it does not reset this.
  bool has_found_fleet_ = false;
  bool is_draining_ = false;
};

}  // namespace

std::unique_ptr<Gateway> create_gateway(Runtime& runtime, GatewayOptions options) {
  return std::make_unique<FleetGateway>(runtime, std::move(options));
}

}  // namespace kvhandoff::gateway
