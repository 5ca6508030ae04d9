#include "simulation/cluster/failover_oracle.h"

#include <algorithm>
#include <set>

namespace kvhandoff::simulation {
namespace {

using namespace std::chrono_literals;

/// For the dispatch, the admission, the read of the state and the delivery to the client.
constexpr Duration kDeliveryAllowance = 250ms;
/// The one-way network delays of a restart with a handoff, including its connections.
constexpr int kMaxMessageCount = 20;
/// For the silence of a worker to show: one poll interval, the silence timeout and one more poll.
constexpr Duration kSilenceDetectionTime = 500ms;
/// For a hung device to show: the agent's stall timeout and one poll.
constexpr Duration kStallDetectionTime = 1300ms;
/// A request may fail once this many faults have hit it, because it could be their cause. Crashes
/// of its prefill instances count too.
constexpr std::size_t kMaxExposureCount = 3;
constexpr std::size_t kCachePageTokens = 16;

bool involves_member(const FaultRecord& record, const Member& member) {
  return std::ranges::count(record.targets, &member) > 0 ||
         std::ranges::count(record.peers, &member) > 0;
}

TimePoint get_effect_end(const FaultRecord& record) {
  if (record.fault.kind == FaultKind::kScaleDown) return TimePoint::max() - 1h;
  return record.end_time +
         (record.fault.kind == FaultKind::kCompile ? record.fault.compile_time : 0s);
}

bool overlaps_interval(const FaultRecord& record, TimePoint start_time, TimePoint end_time) {
  return record.start_time <= end_time && start_time <= get_effect_end(record) + kPromisedBound;
}

/// The most that the fault delays a worker's requests after `time`. Empty if it can destroy them,
/// or if its effect has no bound.
std::optional<Duration> get_max_delay(const FaultRecord& record, TimePoint time) {
  const Duration remaining_time =
      std::max(record.end_time - std::max(record.start_time, time), Duration{});
  switch (record.fault.kind) {
    case FaultKind::kPause:
    case FaultKind::kPauseEngine:
    case FaultKind::kPauseApi:
    case FaultKind::kRepeatedPause:
    case FaultKind::kHangCompute:
      return remaining_time;
    case FaultKind::kPartition:
    case FaultKind::kPartitionOutbound:
    case FaultKind::kPartitionInbound:
      // The retransmission back-off can add as much again.
      return remaining_time + record.fault.duration + kSilenceDetectionTime;
    case FaultKind::kCompile:
      return record.fault.compile_time;
    case FaultKind::kScaleDown:
    case FaultKind::kScaleUp:
    case FaultKind::kDelayLookups:
    case FaultKind::kFailLookups:
      return Duration{};
    default:
      return std::nullopt;
  }
}

/// Whether the worker stops answering its gateway.
bool is_silencing(const Fault& fault) {
  using enum FaultKind;
  const bool is_partition = fault.kind >= kPartition && fault.kind <= kPartitionInbound;
  return fault.kind == kPause || fault.kind == kPauseEngine || fault.kind == kPowerLoss ||
         (is_partition && fault.peer.empty());
}

Duration get_decode_time(const Client& client) {
  return model::kDecodeStepInterval * (client.get_request().max_tokens - 1);
}

}  // namespace

const AttemptRecord* RequestRecord::find_first_admission() const {
  const auto attempt = std::ranges::find_if(attempts, [this](const AttemptRecord& candidate) {
    return candidate.admit_time && *candidate.admit_time < client->get_end_time();
  });
  return attempt == attempts.end() ? nullptr : &*attempt;
}

bool FailoverOracle::has_fault(const Member& member, TimePoint start_time,
                               TimePoint end_time) const {
  return std::ranges::any_of(context_.faults.get_records(), [&](const FaultRecord& record) {
    const bool is_absent =
        record.fault.kind == FaultKind::kScaleUp && start_time < record.start_time;
    return involves_member(record, member) &&
           (is_absent || overlaps_interval(record, start_time, end_time));
  });
}

std::vector<Exposure> FailoverOracle::find_exposures(const RequestRecord& request) const {
  std::vector<Exposure> exposures;
  for (const FaultRecord& record : context_.faults.get_records()) {
    const auto attempt = std::ranges::find_if(request.attempts, [&](const AttemptRecord& other) {
      return involves_member(record, *other.worker) &&
             other.dispatch_time <= get_effect_end(record) &&
             record.start_time <= request.client->get_end_time();
    });
    if (attempt == request.attempts.end()) continue;
    exposures.push_back({&record, &*attempt, std::max(record.start_time, attempt->dispatch_time)});
  }
  std::ranges::stable_sort(exposures, {}, &Exposure::start_time);
  return exposures;
}

Recoveries FailoverOracle::find_recoveries(const RequestRecord& request) const {
  const std::vector<Exposure> exposures = find_exposures(request);
  const Goal goal = create_goal(request, exposures);
  const Client& client = *request.client;
  // A fallback reason alone proves no crash, so each one needs an injected fault of its pod.
  const auto is_in_crashed_pod = [&](const Member* member) {
    return std::ranges::count(request.crashed_pods, member->domain.pod) > 0;
  };
  const std::size_t prefill_crash_count = std::min<std::size_t>(
      request.crashed_pods.size(),
      std::ranges::count_if(context_.faults.get_records(), [&](const FaultRecord& record) {
        return overlaps_interval(record, client.get_start_time(), client.get_end_time()) &&
               std::ranges::any_of(record.targets, is_in_crashed_pod);
      }));
  // Devices that share CPUs have no minimum speed.
  if (topology_.shared_cpu_count > 0 ||
      exposures.size() + prefill_crash_count >= kMaxExposureCount ||
      (request.is_blamed_for_crashes && exposures.size() == 2) ||
      has_fault(client.get_gateway(), client.get_start_time(), goal.deadline)) {
    return {};
  }
  const std::optional<TimePoint> restart_time = find_restart_time(client, exposures);
  Recoveries recoveries = restart_time ? find_restarts(goal, *restart_time) : Recoveries{};
  recoveries.can_stay = can_stay(goal);
  return recoveries;
}

// docs/http-api.md defines these deadlines. A response that has begun has none, and the default
// timeout then bounds its wait for another worker.
FailoverOracle::Goal FailoverOracle::create_goal(const RequestRecord& request,
                                                 const std::vector<Exposure>& exposures) const {
  const Client& client = *request.client;
  const std::optional<Duration>& timeout = client.get_request().timeout;
  const bool has_begun =
      client.has_output() ||
      (!timeout && std::ranges::any_of(request.attempts, [&](const AttemptRecord& attempt) {
        return attempt.first_token_time && !exposures.empty() &&
               *attempt.first_token_time + kDeliveryAllowance < exposures.front().start_time;
      }));
  const NetworkOptions& network = context_.world.get_network().get_options();
  const Duration allowance =
      kDeliveryAllowance + kMaxMessageCount * (network.max_delay + network.max_task_delay) +
      2 * estimate_compute_time(static_cast<double>(topology_.model.prefill_step_tokens)) +
      (network.loss_probability > 0 ? 2 * network.retransmission_delay : 0s);
  if (has_begun) {
    const TimePoint start_time =
        exposures.empty() ? client.get_end_time() : exposures.front().start_time;
    const TimePoint deadline = start_time + topology_.default_timeout;
    return {request, deadline, timeout ? client.get_start_time() + *timeout : deadline, allowance};
  }
  const TimePoint deadline = client.get_start_time() + timeout.value_or(topology_.default_timeout);
  const bool needs_whole_response = timeout && !client.get_request().is_streaming;
  return {request, deadline, deadline,
          allowance + (needs_whole_response ? get_decode_time(client) : 0s)};
}

const AttemptRecord& FailoverOracle::find_kept_attempt(const Goal& goal) const {
  const auto& attempts = goal.request.attempts;
  // A stream can stay only with the attempt whose output its client has.
  if (goal.request.client->has_output()) {
    return *std::ranges::max_element(attempts, {}, &AttemptRecord::first_token_time);
  }
  // A second attempt that has overtaken the first, and is in time, may replace it. To keep both for
  // a later fault of the second would need knowledge of the future.
  const AttemptRecord& first = *goal.request.find_first_admission();
  const auto second = std::ranges::find_if(attempts, [&](const AttemptRecord& other) {
    const TimePoint time = other.first_token_time.value_or(goal.deadline);
    return &other != &first && time < first.first_token_time.value_or(goal.deadline) &&
           time + goal.remaining_time <= goal.deadline &&
           has_fault(*other.worker, time, goal.deadline);
  });
  return second == attempts.end() ? first : *second;
}

bool FailoverOracle::can_stay(const Goal& goal) const {
  const Client& client = *goal.request.client;
  const AttemptRecord& attempt = find_kept_attempt(goal);
  const Member& worker = *attempt.worker;
  const TimePoint start_time =
      attempt.first_token_time.value_or(attempt.local_prefill_time.value_or(*attempt.admit_time));
  TimePoint end_time = start_time + goal.remaining_time;
  end_time += attempt.first_token_time ? estimate_decode_delay(goal, worker, start_time)
                                       : estimate_local_prefill(goal, worker, start_time);
  // The handoff can fail at its end, and each fault of a pod can stall one.
  if (!attempt.first_token_time && !attempt.local_prefill_time) {
    end_time += estimate_handoff(goal, worker, start_time, /*uses_cache=*/false) +
                kPromisedBound * count_prefill_faults(goal);
  }
  for (const FaultRecord& record : context_.faults.get_records()) {
    if (!involves_member(record, worker) ||
        !overlaps_interval(record, attempt.dispatch_time, goal.deadline)) {
      continue;
    }
    const std::optional<Duration> delay = get_max_delay(record, start_time);
    if (!delay) return false;
    end_time += *delay;
    const TimePoint resume_time = record.start_time + get_max_delay(record, {}).value();
    if (client.has_output() && resume_time + goal.remaining_time > goal.idle_deadline) return false;
  }
  return end_time <= goal.deadline;
}

std::optional<TimePoint> FailoverOracle::find_restart_time(
    const Client& client, const std::vector<Exposure>& exposures) const {
  std::optional<TimePoint> restart_time;
  for (const auto& [record, attempt, start_time] : exposures) {
    const Fault& fault = record->fault;
    TimePoint time = start_time + kSilenceDetectionTime;
    if (fault.kind == FaultKind::kKill) {
      time = start_time;
    } else if (fault.kind == FaultKind::kDrain) {
      // A stream may run until the exit, and an earlier exit than announced is a kill.
      const bool is_announced = fault.duration >= topology_.decode_drain_timeout;
      time = is_announced && !client.get_request().is_streaming ? time : record->end_time;
    } else if (fault.kind == FaultKind::kHangCompute) {
      // A device shows a hang only once it has work.
      const TimePoint work_time =
          attempt->local_prefill_time.value_or(attempt->transfer_end_time.value_or(start_time));
      time = std::max(start_time, work_time) + kStallDetectionTime;
    } else if (!is_silencing(fault)) {
      return std::nullopt;
    }
    // A fault that ends unnoticed causes no restart.
    if (time > record->end_time && get_max_delay(*record, start_time)) return std::nullopt;
    restart_time = std::max(restart_time.value_or(time), time);
  }
  return restart_time;
}

// A gateway may not know the caches, so the restart must be in time on each worker that has room,
// even on one that has only just recovered. But it relies on one that has had no fault.
Recoveries FailoverOracle::find_restarts(const Goal& goal, TimePoint restart_time) const {
  std::multimap<TimePoint, const Member*> workers_by_room_time;
  TimePoint start_time = TimePoint::max();
  for (const Member* worker : context_.fleet.get_members(RoleKind::kWorker)) {
    const std::optional<TimePoint> time = find_room_time(goal, *worker, restart_time);
    if (!time || worker->has_other_model ||
        has_fault(*worker, restart_time + kPromisedBound, goal.deadline)) {
      continue;
    }
    workers_by_room_time.emplace(*time, worker);
    if (!has_fault(*worker, restart_time, goal.deadline)) start_time = std::min(start_time, *time);
  }
  if (start_time == TimePoint::max()) return {};
  const Duration available_time = goal.deadline - goal.remaining_time - start_time;
  const std::size_t fault_count = count_prefill_faults(goal);
  Recoveries recoveries{.can_prefill_locally = true,
                        .can_use_handoff = fault_count == 0 && topology_.pod_count > 0};
  for (const auto& [time, worker] : workers_by_room_time) {
    if (time > start_time) break;
    const Duration lost_time =
        fault_count == 0 ? 0s
                         : kPromisedBound * fault_count +
                               estimate_handoff(goal, *worker, time, /*uses_cache=*/false);
    recoveries.can_prefill_locally &=
        lost_time + estimate_local_prefill(goal, *worker, time) <= available_time;
    recoveries.can_use_handoff &= estimate_handoff(goal, *worker, time, /*uses_cache=*/true) +
                                      estimate_decode_delay(goal, *worker, time) <=
                                  available_time;
  }
  return recoveries;
}

std::optional<TimePoint> FailoverOracle::find_room_time(const Goal& goal, const Member& worker,
                                                        TimePoint time) const {
  const Client& client = *goal.request.client;
  const std::size_t prompt_tokens = client.get_prompt_token_count();
  std::set<TimePoint> times{time};
  for (const auto& [request_id, other] : history_.requests) {
    if (&other != &goal.request) times.insert(std::max(time, other.client->get_end_time()));
  }
  const TimePoint last_time = std::max(time, goal.idle_deadline);
  for (const TimePoint candidate : times) {
    if (candidate > last_time) break;
    const Competition others = sum_competition(goal, worker, candidate);
    if (others.stream_count < topology_.max_stream_count &&
        others.cache_tokens + prompt_tokens + client.get_request().max_tokens <=
            topology_.decode_cache_tokens &&
        others.pool_blocks + topology_.model.get_layout(prompt_tokens).get_block_count() <=
            topology_.worker_pool_blocks) {
      return candidate;
    }
  }
  return std::nullopt;
}

FailoverOracle::Competition FailoverOracle::sum_competition(const Goal& goal, const Member& worker,
                                                            TimePoint time) const {
  Competition sum;
  for (const auto& [request_id, other] : history_.requests) {
    const Client& client = *other.client;
    const AttemptRecord* admission = other.find_first_admission();
    if (&other == &goal.request || admission == nullptr || client.get_end_time() <= time ||
        client.get_start_time() > goal.deadline || is_certainly_late(other, time)) {
      continue;
    }
    const bool may_move = std::ranges::any_of(other.attempts, [&](const AttemptRecord& attempt) {
      return attempt.worker != &worker &&
             has_fault(*attempt.worker, client.get_start_time(), client.get_end_time());
    });
    const bool needs_first_prefill = admission->first_token_time.value_or(TimePoint::max()) > time;
    const std::size_t prompt_tokens = client.get_prompt_token_count();
    sum.remote_prefill_tokens += prompt_tokens * (may_move + needs_first_prefill);
    if (!may_move && std::ranges::none_of(other.attempts, [&](const AttemptRecord& attempt) {
          return attempt.worker == &worker && attempt.admit_time;
        })) {
      continue;
    }
    ++sum.stream_count;
    sum.cache_tokens += prompt_tokens + client.get_request().max_tokens;
    if (!may_move && !needs_first_prefill) continue;
    sum.pool_blocks += topology_.model.get_layout(prompt_tokens).get_block_count();
    sum.local_prefill_tokens += prompt_tokens;
  }
  return sum;
}

bool FailoverOracle::is_certainly_late(const RequestRecord& request, TimePoint time) const {
  const Client& client = *request.client;
  const std::optional<Duration>& timeout = client.get_request().timeout;
  if (!timeout || topology_.has_vllm_profile || client.get_request().is_streaming ||
      client.get_state() != Client::State::kError) {
    return false;
  }
  return std::ranges::any_of(find_exposures(request), [&](const Exposure& exposure) {
    return exposure.record->fault.kind == FaultKind::kKill && exposure.start_time <= time &&
           exposure.attempt == request.find_first_admission() &&
           exposure.start_time + get_decode_time(client) > client.get_start_time() + *timeout;
  });
}

// A step takes at least 2 ms, and each of its two timers can be late by `max_task_delay`.
Duration FailoverOracle::estimate_compute_time(double token_count) const {
  const double slowdown = 1 + context_.world.get_network().get_options().max_task_delay / 1.0ms;
  return std::chrono::ceil<Duration>(topology_.model.get_token_time() * token_count * slowdown);
}

Duration FailoverOracle::estimate_local_prefill(const Goal& goal, const Member& worker,
                                                TimePoint time) const {
  const Client& client = *goal.request.client;
  const Competition others = sum_competition(goal, worker, time);
  const std::size_t token_count = client.get_prompt_token_count() + others.local_prefill_tokens -
                                  count_cached_tokens(worker, client, time);
  const double share = others.stream_count == 0 ? 1 : topology_.model.get_prefill_share();
  return estimate_compute_time(static_cast<double>(token_count) / share);
}

// The stream makes up for a short step at once, but each decode step waits for a long one.
Duration FailoverOracle::estimate_decode_delay(const Goal& goal, const Member& worker,
                                               TimePoint time) const {
  if (topology_.model.prefill_step_tokens == 0) return {};
  return estimate_compute_time(
      static_cast<double>(sum_competition(goal, worker, time).local_prefill_tokens));
}

Duration FailoverOracle::estimate_handoff(const Goal& goal, const Member& worker, TimePoint time,
                                          bool uses_cache) const {
  const Client& client = *goal.request.client;
  std::size_t cached_tokens = 0;
  for (const Member* rank : context_.fleet.get_members(RoleKind::kRank)) {
    if (uses_cache)
      cached_tokens = std::max(cached_tokens, count_cached_tokens(*rank, client, time));
  }
  const std::size_t token_count = client.get_prompt_token_count() - cached_tokens +
                                  sum_competition(goal, worker, time).remote_prefill_tokens;
  return estimate_compute_time(
      static_cast<double>(token_count) /
      static_cast<double>(topology_.is_striped ? topology_.ranks_per_pod : 1));
}

std::size_t FailoverOracle::count_cached_tokens(const Member& member, const Client& client,
                                                TimePoint time) const {
  std::size_t stored_tokens = 0;
  std::size_t common_tokens = 0;
  const auto prompt = client.get_prompt().first(client.get_prompt_token_count() - 1);
  for (const CachedPrompt& entry : history_.cached_prompts) {
    if (entry.member != &member || entry.start_time > time || entry.end_time <= time) continue;
    stored_tokens +=
        entry.client->get_prompt_token_count() + entry.client->get_request().max_tokens;
    if (member.kind == RoleKind::kRank &&
        has_fault(client.get_gateway(), entry.client->get_start_time(), time)) {
      continue;
    }
    common_tokens = std::max<std::size_t>(
        common_tokens,
        std::ranges::mismatch(prompt, entry.client->get_prompt()).in1 - prompt.begin());
  }
  // A cache that is half full may evict the prompt before the restart.
  if (2 * stored_tokens > topology_.prefix_cache_tokens) return 0;
  return common_tokens - common_tokens % kCachePageTokens;
}

std::size_t FailoverOracle::count_prefill_faults(const Goal& goal) const {
  return std::ranges::count_if(context_.faults.get_records(), [&](const FaultRecord& record) {
    const auto serves_handoffs = [](const Member* member) {
      return member->kind == RoleKind::kRank || member->kind == RoleKind::kTracker;
    };
    return overlaps_interval(record, goal.request.client->get_start_time(), goal.deadline) &&
           (std::ranges::any_of(record.targets, serves_handoffs) ||
            std::ranges::any_of(record.peers, serves_handoffs));
  });
}

}  // namespace kvhandoff::simulation
