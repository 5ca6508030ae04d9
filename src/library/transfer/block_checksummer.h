#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "kvhandoff/ticket.h"
#include "library/transfer/block_stripe.h"

namespace kvhandoff::transfer {

/// What a block's checksum is bound to, besides the block's index.
struct OfferIdentity {
  std::string request_id;
  std::uint32_t attempt = 0;
  Capability capability{};
};

[[nodiscard]] inline OfferIdentity get_identity(const Ticket& ticket, std::size_t stripe_index) {
  return {ticket.request_id, ticket.attempt, ticket.stripes[stripe_index].capability};
}

/// The two blocks that every source serves to probes. The large one exceeds any IP packet, so a
/// path that drops full-sized packets fails it. The small one adds little load to a slow link.
inline constexpr std::size_t kSmallProbeBytes = 1024;
inline constexpr std::size_t kLargeProbeBytes = std::size_t{64} << 10;

[[nodiscard]] inline OfferIdentity get_probe_identity() {
  return {.request_id = "probe"};
}

/// Computes the CRC32C of each block of a stripe, as its bytes become available in order. Each
/// checksum starts from the identity and the block index, so a block that is valid for another
/// request, attempt or position does not match.
class BlockChecksummer {
 public:
  BlockChecksummer(const OfferIdentity& identity, BlockStripe stripe);

  /// Covers the bytes up to `end`, and appends the checksum of each block that this completes.
  void advance_to(std::size_t end, std::vector<std::uint32_t>& checksums);
  [[nodiscard]] const BlockStripe& get_stripe() const { return stripe_; }
  [[nodiscard]] std::size_t get_offset() const { return offset_; }

 private:
  BlockStripe stripe_;
  std::uint32_t identity_checksum_;
  std::uint32_t block_checksum_ = 0;
  std::size_t offset_ = 0;
};

}  // namespace kvhandoff::transfer
