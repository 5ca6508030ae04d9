#include "kvhandoff/paged/sender.h"

#include <stdexcept>

#include "kvhandoff/event_loop.h"
#include "library/net/call.h"
#include "paged/transfers.h"

namespace kvhandoff::paged {

Sender::Sender(Runtime& runtime, SourceOptions options, RankCache cache)
    : runtime_(runtime), cache_(std::move(cache)), source_(runtime, std::move(options)) {
  register_memory(runtime, cache_.get_pages());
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
      if (transfer.rank_index != cache_.get_rank_index()) continue;
      const OfferCallbacks callbacks{
          .on_cancelled = [this, part_id] { ++parts_.at(part_id).cancelled_count; },
          .on_released = [this, part_id](bool /*delivered*/) { remove_reference(part_id); }};
      const Ticket ticket = create_ticket(layout, prompt, transfer);
      part.offers.emplace_back(transfer.shard,
                               source_.create_offer(ticket, callbacks, claim_timeout));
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

void Sender::start_part(PartId part_id) {
  runtime_.run_and_wait([&] {
    if (!std::exchange(parts_.at(part_id).is_pending, false)) {
      throw std::invalid_argument("part_id is already started or cancelled");
    }
  });
}

bool Sender::is_cancelled(PartId part_id) const {
  return net::call_on(runtime_, [&] {
    const OfferedPart& part = parts_.at(part_id);
    return part.cancelled_count == part.tickets.size();
  });
}

void Sender::publish_part(PartId part_id, std::span<const std::int64_t> host_pages) {
  ShardOffers offers =
      net::call_on(runtime_, [&] { return std::exchange(parts_.at(part_id).offers, {}); });
  if (is_cancelled(part_id)) offers.clear();
  for (auto& [shard, offer] : offers) {
    offer.attach(cache_.select_blocks(shard, host_pages));
    offer.publish(offer.get_ticket().layout.total_bytes);
  }
  offers.clear();
  runtime_.run_and_wait([&] { remove_reference(part_id); });
}

void Sender::cancel_offers(agent::RequestId request_id) {
  runtime_.run_and_wait([&] {
    const auto end = parts_.upper_bound({request_id, SIZE_MAX});
    for (auto entry = parts_.lower_bound({request_id, 0}); entry != end;) {
      auto& [part_id, part] = *entry++;
      for (const Ticket& ticket : part.tickets) source_.cancel_offer(ticket);
      if (!std::exchange(part.is_pending, false)) continue;
      part.offers.clear();
      remove_reference(part_id);
    }
  });
}

std::vector<PartId> Sender::take_released_parts() {
  return net::call_on(runtime_, [this] { return std::exchange(released_parts_, {}); });
}

}  // namespace kvhandoff::paged
