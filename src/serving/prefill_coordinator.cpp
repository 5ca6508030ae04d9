#include "serving/prefill_coordinator.h"

#include <algorithm>

#include "library/assertion.h"
#include "library/net/random.h"
#include "serving/pending_request.h"
#include "serving/timeouts.h"

namespace kvhandoff::serving {

std::string_view to_string(RefusalReason reason) {
  switch (reason) {
    case RefusalReason::kDraining:
      return "draining";
    case RefusalReason::kStreams:
      return "streams";
    case RefusalReason::kDevice:
      return "device";
    case RefusalReason::kMemory:
      return "memory";
    case RefusalReason::kDeadline:
      break;
  }
  return "deadline";
}

PrefillCoordinator::PrefillCoordinator(Runtime& runtime, MeteredEngine& engine, BlockPool& pool,
                                       FleetWatcher& fleet_watcher,
                                       const DecodeWorkerOptions& options, Callbacks callbacks)
    : runtime_(runtime),
      engine_(engine),
      pool_(pool),
      fleet_watcher_(fleet_watcher),
      options_(options),
      callbacks_(std::move(callbacks)),
      prefill_client_(runtime, options.fleet.secret,
                      is_baseline() ? LoadOptions{}.timeout : options.silence_timeout),
      loader_(runtime, {.fleet_watcher = &fleet_watcher,
                        .secret = options.fleet.secret,
                        .fingerprint = engine.get_profile().fingerprint,
                        .failure_scope = options.fleet.failure_scope,
                        .silence_timeout = options.silence_timeout,
                        .idle_timeout = kPrefillIdleTimeout,
                        .receive_runtimes = options.receive_runtimes,
                        .on_event = options.fleet.on_event}),
      schedule_({.detection_time = options.silence_timeout + 6 * kHandoffCheckInterval}),
      scheduler_(schedule_, 6 * kHandoffCheckInterval),
      random_(net::generate_random<std::uint64_t>(runtime)),
      check_timer_(runtime, kHandoffCheckInterval, [this] { check_handoffs(); }) {}

PrefillCoordinator::~PrefillCoordinator() = default;

bool PrefillCoordinator::is_baseline() const {
  return options_.fleet.failure_scope == FailureScope::kConnection;
}

void PrefillCoordinator::start_request(RequestIndex request_index, const proto::Dispatch& dispatch,
                                       TimePoint first_token_deadline) {
  auto request =
      std::make_unique<PendingRequest>(*this, request_index, dispatch, first_token_deadline);
  if (!is_baseline()) check_timer_.start();
  requests_.emplace(request_index, std::move(request)).first->second->start();
}

void PrefillCoordinator::cancel_request(RequestIndex request_index) {
  remove_request(request_index);
}

void PrefillCoordinator::remove_request(RequestIndex request_index) {
  requests_.erase(request_index);
  KVHANDOFF_ASSERT(schedule_.get_reservation_count() <= requests_.size());
  if (requests_.empty()) check_timer_.stop();
}

void PrefillCoordinator::run_local_prefill() {
  while (engine_.has_capacity()) {
    const auto request_index = scheduler_.select_local_prefill(runtime_.get_time());
    if (!request_index) return;
    requests_.at(*request_index)->submit_chunk();
  }
}

void PrefillCoordinator::check_handoffs() {
  schedule_.set_slowdown(get_max_slowdown());
  for (const RequestIndex request_index : scheduler_.select_late_handoffs(runtime_.get_time())) {
    requests_.at(request_index)->abandon_late_handoff();
  }
  for (auto entry = requests_.begin(); entry != requests_.end();)
    (entry++)->second->check_handoffs();
}

double PrefillCoordinator::get_prefill_share() const {
  const ModelProfile& model = engine_.get_profile();
  return 1 - std::chrono::duration<double>(model.decode_step_time) / model.decode_step_interval;
}

Duration PrefillCoordinator::estimate_local_time(Duration nominal_time) const {
  return std::chrono::duration_cast<Duration>(
      (schedule_.get_local_backlog() + engine_.get_pending_time() + nominal_time) *
      engine_.get_mean_slowdown() / get_prefill_share());
}

Duration PrefillCoordinator::estimate_first_touch_time(std::size_t block_count) const {
  const std::size_t used_count = pool_.get_block_count() - pool_.get_free_block_count();
  const std::size_t untouched_count =
      used_count - std::min(used_count, pool_.get_touched_block_count());
  const std::size_t byte_count =
      std::min(untouched_count, block_count) * engine_.get_profile().block_bytes;
  return std::chrono::ceil<Duration>(options_.first_touch_time_per_byte * byte_count);
}

double PrefillCoordinator::get_max_slowdown() const {
  return engine_.get_max_slowdown() / get_prefill_share();
}

std::optional<PodStatus> PrefillCoordinator::select_backup_pod(
    const std::vector<std::string>& excluded_hosts) {
  const TimePoint now = runtime_.get_time();
  if (!options_.allows_second_attempts || is_baseline() || now < next_second_attempt_time_ ||
      second_attempt_token_.use_count() > kMaxSecondAttemptCount) {
    return std::nullopt;
  }
  std::vector<PodStatus> pods = fleet_watcher_.get_pods();
  std::ranges::shuffle(pods, random_);
  for (PodStatus& pod : pods) {
    if (pod.verdict == Verdict::kHealthy &&
        std::ranges::count(excluded_hosts, pod.domain.host) == 0 &&
        !loader_.check_domain(pod.domain)) {
      return std::move(pod);
    }
  }
  // Thousands of requests may ask in one turn of the loop, and each search copies the fleet.
  next_second_attempt_time_ = now + kHandoffCheckInterval / 2;
  return std::nullopt;
}

}  // namespace kvhandoff::serving
