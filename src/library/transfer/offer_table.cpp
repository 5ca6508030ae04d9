#include "library/transfer/offer_table.h"

#include <cstring>
#include <mutex>
#include <stdexcept>

#include "library/net/callback.h"
#include "library/transfer/pool_storage.h"

namespace kvhandoff::transfer {
namespace {

/// Keeps memory that a consumer might still read out of use until the process exits.
void retain_until_exit(std::shared_ptr<OfferState> state) {
  static std::mutex mutex;
  static auto& retained_offers = *new std::vector<std::shared_ptr<OfferState>>;
  const std::lock_guard lock(mutex);
  retained_offers.push_back(std::move(state));
}

using Unavailable = proto::SourceMessage::Unavailable;

/// A string of another length gives a value that matches no offer.
Capability parse_capability(const std::string& bytes) {
  Capability capability{};
  if (bytes.size() == capability.size()) std::memcpy(capability.data(), bytes.data(), bytes.size());
  return capability;
}

std::optional<Unavailable::Cause> find_mismatch(const proto::ConsumerMessage::Read& read,
                                                const Ticket& ticket) {
  if (read.fingerprint() != ticket.fingerprint) return Unavailable::FINGERPRINT_MISMATCH;
  if (read.content_digest() != ticket.content_digest) return Unavailable::CONTENT_MISMATCH;
  if (read.request_id() != ticket.request_id || read.attempt() != ticket.attempt ||
      BlockLayout{read.block_bytes(), read.total_bytes()} != ticket.layout ||
      read.first_block_index() >= ticket.layout.get_block_count()) {
    return Unavailable::NO_OFFER;
  }
  return std::nullopt;
}

}  // namespace

void OfferTable::add_offer(std::shared_ptr<OfferState> state, OfferCallbacks callbacks,
                           Incarnation incarnation, Duration claim_timeout) {
  const Capability capability = state->ticket.stripes.front().capability;
  if (offers_.contains(capability)) {
    throw std::invalid_argument("ticket already has an offer that is not released");
  }
  const Entry& entry = offers_[capability] = {.state = std::move(state),
                                              .callbacks = std::move(callbacks),
                                              .incarnation = incarnation,
                                              .claim_timeout = claim_timeout,
                                              .claim_timer = runtime_.create_timer()};
  Event event = create_event("offer", entry);
  event.byte_count = entry.state->ticket.layout.total_bytes;
  options_.on_event(event);
  progress_.add_work();
  start_claim_timer(capability);
  const bool is_declined = early_reads_.mark_open(capability);
  if (is_declined || !matches_instance(entry.state->ticket.stripes.front().instance_id)) {
    cancel_offer(capability);
  }
  if (const auto read = early_reads_.take_read(capability)) {
    claim_offer(*read->connection, read->message);
  }
}

OfferTable::Entry* OfferTable::find_entry(const Capability& capability) {
  const auto entry = offers_.find(capability);
  return entry == offers_.end() ? nullptr : &entry->second;
}

void OfferTable::start_claim_timer(const Capability& capability) {
  const Entry& entry = offers_.at(capability);
  entry.claim_timer->start(entry.claim_timeout, [this, capability] {
    const bool is_being_computed =
        offers_.at(capability).is_pending_work && !progress_.is_stalled();
    is_being_computed ? start_claim_timer(capability) : cancel_offer(capability);
  });
}

void OfferTable::handle_request(SendConnection& connection, const proto::ConsumerMessage& message) {
  if (message.has_read()) {
    claim_offer(connection, message.read());
  } else if (message.has_cancel()) {
    early_reads_.remove_reads(connection, message.cancel().read_id());
  } else if (message.has_hold()) {
    hold_offer(parse_capability(message.hold().capability()));
  } else if (message.has_decline()) {
    decline_offer(parse_capability(message.decline().capability()),
                  message.decline().may_precede_offer());
  }
}

void OfferTable::handle_close(const SendConnection& connection) {
  early_reads_.remove_reads(connection, std::nullopt);
}

void OfferTable::hold_offer(const Capability& capability) {
  Entry* entry = find_entry(capability);
  if (entry == nullptr || !entry->claim_timer) return;
  entry->is_held = true;
  entry->claim_timer->start(options_.consumer_timeout,
                            [this, capability] { cancel_offer(capability); });
}

void OfferTable::decline_offer(const Capability& capability, bool may_precede_offer) {
  if (const Entry* entry = find_entry(capability)) {
    if (entry->claim_timer) cancel_offer(capability);
  } else if (may_precede_offer) {
    early_reads_.mark_closed(capability, /*is_declined=*/true);
  }
}

void OfferTable::claim_offer(SendConnection& connection, const proto::ConsumerMessage::Read& read) {
  if (!matches_instance(read.instance_id())) return connection.send_unavailable(read.read_id());
  const Capability capability = parse_capability(read.capability());
  Entry* entry = find_entry(capability);
  if (entry == nullptr) {
    if (!read.may_precede_offer() || !early_reads_.add_read(capability, {&connection, read})) {
      connection.send_unavailable(read.read_id());
    }
    return;
  }
  if (const auto cause = find_mismatch(read, entry->state->ticket)) {
    connection.send_unavailable(read.read_id(), *cause);
    if (cause != Unavailable::NO_OFFER) decline_offer(capability, /*may_precede_offer=*/false);
    return;
  }
  if (!entry->lifecycle.claim()) return connection.send_unavailable(read.read_id());
  entry->claim_timer.reset();
  entry->connection = &connection;
  entry->read_id = read.read_id();
  connection.start_send(
      read.read_id(), entry->state->blocks,
      ReadOrder(*entry->state->blocks, read.first_block_index(),
                {read.column_order().data(), static_cast<std::size_t>(read.column_order_size())}),
      [this, capability](const SendState& state) { handle_send_state(capability, state); },
      [this, blocks = entry->state->blocks](std::size_t acknowledged_bytes) {
        if (options_.recycle_delivered_blocks) blocks->recycle_blocks(acknowledged_bytes);
      },
      read.accepts_rdma());
}

void OfferTable::resume_offer(const Capability& capability) {
  const Entry* entry = find_entry(capability);
  if (entry != nullptr && entry->connection != nullptr) {
    entry->connection->resume_send(entry->read_id);
  }
}

void OfferTable::finish_publishing(const Capability& capability) {
  Entry* entry = find_entry(capability);
  if (entry == nullptr || !entry->is_pending_work) return;
  clear_pending_work(*entry);
  if (entry->claim_timer && !entry->is_held) start_claim_timer(capability);
}

void OfferTable::clear_pending_work(Entry& entry) {
  if (std::exchange(entry.is_pending_work, false)) progress_.remove_work();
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

void OfferTable::cancel_unclaimed_offers_through(Incarnation incarnation) {
  for (auto entry = offers_.begin(); entry != offers_.end();) {
    const Capability capability = entry->first;
    const Entry& offer = (entry++)->second;
    if (offer.incarnation <= incarnation && offer.claim_timer) cancel_offer(capability);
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
  while (!queued_callbacks_.empty()) run_next_callback();
}

void OfferTable::handle_send_state(const Capability& capability, const SendState& state) {
  Entry& entry = offers_.at(capability);
  entry.connection = nullptr;
  entry.lifecycle.update_send_state(state);
  if (state.acknowledged_bytes < entry.state->ticket.layout.total_bytes) mark_cancelled(entry);
  release_if_proven(capability);
}

void OfferTable::mark_cancelled(Entry& entry) {
  clear_pending_work(entry);
  entry.claim_timer.reset();
  if (entry.lifecycle.cancel() && entry.callbacks.on_cancelled) {
    queue_callback(std::move(entry.callbacks.on_cancelled));
  }
}

void OfferTable::release_if_proven(const Capability& capability) {
  Entry* entry = find_entry(capability);
  if (entry == nullptr) return;
  std::optional<SendState> state = entry->lifecycle.get_final_send_state();
  if (!state) return;

  const Ticket& ticket = entry->state->ticket;
  BlockList& blocks = entry->state->blocks->get_mutable_blocks();
  const std::size_t unacknowledged_begin = state->acknowledged_bytes / ticket.layout.block_bytes;
  const std::size_t unacknowledged_end =
      BlockLayout{ticket.layout.block_bytes, state->sent_bytes}.get_block_count();
  std::optional<ReleaseProof> proof = find_release_proof(*state);
  if (proof == ReleaseProof::kDetached &&
      !PooledBlocks(blocks).detach_blocks(unacknowledged_begin, unacknowledged_end)) {
    state->is_detachable = false;
    proof = find_release_proof(*state);
  }
  if (!proof) {
    // A consumer that never answers holds back at most one window of the pool.
    if (blocks.is_pooled())
      PooledBlocks(blocks).retain_blocks(unacknowledged_begin, unacknowledged_end);
    return;
  }
  Event event = create_event("release", *entry);
  event.reason = to_string(*proof);
  event.byte_count = state->sent_bytes - state->acknowledged_bytes;
  options_.on_event(event);
  blocks = {};
  if (entry->callbacks.on_released) {
    const bool delivered =
        !state->is_abandoned && state->acknowledged_bytes == ticket.layout.total_bytes;
    queue_callback([on_released = std::move(entry->callbacks.on_released), delivered] {
      on_released(delivered);
    });
  }
  clear_pending_work(*entry);
  if (ticket.stripes.front().incarnation == 0) {
    early_reads_.mark_closed(capability, /*is_declined=*/false);
  }
  offers_.erase(capability);
}

Event OfferTable::create_event(std::string_view name, const Entry& entry) const {
  const Ticket& ticket = entry.state->ticket;
  return {.name = name,
          .time = runtime_.get_time(),
          .request_id = ticket.request_id,
          .attempt = ticket.attempt,
          .domain = ticket.domain,
          .rank = options_.rank,
          .incarnation = entry.incarnation};
}

void OfferTable::queue_callback(Task callback) {
  queued_callbacks_.push_back(std::move(callback));
  runtime_.post(lifetime_.guard([this] { run_next_callback(); }));
}

void OfferTable::run_next_callback() {
  if (queued_callbacks_.empty()) return;
  const Task callback = std::move(queued_callbacks_.front());
  queued_callbacks_.pop_front();
  net::run_callback(runtime_, callback);
}

}  // namespace kvhandoff::transfer
