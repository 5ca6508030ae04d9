#include "library/transfer/offer_table.h"

#include <cstring>
#include <mutex>

namespace kvhandoff::transfer {
namespace {

/// Keeps memory that a consumer might still read out of use until the process exits.
void retain_until_exit(std::shared_ptr<OfferState> state) {
  static std::mutex mutex;
  static auto& retained_offers = *new std::vector<std::shared_ptr<OfferState>>;
  const std::lock_guard lock(mutex);
  retained_offers.push_back(std::move(state));
}

}  // namespace

void OfferTable::add_offer(std::shared_ptr<OfferState> state, OfferCallbacks callbacks) {
  const Capability capability = state->ticket.stripes.front().capability;
  Event event = create_event("offer", state->ticket);
  event.byte_count = state->ticket.layout.total_bytes;
  options_.on_event(event);
  Entry& entry = offers_[capability] = {.state = std::move(state),
                                        .callbacks = std::move(callbacks),
                                        .claim_timer = runtime_.create_timer()};
  entry.claim_timer->start(options_.claim_timeout,
                           [this, capability] { cancel_offer(capability); });
}

OfferTable::Entry* OfferTable::find_entry(const Capability& capability) {
  const auto entry = offers_.find(capability);
  return entry == offers_.end() ? nullptr : &entry->second;
}

bool OfferTable::claim_offer(SendConnection& connection, const proto::ConsumerMessage::Read& read) {
  Capability capability{};
  if (read.capability().size() != capability.size()) return false;
  std::memcpy(capability.data(), read.capability().data(), capability.size());
  Entry* entry = find_entry(capability);
  if (entry == nullptr) return false;
  const Ticket& ticket = entry->state->ticket;
  if (read.request_id() != ticket.request_id || read.attempt() != ticket.attempt ||
      BlockLayout{read.block_bytes(), read.total_bytes()} != ticket.layout ||
      !entry->lifecycle.claim()) {
    return false;
  }
  entry->claim_timer.reset();
  entry->connection = &connection;
  entry->read_id = read.read_id();
  connection.start_send(
      read.read_id(), entry->state->blocks,
      [this, capability](const SendState& state) { handle_send_state(capability, state); },
      [this, blocks = entry->state->blocks](std::size_t acknowledged_bytes) {
        if (options_.recycle_delivered_blocks) blocks->recycle_blocks(acknowledged_bytes);
      });
  return true;
}

void OfferTable::resume_offer(const Capability& capability) {
  const Entry* entry = find_entry(capability);
  if (entry != nullptr && entry->connection != nullptr) {
    entry->connection->resume_send(entry->read_id);
  }
}

void OfferTable::cancel_offer(const Capability& capability) {
  Entry* entry = find_entry(capability);
  if (entry == nullptr) return;
  mark_cancelled(*entry);
  if (entry->connection != nullptr) entry->connection->withdraw_send(entry->read_id);
  release_if_proven(capability);
}

void OfferTable::finish_producing(const Capability& capability) {
  Entry* entry = find_entry(capability);
  if (entry == nullptr) return;
  entry->lifecycle.finish_producing();
  const PublishedBlocks& blocks = *entry->state->blocks;
  if (blocks.get_published_bytes() < blocks.get_layout().total_bytes) cancel_offer(capability);
  release_if_proven(capability);
}

void OfferTable::cancel_offers_through(Incarnation incarnation) {
  for (auto entry = offers_.begin(); entry != offers_.end();) {
    const TicketStripe stripe = (entry++)->second.state->ticket.stripes.front();
    if (stripe.incarnation <= incarnation) cancel_offer(stripe.capability);
  }
}

void OfferTable::shut_down() {
  for (auto entry = offers_.begin(); entry != offers_.end();) {
    const Capability capability = (entry++)->first;
    cancel_offer(capability);
    finish_producing(capability);
  }
  for (auto& [capability, entry] : offers_) retain_until_exit(std::move(entry.state));
  offers_.clear();
  run_callbacks();
}

void OfferTable::handle_send_state(const Capability& capability, const SendState& state) {
  Entry& entry = offers_.at(capability);
  entry.connection = nullptr;
  entry.lifecycle.update_send_state(state);
  if (state.acknowledged_bytes < entry.state->ticket.layout.total_bytes) mark_cancelled(entry);
  release_if_proven(capability);
}

void OfferTable::mark_cancelled(Entry& entry) {
  if (entry.lifecycle.cancel() && entry.callbacks.on_cancelled) {
    queue_callback(std::move(entry.callbacks.on_cancelled));
  }
}

void OfferTable::release_if_proven(const Capability& capability) {
  Entry* entry = find_entry(capability);
  if (entry == nullptr) return;
  const std::optional<SendState> state = entry->lifecycle.get_final_send_state();
  if (!state) return;

  const Ticket& ticket = entry->state->ticket;
  BlockList& blocks = entry->state->blocks->get_mutable_blocks();
  const std::size_t unacknowledged_begin = state->acknowledged_bytes / ticket.layout.block_bytes;
  const std::size_t unacknowledged_end =
      BlockLayout{ticket.layout.block_bytes, state->sent_bytes}.get_block_count();
  const std::optional<ReleaseProof> proof = find_release_proof(*state);
  if (!proof) {
    // A consumer that never answers holds back at most one window of the pool.
    if (blocks.is_pooled()) blocks.retain_blocks(unacknowledged_begin, unacknowledged_end);
    return;
  }
  if (proof == ReleaseProof::kDetached) {
    blocks.detach_blocks(unacknowledged_begin, unacknowledged_end);
  }
  Event event = create_event("release", ticket);
  event.reason = to_string(*proof);
  event.byte_count = state->sent_bytes - state->acknowledged_bytes;
  options_.on_event(event);
  blocks = {};
  if (entry->callbacks.on_released) {
    queue_callback([on_released = std::move(entry->callbacks.on_released),
                    delivered = state->acknowledged_bytes == ticket.layout.total_bytes] {
      on_released(delivered);
    });
  }
  offers_.erase(capability);
}

Event OfferTable::create_event(std::string_view name, const Ticket& ticket) const {
  return {.name = name,
          .time = runtime_.get_time(),
          .request_id = ticket.request_id,
          .attempt = ticket.attempt,
          .domain = ticket.domain,
          .rank = options_.rank,
          .incarnation = ticket.stripes.front().incarnation};
}

void OfferTable::queue_callback(Task callback) {
  if (queued_callbacks_.empty()) runtime_.post(lifetime_.guard([this] { run_callbacks(); }));
  queued_callbacks_.push_back(std::move(callback));
}

void OfferTable::run_callbacks() {
  for (const Task& callback : std::exchange(queued_callbacks_, {})) callback();
}

}  // namespace kvhandoff::transfer
