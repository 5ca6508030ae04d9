#pragma once

#include <map>
#include <memory>
#include <vector>

#include "library/net/periodic_timer.h"
#include "library/transfer/address_filter.h"
#include "library/transfer/receiver.h"

namespace kvhandoff::transfer {

/// A loader's receivers, one for each receive runtime. It runs on the loader's runtime, and sends
/// them only posted tasks.
class ReceiverGroup {
 public:
  using ReceiverTask = std::function<void(Receiver&, const Address&)>;

  ReceiverGroup(Runtime& runtime, const std::vector<Runtime*>& receive_runtimes,
                std::size_t connections_per_source, const ReceiveOptions& options,
                const FleetWatcher* watcher = nullptr);

  /// As `AddressFilter::is_allowed`. No hold or decline goes to any other address.
  [[nodiscard]] bool may_connect(const FailureDomain& domain, const Address& address) {
    return address_filter_.is_allowed(domain.pod, address);
  }
  /// Blocks until the sources have the declines, for at most `timeouts::kDeclineFlushTimeout`. Any
  /// thread may call it. It skips a receiver on the caller's thread, which could not progress.
  void wait_for_declines() const;
  /// Stops all I/O. Later tasks are dropped.
  void shut_down();
  /// Assigns the stripe to the connection of its source that has the fewest assigned bytes. Until
  /// each call has its `remove_read`, all tasks for the stripe use that connection.
  void add_read(const Ticket& ticket, std::size_t stripe_index, std::size_t byte_count);
  void remove_read(const Ticket& ticket, std::size_t stripe_index);
  /// Runs `task` on the receiver that serves the stripe.
  void post_task(const Ticket& ticket, std::size_t stripe_index, ReceiverTask task);

  /// Sends a `Hold` for each stripe at intervals, until the result is destroyed or `end_hold`.
  [[nodiscard]] OfferHold hold_offer(const Ticket& ticket);
  void end_hold(const Ticket& ticket);
  void decline_stripe(const Ticket& ticket, std::size_t stripe_index);

 private:
  struct Shard {
    Runtime* runtime;
    /// Used and destroyed on the thread of `runtime`.
    std::shared_ptr<Receiver> receiver;
  };

  struct Hold {
    Ticket ticket;
    std::weak_ptr<void> handle;
  };

  struct Assignment {
    std::size_t connection_index = 0;
    std::size_t byte_count = 0;
    /// Above 1 if a ticket is loaded twice.
    std::size_t read_count = 0;
  };

  /// The running reads from one address.
  struct SourceReads {
    std::map<Capability, Assignment> assignments;
    /// For each connection.
    std::vector<std::size_t> byte_counts;
  };

  [[nodiscard]] std::size_t get_connection_index(const TicketStripe& stripe) const;
  void send_notice(const Ticket& ticket, std::size_t stripe_index, proto::ConsumerMessage message);
  void send_holds(const Ticket& ticket);
  void renew_holds();

  AddressFilter address_filter_;
  std::vector<Shard> shards_;
  std::size_t connections_per_source_;
  /// Empty with one connection for each source.
  std::map<Address, SourceReads> sources_;
  /// By the capability of the first stripe.
  std::map<Capability, Hold> holds_;
  net::PeriodicTimer hold_timer_;
};

}  // namespace kvhandoff::transfer
