#include "library/liveness/grouped_view_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <stdexcept>

#include "library/liveness/tracker_groups.h"
#include "library/timeouts.h"

namespace kvhandoff::liveness {
namespace {

bool has_group_quorum(const ViewClient& group, TimePoint now) {
  return group.read_view(
      [&](const FleetView& view) { return view.has_quorum(now, timeouts::kLeaseDuration); });
}

}  // namespace

GroupedViewClient::GroupedViewClient(Runtime& runtime, const FleetWatcherOptions& options,
                                     ViewClient::Owner owner,
                                     const ViewClient::VerdictHandler& on_verdict)
    : name_(options.advertisement ? options.advertisement->name : "") {
  const std::vector<std::vector<Address>> groups = split_trackers(options.trackers);
  for (const std::vector<Address>& trackers : groups) {
    FleetWatcherOptions group_options = options;
    group_options.trackers = trackers;
    groups_.push_back(std::make_unique<ViewClient>(runtime, std::move(group_options), owner,
                                                   ViewClient::Group{groups_.size(), groups.size()},
                                                   on_verdict));
  }
}

FleetWatcher::Subscription GroupedViewClient::subscribe(FleetCallbacks callbacks) {
  // A callback may have state, so the groups share one copy.
  const auto shared_callbacks = std::make_shared<const FleetCallbacks>(std::move(callbacks));
  const auto subscriptions = std::make_shared<std::vector<FleetWatcher::Subscription>>();
  for (const auto& group : groups_) subscriptions->push_back(group->subscribe(shared_callbacks));
  return subscriptions;
}

std::vector<PodStatus> GroupedViewClient::get_pods() const {
  std::vector<PodStatus> pods;
  for (const auto& group : groups_) {
    std::ranges::move(group->get_pods(), std::back_inserter(pods));
  }
  std::ranges::sort(pods, {},
                    [](const PodStatus& pod) -> const std::string& { return pod.domain.pod; });
  return pods;
}

bool GroupedViewClient::has_quorum(TimePoint now) const {
  return std::ranges::any_of(groups_,
                             [&](const auto& group) { return has_group_quorum(*group, now); });
}

bool GroupedViewClient::has_all_quorums(TimePoint now) const {
  return std::ranges::all_of(groups_,
                             [&](const auto& group) { return has_group_quorum(*group, now); });
}

ViewClient& GroupedViewClient::get_group(std::string_view name) const {
  return *groups_[select_group(name, groups_.size())];
}

const ViewClient& GroupedViewClient::get_tracker_group(std::uint16_t tracker_group) const {
  for (const auto& group : groups_) {
    if (group->get_trackers().front().tracker_group == tracker_group) return *group;
  }
  throw std::invalid_argument(fmt::format(
      "this tracker has group {}, expected the group of its own entry in trackers", tracker_group));
}

}  // namespace kvhandoff::liveness
