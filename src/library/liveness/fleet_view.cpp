#include "library/liveness/fleet_view.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "library/assertion.h"
#include "library/liveness/quorum.h"
#include "library/timeouts.h"

namespace kvhandoff::liveness {
namespace {

using proto::PodReport;
using timeouts::kLeaseDuration;
using Reports = boost::container::small_vector<const StoredReport*, 3>;

bool grants_lease(const StoredReport& report) {
  return report.state == PodReport::HEALTHY || report.state == PodReport::DRAINING;
}

Verdict count_verdict(const Reports& reports, Incarnation dead_through, std::size_t majority) {
  // A tracker that was paused or cut off may still grant a lease on an incarnation that the others
  // have declared dead. It would complete a majority for the pod's successor, which it has never
  // seen, and then take the pod out of service again when it learns of the death.
  const auto count_state = [&](PodReport::State state) -> std::size_t {
    return std::ranges::count_if(reports, [&](const StoredReport* report) {
      return report->state == state &&
             !(grants_lease(*report) && report->incarnation <= dead_through);
    });
  };
  if (count_state(PodReport::DEAD) >= majority) return Verdict::kDead;
  if (count_state(PodReport::DEAD) + count_state(PodReport::QUARANTINED) >= majority) {
    return Verdict::kQuarantined;
  }
  if (count_state(PodReport::HEALTHY) + count_state(PodReport::DRAINING) >= majority) {
    return count_state(PodReport::DRAINING) > 0 ? Verdict::kDraining : Verdict::kHealthy;
  }
  return Verdict::kUnknown;
}

std::string describe_evidence(const Reports& reports, std::size_t tracker_count) {
  std::map<std::string, std::size_t> report_counts;
  for (const StoredReport* report : reports) {
    if (!report->evidence.empty()) ++report_counts[report->evidence];
  }
  std::vector<std::string> parts;
  if (reports.size() < get_majority(tracker_count)) {
    parts.push_back(
        fmt::format("only {} of {} trackers report on it", reports.size(), tracker_count));
  }
  for (const auto& [evidence, report_count] : report_counts) {
    parts.push_back(fmt::format("{} ({} of {} trackers)", evidence, report_count, tracker_count));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

/// Returns the report that is most likely to have the pod's present addresses.
const StoredReport& select_current_report(const Reports& reports) {
  return **std::ranges::max_element(reports, {}, [](const StoredReport* report) {
    return std::pair(grants_lease(*report), report->incarnation);
  });
}

/// Takes the addresses from `current`, and each signal from a majority of `reports`.
std::vector<RankStatus> combine_ranks(const StoredReport& current, const Reports& reports,
                                      std::size_t majority) {
  std::vector<RankStatus> ranks = current.ranks;
  for (std::size_t index = 0; index < ranks.size(); ++index) {
    for (bool RankStatus::*signal : {&RankStatus::is_stalled, &RankStatus::is_overdue}) {
      const std::size_t count = std::ranges::count_if(reports, [&](const StoredReport* report) {
        return index < report->ranks.size() && report->ranks[index].*signal;
      });
      ranks[index].*signal = count >= majority;
    }
  }
  return ranks;
}

std::vector<RankStatus> decode_ranks(const PodReport& report) {
  std::vector<RankStatus> ranks;
  ranks.reserve(report.ranks_size());
  for (const PodReport::Rank& rank : report.ranks()) {
    ranks.push_back({.data_address = Address::parse(rank.data_address()),
                     .service_address = rank.service_address(),
                     .connected = rank.connected(),
                     .is_stalled = rank.is_stalled(),
                     .is_overdue = rank.is_overdue(),
                     .process_id = rank.process_id()});
  }
  return ranks;
}

}  // namespace

struct FleetView::Tally {
  const StoredReport* current;
  Reports counted_reports;
  Incarnation dead_through;
  Verdict verdict;
};

void FleetView::apply_report(std::size_t tracker_index, const PodReport& report) {
  std::vector<RankStatus> ranks = decode_ranks(report);
  auto pod = pods_.find(report.pod());
  if (report.state() == PodReport::REMOVED) {
    if (pod != pods_.end()) remove_report(pod, tracker_index);
    return;
  }
  const std::uint64_t disconnect_count = trackers_[tracker_index].disconnect_count;
  if (report.has_same_ranks() &&
      (pod == pods_.end() || !pod->second.reports[tracker_index] ||
       pod->second.reports[tracker_index]->disconnect_count != disconnect_count)) {
    throw std::invalid_argument(
        fmt::format("the first report of pod {:?} has has_same_ranks", report.pod()));
  }
  if (pod == pods_.end()) {
    pod = pods_.try_emplace(report.pod()).first;
    pod->second.reports.resize(trackers_.size());
  }
  std::optional<StoredReport>& stored = pod->second.reports[tracker_index];
  if (!stored) stored.emplace();
  stored->state = report.state();
  stored->is_decode_pod = report.is_decode_pod();
  stored->incarnation = report.incarnation();
  stored->voted_through = report.voted_through();
  stored->min_leased_incarnation = report.min_leased_incarnation();
  stored->disconnect_count = disconnect_count;
  stored->host = report.host();
  stored->fingerprint = report.fingerprint();
  stored->evidence = report.evidence();
  if (!report.has_same_ranks()) stored->ranks = std::move(ranks);
  mark_stale(*pod);
}  // namespace kvhandoff::liveness

void FleetView::remove_report(Pods::iterator pod, std::size_t tracker_index) {
  auto& reports = pod->second.reports;
  reports[tracker_index].reset();
  mark_stale(*pod);
  if (std::ranges::all_of(reports, std::logical_not<>())) pods_.erase(pod);
}

void FleetView::mark_stale(const Pods::value_type& entry) {
  has_changed_ = true;
  if (are_all_pods_stale_) return;
  if (follows_only_verdicts_) {
    const std::optional<Tally> tally = count_reports(entry.second);
    if (tally && tally->verdict == entry.second.taken_verdict) return;
  }
  stale_pods_.insert(entry.first);
}

void FleetView::renew_lease(std::size_t tracker_index, TimePoint request_time) {
  TrackerState& tracker = trackers_[tracker_index];
  KVHANDOFF_ASSERT(request_time >= tracker.lease_request_time.value_or(request_time));
  // The snapshot precedes the first answer on a connection, so the tracker lists none of these.
  remove_unconfirmed_reports(tracker_index);
  tracker.lease_request_time = request_time;
}

void FleetView::record_disconnect(std::size_t tracker_index) {
  TrackerState& tracker = trackers_[tracker_index];
  ++tracker.disconnect_count;
  tracker.has_unconfirmed_reports = true;
}

void FleetView::remove_unconfirmed_reports(std::size_t tracker_index) {
  TrackerState& tracker = trackers_[tracker_index];
  if (!std::exchange(tracker.has_unconfirmed_reports, false)) return;
  for (auto next = pods_.begin(); next != pods_.end();) {
    const auto pod = next++;
    const std::optional<StoredReport>& report = pod->second.reports[tracker_index];
    if (report && report->disconnect_count != tracker.disconnect_count) {
      remove_report(pod, tracker_index);
    }
  }
}

bool FleetView::update_leases(TimePoint now) {
  for (std::size_t tracker_index = 0; tracker_index < trackers_.size(); ++tracker_index) {
    TrackerState& tracker = trackers_[tracker_index];
    const bool is_counted = tracker.has_answered(now, kLeaseDuration);
    if (!is_counted) remove_unconfirmed_reports(tracker_index);
    if (std::exchange(tracker.is_counted, is_counted) == is_counted) continue;
    has_changed_ = true;
    if (are_all_pods_stale_) continue;
    for (const Pods::value_type& entry : pods_) mark_stale(entry);
  }
  return std::exchange(has_changed_, false);
}

std::set<std::string> FleetView::list_reported_pods() const {
  std::set<std::string> pods;
  for (const auto& [pod, reports] : pods_) pods.insert(pod);
  return pods;
}

std::vector<PodStatus> FleetView::compute_statuses() const {
  std::vector<PodStatus> statuses;
  for (const std::string& pod : list_reported_pods()) {
    PodStatus status = compute_status(pod);
    if (!status.ranks.empty()) statuses.push_back(std::move(status));
  }
  return statuses;
}

std::vector<PodStatus> FleetView::take_changes(bool follows_only_verdicts) {
  follows_only_verdicts_ = follows_only_verdicts;
  if (std::exchange(are_all_pods_stale_, false)) {
    stale_pods_ = list_reported_pods();
    for (const auto& [pod, status] : statuses_) stale_pods_.insert(pod);
  }
  std::vector<PodStatus> changes;
  for (const std::string& pod : std::exchange(stale_pods_, {})) {
    PodStatus status = compute_status(pod);
    if (const auto entry = pods_.find(pod); entry != pods_.end()) {
      entry->second.taken_verdict =
          status.ranks.empty() ? std::nullopt : std::optional(status.verdict);
    }
    if (status.ranks.empty()) {
      const auto entry = statuses_.extract(pod);
      if (!entry) continue;
      changes.push_back(
          {.domain = entry.mapped().domain, .is_decode_pod = entry.mapped().is_decode_pod});
    } else if (PodStatus& previous = statuses_[pod]; status != previous) {
      changes.push_back(previous = std::move(status));
    }
  }
  return changes;
}

void FleetView::discard_statuses() {
  statuses_.clear();
  are_all_pods_stale_ = true;
}

std::optional<FleetView::Tally> FleetView::count_reports(const Pod& pod) const {
  const std::size_t majority = get_majority(trackers_.size());
  Reports all_reports;
  Reports counted_reports;
  std::vector<Incarnation> voted_through;
  voted_through.reserve(trackers_.size());
  std::size_t absence_count = 0;
  for (std::size_t tracker_index = 0; tracker_index < trackers_.size(); ++tracker_index) {
    const TrackerState& tracker = trackers_[tracker_index];
    const std::optional<StoredReport>& report = pod.reports[tracker_index];
    // A vote is final, so it counts without a lease.
    voted_through.push_back(report ? report->voted_through : 0);
    if (report) all_reports.push_back(&*report);
    if (report && tracker.is_counted) counted_reports.push_back(&*report);
    if (!report && tracker.is_counted) ++absence_count;
  }
  // A tracker that missed a planned departure keeps the pod as dead, and the others overrule it.
  if (all_reports.empty() || absence_count >= majority) return std::nullopt;

  const StoredReport& current =
      select_current_report(counted_reports.empty() ? all_reports : counted_reports);
  const Incarnation dead_through = get_dead_through(std::move(voted_through));
  Verdict verdict = count_verdict(counted_reports, dead_through, majority);
  if (verdict != Verdict::kDead && !is_compatible(current)) verdict = Verdict::kIncompatible;
  return Tally{&current, std::move(counted_reports), dead_through, verdict};
}

PodStatus FleetView::compute_status(const std::string& pod) const {
  const auto entry = pods_.find(pod);
  const std::optional<Tally> tally =
      entry == pods_.end() ? std::nullopt : count_reports(entry->second);
  if (!tally) return {};
  const auto& [current, counted_reports, dead_through, verdict] = *tally;
  PodStatus status{
      .domain = {current->host, pod},
      .verdict = verdict,
      .incarnation = verdict == Verdict::kDead ? dead_through : current->incarnation,
      .dead_through = dead_through,
      .ranks = combine_ranks(*current, counted_reports, get_majority(trackers_.size())),
      .fingerprint = current->fingerprint,
      .is_decode_pod = current->is_decode_pod};
  if (verdict == Verdict::kIncompatible) {
    status.evidence = fmt::format("the pod has fingerprint {:?}, but this node has {:?}",
                                  status.fingerprint, fingerprint_);
  } else if (status.verdict != Verdict::kHealthy) {
    status.evidence = describe_evidence(counted_reports, trackers_.size());
  }
  return status;
}

// Any majority that grants a lease shares a tracker with any majority that votes. That tracker
// granted the lease before it voted, in reply to a request that was sent earlier still. So a lease
// ends at most kLeaseDuration after the pod is declared dead, however long the reply sat in a
// socket buffer, and whether or not the connection is still open.
bool FleetView::has_lease(TimePoint now, const std::string& pod,
                          std::optional<Incarnation> incarnation) const {
  const auto entry = pods_.find(pod);
  if (entry == pods_.end()) return false;
  std::size_t grant_count = 0;
  for (std::size_t tracker_index = 0; tracker_index < trackers_.size(); ++tracker_index) {
    const std::optional<StoredReport>& report = entry->second.reports[tracker_index];
    if (report && trackers_[tracker_index].has_answered(now, kLeaseDuration) &&
        grants_lease(*report) && is_compatible(*report) &&
        (!incarnation || *incarnation >= report->min_leased_incarnation)) {
      ++grant_count;
    }
  }
  return grant_count >= get_majority(trackers_.size());
}

bool FleetView::has_quorum(TimePoint now, Duration max_age) const {
  const std::size_t answer_count = std::ranges::count_if(
      trackers_, [&](const TrackerState& tracker) { return tracker.has_answered(now, max_age); });
  return answer_count >= get_majority(trackers_.size());
}

}  // namespace kvhandoff::liveness
