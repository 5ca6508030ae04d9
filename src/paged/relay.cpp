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

void Relay::create_offer(ShardId shard_id, const Ticket& ticket, BlockList blocks) {
  const auto entry = unreleased_tickets_.emplace(shard_id.first, ticket);
  OfferCallbacks callbacks;
  callbacks.on_released = [this, entry](bool /*delivered*/) {
    on_released_(unreleased_tickets_.extract(entry).key());
  };
  Offer offer = source_.create_offer(ticket, callbacks);
  offer.attach(std::move(blocks));
  unverified_offers_.emplace(shard_id, std::move(offer));
}

void Relay::publish_offers(ShardId shard_id) {
  const bool is_idle = verified_offers_.empty();
  while (auto node = unverified_offers_.extract(shard_id)) {
    verified_offers_.push_back(std::move(node.mapped()));
  }
  if (is_idle) publish_next_bytes();
}

void Relay::publish_next_bytes() {
  if (verified_offers_.empty()) return;
  Offer& offer = verified_offers_.front();
  const std::size_t total_bytes = offer.get_ticket().layout.total_bytes;
  published_bytes_ = std::min(published_bytes_ + kPublishBytes, total_bytes);
  offer.publish(published_bytes_);
  if (published_bytes_ == total_bytes) {
    verified_offers_.pop_front();
    published_bytes_ = 0;
  }
  publish_timer_->start({}, [this] { publish_next_bytes(); });
}

void Relay::cancel_offers(agent::RequestId request_id) {
  const auto [begin, end] = unreleased_tickets_.equal_range(request_id);
  std::for_each(begin, end, [this](const auto& entry) { source_.cancel_offer(entry.second); });
  unverified_offers_.erase(unverified_offers_.lower_bound({request_id, 0}),
                           unverified_offers_.upper_bound({request_id, SIZE_MAX}));
}

}  // namespace kvhandoff::paged
