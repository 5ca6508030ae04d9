// Connects a `PodHealthTable` to ranks, watchers and data probes.
#include "kvhandoff/tracker.h"

#include <fmt/format.h>

#include <list>
#include <stdexcept>

#include "library/liveness/grouped_view_client.h"
#include "library/net/call.h"
#include "library/net/callback.h"
#include "library/net/observed_clock.h"
#include "library/net/random.h"
#include "library/net/server.h"
#include "library/net/units.h"
#include "library/timeouts.h"
#include "library/tracker/identity.h"
#include "library/tracker/liveness_prober.h"
#include "library/tracker/pod_health_table.h"
#include "library/tracker/port_check.h"
#include "library/tracker/prober.h"
#include "library/tracker/watcher_table.h"
#include "library/transfer/validation.h"

namespace kvhandoff {
namespace {

using Role = tracker::FingerprintRegistry::Role;

TrackerOptions validate_options(TrackerOptions options) {
  constexpr Duration kMinTimeout = timeouts::kMinTrackerTimeout;
  if (options.heartbeat_timeout < kMinTimeout || options.probe_timeout < kMinTimeout) {
    throw std::invalid_argument(fmt::format(
        "heartbeat_timeout is {} ms and probe_timeout is {} ms, expected at least {} ms",
        net::to_milliseconds(options.heartbeat_timeout),
        net::to_milliseconds(options.probe_timeout), net::to_milliseconds(kMinTimeout)));
  }
  if (options.failure_scope == FailureScope::kHost &&
      liveness::split_trackers(options.trackers).size() > 1) {
    throw std::invalid_argument(
        "the failure domain `host` needs trackers without groups, because groups divide the pods "
        "of a host");
  }
  for (Duration* duration :
       {&options.heartbeat_timeout, &options.probe_timeout, &options.idle_probe_interval}) {
    *duration = transfer::clamp_duration(*duration);
  }
  return options;
}

/// Empty for a watcher that only observes, and so has no fingerprint to compare.
std::optional<Role> get_role(const proto::ClientMessage::Watch& watch) {
  if (watch.has_advertisement()) return Role::kConsumer;
  if (watch.fingerprint().empty()) return std::nullopt;
  return watch.is_router() ? Role::kRouter : Role::kConsumer;
}

}  // namespace

class Tracker::Impl {
 public:
  Impl(Runtime& runtime, TrackerOptions options)
      : runtime_(runtime),
        options_(validate_options(net::guard_event_sink(runtime, std::move(options)))),
        table_(options_, net::generate_random<std::uint64_t>(runtime)),
        prober_(runtime, options_),
        server_(runtime, options_.listen_address, Traffic::kControl, options_.secret,
                net::Server<Connection>::create_factory(*this)),
        watchers_(runtime, table_.get_pods()),
        peers_(
            runtime,
            {.trackers = options_.trackers.empty() ? std::vector{get_address()} : options_.trackers,
             .secret = options_.secret,
             .watches_decode_pods = true,
             .on_event = options_.on_event},
            liveness::ViewClient::Owner::kTracker, std::bind_front(&Impl::report_verdict, this)),
        timer_(runtime, timeouts::kTrackerTickInterval, [this] { run_tick(); }) {
    timer_.start();
  }

  [[nodiscard]] Address get_address() const { return server_.get_address(); }
  [[nodiscard]] std::vector<PodStatus> get_pods() const {
    std::vector<PodStatus> pods = peers_.get_pods();
    std::erase_if(pods, [](const PodStatus& pod) { return pod.is_decode_pod; });
    return pods;
  }

  [[nodiscard]] bool has_caught_up() const { return has_caught_up_; }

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
      if (now - last_input_time_ >= timeouts::kClientSilenceTimeout) close({});
    }

    void send_instruction(const proto::TrackerMessage::Instruction& instruction) {
      proto::TrackerMessage message;
      *message.mutable_instruction() = instruction;
      if (const auto error = find_error(); error && !instruction.has_error()) {
        *message.mutable_instruction()->mutable_error() = *error;
      }
      send(message);
    }

   private:
    /// The first message decides.
    enum class Client { kUnknown, kRank, kWatcher, kRouter, kTracker };

    void handle_message(const proto::ClientMessage& message) override {
      const TimePoint now = last_input_time_ = tracker_.get_observed_time();
      try {
        if (client_ == Client::kUnknown) {
          handle_first_message(now, message);
        } else if (client_ == Client::kRank) {
          handle_rank_message(now, message);
        } else {
          handle_watcher_message(now, message);
        }
      } catch (const std::invalid_argument& error) {
        return reject(error.what());
      }
      tracker_.apply_actions();
    }

    void handle_first_message(TimePoint now, const proto::ClientMessage& message) {
      proto::TrackerMessage greeting;
      greeting.set_tracker_id(tracker_.tracker_id_);
      greeting.set_protocol_version(liveness::kProtocolVersion);
      greeting.set_tracker_group(tracker_.options_.group);
      queue(greeting);
      if (message.tracker_group() != greeting.tracker_group()) {
        flush();
        throw std::invalid_argument(
            fmt::format("the client expects group {}, but this tracker has group {}",
                        message.tracker_group(), greeting.tracker_group()));
      }
      if (message.has_registration() || message.has_decode_registration()) {
        const proto::Registration& registration =
            message.has_registration() ? message.registration() : message.decode_registration();
        liveness::validate_registration_size(registration);
        tracker_.table_.register_rank(now, connection_id_, registration);
        client_ = Client::kRank;
        if (!registration.is_decode_pod()) role_ = Role::kRank;
        fingerprint_ = registration.fingerprint();
      } else if (message.has_watch()) {
        const proto::ClientMessage::Watch& watch = message.watch();
        liveness::validate_registration_size(watch);
        client_ = watch.is_router() ? Client::kRouter : Client::kWatcher;
        if (watch.is_tracker()) client_ = Client::kTracker;
        role_ = get_role(watch);
        fingerprint_ = watch.fingerprint();
        address_error_ = tracker::check_advertised_address(tracker_.options_.listen_address,
                                                           watch.is_tracker_remote(),
                                                           watch.advertisement().service_address());
        tracker_.watchers_.add_watcher(connection_id_, *this, watch);
      } else {
        throw std::invalid_argument("the first message is neither a registration nor a watch");
      }
      if (role_) tracker_.fingerprints_.add_node(*role_, fingerprint_);
      flush();
    }

    void handle_rank_message(TimePoint now, const proto::ClientMessage& message) {
      if (message.has_heartbeat()) {
        record_ping_answer(now, message.heartbeat().ping_time_us());
        tracker_.table_.record_heartbeat(now, connection_id_, message.heartbeat());
        tracker_.table_.set_refused(connection_id_, find_error().has_value());
      } else if (message.has_leave()) {
        tracker_.table_.record_leave(now, connection_id_);
      }
    }

    void handle_watcher_message(TimePoint now, const proto::ClientMessage& message) {
      if (client_ != Client::kTracker) tracker_.table_.record_watcher_input(now);
      if (message.has_report()) {
        tracker_.table_.record_failure_report(now, message.report().pod());
      } else if (message.has_renew()) {
        record_ping_answer(now, message.renew().ping_time_us());
        // The input may have caused a vote, which must precede the lease.
        tracker_.apply_actions();
        proto::TrackerMessage reply;
        proto::TrackerMessage::Lease& lease = *reply.mutable_lease();
        lease = tracker_.watchers_.renew_lease(now, connection_id_, message.renew(),
                                               address_error_.has_value());
        if (client_ == Client::kRouter && !message.renew().omits_backlogs()) {
          tracker_.add_backlogs(now, lease);
        }
        if (const auto error = find_error()) *lease.mutable_error() = *error;
        send(reply);
      }
    }

    /// `ping_time_us` is 0 in a message that answers no ping.
    void record_ping_answer(TimePoint now, std::uint64_t ping_time_us) {
      if (ping_time_us == 0) return;
      const std::uint64_t age_us = net::to_microseconds(now.time_since_epoch()) - ping_time_us;
      tracker_.table_.record_round_trip(now, now - net::from_microseconds(age_us));
    }

    [[nodiscard]] std::optional<proto::RegistrationError> find_error() const {
      if (address_error_ || !role_) return address_error_;
      return tracker_.fingerprints_.find_conflict(
          *role_, fingerprint_, [this] { return tracker_.has_rank_in_other_group(fingerprint_); });
    }

    void handle_close(const net::CloseReason& reason) override {
      if (role_) tracker_.fingerprints_.remove_node(*role_, fingerprint_);
      tracker_.remove_connection(connection_id_, reason);
    }

    Impl& tracker_;
    net::ConnectionId connection_id_;
    TimePoint last_input_time_;
    Client client_ = Client::kUnknown;
    /// Set while `fingerprint_` is counted in the tracker's registry.
    std::optional<Role> role_;
    std::string fingerprint_;
    /// Why routers could not use a watcher's advertisement.
    std::optional<proto::RegistrationError> address_error_;
  };

  struct PendingPortCheck {
    tracker::RankProcess process;
    std::unique_ptr<tracker::PortCheck> check;
  };

  /// Messages do not advance the clock. An overloaded tracker handles them without a break while
  /// other sockets wait, but each tick waits behind every socket that was ready before it.
  TimePoint get_observed_time() {
    const TimePoint now = runtime_.get_time();
    if (clock_.get_gap(now) >= timeouts::kMinTrackerPause) {
      table_.record_own_pause(clock_.advance(now));
    }
    busy_clock_.advance(now);
    return clock_.get_time(now);
  }

  [[nodiscard]] bool has_rank_in_other_group(const std::string& fingerprint) const {
    const auto has_match = [&](const auto& entry) {
      const PodStatus& pod = entry.second;
      return pod.fingerprint == fingerprint && !pod.is_decode_pod &&
             std::ranges::any_of(pod.ranks, &RankStatus::connected);
    };
    return std::ranges::any_of(peers_.get_groups(), [&](const auto& group) {
      return group.get() != &group_ &&
             std::ranges::any_of(group->get_view().get_statuses(), has_match);
    });
  }

  /// Whether the fleet would keep its majority without one of the other trackers.
  [[nodiscard]] bool can_replace_peer(TimePoint now) const {
    const auto is_decided = [&](const auto& entry) {
      const auto pod = table_.get_pods().find(entry.first);
      return entry.second.verdict != Verdict::kHealthy ||
             (pod != table_.get_pods().end() && pod->second.state != proto::PodReport::JOINING);
    };
    const liveness::FleetView& view = group_.get_view();
    return runtime_.get_time() - start_time_ >= timeouts::kMinCatchUpTime &&
           view.has_quorum(runtime_.get_time(), timeouts::kLeaseDuration) &&
           std::ranges::all_of(view.get_statuses(), is_decided) &&
           watchers_.count_live_watchers(now) >= group_.get_watcher_count();
  }

  void run_tick() {
    const TimePoint now = get_observed_time();
    const Duration unobserved_time = clock_.get_unobserved_time(runtime_.get_time());
    clock_.advance(runtime_.get_time());
    const TimePoint busy_now = busy_clock_.advance(runtime_.get_time());
    const TimePoint tick_start = std::exchange(last_tick_time_, now);
    const Duration running_time = busy_now - std::exchange(last_tick_busy_time_, busy_now);
    const Duration busy_time =
        std::clamp(running_time - (now - tick_start), Duration::zero(), unobserved_time);
    const auto has_quorum = [&](Duration max_age) {
      return group_.get_view().has_quorum(runtime_.get_time(), max_age);
    };
    // An only tracker is its own majority.
    constexpr Duration kMaxAnswerAge =
        timeouts::kPeerRenewInterval + timeouts::kTrackerTickInterval;
    if (has_quorum(kMaxAnswerAge) && group_.get_trackers().size() > 1) {
      table_.record_round_trip(now, now - kMaxAnswerAge);
    }
    table_.check_timeouts(now, has_quorum(options_.heartbeat_timeout / 2));
    // These count from the next tick, when the input that arrived meanwhile has been read.
    if (busy_time > Duration::zero()) table_.record_busy_time(tick_start, busy_time);
    if (unobserved_time > busy_time) table_.record_short_pause(now, unobserved_time - busy_time);
    apply_actions();
    prober_.start_due_hedges(now);
    has_caught_up_ = has_caught_up_ || can_replace_peer(now);
    port_checks_.remove_if([&](const PendingPortCheck& entry) {
      return !table_.is_awaiting_reconnect(entry.process);
    });
    if (!table_.is_in_grace_period(now)) watchers_.remove_silent_listings(now);
    if (now < next_sweep_time_) return;
    next_sweep_time_ = now + std::chrono::seconds(1);
    const auto& connections = server_.get_connections();
    for (auto entry = connections.begin(); entry != connections.end();) {
      (entry++)->second->close_if_silent(now);
    }
  }

  void remove_connection(net::ConnectionId connection_id, const net::CloseReason& reason) {
    net::report_rejection(options_.on_event, runtime_.get_time(), reason);
    watchers_.remove_watcher(connection_id);
    table_.record_disconnect(get_observed_time(), connection_id);
    server_.remove_connection(connection_id);
    apply_actions();
  }

  /// Runs after every input of the table, so a lease never overtakes a vote.
  void apply_actions() {
    const tracker::TrackerActions actions = table_.take_actions();
    for (const proto::PodReport& vote : actions.votes) report_vote(vote);
    if (!actions.changed_pods.empty()) watchers_.publish_reports(actions.changed_pods);
    for (const std::string& pod : actions.reincarnated_pods) watchers_.publish_incarnation(pod);
    if (!actions.signalled_pods.empty()) watchers_.publish_signals(actions.signalled_pods);
    const TimePoint ping_time = clock_.get_time(runtime_.get_time());
    if (actions.pings_watchers) watchers_.ping_watchers(ping_time);
    for (const auto& [session_id, instruction] : actions.instructions) {
      if (Connection* connection = server_.find_connection(session_id)) {
        connection->send_instruction(instruction);
      }
    }
    for (const tracker::SessionId session_id : actions.pinged_sessions) {
      proto::TrackerMessage message;
      message.mutable_ping()->set_send_time_us(net::to_microseconds(ping_time.time_since_epoch()));
      if (Connection* connection = server_.find_connection(session_id)) connection->send(message);
    }
    for (const tracker::TrackerActions::Probe& probe : actions.probes) {
      prober_.start_probe(get_observed_time(), probe, [this, probe](const auto& result) {
        table_.record_probe(get_observed_time(), probe, result);
        apply_actions();
      });
    }
    for (const tracker::RankProcess& process : actions.liveness_probes) {
      liveness_prober_.request_probe(process, [this, process, probe_time = get_observed_time()] {
        table_.record_answer(get_observed_time(), process, probe_time);
      });
    }
    for (const tracker::RankProcess& process : actions.port_checks) {
      const Task on_refused = [this, process] {
        table_.record_closed_port(get_observed_time(), process);
        apply_actions();
      };
      port_checks_.push_back({process, std::make_unique<tracker::PortCheck>(
                                           runtime_, process.data_address, on_refused)});
    }
  }

  void add_backlogs(TimePoint now, proto::TrackerMessage::Lease& lease) const {
    for (const auto& [name, pod] : table_.get_pods()) {
      if (pod.state != proto::PodReport::HEALTHY || pod.is_decode_pod) continue;
      proto::TrackerMessage::Lease::Backlogs& backlogs = *lease.add_backlogs();
      backlogs.set_pod(name);
      for (const tracker::RankRecord& rank : pod.ranks) {
        backlogs.add_backlog_us(net::to_microseconds(rank.backlog_end - now));
      }
    }
  }

  void report_vote(const proto::PodReport& vote) const {
    const bool is_dead = vote.state() == proto::PodReport::DEAD;
    options_.on_event(liveness::create_status_event(
        vote.is_decode_pod() ? "decode_vote" : "vote", runtime_.get_time(),
        {.domain = {vote.host(), vote.pod()},
         .verdict = is_dead ? Verdict::kDead : Verdict::kQuarantined,
         .incarnation = vote.incarnation(),
         .evidence = vote.evidence()}));
  }

  void report_verdict(const PodStatus& status) const {
    const bool has_failed =
        status.verdict == Verdict::kDead || status.verdict == Verdict::kQuarantined;
    if (!has_failed && status.verdict != Verdict::kHealthy) return;
    if (&peers_.get_group(status.domain.pod) != &group_) return;
    std::string_view name = has_failed ? "verdict" : "readmit";
    if (status.is_decode_pod) name = has_failed ? "decode_verdict" : "decode_readmit";
    options_.on_event(liveness::create_status_event(name, runtime_.get_time(), status));
  }

  Runtime& runtime_;
  TrackerOptions options_;
  TimePoint start_time_ = runtime_.get_time();
  std::uint64_t tracker_id_ = net::generate_random<std::uint64_t>(runtime_);
  net::ObservedClock clock_{timeouts::kTrackerTickInterval};
  /// Messages advance this one too, so it omits only the pauses of the process.
  net::ObservedClock busy_clock_{timeouts::kTrackerTickInterval};
  /// The last tick on each of these two clocks.
  TimePoint last_tick_time_;
  TimePoint last_tick_busy_time_;
  tracker::PodHealthTable table_;
  tracker::FingerprintRegistry fingerprints_;
  tracker::Prober prober_;
  tracker::LivenessProber liveness_prober_{runtime_, options_};
  std::list<PendingPortCheck> port_checks_;
  net::Server<Connection> server_;
  tracker::WatcherTable watchers_;
  /// Trackers watch each other only to log the majority's verdicts, to notice their own
  /// isolation and to know when they have caught up. No vote depends on another tracker's reports.
  liveness::GroupedViewClient peers_;
  const liveness::ViewClient& group_ = peers_.get_tracker_group(options_.group);
  TimePoint next_sweep_time_;
  bool has_caught_up_ = false;
  net::PeriodicTimer timer_;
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
