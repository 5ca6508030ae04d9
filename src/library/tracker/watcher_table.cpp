#include "library/tracker/watcher_table.h"

#include <algorithm>
#include <functional>

#include "library/timeouts.h"

namespace kvhandoff::tracker {
namespace {

/// One answer is enough, but some watchers may have failed together with the ranks.
constexpr std::size_t kMaxPingCount = 4;

}  // namespace

void WatcherTable::add_watcher(net::ConnectionId connection_id, net::Channel& channel,
                               const proto::ClientMessage::Watch& watch) {
  Watcher& watcher = watchers_[connection_id] = {&channel, watch.is_router(), watch.is_tracker()};
  if (watch.has_advertisement()) {
    watcher.advertisement.emplace(watch.advertisement()).set_fingerprint(watch.fingerprint());
  }
  for (const auto& [name, pod] : pods_) channel.queue(create_report(name, watcher.is_router));
  proto::TrackerMessage message;
  for (const auto& [other_id, other] : watchers_) {
    if (!watcher.is_router || !other.advertisement || !other.is_listed) continue;
    *message.mutable_consumer_added() = *other.advertisement;
    channel.queue(message);
  }
  schedule_flush();
}

void WatcherTable::remove_watcher(net::ConnectionId connection_id) {
  if (const auto entry = watchers_.extract(connection_id)) set_listed(entry.mapped(), false);
}

void WatcherTable::record_renewal(TimePoint now, net::ConnectionId connection_id,
                                  bool is_advertised) {
  Watcher& watcher = watchers_.at(connection_id);
  watcher.last_renewal_time = now;
  set_listed(watcher, is_advertised);
}

void WatcherTable::remove_silent_listings(TimePoint now) {
  for (auto& [connection_id, watcher] : watchers_) {
    if (now - watcher.last_renewal_time >= timeouts::kConsumerListingTimeout) {
      set_listed(watcher, false);
    }
  }
}

void WatcherTable::set_listed(Watcher& consumer, bool is_listed) {
  if (!consumer.advertisement || std::exchange(consumer.is_listed, is_listed) == is_listed) return;
  proto::TrackerMessage message;
  *(is_listed ? message.mutable_consumer_added() : message.mutable_consumer_removed()) =
      *consumer.advertisement;
  for (const auto& [connection_id, watcher] : watchers_) {
    if (watcher.is_router) watcher.channel->queue(message);
  }
  schedule_flush();
}

void WatcherTable::publish_report(const std::string& pod, bool is_for_routers_only) {
  const proto::TrackerMessage router_message = create_report(pod, /*is_for_router=*/true);
  const proto::TrackerMessage message = create_report(pod, /*is_for_router=*/false);
  for (const auto& [connection_id, watcher] : watchers_) {
    if (watcher.is_router) {
      watcher.channel->queue(router_message);
    } else if (!is_for_routers_only) {
      watcher.channel->queue(message);
    }
  }
  schedule_flush();
}

void WatcherTable::ping_watchers() {
  std::vector<const Watcher*> candidates;
  for (const auto& [connection_id, watcher] : watchers_) {
    if (!watcher.is_tracker) candidates.push_back(&watcher);
  }
  std::ranges::stable_sort(candidates, std::greater<>(), &Watcher::last_renewal_time);
  candidates.resize(std::min(candidates.size(), kMaxPingCount));
  proto::TrackerMessage message;
  message.mutable_ping();
  for (const Watcher* watcher : candidates) watcher->channel->send(message);
}

proto::TrackerMessage WatcherTable::create_report(const std::string& pod,
                                                  bool is_for_router) const {
  proto::TrackerMessage message;
  if (const auto entry = pods_.find(pod); entry != pods_.end()) {
    *message.mutable_pod_report() = entry->second.create_report(is_for_router);
  } else {
    message.mutable_pod_report()->set_pod(pod);
    message.mutable_pod_report()->set_state(proto::PodReport::REMOVED);
  }
  return message;
}

// A flush costs one system call for each watcher, so the changes of one turn of the event loop
// share it. See journal/liveness-topology.md.
void WatcherTable::schedule_flush() {
  if (std::exchange(is_flush_pending_, true)) return;
  runtime_.post(lifetime_.guard([this] {
    is_flush_pending_ = false;
    for (const auto& [connection_id, watcher] : watchers_) watcher.channel->flush();
  }));
}

}  // namespace kvhandoff::tracker
