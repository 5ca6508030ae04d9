#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "kvhandoff/blocks.h"
#include "kvhandoff/types.h"

namespace kvhandoff {

inline constexpr std::size_t kMaxRequestIdBytes = 256;
inline constexpr std::size_t kMaxRankCount = 256;

/// The random value that entitles its holder to read one offer, once.
using Capability = std::array<std::byte, 16>;

/// One rank's share of a handoff.
struct TicketStripe {
  Address address;
  std::uint32_t rank = 0;
  Incarnation incarnation = 0;
  Capability capability{};

  bool operator==(const TicketStripe&) const = default;
};

/// Names an offer. Block `i` is served by `stripes[i % stripes.size()]`. A ticket holds
/// capabilities, so keep it out of logs. Every function throws std::invalid_argument on bad input.
struct Ticket {
  std::string request_id;
  std::uint32_t attempt = 0;
  FailureDomain domain;
  BlockLayout layout;
  std::vector<TicketStripe> stripes;

  /// Combines the tickets of one pod's ranks (tensor parallel). `tickets[i]` must offer
  /// `layout.get_stripe(i, tickets.size())` of the combined layout, for one request and attempt.
  static Ticket merge(std::span<const Ticket> tickets);
  /// Both encodings are those of `Ticket` in proto/kvhandoff/transfer.proto. Parsing ignores
  /// unknown fields and validates the result.
  static Ticket from_json(std::string_view json);
  [[nodiscard]] std::string to_json() const;
  static Ticket from_bytes(std::string_view bytes);
  [[nodiscard]] std::string to_bytes() const;
  /// Checks `layout`, the length of `request_id`, and that every stripe has at least one block.
  void validate() const;
  bool operator==(const Ticket&) const = default;
};

}  // namespace kvhandoff
