// The exchange of instances' updates between the gateways of a busy fleet.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "kvhandoff/agent.pb.h"
#include "kvhandoff/types.h"

namespace kvhandoff::gateway {

class Instance;

/// Each turn changes the load and the prefixes of an instance. A message from its agent to every
/// gateway would make each gateway's message rate follow the whole fleet's turns. So in a busy
/// fleet the agent tells one gateway, which sends the updates of each tick to the others as one
/// batch, through an agent. A lost batch only delays its updates until the next poll of their
/// instances. See journal/update-batches.md.
class UpdateRelay {
 public:
  /// See `GatewayOptions::max_direct_update_rate`.
  explicit UpdateRelay(std::size_t max_direct_rate) : max_direct_rate_(max_direct_rate) {}

  /// These two follow the instance's `Hello::agent_id`, from its hello to the end of the
  /// connection.
  void add_instance(Instance& instance);
  void remove_instance(const Instance& instance);

  /// Takes each message of an added instance, after the instance has applied it.
  void handle_message(const Instance& sender, const proto::AgentMessage& message, TimePoint now);
  /// Sends the batches that are due. Call it at each tick.
  void handle_tick(TimePoint now);
  /// The value of `GatewayMessage::accepts_batches`.
  [[nodiscard]] bool accepts_batches() const { return accepts_batches_; }

 private:
  struct Batch {
    proto::UpdateBatch message;
    /// When the load of each update has arrived.
    std::vector<TimePoint> load_times;
    std::size_t byte_count = 0;
    /// The first tick from this time on sends it.
    TimePoint send_time = TimePoint::max();
  };

  void add_update(const Instance& sender, const proto::InstanceUpdate& update, TimePoint now);
  void send_batch(Batch batch, TimePoint now);

  const std::size_t max_direct_rate_;
  bool accepts_batches_ = max_direct_rate_ == 0;
  boost::unordered_flat_map<std::uint64_t, Instance*> instances_by_agent_id_;
  /// By fingerprint, because a gateway may be connected to the instances of only one.
  std::map<std::string, Batch> batches_;
  /// Parsing into the same message reuses its memory.
  proto::UpdateBatch received_batch_;
  /// The updates that other gateways' requests have caused, and the time in which they arrived.
  std::size_t update_count_ = 0;
  Duration counted_time_{};
};

}  // namespace kvhandoff::gateway
