#include "library/transfer/receiver_group.h"

#include "library/timeouts.h"

namespace kvhandoff::transfer {

ReceiverGroup::ReceiverGroup(Runtime& runtime, const std::vector<Runtime*>& receive_runtimes,
                             std::size_t connections_per_source, const ReceiveOptions& options)
    : connections_per_source_(connections_per_source),
      hold_timer_(runtime, timeouts::kHoldInterval, [this] { renew_holds(); }) {
  for (Runtime* shard_runtime :
       receive_runtimes.empty() ? std::vector{&runtime} : receive_runtimes) {
    shards_.push_back({shard_runtime, std::make_shared<Receiver>(*shard_runtime, options)});
  }
}

void ReceiverGroup::shut_down() {
  for (Shard& shard : shards_) shard.runtime->run_and_wait([&] { shard.receiver.reset(); });
}

void ReceiverGroup::post_task(const Ticket& ticket, std::size_t stripe_index, ReceiverTask task) {
  const TicketStripe& stripe = ticket.stripes[stripe_index];
  const std::size_t pod_hash = std::hash<std::string>{}(ticket.domain.pod);
  const std::size_t connection_index =
      static_cast<std::size_t>(stripe.capability.back()) % connections_per_source_;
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
