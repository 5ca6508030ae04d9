#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "kvhandoff/liveness.pb.h"
#include "kvhandoff/source.h"
#include "library/liveness/quorum.h"
#include "library/net/periodic_timer.h"

namespace kvhandoff::liveness {

/// A rank's side of liveness: it registers with every tracker of its pod's group, sends heartbeats,
/// and takes a new incarnation when a tracker asks for one.
class Heartbeater {
 public:
  /// `on_dead` runs when a majority has voted against every incarnation up to its argument.
  Heartbeater(Runtime& runtime, const SourceOptions& options, const Address& data_address,
              std::uint64_t process_id, std::function<void(Incarnation)> on_dead);
  /// After `start_drain`, tells the trackers that this rank leaves in order.
  ~Heartbeater();

  [[nodiscard]] Incarnation get_incarnation() const { return incarnation_; }
  /// True from when a majority of the trackers has reached the advertised address until a majority
  /// reports an error. The loss of trackers says nothing about the rank, so it changes nothing.
  [[nodiscard]] bool is_registered() const;
  /// Why a majority of the trackers refuses this rank. Empty otherwise.
  [[nodiscard]] const std::string& get_registration_error() const {
    return errors_.get_error().description();
  }
  /// Sets `RankStatus::is_stalled`. A change reaches the routers at once.
  void set_stalled(bool is_stalled);
  void set_backlog(Duration backlog);
  void start_drain();

 private:
  class Client;

  void poll_trackers();
  void send_heartbeats(bool requests_reply);
  [[nodiscard]] proto::ClientMessage create_heartbeat(bool requests_reply) const;
  void handle_instruction(std::size_t tracker_index,
                          const proto::TrackerMessage::Instruction& instruction);

  Runtime& runtime_;
  std::function<void(Incarnation)> on_dead_;
  EventSink on_event_;
  proto::Registration registration_;
  /// Never decreases.
  Incarnation incarnation_;
  std::vector<std::unique_ptr<Client>> clients_;
  /// For each tracker, the highest incarnation that it has voted against.
  std::vector<Incarnation> voted_through_;
  RegistrationErrors errors_{0};
  TimePoint backlog_end_;
  TimePoint next_reply_request_time_;
  bool was_registered_ = false;
  bool is_draining_ = false;
  bool is_stalled_ = false;
  net::PeriodicTimer timer_;
};

}  // namespace kvhandoff::liveness
