#include "library/transfer/offer_lifecycle.h"

#include <array>
#include <utility>

#include "library/assertion.h"

namespace kvhandoff::transfer {

std::string_view to_string(ReleaseProof proof) {
  constexpr std::array kNames{"unread", "acknowledged", "copied", "revoked", "detached"};
  return kNames.at(static_cast<std::size_t>(proof));
}

std::optional<ReleaseProof> find_release_proof(const SendState& state) {
  KVHANDOFF_ASSERT(state.acknowledged_bytes <= state.sent_bytes);
  KVHANDOFF_ASSERT(!(state.is_borrowed && state.is_revocable));
  if (state.sent_bytes == 0) return ReleaseProof::kUnread;
  if (state.acknowledged_bytes == state.sent_bytes) return ReleaseProof::kAcknowledged;
  // An open connection may still be writing a chunk from this memory.
  if (!state.is_connection_closed) return std::nullopt;
  if (state.is_revocable)
    return state.is_revoked ? std::optional(ReleaseProof::kRevoked) : std::nullopt;
  if (!state.is_borrowed)
    return state.has_used_rdma ? ReleaseProof::kRevoked : ReleaseProof::kCopied;
  // The end of the connection is no proof by itself: a firewall can reset it under a live reader.
  if (state.is_detachable) return ReleaseProof::kDetached;
  return std::nullopt;
}

bool OfferLifecycle::claim() {
  return !is_cancelled_ && !std::exchange(is_claimed_, true);
}

bool OfferLifecycle::cancel() {
  if (!is_claimed_) send_state_.emplace();
  return !std::exchange(is_cancelled_, true);
}

std::optional<SendState> OfferLifecycle::get_final_send_state() const {
  return is_producing_ || (send_state_ && send_state_->awaits_fence) ? std::nullopt : send_state_;
}

}  // namespace kvhandoff::transfer
