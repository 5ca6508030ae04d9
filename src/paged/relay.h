// Moves replicated state between the ranks of a decode instance.
#pragma once

#include <deque>
#include <map>

#include "kvhandoff/paged/receiver.h"
#include "kvhandoff/source.h"

namespace kvhandoff::paged {

/// A source and a loader without trackers or events, because the ranks of an instance fail
/// together. After its construction, use and destroy it on the runtime's thread.
class Relay {
 public:
  /// A request, and the index of one of the shards that this rank loads for it.
  using ShardId = std::pair<agent::RequestId, std::size_t>;

  /// `on_released` runs after the release of each offer.
  Relay(Runtime& runtime, const ReceiverOptions& options, const RankCache& cache,
        std::function<void(agent::RequestId)> on_released);

  void create_offer(ShardId shard_id, const Ticket& ticket, BlockList blocks);
  /// The shard's blocks are verified.
  void publish_offers(ShardId shard_id);
  void cancel_offers(agent::RequestId request_id);
  /// Whether another rank can still read the request's pages.
  [[nodiscard]] bool has_offers(agent::RequestId request_id) const {
    return unreleased_tickets_.contains(request_id);
  }

  /// Thread-safe.
  [[nodiscard]] SourceEndpoint get_endpoint() const { return source_.get_endpoint(); }
  [[nodiscard]] Loader& get_loader() { return loader_; }

 private:
  void publish_next_bytes();

  /// These precede `source_`, whose destructor runs the callbacks. The offers follow it.
  std::function<void(agent::RequestId)> on_released_;
  std::multimap<agent::RequestId, Ticket> unreleased_tickets_;
  Source source_;
  Loader loader_;
  std::multimap<ShardId, Offer> unverified_offers_;
  std::deque<Offer> verified_offers_;
  /// Of the first of `verified_offers_`.
  std::size_t published_bytes_ = 0;
  std::unique_ptr<Timer> publish_timer_;
};

}  // namespace kvhandoff::paged
