// Decides whether an accepted request could have survived the faults of its decode workers.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "simulation/cluster/check.h"

namespace kvhandoff::simulation {

/// One dispatch of a request. Its times are those of the worker's events.
struct AttemptRecord {
  const Member* worker = nullptr;
  TimePoint dispatch_time;
  std::optional<TimePoint> admit_time{};
  std::optional<TimePoint> local_prefill_time{};
  std::optional<TimePoint> transfer_end_time{};
  std::optional<TimePoint> first_token_time{};
  /// Empty unless the worker has refused it.
  std::string_view refusal_reason{};
};

struct RequestRecord {
  /// Null unless a worker admitted the request before its client had the answer.
  [[nodiscard]] const AttemptRecord* find_first_admission() const;

  const Client* client = nullptr;
  std::vector<AttemptRecord> attempts{};
  /// The gateway has ended it as the cause of two crashes.
  bool is_blamed_for_crashes = false;
  /// The pod of each handoff since its last first token that has ended as it does after a crash.
  std::vector<std::string> crashed_pods{};
};

/// A prompt that an engine has had in its prefix cache from `start_time` until `end_time`.
struct CachedPrompt {
  const Member* member = nullptr;
  const Client* client = nullptr;
  TimePoint start_time;
  TimePoint end_time = TimePoint::max();
};

struct RunHistory {
  std::map<std::string, RequestRecord> requests;
  std::vector<CachedPrompt> cached_prompts;
};

/// A fault on a worker, and the time from which it has affected one request.
struct Exposure {
  const FaultRecord* record = nullptr;
  const AttemptRecord* attempt = nullptr;
  TimePoint start_time;
};

/// The ways in which a request would have been in time.
struct Recoveries {
  [[nodiscard]] bool has_any() const { return can_stay || can_prefill_locally || can_use_handoff; }

  bool can_stay = false;
  bool can_prefill_locally = false;
  bool can_use_handoff = false;
};

/// Uses only the model's true costs, the injected faults and the other requests of the run, and no
/// estimate or constant of a gateway or an agent. Each duration is an upper bound: every competing
/// request goes first, and a fault that has no bounded effect permits a failure. So a recovery that
/// it finds needs no knowledge of the future, only a second attempt beside the first.
class FailoverOracle {
 public:
  /// Every request of `history` has ended.
  FailoverOracle(const CheckContext& context, const RunHistory& history)
      : context_(context), topology_(context.fleet.get_topology()), history_(history) {}

  /// In the order of their start.
  [[nodiscard]] std::vector<Exposure> find_exposures(const RequestRecord& request) const;
  [[nodiscard]] Recoveries find_recoveries(const RequestRecord& request) const;

 private:
  /// What the other requests can need of one worker and of the prefill instances.
  struct Competition {
    std::size_t stream_count = 0;
    std::size_t cache_tokens = 0;
    std::size_t pool_blocks = 0;
    std::size_t local_prefill_tokens = 0;
    std::size_t remote_prefill_tokens = 0;
  };

  /// A request succeeds if its prefill ends at least `remaining_time` before `deadline`.
  struct Goal {
    const RequestRecord& request;
    TimePoint deadline;
    /// From then on, it may be ended if it has no output and no worker has room for it.
    TimePoint idle_deadline;
    Duration remaining_time;
  };

  /// How many tokens of the prompt of `client` were in the prefix cache of `member` at `time`. For
  /// a rank, only those count whose prefill the client's gateway can have seen.
  [[nodiscard]] std::size_t count_cached_tokens(const Member& member, const Client& client,
                                                TimePoint time) const;
  /// Whether `member` had a fault in the interval, or was still recovering from one.
  [[nodiscard]] bool has_fault(const Member& member, TimePoint start_time,
                               TimePoint end_time) const;
  /// Whether its worker was killed by `time`, and even its decode steps then missed its deadline.
  [[nodiscard]] bool is_certainly_late(const RequestRecord& request, TimePoint time) const;
  [[nodiscard]] Goal create_goal(const RequestRecord& request,
                                 const std::vector<Exposure>& exposures) const;
  [[nodiscard]] bool can_stay(const Goal& goal) const;
  /// The attempt with which `can_stay` lets the request stay.
  [[nodiscard]] const AttemptRecord& find_kept_attempt(const Goal& goal) const;
  [[nodiscard]] std::optional<TimePoint> find_restart_time(
      const Client& client, const std::vector<Exposure>& exposures) const;
  [[nodiscard]] Recoveries find_restarts(const Goal& goal, TimePoint restart_time) const;
  /// The first time from `time` on at which `worker` has room for the request.
  [[nodiscard]] std::optional<TimePoint> find_room_time(const Goal& goal, const Member& worker,
                                                        TimePoint time) const;
  [[nodiscard]] Competition sum_competition(const Goal& goal, const Member& worker,
                                            TimePoint time) const;
  [[nodiscard]] Duration estimate_compute_time(double token_count) const;
  [[nodiscard]] Duration estimate_local_prefill(const Goal& goal, const Member& worker,
                                                TimePoint time) const;
  /// How long the prefill of other requests can delay the decode steps of `worker`.
  [[nodiscard]] Duration estimate_decode_delay(const Goal& goal, const Member& worker,
                                               TimePoint time) const;
  [[nodiscard]] Duration estimate_handoff(const Goal& goal, const Member& worker, TimePoint time,
                                          bool uses_cache) const;
  /// Counts the faults of pods and trackers between the request's start and its deadline.
  [[nodiscard]] std::size_t count_prefill_faults(const Goal& goal) const;

  const CheckContext context_;
  const Topology& topology_;
  const RunHistory& history_;
};

}  // namespace kvhandoff::simulation
