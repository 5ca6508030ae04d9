#include "library/liveness/heartbeater.h"

#include <algorithm>

#include "library/liveness/quorum.h"
#include "library/net/persistent_client.h"
#include "library/net/random.h"
#include "library/net/units.h"

namespace kvhandoff::liveness {
namespace {

/// Replies only show that the connection works, so most heartbeats need none.
constexpr Duration kReplyInterval = std::chrono::milliseconds(800);
/// After a partition, a new connection recovers sooner than TCP's retransmission back-off.
constexpr Duration kTrackerSilenceTimeout = std::chrono::milliseconds(1900);

}  // namespace

class Heartbeater::TrackerClient final : public net::PersistentClient<proto::TrackerMessage> {
 public:
  TrackerClient(Heartbeater& owner, std::size_t tracker_index, net::PersistentClientOptions options)
      : PersistentClient(owner.runtime_, std::move(options)),
        owner_(owner),
        tracker_index_(tracker_index) {}

 private:
  // The registration is built only now, so that a restarted tracker learns an incarnation that is
  // at least as high as any that its predecessor voted against.
  void handle_connect() override {
    proto::ClientMessage message;
    *message.mutable_registration() = owner_.registration_;
    send(message);
    send(owner_.create_heartbeat(false));
  }

  void handle_message(const proto::TrackerMessage& message) override {
    if (message.has_instruction()) owner_.handle_instruction(tracker_index_, message.instruction());
  }

  void handle_disconnect(const std::string& /*description*/) override {}

  Heartbeater& owner_;
  std::size_t tracker_index_;
};

Heartbeater::Heartbeater(Runtime& runtime, const SourceOptions& options,
                         const Address& data_address, std::function<void(Incarnation)> on_dead)
    : runtime_(runtime),
      on_dead_(std::move(on_dead)),
      voted_through_(options.trackers.size()),
      timer_(runtime, options.heartbeat_interval, [this] { poll_trackers(); }) {
  validate_trackers(options.trackers);
  registration_.set_host(options.domain.host);
  registration_.set_pod(options.domain.pod);
  registration_.set_rank(options.rank);
  registration_.set_rank_count(options.rank_count);
  registration_.set_data_address(data_address.to_string());
  registration_.set_service_address(options.service_address);
  registration_.set_process_id(net::generate_random<std::uint64_t>(runtime));
  // If the wall clock went backwards across a restart, the trackers ask for a higher value.
  registration_.set_incarnation(net::to_microseconds(runtime.get_wall_time()) + 1);
  for (const Address& address : options.trackers) {
    clients_.push_back(std::make_unique<TrackerClient>(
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
  const std::size_t connected_count = std::ranges::count_if(clients_, &TrackerClient::is_connected);
  return clients_.empty() || connected_count >= get_majority(clients_.size());
}

void Heartbeater::set_backlog(Duration backlog) {
  backlog_end_ = runtime_.get_time() + backlog;
}

void Heartbeater::start_drain() {
  is_draining_ = true;
  send_heartbeats(false);
}

void Heartbeater::poll_trackers() {
  for (const auto& client : clients_) client->poll(kTrackerSilenceTimeout);
  const bool requests_reply = runtime_.get_time() >= next_reply_request_time_;
  if (requests_reply) next_reply_request_time_ = runtime_.get_time() + kReplyInterval;
  send_heartbeats(requests_reply);
}

void Heartbeater::send_heartbeats(bool requests_reply) {
  const proto::ClientMessage message = create_heartbeat(requests_reply);
  for (const auto& client : clients_) client->send(message);
}

proto::ClientMessage Heartbeater::create_heartbeat(bool requests_reply) const {
  proto::ClientMessage message;
  proto::ClientMessage::Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_incarnation(get_incarnation());
  heartbeat.set_backlog_us(net::to_microseconds(backlog_end_ - runtime_.get_time()));
  heartbeat.set_is_draining(is_draining_);
  heartbeat.set_requests_reply(requests_reply);
  return message;
}

void Heartbeater::handle_instruction(std::size_t tracker_index,
                                     const proto::TrackerMessage::Instruction& instruction) {
  if (instruction.min_incarnation() > get_incarnation()) {
    registration_.set_incarnation(instruction.min_incarnation());
    send_heartbeats(false);
  }
  if (instruction.voted_through() > voted_through_[tracker_index]) {
    voted_through_[tracker_index] = instruction.voted_through();
    on_dead_(get_dead_through(voted_through_));
  }
}

}  // namespace kvhandoff::liveness
