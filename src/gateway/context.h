#pragma once

#include <list>
#include <memory_resource>

#include "agent/timeouts.h"
#include "gateway/adapter_slots.h"
#include "gateway/failed_links.h"
#include "gateway/history_replicator.h"
#include "gateway/instance_pool.h"
#include "gateway/link_jitter.h"
#include "gateway/pending_prefixes.h"
#include "gateway/recovery_queue.h"
#include "gateway/redirect_budget.h"
#include "gateway/route_times.h"
#include "gateway/scaling_monitor.h"
#include "kvhandoff/policy/admission_controller.h"
#include "kvhandoff/policy/cost_estimator.h"
#include "kvhandoff/policy/rescue_policy.h"

namespace kvhandoff::gateway {

class ClientRequest;
class StreamRelay;

/// Whether something that happens at every `interval` is due at this tick.
[[nodiscard]] inline bool is_due(std::uint64_t tick_index, Duration interval) {
  return tick_index % (interval / timeouts::kGatewayTickInterval) == 0;
}

/// The error for a request that cannot end before its gateway exits.
[[nodiscard]] http::RequestError create_shutdown_error();
/// Returns the response for a request whose server-side tools may have run. Client libraries and
/// proxies retry after status 503 by themselves, so that status becomes 424.
[[nodiscard]] http::Response create_response_without_retry(const http::RequestError& error);

/// What each tick reads of every request. A tick touches no other memory of a stream with output.
struct RequestEntry {
  /// Whether the request needs no check, because its only attempt has recent output and can stay.
  [[nodiscard]] bool is_flowing() const {
    return only_instance != nullptr && output_silence <= timeouts::kOutputPollInterval &&
           !only_instance->get_load().is_draining();
  }

  ClientRequest& request;
  /// The time since the last output or change of state, counted in ticks.
  Duration output_silence{};
  /// The time since the last write to the client, counted in ticks.
  Duration client_silence{};
  /// Set while the request has one attempt, which has had its first token.
  const Instance* only_instance = nullptr;
  /// Set if a relay thread has the client's connection. See `RelayMonitor`.
  const StreamRelay* relay = nullptr;
};

/// What the requests of one gateway share, whatever their model.
struct SharedState {
  Runtime& runtime;
  const GatewayOptions options;
  /// `ModelTable` starts it once there is a context for its listings.
  std::unique_ptr<FleetWatcher> watcher{};
  /// See `Gateway::set_exit_time`.
  std::optional<TimePoint> exit_time{};
  std::size_t body_bytes = 0;
};

/// What a gateway's requests for one model share.
struct Context {
  Context(SharedState& shared_state, std::string name)
      : shared(shared_state), model_name(std::move(name)) {}

  /// Returns whether `request` may start now, and counts it if so.
  [[nodiscard]] bool try_start_request(const ClientRequest& request);
  [[nodiscard]] bool is_at_device_limit(const ClientRequest& request) const;
  /// Whether the first held request waits for a device limit that the much shorter `request` is
  /// below.
  [[nodiscard]] bool can_pass_held_requests(const ClientRequest& request) const;
  /// The first held request that is not at its device limit and may start next, or null.
  [[nodiscard]] ClientRequest* find_next_held_request() const;
  [[nodiscard]] bool is_at_overdue_limit() const {
    return overdue_count >= admission.get_overdue_limit() ||
           overdue_prefill_count >=
               admission.get_overdue_prefill_limit(decode_pool.get_selector().get_usable_count());
  }
  /// How long a request that arrives now would be held.
  [[nodiscard]] Duration estimate_hold_time(TimePoint now) const;
  /// Starts held requests, as far as they may, once the event loop has served its ready sockets.
  void schedule_release();

  SharedState& shared;
  /// The first served name of its instances. Empty until an agent has stated one.
  std::string model_name;
  Runtime& runtime = shared.runtime;
  const GatewayOptions& options = shared.options;
  const bool is_baseline = options.failure_scope == FailureScope::kConnection;
  /// How long a handoff may be silent, or how much time it may lose. A poll interval has passed
  /// before either is noticed.
  const Duration handoff_tolerance =
      (is_baseline ? defaults::kLoadTimeout : options.silence_timeout) - timeouts::kPollInterval;
  /// A projected loss can exceed any tolerance, so a longer timeout also requires a longer delay
  /// before a loss is projected.
  const Duration projection_delay =
      std::max(options.silence_timeout - defaults::kSilenceTimeout, Duration{});

  const std::shared_ptr<LinkState> link = std::make_shared<LinkState>();
  InstancePool prefill_pool{runtime, options, policy::InstanceRole::kPrefill, handoff_tolerance,
                            link};
  InstancePool decode_pool{
      runtime, options, policy::InstanceRole::kDecode,
      std::max(options.silence_timeout, defaults::kSilenceTimeout) + timeouts::kPollInterval, link};
  policy::AdmissionController admission{{options.max_queue_wait, options.silence_timeout / 4}};
  policy::RescuePolicy rescue_policy{handoff_tolerance};
  RecoveryBudget recovery_budget{};
  RecoveryQueue recovery_queue{runtime, recovery_budget};
  RedirectBudget redirect_budget{};
  ScalingMonitor scaling{prefill_pool, decode_pool};
  LinkJitter link_jitter{};
  FailedLinks failed_links{};
  AdapterShortages adapter_shortages{};
  RouteTimes route_times{};
  PendingPrefixes pending_prefixes{};
  HistoryReplicator history_replicator{*this};
  /// The time from the end of remote prefill to the first token. Its unit is a transferred token.
  policy::CostEstimator delivery_cost{{.horizon = timeouts::kSustainedSpeedHorizon}};

  /// Packs the entries of `requests`, so that they stay in the CPU's cache.
  std::pmr::unsynchronized_pool_resource entry_pool{};
  /// In arrival order. The second has those that wait for the admission controller.
  std::pmr::list<RequestEntry> requests{&entry_pool};
  std::list<ClientRequest*> held_requests{};
  /// The requests that have started and have no first token.
  std::size_t dispatched_count = 0;
  /// Those of the last tick and those released since, without the ones that have ended.
  std::size_t overdue_count = 0;
  /// Those that were released, or overdue in remote prefill, within `kFallbackReactionTime`.
  std::size_t overdue_prefill_count = 0;
  std::unique_ptr<Timer> release_timer = runtime.create_timer();
  bool is_release_scheduled = false;
  bool has_started_in_pass = false;
  /// The events that a request is about to write. One buffer for all stays in the CPU's cache.
  std::string events{};
};

}  // namespace kvhandoff::gateway
