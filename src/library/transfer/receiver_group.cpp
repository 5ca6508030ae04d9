#include "library/transfer/receiver_group.h"

#include <algorithm>
#include <thread>

#include "library/timeouts.h"

namespace kvhandoff::transfer {

ReceiverGroup::ReceiverGroup(Runtime& runtime, const std::vector<Runtime*>& receive_runtimes,
                             std::size_t connections_per_source, const ReceiveOptions& options,
                             const FleetWatcher* watcher)
    : address_filter_(runtime, watcher),
      connections_per_source_(
          std::min(connections_per_source, std::max<std::size_t>(receive_runtimes.size(), 1))),
      hold_timer_(runtime, timeouts::kHoldInterval, [this] { renew_holds(); }) {
  for (Runtime* shard_runtime :
       receive_runtimes.empty() ? std::vector{&runtime} : receive_runtimes) {
    shards_.push_back({shard_runtime, std::make_shared<Receiver>(*shard_runtime, options)});
  }
}

void ReceiverGroup::wait_for_declines() const {
  const auto deadline = std::chrono::steady_clock::now() + timeouts::kDeclineFlushTimeout;
  const std::thread::id caller_id = std::this_thread::get_id();
  while (std::chrono::steady_clock::now() < deadline) {
    bool is_pending = false;
    for (const Shard& shard : shards_) {
      shard.runtime->run_and_wait([&] {
        is_pending |=
            std::this_thread::get_id() != caller_id && shard.receiver->poll_pending_declines();
      });
    }
    if (!is_pending) return;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
}

void ReceiverGroup::shut_down() {
  for (Shard& shard : shards_) shard.runtime->run_and_wait([&] { shard.receiver.reset(); });
}

void ReceiverGroup::add_read(const Ticket& ticket, std::size_t stripe_index,
                             std::size_t byte_count) {
  if (connections_per_source_ == 1) return;
  const TicketStripe& stripe = ticket.stripes[stripe_index];
  auto& [assignments, byte_counts] = sources_[stripe.address];
  byte_counts.resize(connections_per_source_);
  Assignment& assignment = assignments[stripe.capability];
  if (assignment.read_count++ > 0) return;
  assignment.connection_index = std::ranges::min_element(byte_counts) - byte_counts.begin();
  assignment.byte_count = byte_count;
  byte_counts[assignment.connection_index] += byte_count;
}

void ReceiverGroup::remove_read(const Ticket& ticket, std::size_t stripe_index) {
  if (connections_per_source_ == 1) return;
  const TicketStripe& stripe = ticket.stripes[stripe_index];
  auto& [assignments, byte_counts] = sources_.at(stripe.address);
  Assignment& assignment = assignments.at(stripe.capability);
  if (--assignment.read_count > 0) return;
  byte_counts[assignment.connection_index] -= assignment.byte_count;
  assignments.erase(stripe.capability);
  if (assignments.empty()) sources_.erase(stripe.address);
}

std::size_t ReceiverGroup::get_connection_index(const TicketStripe& stripe) const {
  if (const auto source = sources_.find(stripe.address); source != sources_.end()) {
    const auto entry = source->second.assignments.find(stripe.capability);
    if (entry != source->second.assignments.end()) return entry->second.connection_index;
  }
  return static_cast<std::size_t>(stripe.capability.back()) % connections_per_source_;
}

void ReceiverGroup::post_task(const Ticket& ticket, std::size_t stripe_index, ReceiverTask task) {
  const TicketStripe& stripe = ticket.stripes[stripe_index];
  const std::size_t pod_hash = std::hash<std::string>{}(ticket.domain.pod);
  const std::size_t connection_index = get_connection_index(stripe);
  const Shard& shard =
      shards_[(pod_hash % shards_.size() + stripe.rank + connection_index) % shards_.size()];
  shard.runtime->post(
      [observer = std::weak_ptr(shard.receiver), address = stripe.address, task = std::move(task)] {
        if (const auto receiver = observer.lock()) task(*receiver, address);
      });
}

OfferHold ReceiverGroup::hold_offer(const Ticket& ticket) {
  Hold& hold = holds_[ticket.stripes.front().capability];
  OfferHold handle = hold.handle.lock();
  if (!handle) handle = std::make_shared<char>();
  hold = {ticket, handle};
  send_holds(ticket);
  hold_timer_.start();
  return handle;
}

void ReceiverGroup::end_hold(const Ticket& ticket) {
  holds_.erase(ticket.stripes.front().capability);
}

void ReceiverGroup::decline_stripe(const Ticket& ticket, std::size_t stripe_index) {
  const TicketStripe& stripe = ticket.stripes[stripe_index];
  proto::ConsumerMessage message;
  message.mutable_decline()->set_capability(stripe.capability.data(), stripe.capability.size());
  message.mutable_decline()->set_may_precede_offer(stripe.incarnation == 0);
  send_notice(ticket, stripe_index, std::move(message));
}

void ReceiverGroup::send_notice(const Ticket& ticket, std::size_t stripe_index,
                                proto::ConsumerMessage message) {
  if (!may_connect(ticket.domain, ticket.stripes[stripe_index].address)) return;
  post_task(ticket, stripe_index,
            [message = std::move(message)](Receiver& receiver, const Address& address) {
              receiver.get_connection(address).send_notice(message);
            });
}

void ReceiverGroup::send_holds(const Ticket& ticket) {
  for (std::size_t stripe_index = 0; stripe_index < ticket.stripes.size(); ++stripe_index) {
    const Capability& capability = ticket.stripes[stripe_index].capability;
    proto::ConsumerMessage message;
    message.mutable_hold()->set_capability(capability.data(), capability.size());
    send_notice(ticket, stripe_index, std::move(message));
  }
}

void ReceiverGroup::renew_holds() {
  std::erase_if(holds_, [](const auto& entry) { return entry.second.handle.expired(); });
  for (const auto& [capability, hold] : holds_) send_holds(hold.ticket);
  if (holds_.empty()) hold_timer_.stop();
}

}  // namespace kvhandoff::transfer
