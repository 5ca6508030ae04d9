#include "library/liveness/view_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <iterator>
#include <set>
#include <stdexcept>

#include "library/assertion.h"
#include "library/liveness/background_watch.h"
#include "library/liveness/message_batch.h"
#include "library/liveness/tracker_client.h"
#include "library/net/callback.h"
#include "library/net/random.h"
#include "library/net/units.h"
#include "library/timeouts.h"

namespace kvhandoff::liveness {
namespace {

/// So many advertisements of the largest size fit into one message.
constexpr int kMaxConfirmationCount = 256;
/// While a majority renews its leases, a consumer tries to reach a lost tracker at one in this many
/// renewals, unless its view is smaller than the second value.
constexpr std::size_t kReconnectPhaseCount = 4;
constexpr std::size_t kMinDeferringPodCount = 32;

Duration get_renew_interval(const proto::ClientMessage::Watch& watch) {
  if (watch.is_tracker()) return timeouts::kPeerRenewInterval;
  return watch.is_router() ? timeouts::kRouterRenewInterval : timeouts::kConsumerRenewInterval;
}

proto::ClientMessage::Watch create_watch(const FleetWatcherOptions& options,
                                         ViewClient::Owner owner, ViewClient::Group group) {
  proto::ClientMessage::Watch watch;
  watch.set_is_router(options.is_router);
  watch.set_is_tracker(owner == ViewClient::Owner::kTracker);
  watch.set_is_tracker_remote(true);
  watch.set_accepts_batches(true);
  watch.set_watches_decode_pods(options.watches_decode_pods);
  // Trackers count a watcher with a fingerprint as a consumer or a router.
  if (!options.watches_decode_pods || options.advertisement || options.is_router) {
    watch.set_fingerprint(options.fingerprint);
  }
  if (options.advertisement) {
    watch.mutable_advertisement()->set_name(options.advertisement->name);
    watch.mutable_advertisement()->set_service_address(options.advertisement->service_address);
  }
  validate_registration_size(watch);
  if (!group.has_member(watch.advertisement().name())) watch.clear_advertisement();
  return watch;
}

ConsumerInfo decode_consumer(const proto::Consumer& consumer) {
  return {consumer.name(), consumer.service_address(), consumer.fingerprint()};
}

}  // namespace

class ViewClient::Client final : public TrackerClient {
 public:
  Client(ViewClient& owner, std::size_t tracker_index, const net::PersistentClientOptions& options)
      : TrackerClient(owner.runtime_, options), owner_(owner), tracker_index_(tracker_index) {}

  void request_lease(std::uint64_t ping_time_us = 0) {
    if (!is_connected()) return;
    request_times_.push_back(owner_.runtime_.get_time());
    proto::ClientMessage message;
    message.mutable_renew()->set_is_withdrawn(!owner_.is_advertised_);
    message.mutable_renew()->set_ping_time_us(ping_time_us);
    message.mutable_renew()->set_omits_backlogs(owner_.options_.is_router &&
                                                !owner_.needs_backlogs());
    owner_.confirm_consumers(pending_consumers_, *message.mutable_renew());
    send(message);
  }

  /// Whether the connection is open, and has no unanswered lease request.
  [[nodiscard]] bool has_answered() const { return is_connected() && request_times_.empty(); }
  [[nodiscard]] std::size_t get_watcher_count() const { return watcher_count_; }

  /// Whether the tracker has answered for so long that every live consumer has reached it.
  [[nodiscard]] bool has_complete_list() const { return is_list_complete_; }

 private:
  void handle_connect() override {
    connect_time_ = owner_.runtime_.get_time();
    proto::ClientMessage message;
    *message.mutable_watch() = owner_.watch_;
    message.mutable_watch()->set_is_tracker_remote(
        !owner_.options_.trackers[tracker_index_].is_loopback());
    send_first_message(message);
    request_lease();
  }

  void handle_message(const proto::TrackerMessage& message) override {
    if (message.has_tracker_id()) {
      handle_greeting(message, owner_.clients_);
    } else if (message.has_pod_report() || message.has_batch()) {
      try {
        apply_reports(message);
      } catch (const std::invalid_argument& error) {
        return handle_close({net::CloseCause::kRejected, error.what()});
      }
    } else if (message.has_lease() && !request_times_.empty()) {
      handle_lease(message.lease());
    } else if (message.has_ping()) {
      request_lease(message.ping().send_time_us());
    } else if (message.has_consumer_added()) {
      const ConsumerInfo consumer = decode_consumer(message.consumer_added());
      consumers_.insert(consumer);
      pending_consumers_.insert(consumer);
      owner_.update_listing(consumer, true);
    } else if (message.has_consumer_removed()) {
      const auto entry = consumers_.extract(decode_consumer(message.consumer_removed()));
      if (!entry.empty()) {
        if (!consumers_.contains(entry.value())) pending_consumers_.erase(entry.value());
        owner_.update_listing(entry.value(), false);
      }
    }
    owner_.publish_changes();
  }

  void apply_reports(const proto::TrackerMessage& message) {
    const auto apply_report = [&](const proto::TrackerMessage& entry) {
      if (!entry.has_pod_report()) throw std::invalid_argument("a batch entry is no pod report");
      // A pod with another list of trackers can register with the wrong group.
      if (!owner_.group_.has_member(entry.pod_report().pod())) return;
      owner_.update_view(&FleetView::apply_report, tracker_index_, entry.pod_report());
    };
    if (!message.has_batch()) return apply_report(message);
    decompress_batch(message.batch(), apply_report);
  }

  void handle_lease(const proto::TrackerMessage::Lease& lease) {
    const TimePoint request_time = request_times_.front();
    request_times_.pop_front();
    owner_.update_view(&FleetView::renew_lease, tracker_index_, request_time);
    is_list_complete_ = request_time - connect_time_ >= timeouts::kMinCatchUpTime;
    watcher_count_ = lease.watcher_count();
    owner_.publish_backlogs(lease);
    if (owner_.is_registered() && is_provisional_error(lease.error(), request_time - connect_time_))
      return;
    owner_.update_confirmation(tracker_index_, lease);
    if (owner_.errors_.set_error(tracker_index_, lease.error())) {
      owner_.options_.on_event(owner_.errors_.create_event(owner_.runtime_.get_time()));
    }
  }

  void handle_disconnect(const std::string& /*description*/) override {
    request_times_.clear();
    is_list_complete_ = false;
    watcher_count_ = 0;
    pending_consumers_.clear();
    owner_.update_view(&FleetView::record_disconnect, tracker_index_);
    for (const ConsumerInfo& consumer : std::exchange(consumers_, {})) {
      owner_.unconfirmed_consumers_.push_back(consumer);
    }
  }

  void discard_answers() override {
    owner_.update_view(&FleetView::revoke_lease, tracker_index_);
    owner_.errors_.set_error(tracker_index_, {});
    owner_.confirmation_.discard_answer(tracker_index_);
  }

  ViewClient& owner_;
  std::size_t tracker_index_;
  TimePoint connect_time_;
  bool is_list_complete_ = false;
  /// When each unanswered lease request was sent.
  std::deque<TimePoint> request_times_;
  /// A consumer that reconnects is listed twice until its old connection ends.
  std::multiset<ConsumerInfo> consumers_;
  /// Those of `consumers_` that this router has yet to confirm to the tracker.
  std::set<ConsumerInfo> pending_consumers_;
  std::size_t watcher_count_ = 0;
};

ViewClient::ViewClient(Runtime& runtime, FleetWatcherOptions options, Owner owner, Group group,
                       VerdictHandler on_verdict)
    : runtime_(runtime),
      options_(std::move(options)),
      group_(group),
      watch_(create_watch(options_, owner, group)),
      on_verdict_(std::move(on_verdict)),
      view_(options_.trackers.size(), options_.fingerprint),
      errors_(options_.trackers.size()),
      confirmation_(options_.trackers.size()),
      renew_timer_(runtime, get_renew_interval(watch_), [this] { poll_trackers(); }) {
  if (options_.trackers.empty()) throw std::invalid_argument("trackers is empty");
  net::validate_secret(options_.secret);
  for (const Address& address : options_.trackers) {
    clients_.push_back(std::make_unique<Client>(
        *this, clients_.size(),
        net::PersistentClientOptions{address, options_.secret, get_renew_interval(watch_),
                                     options_.on_event}));
  }
  renew_timer_.start();
}

ViewClient::~ViewClient() = default;

FleetWatcher::Subscription ViewClient::subscribe(std::shared_ptr<const FleetCallbacks> callbacks) {
  const auto subscriber = std::make_shared<Subscriber>(Subscriber{std::move(callbacks)});
  FleetWatcher::Subscription subscription(
      subscriber.get(), [&runtime = runtime_, subscriber](void* /*pointer*/) {
        runtime.run_and_wait([&] { subscriber->is_active = false; });
      });
  if (subscriber->callbacks->on_pod && !needs_statuses()) {
    update_view(&FleetView::discard_statuses);
    update_view(&FleetView::take_changes, /*follows_only_verdicts=*/false);
  }
  subscribers_.push_back(subscriber);
  if (const auto& on_pod = subscriber->callbacks->on_pod) {
    for (const auto& [pod, status] : view_.get_statuses())
      net::run_callback(runtime_, on_pod, status);
  }
  if (const auto& on_consumer = subscriber->callbacks->on_consumer) {
    for (const auto& [consumer, listing_count] : listing_counts_) {
      net::run_callback(runtime_, on_consumer, consumer, true);
    }
  }
  return subscription;
}

std::vector<PodStatus> ViewClient::get_pods() const {
  if (!needs_statuses()) return view_.compute_statuses();
  std::vector<PodStatus> pods;
  for (const auto& [name, status] : view_.get_statuses()) pods.push_back(status);
  return pods;
}

void ViewClient::report_pod(const std::string& pod) {
  proto::ClientMessage message;
  message.mutable_report()->set_pod(pod);
  for (const auto& client : clients_) client->send(message);
}

void ViewClient::set_advertised(bool is_advertised) {
  if (std::exchange(is_advertised_, is_advertised) == is_advertised) return;
  for (const auto& client : clients_) client->request_lease();
}

std::size_t ViewClient::get_watcher_count() const {
  std::vector<std::size_t> counts(clients_.size());
  std::ranges::transform(clients_, counts.begin(), &Client::get_watcher_count);
  return get_majority_value(std::move(counts));
}

void ViewClient::confirm_consumers(std::set<ConsumerInfo>& consumers,
                                   proto::ClientMessage::Renew& renew) {
  // A callback may subscribe, or end its subscription.
  std::vector<std::shared_ptr<Subscriber>> subscribers;
  std::ranges::copy_if(subscribers_, std::back_inserter(subscribers), [](const auto& subscriber) {
    return subscriber->is_active && subscriber->callbacks->is_consumer_usable;
  });
  if (subscribers.empty()) return;
  renew.set_confirms_consumers(true);
  for (const ConsumerInfo& consumer : std::exchange(consumers, {})) {
    bool is_usable = renew.confirmed_consumers_size() < kMaxConfirmationCount;
    for (const auto& subscriber : subscribers) {
      if (!is_usable || !subscriber->is_active) continue;
      is_usable = false;
      const Task ask_router = [&] {
        is_usable = subscriber->callbacks->is_consumer_usable(consumer);
      };
      net::run_callback(runtime_, ask_router);
    }
    if (!is_usable) {
      consumers.insert(consumer);
      continue;
    }
    proto::Consumer& confirmation = *renew.add_confirmed_consumers();
    confirmation.set_name(consumer.name);
    confirmation.set_service_address(consumer.service_address);
  }
}

void ViewClient::update_confirmation(std::size_t tracker_index,
                                     const proto::TrackerMessage::Lease& lease) {
  const TimePoint now = runtime_.get_time();
  confirmation_.record_lease(now, tracker_index, lease);
  if (lease.pending_router_count() == 0 || !confirmation_.take_error(now)) return;
  options_.on_event(
      {.name = "registration_error",
       .time = now,
       .reason = "address",
       .detail = fmt::format("{} of {} routers cannot use the advertised address {}",
                             lease.pending_router_count(),
                             lease.pending_router_count() + lease.confirmed_router_count(),
                             watch_.advertisement().service_address())});
}

// Each connection brings a snapshot of the fleet. If all watchers of a machine applied theirs at
// once, a tracker's restart would delay their heartbeats to the other trackers.
bool ViewClient::should_defer_reconnects() {
  const std::size_t connected_count = std::ranges::count_if(clients_, &Client::is_connected);
  if (watch_.is_router() || watch_.is_tracker() || view_.get_pod_count() < kMinDeferringPodCount ||
      connected_count < get_majority(clients_.size())) {
    return false;
  }
  if (!reconnect_phase_) reconnect_phase_ = net::generate_random<std::uint8_t>(runtime_);
  return (renewal_count_ + *reconnect_phase_) % kReconnectPhaseCount != 0;
}

void ViewClient::poll_trackers() {
  // Every prefill rank watches every group, so their renewals are most of a tracker's load. While
  // all trackers answer, a majority renews the lease, and each tracker is omitted in turn.
  const bool rotates = is_background_watch(watch_) && clients_.size() >= 3;
  const bool defers_reconnects = should_defer_reconnects();
  for (const auto& client : clients_) {
    if (defers_reconnects && !client->has_connection()) continue;
    client->poll(timeouts::kLeaseDuration +
                 (rotates ? timeouts::kConsumerRenewInterval : Duration{}));
  }
  const bool omits_one = rotates && std::ranges::all_of(clients_, &Client::has_answered);
  ++renewal_count_;
  for (std::size_t index = 0; index < clients_.size(); ++index) {
    if (!omits_one || index != renewal_count_ % clients_.size()) clients_[index]->request_lease();
  }
  if (std::ranges::any_of(clients_, &Client::has_complete_list)) {
    for (const ConsumerInfo& consumer : std::exchange(unconfirmed_consumers_, {})) {
      update_listing(consumer, false);
    }
  }
  publish_changes();
  std::erase_if(subscribers_, [](const auto& subscriber) { return !subscriber->is_active; });
}

template <typename Callback, typename... Arguments>
void ViewClient::notify_subscribers(Callback FleetCallbacks::*callback,
                                    const Arguments&... arguments) {
  // A callback may subscribe. The new subscriber's snapshot already includes this change.
  const std::size_t subscriber_count = subscribers_.size();
  for (std::size_t index = 0; index < subscriber_count; ++index) {
    const Subscriber& subscriber = *subscribers_[index];
    if (subscriber.is_active) {
      net::run_callback(runtime_, (*subscriber.callbacks).*callback, arguments...);
    }
  }
}

void ViewClient::publish_changes() {
  if (!update_view(&FleetView::update_leases, runtime_.get_time())) return;
  if (!needs_statuses() && !on_verdict_) {
    update_view(&FleetView::discard_statuses);
  } else {
    for (const PodStatus& status : update_view(&FleetView::take_changes, !needs_statuses())) {
      if (on_verdict_) publish_verdict(status);
      notify_subscribers(&FleetCallbacks::on_pod, status);
    }
  }
  notify_subscribers(&FleetCallbacks::on_change);
}

void ViewClient::publish_verdict(const PodStatus& status) {
  const std::string& pod = status.domain.pod;
  if (std::exchange(last_verdicts_[pod], status.verdict) != status.verdict) on_verdict_(status);
  if (status.ranks.empty()) last_verdicts_.erase(pod);
}

bool ViewClient::needs_statuses() const {
  return std::ranges::any_of(subscribers_, [](const auto& subscriber) {
    return subscriber->is_active && subscriber->callbacks->on_pod;
  });
}

bool ViewClient::needs_backlogs() const {
  return std::ranges::any_of(subscribers_, [](const auto& subscriber) {
    return subscriber->is_active && subscriber->callbacks->on_backlogs;
  });
}

void ViewClient::publish_backlogs(const proto::TrackerMessage::Lease& lease) {
  std::vector<Duration> backlogs;
  for (const proto::TrackerMessage::Lease::Backlogs& entry : lease.backlogs()) {
    backlogs.resize(entry.backlog_us_size());
    std::ranges::transform(entry.backlog_us(), backlogs.begin(), net::from_microseconds);
    notify_subscribers(&FleetCallbacks::on_backlogs, entry.pod(), backlogs);
  }
}

void ViewClient::update_listing(const ConsumerInfo& consumer, bool is_listed) {
  if (!options_.fingerprint.empty() && consumer.fingerprint != options_.fingerprint) return;
  if (!group_.has_member(consumer.name)) return;
  std::size_t& listing_count = listing_counts_[consumer];
  KVHANDOFF_ASSERT(is_listed || listing_count > 0);
  const bool is_change = is_listed ? listing_count++ == 0 : --listing_count == 0;
  if (listing_count == 0) listing_counts_.erase(consumer);
  if (is_change) notify_subscribers(&FleetCallbacks::on_consumer, consumer, is_listed);
}

Event create_status_event(std::string_view name, TimePoint now, const PodStatus& status) {
  return {.name = name,
          .time = now,
          .domain = status.domain,
          .incarnation = status.incarnation,
          .verdict = to_string(status.verdict),
          .detail = status.evidence};
}

}  // namespace kvhandoff::liveness
