#include "serving/router.h"

#include "library/net/random.h"
#include "serving/routed_request.h"
#include "serving/timeouts.h"

namespace kvhandoff::serving {

Router::Router(Runtime& router_runtime, const DispatcherOptions& router_options,
               std::function<bool()> has_quorum)
    : runtime(router_runtime),
      options(router_options),
      model(options.fleet.model),
      admission(options.admission),
      rank_selector(net::generate_random<std::uint64_t>(runtime), options.fleet.on_event),
      worker_selector(net::generate_random<std::uint64_t>(runtime)),
      workers(runtime, options, worker_selector,
              {.on_message = std::bind_front(&Router::handle_message, this),
               .on_lost = std::bind_front(&Router::handle_worker_loss, this),
               .has_quorum = std::move(has_quorum)}),
      held_timer_(runtime.create_timer()) {}

std::optional<Route> Router::select_route(const BlockLayout& layout, Duration prefill_time,
                                          bool is_local_only) {
  const TimePoint now = runtime.get_time();
  const auto [usable_count, lost_count] = rank_selector.get_rank_counts();
  admission.set_device_count(usable_count > 0 ? usable_count : worker_selector.get_usable_count());
  Route route{.demand = {.prefill_time = prefill_time, .state_bytes = layout.total_bytes}};
  if (!is_local_only) {
    route.placement = rank_selector.select_ranks(now, prefill_time,
                                                 options.is_striped ? layout.get_block_count() : 1);
  }
  if (route.placement) {
    route.forecast = {route.placement->queue_wait,
                      prefill_time / std::ssize(route.placement->ranks)};
  }

  // The workers' spare compute is the reserve for failures. So while a rank is usable, they take
  // only short requests, and up to twice the share of the requests that the lost ranks would take.
  const bool can_replace_ranks = !is_baseline() && replacement_count * (usable_count + lost_count) <
                                                       2 * lost_count * (routed_count + 1);
  // Local prefill competes with running streams, so it must gain at least one of their steps.
  const Duration min_gain = model.decode_step_interval;
  const Duration queue_wait = route.forecast.queue_wait;
  if (!route.placement || (can_replace_ranks && queue_wait > min_gain) ||
      (queue_wait > options.admission.max_queue_wait / 2 && admission.is_short(prefill_time))) {
    auto choice = worker_selector.select_worker(now, route.demand);
    if (!choice) return std::nullopt;
    const policy::Forecast& local = choice->local_prefill;
    const bool is_faster =
        local.queue_wait + local.service_time + min_gain < queue_wait + route.forecast.service_time;
    // A worker's queue holds fallbacks, whose users have waited already.
    const bool delays_fallbacks = local.queue_wait > min_gain && !admission.is_short(prefill_time);
    if (!route.placement || (is_faster && !delays_fallbacks)) {
      return Route{.demand = route.demand,
                   .worker_address = std::move(choice->worker),
                   .forecast = local,
                   .replaces_lost_ranks = route.placement && can_replace_ranks};
    }
  }

  const Address& rank_address = route.placement->ranks.front().data_address;
  route.demand.host = route.placement->domain.host;
  route.demand.affinity_key = std::hash<std::string>{}(rank_address.to_string());
  auto choice = worker_selector.select_worker(now, route.demand);
  if (!choice) return std::nullopt;
  route.worker_address = std::move(choice->worker);
  return route;
}

void Router::schedule_held_requests(Duration delay) {
  if (held_requests.empty()) return;
  const TimePoint time = runtime.get_time() + delay;
  if (time >= held_timer_time_) return;
  held_timer_time_ = time;
  held_timer_->start(delay, [this] { start_held_requests(); });
}

void Router::start_held_requests() {
  held_timer_time_ = TimePoint::max();
  policy::AdmissionController::RequestId skipped_id = 0;
  while (const auto request_id = admission.find_next_request(runtime.get_time(), skipped_id)) {
    held_requests.at(*request_id)->retry_start();
    if (!held_requests.contains(*request_id)) continue;
    if (std::exchange(skipped_id, *request_id) != 0) break;
  }
  schedule_held_requests(kGatewayPollInterval);
}

void Router::handle_message(const proto::WorkerMessage& message) {
  const auto notify_request = [this](std::uint64_t stream_id, auto handler, auto... arguments) {
    const auto entry = streams.find(stream_id);
    if (entry != streams.end()) (entry->second->*handler)(arguments...);
  };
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
  } else if (message.has_fallback()) {
    notify_request(message.fallback().stream_id(), &RoutedRequest::handle_fallback,
                   message.fallback().is_pod_at_fault());
  } else if (message.has_refused_stream_id()) {
    notify_request(message.refused_stream_id(), &RoutedRequest::handle_refusal);
  }
}

void Router::handle_worker_loss(WorkerClient& worker, const std::string& description) {
  options.fleet.on_event({.name = "worker_lost",
                          .time = runtime.get_time(),
                          .detail = description,
                          .peer = worker.get_name()});
  while (!worker.get_stream_ids().empty()) {
    streams.at(*worker.get_stream_ids().begin())->handle_worker_loss();
  }
}

}  // namespace kvhandoff::serving
