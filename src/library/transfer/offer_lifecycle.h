// Decides when an offer's memory may be reused. No I/O and no clock: no timeout appears here.
#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

namespace kvhandoff::transfer {

/// Why no consumer can read an offer's memory any more. docs/events.md explains each.
enum class ReleaseProof { kUnread, kAcknowledged, kCopied, kRevoked, kDetached };

[[nodiscard]] std::string_view to_string(ReleaseProof proof);

/// What a connection knows about a read for which it sends nothing further.
struct SendState {
  std::size_t sent_bytes = 0;
  std::size_t acknowledged_bytes = 0;
  /// The consumer has cancelled the read, so its acknowledgements include discarded bytes. Its
  /// `Cancel` precedes the acknowledgement of the first one.
  bool is_abandoned = false;
  /// The stream may still reference the bytes that are not acknowledged.
  bool is_borrowed = false;
  /// Detaching the pages would leave such a reference with the old contents.
  bool is_detachable = false;
  /// The stream may reference such bytes until it has revoked them.
  bool is_revocable = false;
  bool is_revoked = false;
  /// The connection's RDMA link has carried bytes.
  bool has_used_rdma = false;
  /// The device may still read any of the blocks. The same state follows without this flag.
  bool awaits_fence = false;
  bool is_connection_closed = false;
};

/// Returns nothing while the consumer might still read the memory.
[[nodiscard]] std::optional<ReleaseProof> find_release_proof(const SendState& state);

/// The two parties that must both finish with an offer: its producer and its one reader.
class OfferLifecycle {
 public:
  /// Returns false if the offer was claimed before, or cancelled.
  [[nodiscard]] bool claim();
  /// Refuses later claims. Returns false if the offer was already cancelled.
  bool cancel();
  void finish_producing() { is_producing_ = false; }
  /// The reader's state. It may be updated until it yields a proof.
  void update_send_state(const SendState& state) { send_state_ = state; }

  [[nodiscard]] bool is_producing() const { return is_producing_; }
  /// Nothing until the producer is done, the reader has stopped or can no longer come, and any
  /// fence has ended.
  [[nodiscard]] std::optional<SendState> get_final_send_state() const;

 private:
  bool is_claimed_ = false;
  bool is_cancelled_ = false;
  bool is_producing_ = true;
  std::optional<SendState> send_state_;
};

}  // namespace kvhandoff::transfer
