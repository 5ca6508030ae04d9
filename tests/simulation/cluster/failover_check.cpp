#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "simulation/cluster/failover_oracle.h"

namespace kvhandoff::simulation {
namespace {

using namespace std::chrono_literals;

/// The README's known issues distinguish the pauses that are longer than this.
constexpr Duration kMaxShortPause = 1350ms;
constexpr std::array<std::string_view, 3> kCrashReasons{"connection_failed", "pod_dead",
                                                        "offer_unavailable"};

class FailoverCheck final : public Check {
 public:
  explicit FailoverCheck(const CheckContext& context) : context_(context) {}

  void observe_event(const Member& member, const Event& event) override {
    if (event.request_id.empty()) return;
    if (event.name == "dispatch") return add_attempt(event);
    const auto entry = history_.requests.find(event.request_id);
    if (entry == history_.requests.end()) return;
    RequestRecord& request = entry->second;
    if (event.name == "finish") request.is_blamed_for_crashes = event.detail == "repeated_crash";
    if (member.kind == RoleKind::kWorker) observe_worker_event(request, member, event);
    if (event.name == "prefill_end") add_cached_prompt(member, request);
  }

  void observe_stop(const Member& member) override {
    for (CachedPrompt& entry : history_.cached_prompts) {
      if (entry.member != &member) continue;
      entry.end_time = std::min(entry.end_time, context_.world.get_time());
    }
  }

  void check_outcomes(FailoverResult& result) const override {
    for (const auto& [request_id, request] : history_.requests) {
      const Client::State state = request.client->get_state();
      if (state == Client::State::kDisconnected || request.find_first_admission() == nullptr) {
        continue;
      }
      const bool has_failed = state == Client::State::kError;
      const std::vector<Exposure> exposures = oracle_.find_exposures(request);
      if (!exposures.empty()) {
        ++result.affected_count;
        result.failed_count += has_failed ? 1 : 0;
      }
      if (!has_failed) continue;
      const Recoveries recoveries = oracle_.find_recoveries(request);
      if (!recoveries.has_any()) continue;
      result.avoidable_failures.push_back(
          {classify_failure(request, exposures, recoveries),
           fmt::format("request {} failed, although it was in time by{}{}{}", request_id,
                       recoveries.can_stay ? " [staying]" : "",
                       recoveries.can_prefill_locally ? " [local prefill elsewhere]" : "",
                       recoveries.can_use_handoff ? " [a handoff elsewhere]" : "")});
    }
  }

 private:
  void add_attempt(const Event& event) {
    if (!history_.requests.contains(event.request_id)) {
      const Client* client = context_.find_client(event.request_id);
      if (client == nullptr) return;
      history_.requests[event.request_id].client = client;
    }
    RequestRecord& request = history_.requests.at(event.request_id);
    // A replaced worker's name has a suffix.
    const Member* worker =
        context_.fleet.find_members(event.peer.substr(0, event.peer.find('-'))).at(0);
    // The event repeats if the prefill instance changes before the admission.
    if (!request.attempts.empty() && request.attempts.back().worker == worker &&
        !request.attempts.back().admit_time && request.attempts.back().refusal_reason.empty()) {
      return;
    }
    request.attempts.push_back({worker, context_.world.get_time()});
  }

  void observe_worker_event(RequestRecord& request, const Member& worker, const Event& event) {
    const auto attempt = std::ranges::find(request.attempts.rbegin(), request.attempts.rend(),
                                           &worker, &AttemptRecord::worker);
    if (attempt == request.attempts.rend()) return;
    const TimePoint now = context_.world.get_time();
    if (event.name == "admit") attempt->admit_time = now;
    if (event.name == "refuse") attempt->refusal_reason = event.reason;
    if (event.name == "fallback") {
      attempt->local_prefill_time = now;
      request.prefill_crash_count += std::ranges::count(kCrashReasons, event.reason);
    }
    if (event.name == "second_attempt") attempt->local_prefill_time.reset();
    if (event.name == "transfer_end") attempt->transfer_end_time = now;
    if (event.name != "first_token") return;
    attempt->first_token_time = now;
    add_cached_prompt(worker, request);
  }

  void add_cached_prompt(const Member& member, const RequestRecord& request) {
    history_.cached_prompts.push_back({&member, request.client, context_.world.get_time()});
  }

  /// Each cause is as narrow as its known issue, so that any other bug stays unclassified.
  [[nodiscard]] FailureCause classify_failure(const RequestRecord& request,
                                              const std::vector<Exposure>& exposures,
                                              const Recoveries& recoveries) const {
    const Client& client = *request.client;
    if (exposures.empty() || client.get_error_kind() != ErrorKind::kFailed) return kUnclassified;
    if (client.has_output() || !client.get_request().timeout) return kUnclassified;
    const bool has_vllm_profile = context_.fleet.get_topology().has_vllm_profile;
    const AttemptRecord* first = request.find_first_admission();
    const std::span later_attempts(first + 1, &request.attempts.back() + 1);
    if (recoveries.can_stay && !later_attempts.empty()) {
      return has_vllm_profile ? kLeftPauseWithoutSpeed
                              : classify_early_move(client, *first, exposures);
    }
    if (!recoveries.can_restart()) return kUnclassified;
    const auto was_refused = [&](std::string_view reason) {
      return std::ranges::any_of(later_attempts, [&](const AttemptRecord& attempt) {
        return attempt.refusal_reason == reason &&
               std::ranges::count(recoveries.restart_workers, attempt.worker) > 0;
      });
    };
    const bool lacked_room = was_refused("memory") || was_refused("streams");
    const bool has_stayed = std::ranges::none_of(later_attempts, [&](const AttemptRecord& attempt) {
      return attempt.dispatch_time <= recoveries.restart_time &&
             attempt.dispatch_time >= exposures.back().start_time;
    });
    const bool met_hang = std::ranges::any_of(exposures, [](const Exposure& exposure) {
      const FaultKind kind = exposure.record->fault.kind;
      return kind != FaultKind::kKill && kind != FaultKind::kDrain;
    });
    const bool met_drain = std::ranges::any_of(exposures, [](const Exposure& exposure) {
      return exposure.record->fault.kind == FaultKind::kDrain;
    });
    if (has_stayed && met_drain && has_vllm_profile) return kStayedOnDrainWithoutSpeed;
    if (has_stayed && met_hang) {
      if (recoveries.uses_decode_cache) return kStayedDespiteCache;
      return recoveries.can_prefill_locally ? kStayedDespiteLocalPrefill : kStayedDespiteHandoff;
    }
    if (has_vllm_profile && !recoveries.can_prefill_locally && !later_attempts.empty() &&
        later_attempts.back().local_prefill_time) {
      return kDeclinedHandoff;
    }
    if (!lacked_room && !was_refused("deadline")) return kUnclassified;
    if (met_drain) return kReturnedToDrain;
    if (lacked_room)
      return has_late_competitor(recoveries) ? kDisplacedByLateResponse : kRefusedForRoom;
    return recoveries.can_prefill_locally ? kRefusedLocalPrefill : kUnclassified;
  }

  [[nodiscard]] FailureCause classify_early_move(const Client& client, const AttemptRecord& attempt,
                                                 const std::vector<Exposure>& exposures) const {
    if (exposures.front().record->fault.duration <= kMaxShortPause) return kLeftForSlowerWorker;
    if (oracle_.count_cached_tokens(*attempt.worker, client, attempt.dispatch_time) > 0) {
      return kLeftPrefixHit;
    }
    return attempt.first_token_time ? kLeftForSlowerWorker : kLeftLocalPrefill;
  }

  /// Whether a worker of the restart has admitted a response that could not be in time any more.
  [[nodiscard]] bool has_late_competitor(const Recoveries& recoveries) const {
    return std::ranges::any_of(history_.requests, [&](const auto& entry) {
      const AttemptRecord& last = entry.second.attempts.back();
      return oracle_.is_certainly_late(entry.second) && last.admit_time &&
             std::ranges::count(recoveries.restart_workers, last.worker) > 0;
    });
  }

  const CheckContext context_;
  RunHistory history_;
  const FailoverOracle oracle_{context_, history_};
};

}  // namespace

std::unique_ptr<Check> create_failover_check(const CheckContext& context) {
  return std::make_unique<FailoverCheck>(context);
}

}  // namespace kvhandoff::simulation
