#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "simulation/cluster/failover_oracle.h"

namespace kvhandoff::simulation {
namespace {

/// The fallback reasons that the crash of a prefill instance gives.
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
          fmt::format("request {} failed, although it was in time by{}{}{}", request_id,
                      recoveries.can_stay ? " [staying]" : "",
                      recoveries.can_prefill_locally ? " [local prefill elsewhere]" : "",
                      recoveries.can_use_handoff ? " [a handoff elsewhere]" : ""));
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
      if (std::ranges::count(kCrashReasons, event.reason) > 0) {
        request.crashed_pods.push_back(event.domain.pod);
      }
    }
    if (event.name == "second_attempt") attempt->local_prefill_time.reset();
    if (event.name == "transfer_end") attempt->transfer_end_time = now;
    if (event.name != "first_token") return;
    attempt->first_token_time = now;
    request.crashed_pods.clear();
    add_cached_prompt(worker, request);
  }

  void add_cached_prompt(const Member& member, const RequestRecord& request) {
    history_.cached_prompts.push_back({&member, request.client, context_.world.get_time()});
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
