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
  /// The memory of `cache` outlives the sender. Without checksum threads, the thread that publishes
  /// computes the checksums. Throws as `Source` does.
  Sender(Runtime& runtime, SourceOptions options, RankCache cache,
         std::size_t checksum_thread_count = 0);
  /// No other call may be running.
  ~Sender();

  /// Creates the rank's offers, without memory. `claim_timeout` replaces that of the options.
  void create_offers(agent::RequestId request_id, const Prompt& prompt,
                     std::optional<Duration> claim_timeout);
  /// The engine begins to access the part's pages, for example with a device copy. From now on the
  /// part is not released before `publish_part`, even if it is cancelled. Returns its group index.
  std::size_t start_part(PartId part_id);
  /// Whether nobody will read a started part from this rank, so that the engine can skip its copy.
  [[nodiscard]] bool is_cancelled(PartId part_id) const;
  /// `RankCache::list_ranges` for the offers of a started part. Empty if it `is_cancelled`.
  [[nodiscard]] std::vector<BlockRange> list_ranges(PartId part_id, std::size_t first_layer,
                                                    std::size_t end_layer) const;
  /// The first `layer_count` layers of the started part are final in `host_pages`. The calls for
  /// one part come from one thread, with the same pages, and the last has `kAllLayers`. Throws
  /// std::invalid_argument if `host_pages` does not have the part's size, if the part is not
  /// started, or after that last call.
  void publish_layers(PartId part_id, std::span<const std::int64_t> host_pages,
                      std::size_t layer_count);
  /// The same as `publish_layers` with `kAllLayers`.
  void publish_part(PartId part_id, std::span<const std::int64_t> host_pages);
  /// Withdraws the offers of a started part, whose `publish_part` still has to follow.
  void cancel_part(PartId part_id);
  void cancel_offers(agent::RequestId request_id);
  /// The parts whose pages nothing accesses any more. Each part of each request is returned once.
  [[nodiscard]] std::vector<PartId> take_released_parts();

  [[nodiscard]] Source& get_source() { return source_; }

 private:
  struct ShardOffer {
    Offer offer;
    /// The one thread that publishes it, or null for the caller's.
    Runtime* checksum_thread = nullptr;
    bool is_attached = false;
  };
  using ShardOffers = std::vector<std::shared_ptr<ShardOffer>>;
  /// The engine's use of a part. Its reference ends with the change to `kFinished`.
  enum class Phase { kPending, kStarted, kFinished };
  /// It has no offers if other ranks send all of its shards.
  struct OfferedPart {
    std::size_t group_index = 0;
    std::vector<Shard> shards;
    std::vector<Ticket> tickets;
    /// Empty once the engine is done with the part.
    ShardOffers offers;
    std::size_t cancelled_count = 0;
    /// The unreleased offers, and one for the engine.
    std::size_t reference_count = 1;
    Phase phase = Phase::kPending;
  };

  void finish_part(PartId part_id);
  void remove_reference(PartId part_id);

  Runtime& runtime_;
  RankCache cache_;
  /// These three are accessed on the runtime's thread only.
  std::map<PartId, OfferedPart> parts_;
  std::vector<PartId> released_parts_;
  std::size_t offer_count_ = 0;
  /// It follows the members that its destructor's callbacks use.
  Source source_;
  /// Their tasks have offers, which must not outlive `source_`.
  std::vector<std::unique_ptr<Runtime>> checksum_threads_;
};

}  // namespace kvhandoff::paged
