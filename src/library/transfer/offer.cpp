// The producer's handle. It reaches the runtime's thread only through lock-free posts.
#include "kvhandoff/source.h"
#include "library/rdma/context.h"
#include "library/transfer/offer_table.h"

namespace kvhandoff {
namespace {

using transfer::OfferTable;

void post_to_table(const std::shared_ptr<OfferState>& state,
                   void (OfferTable::*update)(const Capability&)) {
  state->runtime.post([state, update] {
    if (const auto table = state->table.lock()) {
      (*table.*update)(state->ticket.stripes.front().capability);
    }
  });
}

void publish_bytes(const std::shared_ptr<OfferState>& state, std::size_t byte_count,
                   bool is_progress) {
  state->blocks->publish(byte_count, [&] {
    if (is_progress) ++*state->progress_counter;
    if (state->blocks->take_wakeup_request()) post_to_table(state, &OfferTable::resume_offer);
  });
  if (byte_count == state->ticket.layout.total_bytes) {
    post_to_table(state, &OfferTable::finish_publishing);
  }
}

}  // namespace

Offer::Offer(std::shared_ptr<OfferState> state) : state_(std::move(state)) {}

Offer::Offer(Offer&& other) noexcept = default;

Offer& Offer::operator=(Offer&& other) noexcept {
  const Offer previous(std::exchange(state_, std::move(other.state_)));
  return *this;
}

Offer::~Offer() {
  if (state_) post_to_table(state_, &OfferTable::finish_producing);
}

const Ticket& Offer::get_ticket() const {
  return state_->ticket;
}

void Offer::attach(BlockList blocks) {
  if (rdma::Context* context = state_->runtime.get_rdma_context()) context->register_blocks(blocks);
  state_->blocks->attach(std::move(blocks));
}

const BlockList& Offer::get_blocks() const {
  return state_->blocks->get_blocks();
}

void Offer::publish(std::size_t byte_count) {
  publish_bytes(state_, byte_count, /*is_progress=*/true);
}

void Offer::publish_cached(std::size_t byte_count) {
  publish_bytes(state_, byte_count, /*is_progress=*/false);
}

void Offer::compute_checksums(std::size_t byte_count) {
  state_->blocks->compute_checksums(byte_count);
}

void Offer::cancel() {
  post_to_table(state_, &OfferTable::cancel_offer);
}

}  // namespace kvhandoff
