#pragma once

#include "library/net/forwarding_runtime.h"
#include "simulation/world/world.h"

namespace kvhandoff::simulation {

/// The thread and clock of a process, with the connections of `World::get_loopback`.
class LoopbackRuntime final : public net::ForwardingRuntime {
 public:
  LoopbackRuntime(World& world, Process& process)
      : ForwardingRuntime(process),
        network_(world.get_loopback()),
        node_(network_.get_node("loopback")),
        executor_(process.get_executor()) {}

  std::unique_ptr<Stream> connect(const Address& address, Traffic traffic) override {
    return Connection::open_stream(network_, node_, executor_, address, traffic, {}, nullptr);
  }
  std::unique_ptr<Listener> listen(const Address& address, Traffic /*traffic*/,
                                   AcceptHandler on_accept) override {
    return network_.create_listener(node_, executor_, address, std::move(on_accept));
  }

 private:
  Network& network_;
  Node& node_;
  Executor& executor_;
};

}  // namespace kvhandoff::simulation
