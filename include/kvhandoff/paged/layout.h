// The geometry of a paged KV cache, and how the state of a prompt is divided into parts.
//
// A part is a range of one group's pages. It gets its memory and is published when it is computed.
// So the transfer overlaps prefill although the engine allocates pages step by step, and a long
// step is not a stall of an offer that has begun.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "kvhandoff/agent/agent.h"

namespace kvhandoff::paged {

/// The pages [begin, end) of a prompt in one group.
struct Part {
  std::size_t group_index = 0;
  std::size_t begin = 0;
  std::size_t end = 0;

  [[nodiscard]] std::size_t count_pages() const { return end - begin; }
  bool operator==(const Part&) const = default;
};

/// The segments of a group's page that have the same shape. A segment is a contiguous array of
/// heads, such as one layer's keys and values. The ranks hold equal ranges of the heads, in order.
/// If there are more ranks than heads, consecutive ranks hold replicas of one head.
struct Section {
  /// Over all ranks. It is 1 for state that every rank holds, as with MLA. For state whose division
  /// is unknown it is the rank count, so that only an instance with as many ranks matches.
  std::size_t head_count = 0;
  std::size_t head_bytes = 0;
  std::size_t segment_count = 0;

  bool operator==(const Section&) const = default;
};

/// Which pages of a group the engine needs to compute the next token.
enum class Retention : std::uint8_t {
  kAll,
  kWindow,  ///< Those of the last `retention_tokens` tokens.
  kChunk,   ///< Those after the last multiple of `retention_tokens`.
  kState,   ///< The last one, which holds a recurrent state.
};

/// Layers that share a page table.
struct Group {
  std::size_t page_tokens = 0;
  Retention retention = Retention::kAll;
  std::size_t retention_tokens = 0;
  std::vector<Section> sections{};

  bool operator==(const Group&) const = default;
};

/// It is the same on every rank of an instance. The methods require that `validate` passes.
struct Layout {
  std::size_t rank_count = 1;
  /// A prefill instance divides the heads into enough offers for a decode instance with at most
  /// this many ranks, or with `rank_count`.
  std::size_t max_decode_ranks = 1;
  std::vector<Group> groups{};

  /// Throws std::invalid_argument if a count is 0 or too large, or the ranks cannot divide a
  /// section's heads.
  void validate() const;
  /// The value for `PrefillAgentOptions::layout_description`.
  [[nodiscard]] std::string to_description() const;
  /// Throws std::invalid_argument unless `description` is that of a valid layout.
  static Layout from_description(const std::string& description);
  /// What two instances must have in common to exchange state.
  [[nodiscard]] std::string describe_state() const;

  /// The parts of a prompt, in order. They omit the pages of the first `cached_tokens` tokens, so
  /// some can be empty, but their indices do not depend on `cached_tokens`. No part exists for the
  /// pages before that of `first_token`.
  [[nodiscard]] std::vector<Part> split_prompt(std::size_t token_count,
                                               std::size_t cached_tokens = 0,
                                               std::size_t first_token = 0) const;
  /// The number of pages in those parts.
  [[nodiscard]] std::size_t count_pages(std::size_t token_count,
                                        std::size_t cached_tokens = 0) const;
  /// For each group, the most pages that a request holds while it decodes up to `token_count`.
  [[nodiscard]] std::vector<std::size_t> count_peak_pages(std::size_t token_count) const;

  bool operator==(const Layout&) const = default;
};

/// What names the offers of one request. The two instances must arrive at equal values.
struct Prompt {
  agent::Handoff handoff;
  /// The state of the tokens [first_token, token_count) is transferred, in whole pages.
  std::size_t token_count = 0;
  std::string content_digest;
  std::size_t first_token = 0;
};

}  // namespace kvhandoff::paged
