#include "library/liveness/fleet_view.h"

#include <fmt/format.h>

#include <algorithm>

#include "library/liveness/quorum.h"

namespace kvhandoff::liveness {
namespace {

using proto::Opinion;

bool is_voucher(const Opinion& opinion) {
  return opinion.state() == Opinion::HEALTHY || opinion.state() == Opinion::DRAINING;
}

Verdict count_verdict(std::vector<const Opinion*> opinions, Incarnation dead_through,
                      std::size_t majority) {
  // A tracker that was paused or cut off may still vouch for an incarnation that the others have
  // declared dead. It would complete a majority for the pod's successor, which it has never seen,
  // and then take the pod out of service again when it learns of the death.
  std::erase_if(opinions, [&](const Opinion* opinion) {
    return is_voucher(*opinion) && opinion->incarnation() <= dead_through;
  });
  const auto count_state = [&](Opinion::State state) -> std::size_t {
    return std::ranges::count(opinions, state, &Opinion::state);
  };
  if (count_state(Opinion::DEAD) >= majority) return Verdict::kDead;
  if (count_state(Opinion::DEAD) + count_state(Opinion::QUARANTINED) >= majority) {
    return Verdict::kQuarantined;
  }
  if (count_state(Opinion::HEALTHY) + count_state(Opinion::DRAINING) >= majority) {
    return count_state(Opinion::DRAINING) > 0 ? Verdict::kDraining : Verdict::kHealthy;
  }
  return Verdict::kUnknown;
}

std::string describe_evidence(const std::vector<const Opinion*>& opinions,
                              std::size_t tracker_count) {
  std::map<std::string, std::size_t> report_counts;
  for (const Opinion* opinion : opinions) {
    if (!opinion->evidence().empty()) ++report_counts[opinion->evidence()];
  }
  std::vector<std::string> parts;
  if (opinions.size() < get_majority(tracker_count)) {
    parts.push_back(
        fmt::format("only {} of {} trackers report on it", opinions.size(), tracker_count));
  }
  for (const auto& [evidence, report_count] : report_counts) {
    parts.push_back(fmt::format("{} ({} of {} trackers)", evidence, report_count, tracker_count));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

/// Prefers the opinion that has the current addresses.
bool is_less_current(const Opinion& left, const Opinion& right) {
  const auto get_key = [](const Opinion& opinion) {
    return std::pair(opinion.state() == Opinion::HEALTHY, opinion.incarnation());
  };
  return get_key(left) < get_key(right);
}

}  // namespace

void FleetView::apply_opinion(std::size_t tracker_index, const Opinion& opinion) {
  for (const Opinion::Rank& rank : opinion.ranks()) Address::parse(rank.data_address());
  auto& opinions = trackers_[tracker_index].opinions;
  if (opinion.state() == Opinion::FORGOTTEN) {
    opinions.erase(opinion.pod());
  } else {
    opinions[opinion.pod()] = opinion;
  }
  stale_pods_.insert(opinion.pod());
}

void FleetView::renew_lease(std::size_t tracker_index, TimePoint request_time) {
  trackers_[tracker_index].lease_request_time = request_time;
}

void FleetView::clear_tracker(std::size_t tracker_index) {
  invalidate_pods(trackers_[tracker_index]);
  trackers_[tracker_index] = {};
}

void FleetView::invalidate_pods(const TrackerState& tracker) {
  for (const auto& [pod, opinion] : tracker.opinions) stale_pods_.insert(pod);
}

std::vector<PodStatus> FleetView::update_statuses(TimePoint now) {
  for (TrackerState& tracker : trackers_) {
    const bool is_counted = tracker.has_answered(now, kLeaseDuration);
    if (std::exchange(tracker.is_counted, is_counted) != is_counted) invalidate_pods(tracker);
  }
  std::vector<PodStatus> changes;
  for (const std::string& pod : std::exchange(stale_pods_, {})) {
    PodStatus status = compute_status(now, pod);
    PodStatus& previous = statuses_[pod];
    const bool is_forgotten = status.ranks.empty();
    if (is_forgotten) status.domain = previous.domain;
    if (status != previous) changes.push_back(status);
    if (is_forgotten) {
      statuses_.erase(pod);
    } else {
      previous = std::move(status);
    }
  }
  return changes;
}

const PodStatus* FleetView::find_status(const std::string& pod) const {
  const auto entry = statuses_.find(pod);
  return entry == statuses_.end() ? nullptr : &entry->second;
}

PodStatus FleetView::compute_status(TimePoint now, const std::string& pod) const {
  // A vote is final, so it counts without a lease.
  std::vector<Incarnation> voted_through;
  const Opinion* best = nullptr;
  for (const TrackerState& tracker : trackers_) {
    const auto entry = tracker.opinions.find(pod);
    const Opinion* opinion = entry == tracker.opinions.end() ? nullptr : &entry->second;
    voted_through.push_back(opinion == nullptr ? 0 : opinion->voted_through());
    if (opinion != nullptr && (best == nullptr || is_less_current(*best, *opinion))) {
      best = opinion;
    }
  }
  if (best == nullptr) return {};

  const std::vector<const Opinion*> opinions = get_leased_opinions(now, pod);
  const Incarnation dead_through = get_dead_through(std::move(voted_through));
  PodStatus status{.domain = {best->host(), pod},
                   .verdict = count_verdict(opinions, dead_through, get_majority(trackers_.size())),
                   .incarnation = best->incarnation(),
                   .dead_through = dead_through};
  if (status.verdict == Verdict::kDead) status.incarnation = status.dead_through;
  if (status.verdict != Verdict::kHealthy) {
    status.evidence = describe_evidence(opinions, trackers_.size());
  }
  for (const Opinion::Rank& rank : best->ranks()) {
    status.ranks.push_back(
        {Address::parse(rank.data_address()), rank.service_address(), rank.connected()});
  }
  return status;
}

std::vector<const Opinion*> FleetView::get_leased_opinions(TimePoint now,
                                                           const std::string& pod) const {
  std::vector<const Opinion*> opinions;
  for (const TrackerState& tracker : trackers_) {
    const auto entry = tracker.opinions.find(pod);
    if (entry != tracker.opinions.end() && tracker.has_answered(now, kLeaseDuration)) {
      opinions.push_back(&entry->second);
    }
  }
  return opinions;
}

// Any majority that vouches shares a tracker with any majority that votes. That tracker vouched
// before it voted, in reply to a request that was sent earlier still. So a lease ends at most
// kLeaseDuration after the pod is declared dead, however long the reply sat in a socket buffer.
bool FleetView::has_lease(TimePoint now, const std::string& pod,
                          std::optional<Incarnation> incarnation) const {
  const std::size_t voucher_count =
      std::ranges::count_if(get_leased_opinions(now, pod), [&](const Opinion* opinion) {
        return is_voucher(*opinion) && (!incarnation || *incarnation > opinion->vouches_above());
      });
  return voucher_count >= get_majority(trackers_.size());
}

bool FleetView::has_quorum(TimePoint now, Duration max_age) const {
  const std::size_t answer_count = std::ranges::count_if(
      trackers_, [&](const TrackerState& tracker) { return tracker.has_answered(now, max_age); });
  return answer_count >= get_majority(trackers_.size());
}

}  // namespace kvhandoff::liveness
