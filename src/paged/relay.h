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

  void create_offer(ShardId shard_id, const Ticket& ticket, BlockList blocks,
                    const ColumnOrder& column_order);
  /// The shard's first `column_count` columns are verified.
  void publish_offers(ShardId shard_id, std::size_t column_count);
  void cancel_offers(agent::RequestId request_id);
  /// Whether another rank can still read the request's pages.
  [[nodiscard]] bool has_offers(agent::RequestId request_id) const {
    return unreleased_tickets_.contains(request_id);
  }

  /// Thread-safe.
  [[nodiscard]] SourceEndpoint get_endpoint() const { return source_.get_endpoint(); }
  [[nodiscard]] Loader& get_loader() { return loader_; }

 private:
  struct ShardOffer {
    Offer offer;
    std::size_t column_bytes = 0;
    std::size_t published_bytes = 0;
  };

  void publish_next_bytes();

  /// These precede `source_`, whose destructor runs the callbacks. The offers follow it.
  std::function<void(agent::RequestId)> on_released_;
  std::multimap<agent::RequestId, Ticket> unreleased_tickets_;
  Source source_;
  Loader loader_;
  /// Those with columns that are not verified yet.
  std::multimap<ShardId, std::shared_ptr<ShardOffer>> unverified_offers_;
  /// Each with the byte count up to which it is to be published.
  std::deque<std::pair<std::shared_ptr<ShardOffer>, std::size_t>> verified_offers_;
  std::unique_ptr<Timer> publish_timer_;
};

}  // namespace kvhandoff::paged
