#include "library/transfer/receiver.h"

namespace kvhandoff::transfer {

ReceiveConnection& Receiver::get_connection(const Address& address) {
  std::unique_ptr<ReceiveConnection>& connection = connections_[address];
  if (!connection) {
    connection = std::make_unique<ReceiveConnection>(
        runtime_, address, options_, [this, address] { connections_.erase(address); });
  }
  return *connection;
}

ReceiveConnection* Receiver::find_connection(const Address& address) {
  const auto entry = connections_.find(address);
  return entry == connections_.end() ? nullptr : entry->second.get();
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
