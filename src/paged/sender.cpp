#include "kvhandoff/paged/sender.h"

#include <stdexcept>

#include "kvhandoff/event_loop.h"
#include "library/net/call.h"
#include "paged/transfers.h"

namespace kvhandoff::paged {

Sender::Sender(Runtime& runtime, SourceOptions options, RankCache cache,
               std::size_t checksum_thread_count)
    : runtime_(runtime), cache_(std::move(cache)), source_(runtime, std::move(options)) {
  register_memory(runtime, cache_.get_pages());
  while (checksum_threads_.size() < checksum_thread_count) {
    checksum_threads_.push_back(start_event_loop());
  }
}

Sender::~Sender() {
  runtime_.run_and_wait([this] {
    for (auto& [part_id, part] : parts_) part.offers.clear();
  });
}

void Sender::create_offers(agent::RequestId request_id, const Prompt& prompt,
                           std::optional<Duration> claim_timeout) {
  const Layout& layout = cache_.get_layout();
  const std::vector<Transfer> transfers = list_transfers(layout, prompt);
  runtime_.run_and_wait([&] {
    if (parts_.lower_bound({request_id, 0}) != parts_.upper_bound({request_id, SIZE_MAX})) {
      throw std::invalid_argument("request_id already has offers");
    }
    for (const Transfer& transfer : transfers) {
      const PartId part_id{request_id, transfer.part_index};
      OfferedPart& part = parts_[part_id];
      part.group_index = transfer.shard.group_index;
      if (transfer.rank_index != cache_.get_rank_index()) continue;
      const OfferCallbacks callbacks{
          .on_cancelled = [this, part_id] { ++parts_.at(part_id).cancelled_count; },
          .on_released = [this, part_id](bool /*delivered*/) { remove_reference(part_id); }};
      const Ticket ticket = create_ticket(layout, prompt, transfer);
      Offer offer = source_.create_offer(ticket, callbacks, claim_timeout,
                                         cache_.get_column_order(transfer.shard));
      Runtime* thread = checksum_threads_.empty()
                            ? nullptr
                            : checksum_threads_[offer_count_++ % checksum_threads_.size()].get();
      part.offers.push_back(std::make_shared<ShardOffer>(ShardOffer{std::move(offer), thread}));
      part.shards.push_back(transfer.shard);
      part.tickets.push_back(ticket);
      ++part.reference_count;
    }
  });
}

void Sender::remove_reference(PartId part_id) {
  if (--parts_.at(part_id).reference_count > 0) return;
  parts_.erase(part_id);
  released_parts_.push_back(part_id);
}

void Sender::finish_part(PartId part_id) {
  OfferedPart& part = parts_.at(part_id);
  part.phase = Phase::kFinished;
  part.offers.clear();
  remove_reference(part_id);
}

std::size_t Sender::start_part(PartId part_id) {
  return net::call_on(runtime_, [&] {
    OfferedPart& part = parts_.at(part_id);
    if (part.phase != Phase::kPending) {
      throw std::invalid_argument("part_id is already started or cancelled");
    }
    part.phase = Phase::kStarted;
    return part.group_index;
  });
}

bool Sender::is_cancelled(PartId part_id) const {
  return net::call_on(runtime_, [&] {
    const OfferedPart& part = parts_.at(part_id);
    return part.cancelled_count == part.tickets.size();
  });
}

std::vector<BlockRange> Sender::list_ranges(PartId part_id, std::size_t first_layer,
                                            std::size_t end_layer) const {
  return net::call_on(runtime_, [&] {
    if (is_cancelled(part_id)) return std::vector<BlockRange>();
    return cache_.list_ranges(parts_.at(part_id).shards, first_layer, end_layer);
  });
}

void Sender::publish_layers(PartId part_id, std::span<const std::int64_t> host_pages,
                            std::size_t layer_count) {
  std::vector<Shard> shards;
  ShardOffers offers;
  runtime_.run_and_wait([&] {
    OfferedPart& part = parts_.at(part_id);
    if (part.phase != Phase::kStarted) {
      throw std::invalid_argument("part_id is not started, or all its layers are published");
    }
    shards = part.shards;
    // The engine may have skipped the copy of a cancelled part.
    if (!is_cancelled(part_id)) offers = part.offers;
    if (layer_count != kAllLayers) return;
    // An offer is not released while it has a handle, so `offers` keeps the part's pages from now.
    finish_part(part_id);
  });
  for (std::size_t index = 0; index < offers.size(); ++index) {
    ShardOffer& shard_offer = *offers[index];
    if (!std::exchange(shard_offer.is_attached, true)) {
      shard_offer.offer.attach(cache_.select_blocks(shards[index], host_pages));
    }
    const std::size_t byte_count = shard_offer.offer.get_ticket().layout.total_bytes /
                                   cache_.get_column_order(shards[index]).size() *
                                   cache_.count_columns(shards[index], layer_count);
    Runtime* const thread = shard_offer.checksum_thread;
    Task publish = [owner = std::move(offers[index]), byte_count] {
      owner->offer.publish(byte_count);
    };
    thread != nullptr ? thread->post(std::move(publish)) : publish();
  }
}

void Sender::publish_part(PartId part_id, std::span<const std::int64_t> host_pages) {
  publish_layers(part_id, host_pages, kAllLayers);
}

void Sender::cancel_part(PartId part_id) {
  runtime_.run_and_wait([&] {
    for (const Ticket& ticket : parts_.at(part_id).tickets) source_.cancel_offer(ticket);
  });
}

void Sender::cancel_offers(agent::RequestId request_id) {
  runtime_.run_and_wait([&] {
    const auto end = parts_.upper_bound({request_id, SIZE_MAX});
    for (auto entry = parts_.lower_bound({request_id, 0}); entry != end;) {
      auto& [part_id, part] = *entry++;
      cancel_part(part_id);
      if (part.phase == Phase::kPending) finish_part(part_id);
    }
  });
}

std::vector<PartId> Sender::take_released_parts() {
  return net::call_on(runtime_, [this] { return std::exchange(released_parts_, {}); });
}

}  // namespace kvhandoff::paged
