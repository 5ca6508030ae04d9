#include "library/liveness/view_client.h"

#include <deque>
#include <set>
#include <stdexcept>

#include "library/liveness/quorum.h"
#include "library/net/persistent_client.h"
#include "library/net/units.h"

namespace kvhandoff::liveness {

class ViewClient::TrackerClient final : public net::PersistentClient<proto::TrackerMessage> {
 public:
  TrackerClient(ViewClient& owner, std::size_t tracker_index, net::PersistentClientOptions options)
      : PersistentClient(owner.runtime_, std::move(options)),
        owner_(owner),
        tracker_index_(tracker_index) {}

  void request_lease() {
    if (!is_connected()) return;
    request_times_.push_back(owner_.runtime_.get_time());
    proto::ClientMessage message;
    message.mutable_renew();
    send(message);
  }

 private:
  void handle_connect() override {
    proto::ClientMessage message;
    proto::ClientMessage::Watch& watch = *message.mutable_watch();
    watch.set_is_router(owner_.options_.is_router);
    if (const auto& advertisement = owner_.options_.advertisement) {
      watch.mutable_advertisement()->set_name(advertisement->name);
      watch.mutable_advertisement()->set_service_address(advertisement->service_address);
    }
    send(message);
    request_lease();
  }

  void handle_message(const proto::TrackerMessage& message) override {
    if (message.has_opinion()) {
      try {
        owner_.view_.apply_opinion(tracker_index_, message.opinion());
      } catch (const std::invalid_argument& error) {
        return handle_close({net::CloseCause::kRejected, error.what()});
      }
    } else if (message.has_lease() && !request_times_.empty()) {
      owner_.view_.renew_lease(tracker_index_, request_times_.front());
      request_times_.pop_front();
      owner_.publish_backlogs(message.lease());
    } else if (message.has_consumer_added()) {
      const ConsumerInfo consumer = decode_consumer(message.consumer_added());
      consumers_.insert(consumer);
      owner_.update_listing(consumer, true);
    } else if (message.has_consumer_removed()) {
      const auto entry = consumers_.extract(decode_consumer(message.consumer_removed()));
      if (!entry.empty()) owner_.update_listing(entry.value(), false);
    }
    owner_.publish_changes();
  }

  void handle_disconnect(const std::string& /*description*/) override {
    request_times_.clear();
    owner_.view_.clear_tracker(tracker_index_);
    owner_.publish_changes();
    for (const ConsumerInfo& consumer : std::exchange(consumers_, {})) {
      owner_.update_listing(consumer, false);
    }
  }

  static ConsumerInfo decode_consumer(const proto::Consumer& consumer) {
    return {consumer.name(), consumer.service_address()};
  }

  ViewClient& owner_;
  std::size_t tracker_index_;
  /// When each unanswered lease request was sent.
  std::deque<TimePoint> request_times_;
  /// A consumer that reconnects is listed twice until its old connection ends.
  std::multiset<ConsumerInfo> consumers_;
};

ViewClient::ViewClient(Runtime& runtime, FleetWatcherOptions options, Duration renew_interval,
                       VerdictHandler on_verdict)
    : runtime_(runtime),
      options_(std::move(options)),
      on_verdict_(std::move(on_verdict)),
      view_(options_.trackers.size()),
      renew_timer_(runtime, renew_interval, [this] { poll_trackers(); }) {
  if (options_.trackers.empty()) throw std::invalid_argument("trackers is empty");
  validate_trackers(options_.trackers);
  for (const Address& address : options_.trackers) {
    clients_.push_back(std::make_unique<TrackerClient>(
        *this, clients_.size(),
        net::PersistentClientOptions{address, options_.secret, renew_interval, options_.on_event}));
  }
  renew_timer_.start();
}

ViewClient::~ViewClient() = default;

FleetWatcher::Subscription ViewClient::subscribe(FleetCallbacks callbacks) {
  auto subscription = std::make_shared<FleetCallbacks>(std::move(callbacks));
  std::erase_if(subscribers_, [](const auto& subscriber) { return subscriber.expired(); });
  subscribers_.push_back(subscription);
  return subscription;
}

void ViewClient::report_pod(const std::string& pod) {
  proto::ClientMessage message;
  message.mutable_report()->set_pod(pod);
  for (const auto& client : clients_) client->send(message);
}

std::vector<PodStatus> ViewClient::get_pods() const {
  std::vector<PodStatus> pods;
  for (const auto& [name, status] : view_.get_statuses()) pods.push_back(status);
  return pods;
}

void ViewClient::poll_trackers() {
  for (const auto& client : clients_) {
    client->poll(kLeaseDuration);
    client->request_lease();
  }
  publish_changes();
}

template <typename Callback, typename... Arguments>
void ViewClient::notify_subscribers(Callback FleetCallbacks::*callback,
                                    const Arguments&... arguments) {
  // The list is copied because a callback may subscribe.
  for (const auto& subscriber : std::vector(subscribers_)) {
    const auto callbacks = subscriber.lock();
    if (callbacks && *callbacks.*callback) (*callbacks.*callback)(arguments...);
  }
}

void ViewClient::publish_changes() {
  for (const PodStatus& status : view_.update_statuses(runtime_.get_time())) {
    const std::string& pod = status.domain.pod;
    if (std::exchange(last_verdicts_[pod], status.verdict) != status.verdict) on_verdict_(status);
    if (status.ranks.empty()) last_verdicts_.erase(pod);
    notify_subscribers(&FleetCallbacks::on_pod, status);
  }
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
  std::size_t& listing_count = listing_counts_[consumer];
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
