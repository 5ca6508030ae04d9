// Connects a gateway's requests to its view of the fleet and to its decode workers.
#include "library/net/random.h"
#include "serving/gauges.h"
#include "serving/roles.h"
#include "serving/routed_request.h"

namespace kvhandoff::serving {
namespace {

class FleetDispatcher final : public Dispatcher {
 public:
  FleetDispatcher(Runtime& runtime, DispatcherOptions options)
      : options_(std::move(options)),
        placement_(net::generate_random<std::uint64_t>(runtime)),
        workers_(runtime, options_.fleet,
                 {.on_message = std::bind_front(&FleetDispatcher::handle_message, this),
                  .on_lost = std::bind_front(&FleetDispatcher::handle_worker_loss, this)}),
        context_{runtime,
                 options_,
                 placement_,
                 workers_,
                 QueueGate(options_.max_queue_wait),
                 ContentionLimit(options_.shared_machine)},
        fleet_watcher_(runtime, {.trackers = options_.fleet.trackers,
                                 .secret = options_.fleet.secret,
                                 .is_router = true,
                                 .on_event = options_.fleet.on_event}),
        subscription_(fleet_watcher_.subscribe(
            {.on_pod =
                 [this](const PodStatus& status) {
                   placement_.update_pod(context_.runtime.get_time(), status);
                 },
             .on_backlogs =
                 [this](const std::string& pod, std::span<const Duration> backlogs) {
                   placement_.update_backlogs(context_.runtime.get_time(), pod, backlogs);
                 },
             .on_consumer = std::bind_front(&WorkerPool::update_listing, &workers_)})) {}

  [[nodiscard]] std::optional<GenerationError> shed_request(const std::string& request_id,
                                                            bool has_backlog) override {
    const TimePoint now = context_.runtime.get_time();
    if (has_backlog) context_.handoff_limit.record_contention(now);
    if (context_.handoff_limit.try_enter(now, context_.waiting_request_count)) return std::nullopt;
    options_.fleet.on_event({.name = "request", .time = now, .request_id = request_id});
    options_.fleet.on_event(
        {.name = "finish", .time = now, .request_id = request_id, .reason = "refused"});
    return GenerationError{GenerationError::Kind::kOverloaded,
                           "the cluster is far behind with the requests that it has"};
  }

  [[nodiscard]] std::unique_ptr<Generation> start_generation(
      GenerationRequest request, GenerationObserver& observer) override {
    return std::make_unique<RoutedRequest>(context_, std::move(request), observer);
  }

  [[nodiscard]] bool is_ready() const override {
    return !is_draining_ && get_connected_worker_count() > 0;
  }

  [[nodiscard]] std::vector<Gauge> get_gauges() const override {
    return {create_open_requests_gauge(context_.open_request_count),
            create_gauge("connected_workers", "Decode workers that take this gateway's requests.",
                         get_connected_worker_count()),
            get_healthy_pods_gauge(fleet_watcher_.get_pods())};
  }

  void start_drain() override { is_draining_ = true; }
  [[nodiscard]] bool is_drained() const override { return context_.open_request_count == 0; }
  [[nodiscard]] std::vector<PodStatus> get_pods() const override {
    return fleet_watcher_.get_pods();
  }
  [[nodiscard]] std::size_t get_connected_worker_count() const override {
    return workers_.get_available_count();
  }

 private:
  /// Calls `handler` on the request whose current attempt is `stream_id`, if there is one.
  template <typename Handler, typename... Arguments>
  void notify_request(std::uint64_t stream_id, Handler handler, Arguments... arguments) {
    const auto entry = context_.streams.find(stream_id);
    if (entry != context_.streams.end()) (entry->second->*handler)(arguments...);
  }

  void handle_message(const proto::WorkerMessage& message) {
    if (message.has_step()) {
      const proto::WorkerMessage::Step& step = message.step();
      const int token_count =
          std::min({step.stream_ids_size(), step.token_indexes_size(), step.tokens_size()});
      for (int index = 0; index < token_count; ++index) {
        notify_request(step.stream_ids(index), &RoutedRequest::handle_token,
                       step.token_indexes(index), step.tokens(index));
      }
    } else if (message.has_first_token()) {
      const proto::WorkerMessage::FirstToken& first_token = message.first_token();
      notify_request(first_token.stream_id(), &RoutedRequest::handle_first_token,
                     first_token.used_transfer(), first_token.token());
    } else if (message.has_fallback_stream_id()) {
      notify_request(message.fallback_stream_id(), &RoutedRequest::handle_fallback, false);
    } else if (message.has_stalled_stream_id()) {
      notify_request(message.stalled_stream_id(), &RoutedRequest::handle_fallback, true);
    } else if (message.has_refused_stream_id()) {
      notify_request(message.refused_stream_id(), &RoutedRequest::handle_refusal, false);
    } else if (message.has_spread_refused_stream_id()) {
      notify_request(message.spread_refused_stream_id(), &RoutedRequest::handle_refusal, true);
    }
  }

  void handle_worker_loss(WorkerClient& worker, const std::string& description) {
    options_.fleet.on_event({.name = "worker_lost",
                             .time = context_.runtime.get_time(),
                             .detail = description,
                             .peer = worker.get_info().name});
    while (!worker.get_stream_ids().empty()) {
      context_.streams.at(*worker.get_stream_ids().begin())->handle_worker_loss();
    }
  }

  DispatcherOptions options_;
  RankPlacement placement_;
  WorkerPool workers_;
  RoutingContext context_;
  FleetWatcher fleet_watcher_;
  FleetWatcher::Subscription subscription_;
  bool is_draining_ = false;
};

}  // namespace

std::unique_ptr<Dispatcher> create_dispatcher(Runtime& runtime, DispatcherOptions options) {
  return std::make_unique<FleetDispatcher>(runtime, std::move(options));
}

}  // namespace kvhandoff::serving
