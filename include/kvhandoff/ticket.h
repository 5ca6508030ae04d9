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
inline constexpr std::size_t kMaxContentDigestBytes = 256;

/// The random value that entitles its holder to read one offer, once.
using Capability = std::array<std::byte, 16>;

/// What another process needs to create tickets for a `Source`. It holds no secret.
struct SourceEndpoint {
  FailureDomain domain;
  Address address;
  std::uint32_t rank = 0;
  std::string fingerprint{};
  /// A random value that each `Source` draws when it is constructed. Any other source at `address`
  /// refuses the tickets at once. 0 matches every source.
  std::uint64_t instance_id = 0;

  bool operator==(const SourceEndpoint&) const = default;
};

/// One rank's share of a handoff.
struct TicketStripe {
  Address address;
  std::uint32_t rank = 0;
  /// 0 in a ticket from `Ticket::create`. The loader then uses the pod's current incarnation.
  Incarnation incarnation = 0;
  Capability capability{};
  /// `SourceEndpoint::instance_id` in a ticket from `Ticket::create`, and 0 in any other.
  std::uint64_t instance_id = 0;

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
  /// The `SourceOptions::fingerprint` of the source.
  std::string fingerprint{};
  /// Identifies the input from which the blocks were computed, such as a hash of the prompt.
  std::string content_digest{};

  /// Creates a ticket outside the source, for example in an engine's scheduler process.
  /// `Source::create_offer(ticket)` then creates its offer, before a load starts or within
  /// `SourceOptions::offer_timeout` after that.
  ///
  /// If `key` is empty, the capability is random. Otherwise it is derived from `key`, `request_id`,
  /// `attempt`, the pod, the rank and `instance_id`, so that two processes can create equal
  /// tickets. Keep `key` secret, and never use such a combination for two different requests.
  static Ticket create(const SourceEndpoint& endpoint, std::string request_id,
                       std::uint32_t attempt, BlockLayout layout, std::string content_digest = {},
                       std::string_view key = {});
  /// Combines the tickets of one pod's ranks (tensor parallel), in the order of increasing rank.
  /// `tickets[i]` must offer `layout.get_stripe(i, tickets.size())` of the combined layout, for one
  /// request and attempt.
  static Ticket merge(std::span<const Ticket> tickets);
  /// Both encodings are those of `Ticket` in proto/kvhandoff/transfer.proto. Parsing ignores
  /// unknown fields and validates the result.
  static Ticket from_json(std::string_view json);
  [[nodiscard]] std::string to_json() const;
  static Ticket from_bytes(std::string_view bytes);
  [[nodiscard]] std::string to_bytes() const;
  /// Checks `layout`, the lengths of the strings, and that every stripe has at least one block.
  void validate() const;
  bool operator==(const Ticket&) const = default;
};

}  // namespace kvhandoff
