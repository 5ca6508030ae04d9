#pragma once

#include <algorithm>
#include <list>
#include <span>
#include <unordered_map>
#include <vector>

#include "backends/fake/fake_model.h"

namespace kvhandoff::model {

/// The unit of a cache hit, as in vLLM.
inline constexpr std::size_t kPageTokens = 16;

/// A hash of every token up to the end of a page. A collision changes only a prefill's duration,
/// because the state's bytes are always computed from the request's own tokens.
using PageKey = std::uint32_t;

/// The keys of the whole pages of a token sequence.
class PageKeys {
 public:
  void append_tokens(std::span<const Token> tokens);

  [[nodiscard]] std::size_t get_token_count() const {
    return keys_.size() * kPageTokens + partial_page_.size();
  }
  /// The keys of the pages that lie within the first `token_count` tokens.
  [[nodiscard]] std::span<const PageKey> get_keys(std::size_t token_count) const {
    return std::span(keys_).first(std::min(token_count / kPageTokens, keys_.size()));
  }

 private:
  void append_page(std::span<const Token> page);

  std::vector<PageKey> keys_;
  std::vector<Token> partial_page_;
  Digest prefix_hash_ = 0;
};

/// Remembers which pages an instance has used most recently. It holds no state bytes. See
/// journal/fake-prefix-cache.md.
class PrefixCache {
 public:
  explicit PrefixCache(std::size_t capacity_tokens)
      : max_page_count_(capacity_tokens / kPageTokens) {}

  [[nodiscard]] bool is_enabled() const { return max_page_count_ > 0; }
  /// The result is empty if the cache is disabled.
  [[nodiscard]] PageKeys compute_keys(std::span<const Token> tokens) const;
  /// The length of the cached prefix. It never includes the last token, whose logits are needed.
  [[nodiscard]] std::size_t count_cached_tokens(const PageKeys& prompt) const;
  /// Makes the pages of the first `token_count` tokens the most recent ones. Evicts the least
  /// recent pages, and those of one sequence from its end.
  void add_prefix(const PageKeys& sequence, std::size_t token_count = SIZE_MAX);

 private:
  /// Consecutive pages that the same sequence has used last. Each page is in one extent.
  struct Extent {
    std::size_t first_page_index;
    std::vector<PageKey> keys;

    [[nodiscard]] std::uint64_t get_id() const;
    /// How many of its first pages are pages of `sequence_keys`.
    [[nodiscard]] std::size_t count_matches(std::span<const PageKey> sequence_keys) const;
  };

  void remove_pages(std::span<const PageKey> keys);
  void evict_pages();

  std::size_t max_page_count_;
  std::size_t page_count_ = 0;
  /// The least recent is first. An extent precedes those that hold its prefix.
  std::list<Extent> extents_;
  std::unordered_map<std::uint64_t, std::list<Extent>::iterator> extents_by_id_;
};

}  // namespace kvhandoff::model
