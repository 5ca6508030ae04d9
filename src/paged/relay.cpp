#include "paged/relay.h"

#include <algorithm>

namespace kvhandoff::paged {
namespace {

/// An offer waits for the prefill instance, and the engine cancels it if that one fails.
constexpr std::chrono::hours kTimeout(1);
/// Publishing computes checksums, so the runtime's other work runs after this many bytes.
constexpr std::size_t kPublishBytes = std::size_t{4} << 20;

SourceOptions create_source_options(const ReceiverOptions& options, const RankCache& cache) {
  SourceOptions source;
  source.listen_address = options.relay_address;
  source.advertised_host = options.relay_advertised_host;
  source.domain = {"relay", "relay"};
  source.rank = cache.get_rank_index();
  source.rank_count = cache.get_layout().rank_count;
  source.secret = options.loader.secret;
  source.progress_timeout = source.offer_timeout = source.claim_timeout = kTimeout;
  return source;
}

LoaderOptions create_loader_options(const ReceiverOptions& options) {
  LoaderOptions loader;
  loader.secret = options.loader.secret;
  return loader;
}

}  // namespace

Relay::Relay(Runtime& runtime, const ReceiverOptions& options, const RankCache& cache,
             std::function<void(agent::RequestId)> on_released)
    : on_released_(std::move(on_released)),
      source_(runtime, create_source_options(options, cache)),
      loader_(runtime, create_loader_options(options)),
      publish_timer_(runtime.create_timer()) {}

void Relay::create_offer(ShardId shard_id, const Ticket& ticket, BlockList blocks,
                         const ColumnOrder& column_order) {
  const auto entry = unreleased_tickets_.emplace(shard_id.first, ticket);
  OfferCallbacks callbacks;
  callbacks.on_released = [this, entry](bool /*delivered*/) {
    on_released_(unreleased_tickets_.extract(entry).key());
  };
  Offer offer = source_.create_offer(ticket, callbacks, std::nullopt, column_order);
  offer.attach(std::move(blocks));
  const std::size_t column_bytes = ticket.layout.total_bytes / column_order.size();
  unverified_offers_.emplace(
      shard_id, std::make_shared<ShardOffer>(ShardOffer{std::move(offer), column_bytes}));
}

void Relay::publish_offers(ShardId shard_id, std::size_t column_count) {
  const bool is_idle = verified_offers_.empty();
  for (auto [entry, end] = unverified_offers_.equal_range(shard_id); entry != end;) {
    const std::size_t byte_count = column_count * entry->second->column_bytes;
    verified_offers_.emplace_back(entry->second, byte_count);
    const bool is_complete = byte_count == entry->second->offer.get_ticket().layout.total_bytes;
    entry = is_complete ? unverified_offers_.erase(entry) : std::next(entry);
  }
  if (is_idle) publish_next_bytes();
}

void Relay::publish_next_bytes() {
  if (verified_offers_.empty()) return;
  const auto& [shard_offer, byte_count] = verified_offers_.front();
  shard_offer->published_bytes = std::min(shard_offer->published_bytes + kPublishBytes, byte_count);
  shard_offer->offer.publish(shard_offer->published_bytes);
  if (shard_offer->published_bytes == byte_count) verified_offers_.pop_front();
  publish_timer_->start({}, [this] { publish_next_bytes(); });
}

void Relay::cancel_offers(agent::RequestId request_id) {
  const auto [begin, end] = unreleased_tickets_.equal_range(request_id);
  std::for_each(begin, end, [this](const auto& entry) { source_.cancel_offer(entry.second); });
  unverified_offers_.erase(unverified_offers_.lower_bound({request_id, 0}),
                           unverified_offers_.upper_bound({request_id, SIZE_MAX}));
}

}  // namespace kvhandoff::paged
