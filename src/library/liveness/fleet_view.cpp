#include "library/liveness/fleet_view.h"

#include <fmt/format.h>

#include <algorithm>

#include "library/assertion.h"
#include "library/liveness/quorum.h"
#include "library/timeouts.h"

namespace kvhandoff::liveness {
namespace {

using proto::PodReport;
using timeouts::kLeaseDuration;
using Reports = std::vector<const PodReport*>;

bool grants_lease(const PodReport& report) {
  return report.state() == PodReport::HEALTHY || report.state() == PodReport::DRAINING;
}

Verdict count_verdict(Reports reports, Incarnation dead_through, std::size_t majority) {
  // A tracker that was paused or cut off may still grant a lease on an incarnation that the others
  // have declared dead. It would complete a majority for the pod's successor, which it has never
  // seen, and then take the pod out of service again when it learns of the death.
  std::erase_if(reports, [&](const PodReport* report) {
    return grants_lease(*report) && report->incarnation() <= dead_through;
  });
  const auto count_state = [&](PodReport::State state) -> std::size_t {
    return std::ranges::count(reports, state, &PodReport::state);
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
  for (const PodReport* report : reports) {
    if (!report->evidence().empty()) ++report_counts[report->evidence()];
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
const PodReport& select_current_report(const Reports& reports) {
  return **std::ranges::max_element(reports, {}, [](const PodReport* report) {
    return std::pair(grants_lease(*report), report->incarnation());
  });
}

/// Takes the addresses from `current`, and each signal from a majority of `reports`.
std::vector<RankStatus> combine_ranks(const PodReport& current, const Reports& reports,
                                      std::size_t majority) {
  std::vector<RankStatus> ranks;
  for (int index = 0; index < current.ranks_size(); ++index) {
    const auto has_majority = [&](bool (PodReport::Rank::*get_signal)() const) {
      const std::size_t count = std::ranges::count_if(reports, [&](const PodReport* report) {
        return index < report->ranks_size() && (report->ranks(index).*get_signal)();
      });
      return count >= majority;
    };
    const PodReport::Rank& rank = current.ranks(index);
    ranks.push_back({.data_address = Address::parse(rank.data_address()),
                     .service_address = rank.service_address(),
                     .connected = rank.connected(),
                     .is_stalled = has_majority(&PodReport::Rank::is_stalled),
                     .is_overdue = has_majority(&PodReport::Rank::is_overdue),
                     .process_id = rank.process_id()});
  }
  return ranks;
}

}  // namespace

const PodReport* FleetView::TrackerState::find_report(const std::string& pod) const {
  const auto entry = reports.find(pod);
  return entry == reports.end() ? nullptr : &entry->second;
}

void FleetView::apply_report(std::size_t tracker_index, PodReport report) {
  for (const PodReport::Rank& rank : report.ranks()) Address::parse(rank.data_address());
  TrackerState& tracker = trackers_[tracker_index];
  const std::string pod = report.pod();
  if (report.state() == PodReport::REMOVED) {
    tracker.reports.erase(pod);
  } else if (report.has_same_ranks()) {
    const auto entry = tracker.reports.find(pod);
    if (entry == tracker.reports.end() || tracker.unconfirmed_pods.contains(pod)) {
      throw std::invalid_argument(
          fmt::format("the first report of pod {:?} has has_same_ranks", pod));
    }
    report.mutable_ranks()->Swap(entry->second.mutable_ranks());
    entry->second = std::move(report);
  } else {
    tracker.reports[pod] = std::move(report);
  }
  tracker.unconfirmed_pods.erase(pod);
  mark_stale(pod);
}

void FleetView::mark_stale(const std::string& pod) {
  has_changed_ = true;
  if (!are_all_pods_stale_) stale_pods_.insert(pod);
}

void FleetView::renew_lease(std::size_t tracker_index, TimePoint request_time) {
  TrackerState& tracker = trackers_[tracker_index];
  KVHANDOFF_ASSERT(request_time >= tracker.lease_request_time.value_or(request_time));
  // The snapshot precedes the first answer on a connection, so the tracker lists none of these.
  remove_unconfirmed_reports(tracker);
  tracker.lease_request_time = request_time;
}

void FleetView::record_disconnect(std::size_t tracker_index) {
  TrackerState& tracker = trackers_[tracker_index];
  for (const auto& [pod, report] : tracker.reports) tracker.unconfirmed_pods.insert(pod);
}

void FleetView::remove_unconfirmed_reports(TrackerState& tracker) {
  for (const std::string& pod : std::exchange(tracker.unconfirmed_pods, {})) {
    tracker.reports.erase(pod);
    mark_stale(pod);
  }
}

bool FleetView::update_leases(TimePoint now) {
  for (TrackerState& tracker : trackers_) {
    const bool is_counted = tracker.has_answered(now, kLeaseDuration);
    if (!is_counted) remove_unconfirmed_reports(tracker);
    if (std::exchange(tracker.is_counted, is_counted) == is_counted) continue;
    are_all_pods_stale_ = has_changed_ = true;
  }
  return std::exchange(has_changed_, false);
}

std::set<std::string> FleetView::list_reported_pods() const {
  std::set<std::string> pods;
  for (const TrackerState& tracker : trackers_) {
    for (const auto& [pod, report] : tracker.reports) pods.insert(pod);
  }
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

std::vector<PodStatus> FleetView::take_changes() {
  if (std::exchange(are_all_pods_stale_, false)) {
    stale_pods_ = list_reported_pods();
    for (const auto& [pod, status] : statuses_) stale_pods_.insert(pod);
  }
  std::vector<PodStatus> changes;
  for (const std::string& pod : std::exchange(stale_pods_, {})) {
    PodStatus status = compute_status(pod);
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

PodStatus FleetView::compute_status(const std::string& pod) const {
  const std::size_t majority = get_majority(trackers_.size());
  Reports all_reports;
  Reports counted_reports;
  std::vector<Incarnation> voted_through;
  std::size_t absence_count = 0;
  for (const TrackerState& tracker : trackers_) {
    const PodReport* report = tracker.find_report(pod);
    // A vote is final, so it counts without a lease.
    voted_through.push_back(report == nullptr ? 0 : report->voted_through());
    if (report != nullptr) all_reports.push_back(report);
    if (report != nullptr && tracker.is_counted) counted_reports.push_back(report);
    if (report == nullptr && tracker.is_counted) ++absence_count;
  }
  // A tracker that missed a planned departure keeps the pod as dead, and the others overrule it.
  if (all_reports.empty() || absence_count >= majority) return {};

  const PodReport& current =
      select_current_report(counted_reports.empty() ? all_reports : counted_reports);
  const Incarnation dead_through = get_dead_through(std::move(voted_through));
  PodStatus status{.domain = {current.host(), pod},
                   .verdict = count_verdict(counted_reports, dead_through, majority),
                   .incarnation = current.incarnation(),
                   .dead_through = dead_through,
                   .ranks = combine_ranks(current, counted_reports, majority),
                   .fingerprint = current.fingerprint(),
                   .is_decode_pod = current.is_decode_pod()};
  if (status.verdict == Verdict::kDead) status.incarnation = status.dead_through;
  if (status.verdict != Verdict::kDead && !is_compatible(current)) {
    status.verdict = Verdict::kIncompatible;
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
  const std::size_t grant_count = std::ranges::count_if(trackers_, [&](const auto& tracker) {
    const PodReport* report = tracker.find_report(pod);
    return report != nullptr && tracker.has_answered(now, kLeaseDuration) &&
           grants_lease(*report) && is_compatible(*report) &&
           (!incarnation || *incarnation >= report->min_leased_incarnation());
  });
  return grant_count >= get_majority(trackers_.size());
}

bool FleetView::has_quorum(TimePoint now, Duration max_age) const {
  const std::size_t answer_count = std::ranges::count_if(
      trackers_, [&](const TrackerState& tracker) { return tracker.has_answered(now, max_age); });
  return answer_count >= get_majority(trackers_.size());
}

}  // namespace kvhandoff::liveness
