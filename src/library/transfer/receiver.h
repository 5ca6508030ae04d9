#pragma once

#include <map>
#include <memory>

#include "library/transfer/receive_connection.h"

namespace kvhandoff::transfer {

/// The data connections of one runtime. Each opens on first use and closes when idle. Destroying
/// the receiver ends its reads without running their callbacks.
class Receiver {
 public:
  Receiver(Runtime& runtime, ReceiveOptions options)
      : runtime_(runtime), options_(std::move(options)) {}

  /// Returns the connection to `address`, opening it if there is none.
  [[nodiscard]] ReceiveConnection& get_connection(const Address& address);
  /// Returns null if there is none.
  [[nodiscard]] ReceiveConnection* find_connection(const Address& address);
  /// `ReceiveConnection::poll_pending_decline` for any of the connections.
  [[nodiscard]] bool poll_pending_declines();
  /// Reads and verifies the probe block of `address` that has `byte_count` bytes. `on_done` is
  /// posted, so it may call the receiver, and it does not run after the receiver is destroyed.
  /// Unless `instance_id` is 0, a source with another one refuses the probe.
  void start_probe(ReadId read_id, const Address& address, std::size_t byte_count,
                   std::function<void(const ReadOutcome&)> on_done, std::uint64_t instance_id = 0);

 private:
  void handle_close(const Address& address);

  Runtime& runtime_;
  ReceiveOptions options_;
  rdma::FenceQueue fences_;
  std::map<Address, std::unique_ptr<ReceiveConnection>> connections_;
  net::Lifetime lifetime_;
};

}  // namespace kvhandoff::transfer
