#pragma once

#include <map>

#include "backends/fake/copy_engine.h"
#include "backends/fake/prefix_cache.h"
#include "backends/fake/roles.h"
#include "backends/fake/state_parts.h"
#include "kvhandoff/source.h"
#include "library/net/lifetime.h"

namespace kvhandoff::model {

/// The options that the sources of both roles have in common.
[[nodiscard]] SourceOptions create_source_options(const EngineOptions& engine,
                                                  const Address& listen_address,
                                                  const FailureDomain& domain);

/// The cached prefix of a prompt, as the instance holds it.
struct CachedState {
  KvGenerator generator;
  /// At a prefill instance.
  Digest deviation = 0;
  /// At a decode worker.
  BlockTags digests{};
};

/// Copies cached blocks into the pool, and offers them to a prefill instance.
class HistorySender {
 public:
  /// It runs once for each `start_offer`, never inline, when the offer's blocks are free.
  using ReleaseHandler = std::function<void(agent::OfferId offer_id, bool is_delivered)>;

  /// If `source` also has offers of prefill, a copy must not count as its progress: that would hide
  /// a hung device.
  HistorySender(Runtime& runtime, Source& source, bool has_prefill_offers, BlockPool& pool,
                ReleaseHandler on_released);

  /// Offers nothing if the pool lacks blocks for `parts`, or the source rejects one of them.
  void start_offer(agent::OfferId offer_id, std::span<const StatePart> parts, CachedState state);
  /// Ignores an unknown `offer_id`.
  void cancel_offer(agent::OfferId offer_id);
  void cancel_offers();

 private:
  struct OpenOffer {
    /// By part. Each is empty once its part is published or cancelled.
    std::vector<std::optional<Offer>> handles;
    std::vector<Ticket> tickets;
    /// The parts that are not released, and 1 until `start_offer` has returned.
    std::size_t pending_count = 1;
    bool is_delivered = true;
  };

  void add_part(agent::OfferId offer_id, const StatePart& part, BlockList blocks,
                std::shared_ptr<const CachedState> state);
  void finish_part(agent::OfferId offer_id, bool is_delivered);

  Runtime& runtime_;
  Source& source_;
  const bool has_prefill_offers_;
  BlockPool& pool_;
  ReleaseHandler on_released_;
  std::map<agent::OfferId, OpenOffer> offers_;
  CopyEngine copy_engine_;
  net::Lifetime lifetime_;
};

}  // namespace kvhandoff::model
