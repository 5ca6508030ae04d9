#include "library/liveness/heartbeater.h"

#include <algorithm>

#include "library/liveness/tracker_client.h"
#include "library/liveness/tracker_groups.h"
#include "library/net/units.h"
#include "library/timeouts.h"

namespace kvhandoff::liveness {

class Heartbeater::Client final : public TrackerClient {
 public:
  Client(Heartbeater& owner, std::size_t tracker_index, const net::PersistentClientOptions& options)
      : TrackerClient(owner.runtime_, options),
        owner_(owner),
        tracker_index_(tracker_index),
        is_tracker_remote_(!options.address.is_loopback()) {}

  [[nodiscard]] bool is_registered() const { return is_registered_; }

 private:
  // The heartbeat is built only now, so that a restarted tracker learns an incarnation that is at
  // least as high as any that its predecessor voted against.
  void handle_connect() override {
    connect_time_ = owner_.runtime_.get_time();
    proto::ClientMessage message;
    proto::Registration& registration = owner_.registration_.is_decode_pod()
                                            ? *message.mutable_decode_registration()
                                            : *message.mutable_registration();
    registration = owner_.registration_;
    registration.set_is_tracker_remote(is_tracker_remote_);
    send_first_message(message);
    send(owner_.create_heartbeat(false));
  }

  void handle_message(const proto::TrackerMessage& message) override {
    if (message.has_tracker_id()) {
      if (message.protocol_version() == 0 && owner_.registration_.is_decode_pod()) {
        delay_reconnect(timeouts::kOldTrackerRetryDelay);
      }
      return handle_greeting(message, owner_.clients_);
    }
    if (message.has_ping()) {
      proto::ClientMessage answer = owner_.create_heartbeat(false);
      answer.mutable_heartbeat()->set_ping_time_us(message.ping().send_time_us());
      send(answer);
    }
    if (!message.has_instruction()) return;
    proto::TrackerMessage::Instruction instruction = message.instruction();
    is_registered_ = instruction.is_reachable() && !instruction.has_error();
    if (owner_.was_registered_ &&
        is_provisional_error(instruction.error(), owner_.runtime_.get_time() - connect_time_)) {
      instruction.clear_error();
    }
    owner_.handle_instruction(tracker_index_, instruction);
  }

  void handle_disconnect(const std::string& /*description*/) override { is_registered_ = false; }

  void discard_answers() override {
    owner_.voted_through_[tracker_index_] = 0;
    owner_.errors_.set_error(tracker_index_, {});
  }

  Heartbeater& owner_;
  std::size_t tracker_index_;
  bool is_tracker_remote_;
  TimePoint connect_time_;
  bool is_registered_ = false;
};

Heartbeater::Heartbeater(Runtime& runtime, const SourceOptions& options,
                         const Address& data_address, std::uint64_t process_id,
                         std::function<void(Incarnation)> on_dead)
    : runtime_(runtime),
      on_dead_(std::move(on_dead)),
      on_event_(options.on_event),
      // If the wall clock went backwards across a restart, the trackers ask for a higher value.
      incarnation_(net::to_microseconds(runtime.get_wall_time()) + 1),
      timer_(runtime, options.heartbeat_interval, [this] { poll_trackers(); }) {
  const std::vector<std::vector<Address>> groups = split_trackers(options.trackers);
  const std::vector<Address>& trackers = groups[select_group(options.domain.pod, groups.size())];
  voted_through_.resize(trackers.size());
  errors_ = RegistrationErrors(trackers.size());
  registration_.set_host(options.domain.host);
  registration_.set_pod(options.domain.pod);
  registration_.set_rank(options.rank);
  registration_.set_rank_count(options.rank_count);
  registration_.set_data_address(data_address.to_string());
  registration_.set_service_address(options.service_address);
  registration_.set_process_id(process_id);
  registration_.set_fingerprint(options.fingerprint);
  registration_.set_heartbeat_interval_us(net::to_microseconds(options.heartbeat_interval));
  registration_.set_is_tracker_remote(true);
  registration_.set_is_decode_pod(options.is_decode_pod);
  validate_registration_size(registration_);
  for (const Address& address : trackers) {
    clients_.push_back(std::make_unique<Client>(
        *this, clients_.size(),
        net::PersistentClientOptions{address, options.secret, options.heartbeat_interval,
                                     options.on_event}));
  }
  if (!clients_.empty()) timer_.start();
}

Heartbeater::~Heartbeater() {
  if (!is_draining_) return;
  proto::ClientMessage message;
  message.mutable_leave();
  for (const auto& client : clients_) client->send(message);
}

bool Heartbeater::is_registered() const {
  return clients_.empty() || was_registered_;
}

void Heartbeater::set_stalled(bool is_stalled) {
  if (std::exchange(is_stalled_, is_stalled) != is_stalled) send_heartbeats(false);
}

void Heartbeater::set_backlog(Duration backlog) {
  backlog_end_ = runtime_.get_time() + backlog;
}

void Heartbeater::start_drain() {
  is_draining_ = true;
  send_heartbeats(false);
}

void Heartbeater::poll_trackers() {
  for (const auto& client : clients_) client->poll(timeouts::kTrackerSilenceTimeout);
  const TimePoint now = runtime_.get_time();
  const bool requests_reply = now >= next_reply_request_time_;
  if (requests_reply) next_reply_request_time_ = now + timeouts::kHeartbeatReplyInterval;
  send_heartbeats(requests_reply);
}

void Heartbeater::send_heartbeats(bool requests_reply) {
  const proto::ClientMessage message = create_heartbeat(requests_reply);
  for (const auto& client : clients_) client->send(message);
}

proto::ClientMessage Heartbeater::create_heartbeat(bool requests_reply) const {
  proto::ClientMessage message;
  proto::ClientMessage::Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_incarnation(incarnation_);
  heartbeat.set_backlog_us(net::to_microseconds(backlog_end_ - runtime_.get_time()));
  heartbeat.set_is_draining(is_draining_);
  heartbeat.set_is_stalled(is_stalled_);
  heartbeat.set_is_duplicate(errors_.get_error().cause() == proto::RegistrationError::IDENTITY);
  heartbeat.set_requests_reply(requests_reply);
  return message;
}

void Heartbeater::handle_instruction(std::size_t tracker_index,
                                     const proto::TrackerMessage::Instruction& instruction) {
  if (errors_.set_error(tracker_index, instruction.error())) {
    Event event = errors_.create_event(runtime_.get_time());
    event.domain = {registration_.host(), registration_.pod()};
    event.rank = registration_.rank();
    on_event_(event);
  }
  const std::size_t registered_count = std::ranges::count_if(clients_, &Client::is_registered);
  was_registered_ = registered_count >= get_majority(clients_.size()) ||
                    (was_registered_ && get_registration_error().empty());
  if (instruction.min_incarnation() > incarnation_) {
    incarnation_ = instruction.min_incarnation();
    send_heartbeats(false);
  }
  if (instruction.voted_through() > voted_through_[tracker_index]) {
    voted_through_[tracker_index] = instruction.voted_through();
    on_dead_(get_dead_through(voted_through_));
  }
}

}  // namespace kvhandoff::liveness
