// Connects a `VoteLedger` to ranks, watchers and data probes.
#include "kvhandoff/tracker.h"

#include <fmt/format.h>

#include <stdexcept>

#include "library/liveness/view_client.h"
#include "library/net/call.h"
#include "library/net/observed_clock.h"
#include "library/net/random.h"
#include "library/net/server.h"
#include "library/net/units.h"
#include "library/tracker/prober.h"
#include "library/tracker/vote_ledger.h"

namespace kvhandoff {
namespace {

using std::chrono::milliseconds;

constexpr Duration kTickInterval = milliseconds(25);
constexpr Duration kPeerRenewInterval = milliseconds(100);
constexpr Duration kMinTimeout = milliseconds(200);
/// A shorter pause of the tracker is too short for any rank to drop its connection.
constexpr Duration kMinPauseDuration = milliseconds(700);
constexpr Duration kMaxCatchUpTime = std::chrono::seconds(3);
/// Longer than ranks and watchers take to reconnect.
constexpr Duration kMinCatchUpTime = milliseconds(700);
/// Watchers and ranks send something several times a second.
constexpr Duration kClientSilenceTimeout = std::chrono::seconds(30);

TrackerOptions validate_options(TrackerOptions options) {
  if (options.heartbeat_timeout < kMinTimeout || options.probe_timeout < kMinTimeout) {
    throw std::invalid_argument(fmt::format(
        "heartbeat_timeout is {} ms and probe_timeout is {} ms, expected at least {} ms",
        net::to_milliseconds(options.heartbeat_timeout),
        net::to_milliseconds(options.probe_timeout), net::to_milliseconds(kMinTimeout)));
  }
  return options;
}

}  // namespace

class Tracker::Impl {
 public:
  Impl(Runtime& runtime, TrackerOptions options)
      : runtime_(runtime),
        options_(validate_options(std::move(options))),
        ledger_(options_, net::generate_random<std::uint64_t>(runtime)),
        prober_(runtime, options_),
        server_(runtime, options_.listen_address, Traffic::kControl, options_.secret,
                net::Server<Connection>::create_factory(*this)),
        peers_(
            runtime,
            {.trackers = options_.trackers.empty() ? std::vector{get_address()} : options_.trackers,
             .secret = options_.secret,
             .on_event = options_.on_event},
            kPeerRenewInterval, std::bind_front(&Impl::report_verdict, this)),
        timer_(runtime, kTickInterval, [this] { run_tick(); }) {
    timer_.start();
  }

  [[nodiscard]] Address get_address() const { return server_.get_address(); }
  [[nodiscard]] std::vector<PodStatus> get_pods() const { return peers_.get_pods(); }

  [[nodiscard]] bool has_caught_up() const {
    const Duration uptime = runtime_.get_time() - start_time_;
    const auto has_opinion = [&](const auto& status) {
      const auto pod = ledger_.get_pods().find(status.first);
      return pod != ledger_.get_pods().end() && pod->second.state != proto::Opinion::JOINING;
    };
    return uptime >= kMaxCatchUpTime ||
           (uptime >= kMinCatchUpTime &&
            std::ranges::all_of(peers_.get_view().get_statuses(), has_opinion));
  }

 private:
  class Connection final : public net::MessageChannel<proto::ClientMessage> {
   public:
    Connection(Impl& tracker, net::ConnectionId connection_id, std::unique_ptr<Stream> stream)
        : MessageChannel(tracker.runtime_, std::move(stream), net::Side::kServer,
                         tracker.options_.secret),
          tracker_(tracker),
          connection_id_(connection_id),
          last_input_time_(tracker.get_observed_time()) {}

    void close_if_silent(TimePoint now) {
      if (now - last_input_time_ >= kClientSilenceTimeout) close({});
    }

    [[nodiscard]] const proto::ClientMessage::Watch& get_watch() const { return watch_; }

   private:
    void handle_message(const proto::ClientMessage& message) override {
      last_input_time_ = tracker_.get_observed_time();
      try {
        apply_message(message, last_input_time_);
      } catch (const std::invalid_argument& error) {
        return reject(error.what());
      }
      tracker_.apply_actions();
    }

    void apply_message(const proto::ClientMessage& message, TimePoint now) {
      tracker::VoteLedger& ledger = tracker_.ledger_;
      if (message.has_heartbeat()) {
        ledger.record_heartbeat(now, connection_id_, message.heartbeat());
      } else if (message.has_renew()) {
        send(tracker_.create_lease(now, watch_.is_router()));
      } else if (message.has_registration()) {
        ledger.register_rank(now, connection_id_, message.registration());
      } else if (message.has_leave()) {
        ledger.record_leave(now, connection_id_);
      } else if (message.has_report()) {
        ledger.record_report(now, message.report().pod());
      } else if (message.has_watch() && !tracker_.watchers_.contains(connection_id_)) {
        watch_ = message.watch();
        tracker_.add_watcher(connection_id_, *this);
      }
    }

    void handle_close(const net::CloseReason& reason) override {
      tracker_.remove_connection(connection_id_, reason);
    }

    Impl& tracker_;
    net::ConnectionId connection_id_;
    TimePoint last_input_time_;
    proto::ClientMessage::Watch watch_;
  };

  /// Messages do not advance the clock. An overloaded tracker handles them without a break while
  /// other sockets wait, but each tick waits behind every socket that was ready before it.
  TimePoint get_observed_time() {
    const TimePoint now = runtime_.get_time();
    if (clock_.get_gap(now) >= kMinPauseDuration) ledger_.record_own_pause(clock_.advance(now));
    return clock_.get_time(now);
  }

  void run_tick() {
    const TimePoint now = get_observed_time();
    clock_.advance(runtime_.get_time());
    ledger_.check_timeouts(
        now, peers_.get_view().has_quorum(runtime_.get_time(), options_.heartbeat_timeout / 2));
    apply_actions();
    prober_.start_due_hedges(now);
    if (now < next_sweep_time_) return;
    next_sweep_time_ = now + std::chrono::seconds(1);
    const auto& connections = server_.get_connections();
    for (auto entry = connections.begin(); entry != connections.end();) {
      (entry++)->second->close_if_silent(now);
    }
  }

  void add_watcher(net::ConnectionId connection_id, Connection& watcher) {
    for (const auto& [name, pod] : ledger_.get_pods()) watcher.queue(create_opinion(name));
    proto::TrackerMessage message;
    for (const auto& [other_id, other] : watchers_) {
      if (!watcher.get_watch().is_router() || !other->get_watch().has_advertisement()) continue;
      *message.mutable_consumer_added() = other->get_watch().advertisement();
      watcher.queue(message);
    }
    watcher.flush();
    watchers_[connection_id] = &watcher;
    announce_consumer(watcher, &proto::TrackerMessage::mutable_consumer_added);
  }

  void announce_consumer(const Connection& watcher,
                         proto::Consumer* (proto::TrackerMessage::*get_field)()) {
    if (!watcher.get_watch().has_advertisement()) return;
    proto::TrackerMessage message;
    *(message.*get_field)() = watcher.get_watch().advertisement();
    for (const auto& [other_id, other] : watchers_) {
      if (other->get_watch().is_router()) other->send(message);
    }
  }

  void remove_connection(net::ConnectionId connection_id, const net::CloseReason& reason) {
    net::report_rejection(options_.on_event, runtime_.get_time(), reason);
    if (const auto watcher = watchers_.extract(connection_id)) {
      announce_consumer(*watcher.mapped(), &proto::TrackerMessage::mutable_consumer_removed);
    }
    ledger_.record_disconnect(get_observed_time(), connection_id);
    server_.remove_connection(connection_id);
    apply_actions();
  }

  /// Runs after every input of the ledger, so a lease never overtakes a vote.
  void apply_actions() {
    const tracker::LedgerActions actions = ledger_.take_actions();
    for (const proto::Opinion& vote : actions.votes) {
      const bool is_dead = vote.state() == proto::Opinion::DEAD;
      options_.on_event(liveness::create_status_event(
          "vote", runtime_.get_time(),
          {.domain = {vote.host(), vote.pod()},
           .verdict = is_dead ? Verdict::kDead : Verdict::kQuarantined,
           .incarnation = vote.incarnation(),
           .evidence = vote.evidence()}));
    }
    if (!actions.changed_pods.empty()) publish_opinions(actions.changed_pods);
    for (const auto& [session_id, instruction] : actions.instructions) {
      if (Connection* connection = server_.find_connection(session_id)) {
        connection->send(instruction);
      }
    }
    for (const tracker::LedgerActions::Probe& probe : actions.probes) {
      prober_.start_probe(get_observed_time(), probe, [this, probe](const auto& result) {
        ledger_.record_probe(get_observed_time(), probe, result);
        apply_actions();
      });
    }
  }

  void publish_opinions(const std::set<std::string>& pods) {
    std::vector<proto::TrackerMessage> messages;
    messages.reserve(pods.size());
    for (const std::string& pod : pods) messages.push_back(create_opinion(pod));
    for (const auto& [connection_id, watcher] : watchers_) {
      for (const proto::TrackerMessage& message : messages) watcher->queue(message);
    }
    // A flush costs one system call for each watcher, so the changes of one turn of the event loop
    // share it. See journal/liveness-topology.md.
    if (std::exchange(is_flush_pending_, true)) return;
    runtime_.post(lifetime_.guard([this] {
      is_flush_pending_ = false;
      for (const auto& [connection_id, watcher] : watchers_) watcher->flush();
    }));
  }

  [[nodiscard]] proto::TrackerMessage create_opinion(const std::string& pod) const {
    proto::TrackerMessage message;
    if (const auto entry = ledger_.get_pods().find(pod); entry != ledger_.get_pods().end()) {
      *message.mutable_opinion() = entry->second.get_opinion();
    } else {
      message.mutable_opinion()->set_pod(pod);
      message.mutable_opinion()->set_state(proto::Opinion::FORGOTTEN);
    }
    return message;
  }

  [[nodiscard]] proto::TrackerMessage create_lease(TimePoint now, bool includes_backlogs) const {
    proto::TrackerMessage message;
    proto::TrackerMessage::Lease& lease = *message.mutable_lease();
    if (!includes_backlogs) return message;
    for (const auto& [name, pod] : ledger_.get_pods()) {
      if (pod.state != proto::Opinion::HEALTHY) continue;
      proto::TrackerMessage::Lease::Backlogs& backlogs = *lease.add_backlogs();
      backlogs.set_pod(name);
      for (const tracker::RankRecord& rank : pod.ranks) {
        backlogs.add_backlog_us(net::to_microseconds(rank.backlog_end - now));
      }
    }
    return message;
  }

  void report_verdict(const PodStatus& status) const {
    const bool has_failed =
        status.verdict == Verdict::kDead || status.verdict == Verdict::kQuarantined;
    if (!has_failed && status.verdict != Verdict::kHealthy) return;
    options_.on_event(liveness::create_status_event(has_failed ? "verdict" : "readmit",
                                                    runtime_.get_time(), status));
  }

  Runtime& runtime_;
  TrackerOptions options_;
  TimePoint start_time_ = runtime_.get_time();
  net::ObservedClock clock_{kTickInterval};
  tracker::VoteLedger ledger_;
  tracker::Prober prober_;
  net::Server<Connection> server_;
  std::map<net::ConnectionId, Connection*> watchers_;
  /// Trackers watch each other only to log the majority's verdicts and to notice their own
  /// isolation. No vote depends on another tracker's opinion.
  liveness::ViewClient peers_;
  TimePoint next_sweep_time_;
  bool is_flush_pending_ = false;
  net::PeriodicTimer timer_;
  net::Lifetime lifetime_;
};

Tracker::Tracker(Runtime& runtime, TrackerOptions options) : runtime_(runtime) {
  runtime_.run_and_wait([&] { impl_ = std::make_unique<Impl>(runtime, std::move(options)); });
}

Tracker::~Tracker() {
  runtime_.run_and_wait([&] { impl_.reset(); });
}

Address Tracker::get_address() const {
  return net::call_on(runtime_, [&] { return impl_->get_address(); });
}

bool Tracker::has_caught_up() const {
  return net::call_on(runtime_, [&] { return impl_->has_caught_up(); });
}

std::vector<PodStatus> Tracker::get_pods() const {
  return net::call_on(runtime_, [&] { return impl_->get_pods(); });
}

}  // namespace kvhandoff
