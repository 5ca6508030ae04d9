#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "simulation/cluster/check.h"

namespace kvhandoff::simulation {
namespace {

using namespace std::chrono_literals;

bool is_partition(const Fault& fault) {
  return to_string(fault.kind).starts_with("partition");
}

/// What `record` justifies against the pods that `is_in_unit` selects, if a majority of the
/// trackers has that fault.
Severity get_tracker_severity(const FaultRecord& record, const auto& is_in_unit) {
  // A tracker that is cut off from every node, in either direction, can tell that it is at fault.
  if (is_partition(record.fault) && std::ranges::none_of(record.peer_domains, is_in_unit)) {
    return Severity::kNone;
  }
  return get_traits(record.fault.kind).on_tracker;
}

bool contains_tracker(const Members& members) {
  return std::ranges::count(members, RoleKind::kTracker, &Member::kind) > 0;
}

/// What `record` justifies against its own pods.
Severity get_pod_severity(const FaultRecord& record) {
  const bool spares_trackers = !record.peers.empty() && !contains_tracker(record.peers);
  return spares_trackers ? Severity::kNone : get_traits(record.fault.kind).on_pod;
}

/// Whether `member` is a peer of a partition whose targets include a tracker.
bool is_peer_of_tracker(const FaultRecord& record, const Member& member) {
  return std::ranges::count(record.peers, &member) > 0 && contains_tracker(record.targets);
}

/// Whether `record` can stop `gateway`, or delay the trackers' messages to it.
bool can_delay_verdicts(const FaultRecord& record, const Member& gateway) {
  if (std::ranges::count(record.targets, &gateway) == 0) return is_peer_of_tracker(record, gateway);
  const FaultKind kind = record.fault.kind;
  return get_pod_severity(record) == Severity::kDead || kind == FaultKind::kSlowLink ||
         kind == FaultKind::kPacketLoss || kind == FaultKind::kMtuBlackHole;
}

class VerdictCheck final : public Check {
 public:
  explicit VerdictCheck(const CheckContext& context) : context_(context) {}

  void observe_event(const Member& member, const Event& event) override {
    if (event.incarnation) {
      pods_[event.domain.pod].first_event_times.try_emplace(*event.incarnation,
                                                            context_.world.get_time());
    }
    if ((event.name == "vote" || event.name == "decode_vote") && event.verdict == "dead") {
      record_vote(member, event);
    }
    if (event.name == "decode_verdict") check_decode_justification(member, event);
    if (event.name == "offer") {
      source_start_times_[{event.request_id, *event.attempt}] = member.process->get_start_time();
    }
    if (event.name == "readmit" || (event.name == "view" && event.verdict == "healthy")) {
      admitted_pods_.emplace(&member, event.domain.pod);
    }
    if (event.name == "transfer_start") check_exclusion(member, event);
    if ((event.name == "verdict" || event.name == "view") &&
        (event.verdict == "dead" || event.verdict == "quarantined")) {
      check_justification(member, event);
    }
  }

  /// With working trackers, a pod that is down for 2 s is healthy in no gateway's view.
  void check_timeouts() override {
    if (context_.fault_extent > FaultExtent::kOneHost && count_faulty_trackers() >= get_majority())
      return;
    for (const Member* rank : context_.fleet.get_members(RoleKind::kRank)) {
      if (rank->process->get_executor().get_downtime() > kPromisedBound) check_detection(*rank);
    }
  }

 private:
  struct Declaration {
    Incarnation dead_through = 0;
    TimePoint time;
  };
  struct PodVotes {
    std::map<std::string, Incarnation> votes_by_tracker;
    std::vector<Declaration> declarations;
    /// When each incarnation first appeared in any event.
    std::map<Incarnation, TimePoint> first_event_times;
  };

  [[nodiscard]] std::size_t get_majority() const {
    return context_.fleet.get_topology().tracker_count / 2 + 1;
  }

  /// A pod counts as declared dead from the moment of the deciding vote, before anyone knows.
  void record_vote(const Member& tracker, const Event& event) {
    PodVotes& pod = pods_[event.domain.pod];
    Incarnation& vote = pod.votes_by_tracker[tracker.name];
    vote = std::max(vote, event.incarnation.value());
    std::vector<Incarnation> votes;
    votes.reserve(pod.votes_by_tracker.size());
    for (const auto& [name, incarnation] : pod.votes_by_tracker) votes.push_back(incarnation);
    if (votes.size() < get_majority()) return;
    std::ranges::sort(votes, std::greater{});
    const Incarnation dead_through = votes[get_majority() - 1];
    if (!pod.declarations.empty() && dead_through == pod.declarations.back().dead_through) return;
    pod.declarations.push_back({dead_through, context_.world.get_time()});
  }

  /// A load can precede its offer. It then reaches the process that runs in the pod, if any.
  [[nodiscard]] TimePoint get_source_start_time(const Event& load) const {
    const auto offer = source_start_times_.find({load.request_id, load.attempt.value()});
    if (offer != source_start_times_.end()) return offer->second;
    for (const Member* member : context_.fleet.find_members("")) {
      if (member->domain == load.domain || member->advertised_name == load.domain.pod)
        return member->process->get_start_time();
    }
    return {};
  }

  void check_exclusion(const Member& worker, const Event& event) {
    const PodVotes& pod = pods_[event.domain.pod];
    for (const Declaration& declaration : pod.declarations) {
      // A later process is not the one that was declared dead. Its incarnation can still be lower,
      // if its wall clock is behind and every tracker has lost its state. It may even have started
      // just before the vote against its predecessor.
      const TimePoint predecessor_time = event.incarnation.value() < declaration.dead_through
                                             ? pod.first_event_times.at(declaration.dead_through)
                                             : declaration.time;
      if (get_source_start_time(event) > predecessor_time) continue;
      const Duration delay = context_.world.get_time() - declaration.time;
      if (event.incarnation.value() > declaration.dead_through || delay <= kPromisedBound) continue;
      context_.on_violation(
          fmt::format("exclusion: {} started request {} from {} {} ms after it was declared dead",
                      worker.name, event.request_id, event.domain.pod, delay / 1ms));
    }
  }

  /// The 2 s window applies whenever a node takes a pod out of service. The label of a pod that
  /// stays out of service may change later, and a node with a fault may learn of a verdict late.
  void check_justification(const Member& observer, const Event& event) {
    const bool was_admitted = admitted_pods_.erase({&observer, event.domain.pod}) > 0;
    const TimePoint window_start = context_.world.get_time() - kPromisedBound;
    const bool is_fresh =
        was_admitted &&
        (context_.fault_extent <= FaultExtent::kOneHost || count_faulty_trackers() == 0) &&
        !has_fault_since(observer, window_start);
    if (is_justified(event, is_fresh ? window_start : TimePoint())) return;
    context_.on_violation(fmt::format("false verdict: {} sees {} as {}: {}", observer.name,
                                      event.domain.pod, event.verdict, event.detail));
  }

  /// A verdict on a decode worker needs an earlier fault of that worker or of a tracker.
  void check_decode_justification(const Member& tracker, const Event& event) const {
    const auto is_cause = [&](const Member* member) {
      return member->kind == RoleKind::kTracker || event.domain.pod.starts_with(member->name);
    };
    for (const FaultRecord& record : context_.faults.get_records()) {
      if (std::ranges::any_of(record.targets, is_cause) ||
          std::ranges::any_of(record.peers, is_cause))
        return;
    }
    context_.on_violation(fmt::format("false verdict: {} sees {} as {}: {}", tracker.name,
                                      event.domain.pod, event.verdict, event.detail));
  }

  [[nodiscard]] bool has_fault_since(const Member& member, TimePoint since) const {
    return std::ranges::any_of(context_.faults.get_records(), [&](const FaultRecord& record) {
      return record.end_time >= since && (std::ranges::count(record.targets, &member) > 0 ||
                                          is_peer_of_tracker(record, member));
    });
  }

  /// After their own fault, trackers first give the ranks 2 s to reconnect.
  [[nodiscard]] std::size_t count_faulty_trackers() const {
    return std::ranges::count_if(
        context_.fleet.get_members(RoleKind::kTracker), [&](const Member* tracker) {
          return has_fault_since(*tracker, context_.world.get_time() - 2 * kPromisedBound);
        });
  }

  /// When the scale-down began after which a rank that `is_in_unit` selects has exited.
  [[nodiscard]] std::optional<TimePoint> find_removal_time(const auto& is_in_unit) const {
    const auto has_exited = [&](const Member* member) {
      return is_in_unit(member->domain) && !member->is_alive();
    };
    for (const FaultRecord& record : context_.faults.get_records()) {
      if (record.fault.kind == FaultKind::kScaleDown &&
          std::ranges::any_of(record.targets, has_exited)) {
        return record.start_time;
      }
    }
    return std::nullopt;
  }

  /// Whether the pod itself, or its path to a majority of the trackers, had a fault after `since`.
  [[nodiscard]] bool is_justified(const Event& event, TimePoint since) const {
    const bool is_host_scope = context_.fleet.get_topology().failure_scope == FailureScope::kHost;
    const Severity severity = event.verdict == "dead" ? Severity::kDead : Severity::kQuarantined;
    const auto is_in_unit = [&](const FailureDomain& domain) {
      return domain.pod == event.domain.pod || (is_host_scope && domain.host == event.domain.host);
    };
    const std::optional<TimePoint> removal_time = find_removal_time(is_in_unit);
    std::set<const Member*> cut_off_trackers;
    for (const FaultRecord& record : context_.faults.get_records()) {
      const Fault& fault = record.fault;
      if (record.end_time < since || fault.kind == FaultKind::kScaleDown) continue;
      // A pod that exits while it cannot reach the trackers is rightly declared dead.
      const bool hides_exit = removal_time && record.end_time + kPromisedBound >= *removal_time;
      if (std::ranges::any_of(record.domains, is_in_unit) &&
          (hides_exit || get_pod_severity(record) >= severity)) {
        return true;
      }
      if (!hides_exit && get_tracker_severity(record, is_in_unit) < severity) continue;
      for (const Member* target : record.targets) {
        if (target->kind == RoleKind::kTracker) cut_off_trackers.insert(target);
      }
    }
    return cut_off_trackers.size() >= get_majority();
  }

  void check_detection(const Member& rank) {
    for (const Member* gateway : context_.fleet.get_members(RoleKind::kGateway)) {
      const auto excuses_gateway = [&](const FaultRecord& record) {
        return record.end_time >= context_.world.get_time() - kPromisedBound &&
               can_delay_verdicts(record, *gateway);
      };
      if (std::ranges::any_of(context_.faults.get_records(), excuses_gateway)) continue;
      for (const PodStatus& pod : gateway->get_gateway().get_pods()) {
        if (pod.domain.pod != rank.domain.pod || pod.verdict != Verdict::kHealthy) continue;
        context_.on_violation(
            fmt::format("missed verdict: {} is down for 2 s, but {} sees {} healthy", rank.name,
                        gateway->name, pod.domain.pod));
      }
    }
  }

  const CheckContext context_;
  std::map<std::string, PodVotes> pods_;
  std::map<std::pair<std::string, std::uint32_t>, TimePoint> source_start_times_;
  /// The pods that each node last saw admitted.
  std::set<std::pair<const Member*, std::string>> admitted_pods_;
};

}  // namespace

std::unique_ptr<Check> create_verdict_check(const CheckContext& context) {
  return std::make_unique<VerdictCheck>(context);
}

}  // namespace kvhandoff::simulation
