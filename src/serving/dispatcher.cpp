// The gateway's role: it connects a `Router` to the trackers' view of the fleet.
#include "serving/gauges.h"
#include "serving/roles.h"
#include "serving/routed_request.h"

namespace kvhandoff::serving {
namespace {

class FleetDispatcher final : public Dispatcher {
 public:
  FleetDispatcher(Runtime& runtime, DispatcherOptions options)
      : options_(std::move(options)),
        router_(runtime, options_, [this] { return fleet_watcher_.has_quorum(); }),
        fleet_watcher_(runtime, {.trackers = options_.fleet.trackers,
                                 .secret = options_.fleet.secret,
                                 .fingerprint = router_.model.fingerprint,
                                 .is_router = true,
                                 .on_event = options_.fleet.on_event}),
        subscription_(fleet_watcher_.subscribe(
            {.on_pod =
                 [this](PodStatus status) {
                   // The comparison baseline knows only whether a rank's connection is open.
                   for (RankStatus& rank : status.ranks) {
                     if (router_.is_baseline()) rank.is_stalled = rank.is_overdue = false;
                   }
                   router_.rank_selector.update_pod(router_.runtime.get_time(), status);
                 },
             .on_backlogs =
                 [this](const std::string& pod, std::span<const Duration> backlogs) {
                   router_.rank_selector.update_backlogs(router_.runtime.get_time(), pod, backlogs);
                 },
             .on_consumer = std::bind_front(&WorkerPool::update_listing, &router_.workers)})) {}

  [[nodiscard]] std::optional<GenerationError> shed_request(const std::string& request_id,
                                                            std::size_t min_token_count) override {
    const TimePoint now = router_.runtime.get_time();
    const std::size_t state_bytes =
        router_.model.get_layout(std::max<std::size_t>(min_token_count, 1)).total_bytes;
    const std::optional<Duration> wait =
        router_.admission.check_overload(now, router_.model.get_nominal_prefill_time(state_bytes));
    if (!wait) return std::nullopt;
    options_.fleet.on_event({.name = "request", .time = now, .request_id = request_id});
    options_.fleet.on_event(
        {.name = "finish", .time = now, .request_id = request_id, .reason = "refused"});
    return GenerationError{GenerationError::Kind::kOverloaded, "the queue for prefill is too long",
                           *wait};
  }

  [[nodiscard]] std::unique_ptr<Generation> start_generation(
      GenerationRequest request, GenerationObserver& observer) override {
    return std::make_unique<RoutedRequest>(router_, std::move(request), observer);
  }

  [[nodiscard]] bool is_ready() const override {
    return !is_draining_ && get_connected_worker_count() > 0;
  }

  [[nodiscard]] std::vector<Gauge> get_gauges() const override {
    return {create_open_requests_gauge(router_.open_request_count),
            create_gauge("connected_workers", "Decode workers that take this gateway's requests.",
                         get_connected_worker_count()),
            get_healthy_pods_gauge(fleet_watcher_.get_pods()),
            create_gauge("degraded_pods", "Healthy pods that get only trial handoffs.",
                         get_degraded_domains().size()),
            create_gauge("held_requests", "Requests that wait in this gateway for admission.",
                         router_.admission.get_held_count()),
            {"concurrency_limit", "How many prefills this gateway lets run at once.",
             router_.admission.get_concurrency_limit()}};
  }

  void start_drain() override { is_draining_ = true; }
  [[nodiscard]] bool is_drained() const override { return router_.open_request_count == 0; }
  [[nodiscard]] std::vector<PodStatus> get_pods() const override {
    return fleet_watcher_.get_pods();
  }
  [[nodiscard]] std::vector<FailureDomain> get_degraded_domains() const override {
    return router_.rank_selector.get_degraded_domains();
  }
  [[nodiscard]] std::size_t get_connected_worker_count() const override {
    return router_.worker_selector.get_usable_count();
  }

 private:
  DispatcherOptions options_;
  Router router_;
  FleetWatcher fleet_watcher_;
  FleetWatcher::Subscription subscription_;
  bool is_draining_ = false;
};

}  // namespace

std::unique_ptr<Dispatcher> create_dispatcher(Runtime& runtime, DispatcherOptions options) {
  return std::make_unique<FleetDispatcher>(runtime, std::move(options));
}

}  // namespace kvhandoff::serving
