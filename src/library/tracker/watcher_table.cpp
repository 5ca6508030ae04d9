#include "library/tracker/watcher_table.h"

#include <algorithm>

#include "library/liveness/background_watch.h"
#include "library/net/units.h"
#include "library/timeouts.h"

namespace kvhandoff::tracker {
namespace {

/// One answer is enough, but some watchers may have failed together with the ranks.
constexpr std::size_t kMaxPingCount = 4;
constexpr std::size_t kMaxIncarnationsPerInterval = 32;

ReportFeed::Format get_format(const proto::ClientMessage::Watch& watch) {
  return {.is_background = liveness::is_background_watch(watch),
          .omits_signals = !watch.is_router(),
          .has_decode_pods = watch.watches_decode_pods(),
          .may_compress = watch.accepts_batches()};
}

proto::TrackerMessage create_listing(const proto::Consumer& consumer, bool is_listed) {
  proto::TrackerMessage message;
  *(is_listed ? message.mutable_consumer_added() : message.mutable_consumer_removed()) = consumer;
  return message;
}

}  // namespace

bool WatcherTable::Watcher::is_live(TimePoint now) const {
  return now - last_renewal_time < timeouts::kConsumerListingTimeout;
}

void WatcherTable::add_watcher(net::ConnectionId connection_id, net::Channel& channel,
                               const proto::ClientMessage::Watch& watch) {
  const ReportFeed::Format format = get_format(watch);
  ReportFeed& feed = feeds_.try_emplace(format, runtime_, pods_, format).first->second;
  feed.add_subscriber(connection_id, channel);
  Watchers& list = get_list(watch.is_tracker());
  list.push_front(
      {connection_id, &channel, &feed, watch.is_router(), watch.is_tracker(), watch.fingerprint()});
  watchers_by_id_[connection_id] = list.begin();
  if (watch.has_advertisement()) {
    list.front().advertisement.emplace(watch.advertisement()).set_fingerprint(watch.fingerprint());
    consumers_.emplace(watch.advertisement().name(), &list.front());
  }
  if (!watch.is_router()) return;
  for (const auto& [name, consumer] : consumers_) {
    if (!consumer->advertisement || !consumer->is_listed) continue;
    channel.queue(create_listing(*consumer->advertisement, /*is_listed=*/true));
  }
}

void WatcherTable::remove_watcher(net::ConnectionId connection_id) {
  const auto entry = watchers_by_id_.extract(connection_id);
  if (!entry) return;
  Watcher& watcher = *entry.mapped();
  watcher.feed->remove_subscriber(connection_id);
  set_listed(watcher, false);
  if (watcher.advertisement) {
    auto consumer = consumers_.lower_bound(watcher.advertisement->name());
    while (consumer->second != &watcher) ++consumer;
    consumers_.erase(consumer);
  }
  if (watcher.is_router) {
    confirming_routers_.erase(connection_id);
    for (const auto& [name, consumer] : consumers_) {
      consumer->confirmed_router_ids.erase(connection_id);
    }
  }
  get_list(watcher.is_tracker).erase(entry.mapped());
}

proto::TrackerMessage::Lease WatcherTable::renew_lease(TimePoint now,
                                                       net::ConnectionId connection_id,
                                                       const proto::ClientMessage::Renew& renew,
                                                       bool is_refused) {
  const Watchers::iterator watcher = watchers_by_id_.at(connection_id);
  watcher->last_renewal_time = now;
  Watchers& list = get_list(watcher->is_tracker);
  list.splice(list.end(), list, watcher);
  set_listed(*watcher, !renew.is_withdrawn() && !is_refused);
  if (watcher->is_router && renew.confirms_consumers()) {
    confirming_routers_[connection_id] = &*watcher;
    for (const proto::Consumer& consumer : renew.confirmed_consumers()) {
      record_confirmation(now, connection_id, consumer);
    }
  } else if (watcher->is_router) {
    confirming_routers_.erase(connection_id);
  }
  watcher->feed->queue_changes(connection_id);
  proto::TrackerMessage::Lease lease;
  if (watcher->advertisement) lease = count_routers(now, *watcher);
  if (watcher->is_tracker) lease.set_watcher_count(count_live_watchers(now));
  return lease;
}

void WatcherTable::record_confirmation(TimePoint now, net::ConnectionId router_id,
                                       const proto::Consumer& consumer) {
  for (auto [entry, end] = consumers_.equal_range(consumer.name()); entry != end; ++entry) {
    Watcher& watcher = *entry->second;
    if (!watcher.advertisement ||
        watcher.advertisement->service_address() != consumer.service_address() ||
        !watcher.confirmed_router_ids.insert(router_id).second ||
        count_routers(now, watcher).pending_router_count() > 0) {
      continue;
    }
    // The consumer is ready once it has the answer to its next renewal.
    proto::TrackerMessage message;
    message.mutable_ping();
    watcher.channel->send(message);
  }
}

proto::TrackerMessage::Lease WatcherTable::count_routers(TimePoint now,
                                                         const Watcher& consumer) const {
  proto::TrackerMessage::Lease lease;
  for (const auto& [router_id, router] : confirming_routers_) {
    const bool is_compatible =
        router->fingerprint.empty() || router->fingerprint == consumer.fingerprint;
    if (!is_compatible || !router->is_live(now)) continue;
    if (consumer.confirmed_router_ids.contains(router_id)) {
      lease.set_confirmed_router_count(lease.confirmed_router_count() + 1);
    } else {
      lease.set_pending_router_count(lease.pending_router_count() + 1);
    }
  }
  return lease;
}

std::size_t WatcherTable::count_live_watchers(TimePoint now) const {
  const auto first_live =
      std::ranges::find_if(watchers_, [&](const Watcher& watcher) { return watcher.is_live(now); });
  return watchers_.size() - std::distance(watchers_.begin(), first_live);
}

void WatcherTable::remove_silent_listings(TimePoint now) {
  for (Watcher& watcher : watchers_) {
    if (watcher.is_live(now)) return;
    set_listed(watcher, false);
  }
}

void WatcherTable::set_listed(Watcher& consumer, bool is_listed) {
  if (!consumer.advertisement || std::exchange(consumer.is_listed, is_listed) == is_listed) return;
  for (auto& [format, feed] : feeds_) {
    if (format.omits_signals) continue;
    feed.add_message(create_listing(*consumer.advertisement, is_listed));
    is_listed ? schedule_batch() : feed.schedule_sweep();
  }
}

bool WatcherTable::can_defer_report(const std::string& pod_name) const {
  const auto pod = pods_.find(pod_name);
  if (pod == pods_.end()) return false;
  if (pod->second.state == proto::PodReport::HEALTHY) return true;
  return pod->second.state == proto::PodReport::JOINING &&
         std::ranges::none_of(
             feeds_, [&](const auto& entry) { return entry.second.has_granted_lease(pod_name); });
}

void WatcherTable::publish_reports(const std::set<std::string>& pod_names) {
  std::vector<std::string> urgent_pods;
  for (const std::string& name : pod_names) {
    if (!can_defer_report(name)) {
      urgent_pods.push_back(name);
    } else if (deferred_names_.insert(name).second) {
      deferred_pods_.push_back(name);
    }
  }
  for (auto& [format, feed] : feeds_) feed.update_reports(urgent_pods);
  if (!deferred_pods_.empty()) schedule_batch();
}

void WatcherTable::publish_incarnation(const std::string& pod_name) {
  reincarnated_pods_.insert(pod_name);
  if (!is_pacing_incarnations_) publish_next_incarnations();
}

void WatcherTable::publish_next_incarnations() {
  std::set<std::string> pod_names;
  while (!reincarnated_pods_.empty() && pod_names.size() < kMaxIncarnationsPerInterval) {
    pod_names.insert(reincarnated_pods_.extract(reincarnated_pods_.begin()));
  }
  is_pacing_incarnations_ = !pod_names.empty();
  if (!is_pacing_incarnations_) return;
  publish_reports(pod_names);
  incarnation_timer_->start(timeouts::kIncarnationReportInterval,
                            [this] { publish_next_incarnations(); });
}

void WatcherTable::schedule_batch() {
  if (std::exchange(is_batch_scheduled_, true)) return;
  batch_timer_->start(std::max(next_batch_time_ - runtime_.get_time(), Duration::zero()),
                      [this] { publish_batch(); });
}

void WatcherTable::publish_batch() {
  is_batch_scheduled_ = false;
  next_batch_time_ = runtime_.get_time();
  for (auto& [format, feed] : feeds_) {
    feed.update_reports(deferred_pods_);
    feed.schedule_sweep();
    if (format.is_background) continue;
    next_batch_time_ += static_cast<Duration::rep>(feed.get_subscriber_count()) *
                        timeouts::kBatchIntervalPerWatcher;
  }
  deferred_pods_.clear();
  deferred_names_.clear();
}

void WatcherTable::publish_signals(const std::set<std::string>& pod_names) {
  for (auto& [format, feed] : feeds_) {
    if (!format.omits_signals) feed.update_reports(std::vector(pod_names.begin(), pod_names.end()));
  }
}

void WatcherTable::ping_watchers(TimePoint now) {
  proto::TrackerMessage message;
  message.mutable_ping()->set_send_time_us(net::to_microseconds(now.time_since_epoch()));
  auto watcher = watchers_.rbegin();
  for (std::size_t count = std::min(watchers_.size(), kMaxPingCount); count > 0; --count) {
    (watcher++)->channel->send(message);
  }
}

}  // namespace kvhandoff::tracker
