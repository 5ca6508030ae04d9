#include "backends/fake/history_sender.h"

#include <stdexcept>

namespace kvhandoff::model {
namespace {

/// A block that was wrong when the instance cached it is wrong again.
void write_cached_block(const CachedState& state, std::size_t block_index, MutableBytes block) {
  state.generator.write_block(block_index, 0, block, state.deviation);
  const Digest digest = block_index < state.digests.size() ? state.digests[block_index] : 0;
  if (digest != 0 && digest != compute_block_digest(block)) {
    state.generator.write_block(block_index, 0, block, digest);
  }
}

}  // namespace

SourceOptions create_source_options(const EngineOptions& engine, const Address& listen_address,
                                    const FailureDomain& domain) {
  const bool is_baseline = engine.failure_scope == FailureScope::kConnection;
  SourceOptions options;
  options.listen_address = listen_address;
  options.advertised_host = engine.advertised_host;
  options.domain = domain;
  options.trackers = engine.trackers;
  options.secret = engine.secret;
  options.fingerprint = engine.model.get_fingerprint();
  options.consumer_timeout = is_baseline ? defaults::kLoadTimeout : defaults::kConsumerTimeout;
  options.recycle_delivered_blocks = true;
  options.on_event = engine.on_event;
  return options;
}

HistorySender::HistorySender(Runtime& runtime, Source& source, bool has_prefill_offers,
                             BlockPool& pool, ReleaseHandler on_released)
    : runtime_(runtime),
      source_(source),
      has_prefill_offers_(has_prefill_offers),
      pool_(pool),
      on_released_(std::move(on_released)),
      copy_engine_(runtime) {}

void HistorySender::start_offer(agent::OfferId offer_id, std::span<const StatePart> parts,
                                CachedState state) {
  if (!offers_.try_emplace(offer_id).second) return;
  std::vector<BlockList> part_blocks;
  for (const StatePart& part : parts) {
    std::optional<BlockList> blocks = pool_.reserve(part.ticket.layout.total_bytes);
    if (blocks) part_blocks.push_back(std::move(*blocks));
  }
  bool is_offered = part_blocks.size() == parts.size();
  const auto shared_state = std::make_shared<const CachedState>(std::move(state));
  try {
    for (std::size_t index = 0; is_offered && index < parts.size(); ++index) {
      add_part(offer_id, parts[index], std::move(part_blocks[index]), shared_state);
    }
  } catch (const std::invalid_argument&) {
    is_offered = false;
    cancel_offer(offer_id);
  }
  runtime_.post(lifetime_.guard([=, this] { finish_part(offer_id, is_offered); }));
}

void HistorySender::add_part(agent::OfferId offer_id, const StatePart& part, BlockList blocks,
                             std::shared_ptr<const CachedState> state) {
  OpenOffer& offer = offers_.at(offer_id);
  const std::size_t part_index = offer.handles.size();
  // The source runs callbacks while it is destroyed, after this object is gone.
  OfferCallbacks callbacks{
      .on_cancelled = lifetime_.guard([this, offer_id] { cancel_offer(offer_id); }),
      .on_released = [this, offer_id, observer = lifetime_.observe()](bool is_delivered) {
        if (!observer.expired()) finish_part(offer_id, is_delivered);
      }};
  Offer handle = source_.create_offer(part.ticket, std::move(callbacks));
  ++offer.pending_count;
  offer.tickets.push_back(part.ticket);
  offer.handles.emplace_back(std::move(handle))->attach(std::move(blocks));
  const BlockLayout layout = part.ticket.layout;
  copy_engine_.start_copy(layout, [=, this, stripe = part.stripe, state = std::move(state)](
                                      std::size_t begin, std::size_t end) {
    const auto entry = offers_.find(offer_id);
    if (entry == offers_.end()) return false;
    std::optional<Offer>& output = entry->second.handles[part_index];
    if (!output) return false;
    for (std::size_t index = begin; index < end; ++index) {
      write_cached_block(*state, stripe.get_block_index(index),
                         output->get_blocks().get_block(index));
    }
    output->publish_cached(std::min(end * layout.block_bytes, layout.total_bytes));
    if (!has_prefill_offers_) source_.report_progress();
    if (end == layout.get_block_count()) output.reset();
    return true;
  });
}

void HistorySender::cancel_offer(agent::OfferId offer_id) {
  const auto entry = offers_.find(offer_id);
  if (entry == offers_.end()) return;
  for (std::optional<Offer>& handle : entry->second.handles) handle.reset();
  // `cancel_offer` runs the callbacks inline.
  runtime_.post(lifetime_.guard([this, tickets = std::exchange(entry->second.tickets, {})] {
    for (const Ticket& ticket : tickets) source_.cancel_offer(ticket);
  }));
}

void HistorySender::cancel_offers() {
  for (const auto& [offer_id, offer] : offers_) cancel_offer(offer_id);
}

void HistorySender::finish_part(agent::OfferId offer_id, bool is_delivered) {
  OpenOffer& offer = offers_.at(offer_id);
  offer.is_delivered &= is_delivered;
  if (--offer.pending_count > 0) return;
  on_released_(offer_id, offers_.extract(offer_id).mapped().is_delivered);
}

}  // namespace kvhandoff::model
