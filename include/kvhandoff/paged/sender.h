// One prefill rank of an engine with a paged KV cache.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "kvhandoff/paged/rank_cache.h"
#include "kvhandoff/source.h"

namespace kvhandoff::paged {

/// A request, and the index of one of its parts.
using PartId = std::pair<agent::RequestId, std::size_t>;

/// Owns the rank's offers. Thread-safe.
class Sender {
 public:
  /// The memory of `cache` outlives the sender. Throws as `Source` does.
  Sender(Runtime& runtime, SourceOptions options, RankCache cache);
  /// No other call may be running.
  ~Sender();

  /// Creates the rank's offers, without memory. `claim_timeout` replaces that of the options.
  void create_offers(agent::RequestId request_id, const Prompt& prompt,
                     std::optional<Duration> claim_timeout);
  /// The engine begins to access the part's pages, for example with a device copy. From now on the
  /// part is not released before `publish_part`, even if it is cancelled.
  void start_part(PartId part_id);
  /// Whether nobody will read a started part from this rank, so that the engine can skip its copy.
  [[nodiscard]] bool is_cancelled(PartId part_id) const;
  /// The started part is complete in `host_pages`. It is checksummed on the calling thread. Throws
  /// std::invalid_argument if `host_pages` does not have the part's size.
  void publish_part(PartId part_id, std::span<const std::int64_t> host_pages);
  void cancel_offers(agent::RequestId request_id);
  /// The parts whose pages nothing accesses any more. Each part of each request is returned once.
  [[nodiscard]] std::vector<PartId> take_released_parts();

  [[nodiscard]] Source& get_source() { return source_; }

 private:
  using ShardOffers = std::vector<std::pair<Shard, Offer>>;
  /// It has no offers if other ranks send all of its shards.
  struct OfferedPart {
    std::vector<Ticket> tickets;
    /// Empty once the engine is done with the part.
    ShardOffers offers;
    std::size_t cancelled_count = 0;
    /// The unreleased offers, and one for the engine.
    std::size_t reference_count = 1;
    /// Neither `start_part` nor `cancel_offers` was called.
    bool is_pending = true;
  };

  void remove_reference(PartId part_id);

  Runtime& runtime_;
  RankCache cache_;
  /// These two are accessed on the runtime's thread only.
  std::map<PartId, OfferedPart> parts_;
  std::vector<PartId> released_parts_;
  /// The last member, because its destructor runs the callbacks.
  Source source_;
};

}  // namespace kvhandoff::paged
