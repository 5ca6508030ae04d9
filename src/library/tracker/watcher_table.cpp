#include "library/tracker/watcher_table.h"

#include <algorithm>
#include <functional>

#include "library/net/units.h"
#include "library/timeouts.h"

namespace kvhandoff::tracker {
namespace {

/// One answer is enough, but some watchers may have failed together with the ranks.
constexpr std::size_t kMaxPingCount = 4;

}  // namespace

bool WatcherTable::Watcher::is_live(TimePoint now) const {
  return now - last_renewal_time < timeouts::kConsumerListingTimeout;
}

void WatcherTable::add_watcher(net::ConnectionId connection_id, net::Channel& channel,
                               const proto::ClientMessage::Watch& watch) {
  Watcher& watcher = watchers_[connection_id] = {&channel, watch.is_router(), watch.is_tracker(),
                                                 watch.watches_decode_pods(), watch.fingerprint()};
  if (watch.has_advertisement()) {
    watcher.advertisement.emplace(watch.advertisement()).set_fingerprint(watch.fingerprint());
  }
  for (const auto& [name, pod] : pods_) {
    if (pod.is_decode_pod && !watcher.watches_decode_pods) continue;
    channel.queue(create_report(name, watcher.is_router));
  }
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
  if (confirming_router_ids_.erase(connection_id) == 0) return;
  for (auto& [other_id, other] : watchers_) other.confirmed_router_ids.erase(connection_id);
}

void WatcherTable::record_renewal(TimePoint now, net::ConnectionId connection_id,
                                  const proto::ClientMessage::Renew& renew, bool is_refused) {
  Watcher& watcher = watchers_.at(connection_id);
  watcher.last_renewal_time = now;
  set_listed(watcher, !renew.is_withdrawn() && !is_refused);
  if (!watcher.is_router || !renew.confirms_consumers()) {
    confirming_router_ids_.erase(connection_id);
    return;
  }
  confirming_router_ids_.insert(connection_id);
  for (const proto::Consumer& consumer : renew.confirmed_consumers()) {
    record_confirmation(connection_id, consumer);
  }
}

void WatcherTable::record_confirmation(net::ConnectionId router_id,
                                       const proto::Consumer& consumer) {
  for (auto& [connection_id, watcher] : watchers_) {
    if (!watcher.advertisement || watcher.advertisement->name() != consumer.name() ||
        watcher.advertisement->service_address() != consumer.service_address() ||
        !watcher.confirmed_router_ids.insert(router_id).second) {
      continue;
    }
    // The answer to the consumer's next renewal has the new counts.
    proto::TrackerMessage message;
    message.mutable_ping();
    watcher.channel->send(message);
  }
}

void WatcherTable::add_counts(TimePoint now, net::ConnectionId connection_id,
                              proto::TrackerMessage::Lease& lease) const {
  const Watcher& watcher = watchers_.at(connection_id);
  if (watcher.is_tracker) lease.set_watcher_count(count_live_watchers(now));
  if (!watcher.advertisement) return;
  for (const net::ConnectionId router_id : confirming_router_ids_) {
    const Watcher& router = watchers_.at(router_id);
    const bool is_compatible =
        router.fingerprint.empty() || router.fingerprint == watcher.fingerprint;
    if (!is_compatible || !router.is_live(now)) continue;
    if (watcher.confirmed_router_ids.contains(router_id)) {
      lease.set_confirmed_router_count(lease.confirmed_router_count() + 1);
    } else {
      lease.set_pending_router_count(lease.pending_router_count() + 1);
    }
  }
}

std::size_t WatcherTable::count_live_watchers(TimePoint now) const {
  return std::ranges::count_if(watchers_, [&](const auto& entry) {
    return !entry.second.is_tracker && entry.second.is_live(now);
  });
}

void WatcherTable::remove_silent_listings(TimePoint now) {
  for (auto& [connection_id, watcher] : watchers_) {
    if (!watcher.is_live(now)) set_listed(watcher, false);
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
    if (message.pod_report().is_decode_pod() && !watcher.watches_decode_pods) continue;
    if (watcher.is_router) {
      watcher.channel->queue(router_message);
    } else if (!is_for_routers_only) {
      watcher.channel->queue(message);
    }
  }
  schedule_flush();
}

void WatcherTable::ping_watchers(TimePoint now) {
  std::vector<const Watcher*> candidates;
  for (const auto& [connection_id, watcher] : watchers_) {
    if (!watcher.is_tracker) candidates.push_back(&watcher);
  }
  std::ranges::stable_sort(candidates, std::greater<>(), &Watcher::last_renewal_time);
  candidates.resize(std::min(candidates.size(), kMaxPingCount));
  proto::TrackerMessage message;
  message.mutable_ping()->set_send_time_us(net::to_microseconds(now.time_since_epoch()));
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
