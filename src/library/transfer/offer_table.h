#pragma once

#include <deque>
#include <map>
#include <memory>

#include "kvhandoff/source.h"
#include "library/net/random.h"
#include "library/transfer/early_reads.h"
#include "library/transfer/offer_lifecycle.h"
#include "library/transfer/progress_monitor.h"
#include "library/transfer/published_blocks.h"
#include "library/transfer/send_connection.h"

namespace kvhandoff {
namespace transfer {
class OfferTable;
}

/// What an `Offer` shares with the runtime's thread.
struct OfferState {
  OfferState(Runtime& owner_runtime, std::weak_ptr<transfer::OfferTable> owner_table,
             std::shared_ptr<transfer::ProgressCounter> counter, Ticket offer_ticket,
             ColumnOrder column_order)
      : runtime(owner_runtime),
        table(std::move(owner_table)),
        progress_counter(std::move(counter)),
        ticket(std::move(offer_ticket)),
        blocks(std::make_shared<transfer::PublishedBlocks>(
            transfer::get_identity(ticket, 0), ticket.layout, std::move(column_order))) {}

  Runtime& runtime;
  /// Dereferenced on the runtime's thread only.
  std::weak_ptr<transfer::OfferTable> table;
  std::shared_ptr<transfer::ProgressCounter> progress_counter;
  Ticket ticket;
  std::shared_ptr<transfer::PublishedBlocks> blocks;
};

namespace transfer {

/// A source's open offers: who may claim them, and when each is cancelled and released. It runs on
/// the runtime's thread. Functions that take a capability ignore one that was released.
class OfferTable {
 public:
  OfferTable(Runtime& runtime, const SourceOptions& options, ProgressMonitor& progress)
      : runtime_(runtime),
        options_(options),
        progress_(progress),
        early_reads_(runtime, *progress.get_counter(), options) {}

  /// Never 0. Thread-safe.
  [[nodiscard]] std::uint64_t get_instance_id() const { return instance_id_; }
  /// Whether a ticket with `instance_id` can name an offer of this table.
  [[nodiscard]] bool matches_instance(std::uint64_t instance_id) const {
    return instance_id == 0 || instance_id == instance_id_;
  }

  /// `incarnation` is the source's present one. Throws std::invalid_argument if an open offer has
  /// the same capability.
  void add_offer(std::shared_ptr<OfferState> state, OfferCallbacks callbacks,
                 Incarnation incarnation, Duration claim_timeout);
  /// Handles a `Read`, `Cancel`, `Hold` or `Decline`.
  void handle_request(SendConnection& connection, const proto::ConsumerMessage& message);
  void handle_close(const SendConnection& connection);
  void resume_offer(const Capability& capability);
  /// Every byte of the offer is published.
  void finish_publishing(const Capability& capability);
  void cancel_offer(const Capability& capability);
  void finish_producing(const Capability& capability);
  /// Cancels the unclaimed offers of every incarnation up to `incarnation`, because no load of them
  /// can start. The consumer of a claimed one decides for itself.
  void cancel_unclaimed_offers_through(Incarnation incarnation);
  /// Releases what it can and runs the callbacks. Requires that all connections are closed.
  void shut_down();
  [[nodiscard]] std::size_t get_offer_count() const { return offers_.size(); }

 private:
  struct Entry {
    std::shared_ptr<OfferState> state;
    OfferCallbacks callbacks;
    OfferLifecycle lifecycle;
    Incarnation incarnation = 0;
    Duration claim_timeout{};
    /// Whether the offer counts as pending work: it is neither fully published nor cancelled.
    bool is_pending_work = true;
    /// Whether `claim_timer` measures a holder's silence instead of `claim_timeout`.
    bool is_held = false;
    /// Null once the offer is claimed or cancelled.
    std::unique_ptr<Timer> claim_timer;
    /// Set from the claim until the read stops.
    SendConnection* connection = nullptr;
    std::uint64_t read_id = 0;
  };

  [[nodiscard]] Entry* find_entry(const Capability& capability);
  void claim_offer(SendConnection& connection, const proto::ConsumerMessage::Read& read);
  void hold_offer(const Capability& capability);
  void decline_offer(const Capability& capability, bool may_precede_offer);
  void start_claim_timer(const Capability& capability);
  void clear_pending_work(Entry& entry);
  void handle_send_state(const Capability& capability, const SendState& state);
  void mark_cancelled(Entry& entry);
  void release_if_proven(const Capability& capability);
  [[nodiscard]] Event create_event(std::string_view name, const Entry& entry) const;
  /// Callbacks are deferred so that they may call the source.
  void queue_callback(Task callback);
  void run_next_callback();

  Runtime& runtime_;
  const SourceOptions& options_;
  ProgressMonitor& progress_;
  const std::uint64_t instance_id_ = net::generate_random<std::uint64_t>(runtime_) | 1U;
  EarlyReads early_reads_;
  std::map<Capability, Entry> offers_;
  std::deque<Task> queued_callbacks_;
  net::Lifetime lifetime_;
};

}  // namespace transfer
}  // namespace kvhandoff
