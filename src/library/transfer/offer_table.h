#pragma once

#include <map>
#include <memory>

#include "kvhandoff/source.h"
#include "library/transfer/offer_lifecycle.h"
#include "library/transfer/published_blocks.h"
#include "library/transfer/send_connection.h"

namespace kvhandoff {
namespace transfer {
class OfferTable;
}

/// What an `Offer` shares with the runtime's thread.
struct OfferState {
  OfferState(Runtime& owner_runtime, std::weak_ptr<transfer::OfferTable> owner_table,
             Ticket offer_ticket)
      : runtime(owner_runtime),
        table(std::move(owner_table)),
        ticket(std::move(offer_ticket)),
        blocks(std::make_shared<transfer::PublishedBlocks>(transfer::get_identity(ticket, 0),
                                                           ticket.layout)) {}

  Runtime& runtime;
  /// Dereferenced on the runtime's thread only.
  std::weak_ptr<transfer::OfferTable> table;
  Ticket ticket;
  std::shared_ptr<transfer::PublishedBlocks> blocks;
};

namespace transfer {

/// A source's open offers: who may claim them, and when each is cancelled and released. It runs on
/// the runtime's thread. Functions that take a capability ignore one that was released.
class OfferTable {
 public:
  OfferTable(Runtime& runtime, const SourceOptions& options)
      : runtime_(runtime), options_(options) {}

  void add_offer(std::shared_ptr<OfferState> state, OfferCallbacks callbacks);
  /// Starts sending the offer that `read` names. Returns false if there is none to claim.
  bool claim_offer(SendConnection& connection, const proto::ConsumerMessage::Read& read);
  void resume_offer(const Capability& capability);
  void cancel_offer(const Capability& capability);
  void finish_producing(const Capability& capability);
  /// Cancels the offers of every incarnation up to `incarnation`.
  void cancel_offers_through(Incarnation incarnation);
  /// Releases what it can and runs the callbacks. Requires that all connections are closed.
  void shut_down();
  [[nodiscard]] std::size_t get_offer_count() const { return offers_.size(); }

 private:
  struct Entry {
    std::shared_ptr<OfferState> state;
    OfferCallbacks callbacks;
    OfferLifecycle lifecycle;
    std::unique_ptr<Timer> claim_timer;
    /// Set from the claim until the read stops.
    SendConnection* connection = nullptr;
    std::uint64_t read_id = 0;
  };

  [[nodiscard]] Entry* find_entry(const Capability& capability);
  void handle_send_state(const Capability& capability, const SendState& state);
  void mark_cancelled(Entry& entry);
  void release_if_proven(const Capability& capability);
  [[nodiscard]] Event create_event(std::string_view name, const Ticket& ticket) const;
  /// Callbacks are deferred so that they may call the source.
  void queue_callback(Task callback);
  void run_callbacks();

  Runtime& runtime_;
  const SourceOptions& options_;
  std::map<Capability, Entry> offers_;
  std::vector<Task> queued_callbacks_;
  net::Lifetime lifetime_;
};

}  // namespace transfer
}  // namespace kvhandoff
