#include "library/transfer/receiver.h"

namespace kvhandoff::transfer {

ReceiveConnection& Receiver::get_connection(const Address& address) {
  std::unique_ptr<ReceiveConnection>& connection = connections_[address];
  if (!connection) {
    connection = std::make_unique<ReceiveConnection>(
        runtime_, address, options_, fences_,
        std::bind_front(&Receiver::handle_close, this, address));
  }
  return *connection;
}

// An idle connection can be to a process that has since been replaced. The new connection is not
// open yet, so it repeats no `Decline` a second time.
void Receiver::handle_close(const Address& address) {
  const auto declines = connections_.at(address)->take_unconfirmed_declines();
  connections_.erase(address);
  for (const proto::ConsumerMessage& decline : declines)
    get_connection(address).send_notice(decline);
}

ReceiveConnection* Receiver::find_connection(const Address& address) {
  const auto entry = connections_.find(address);
  return entry == connections_.end() ? nullptr : entry->second.get();
}

bool Receiver::poll_pending_declines() {
  bool is_pending = false;
  for (const auto& [address, connection] : connections_) {
    is_pending |= connection->poll_pending_decline();
  }
  return is_pending;
}

void Receiver::start_probe(ReadId read_id, const Address& address, std::size_t byte_count,
                           std::function<void(const ReadOutcome&)> on_done,
                           std::uint64_t instance_id) {
  const auto memory = std::make_shared<std::vector<std::byte>>(byte_count);
  const auto blocks = std::make_shared<BlockList>(*memory, memory->size(), memory);
  get_connection(address).start_read(
      read_id, {.identity = get_probe_identity(),
                .destination = BlockStripe(*blocks),
                .is_probe = true,
                .instance_id = instance_id,
                .on_done = [this, blocks, on_done = std::move(on_done)](const auto& outcome) {
                  runtime_.post(lifetime_.guard(std::bind_front(on_done, outcome)));
                }});
}

}  // namespace kvhandoff::transfer
