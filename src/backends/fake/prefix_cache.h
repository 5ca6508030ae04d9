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

/// A hash of every token up to the end of a page.
using PageKey = std::uint64_t;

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
};

/// What a cache stores instead of the bytes of a sequence's whole blocks, by block index. A decode
/// worker stores their digests, and a prefill instance their deviations. A block whose tag is 0, or
/// beyond the end, has the bytes that follow from its tokens.
using BlockTags = std::vector<Digest>;

/// Remembers which pages an instance has used most recently, and the tags of their blocks. See
/// journal/fake-prefix-cache.md and journal/fake-history-state.md.
class PrefixCache {
 public:
  explicit PrefixCache(std::size_t capacity_tokens, const ModelOptions& model = {})
      : max_page_count_(capacity_tokens / kPageTokens), model_(model) {}

  [[nodiscard]] bool is_enabled() const { return max_page_count_ > 0; }
  /// The result is empty if the cache is disabled.
  [[nodiscard]] PageKeys compute_keys(std::span<const Token> tokens) const;
  /// The length of the cached prefix. It never includes the last token, whose logits are needed.
  [[nodiscard]] std::size_t count_cached_tokens(const PageKeys& prompt) const;
  /// The tags of the cached blocks within the first `token_count` tokens.
  [[nodiscard]] BlockTags find_tags(const PageKeys& sequence, std::size_t token_count) const;
  /// Makes the pages of the first `token_count` tokens the most recent ones. Evicts the least
  /// recent pages, and those of one sequence from its end. A block that has a tag keeps it.
  void add_prefix(const PageKeys& sequence, std::size_t token_count = SIZE_MAX,
                  const BlockTags& tags = {});

 private:
  /// Consecutive pages that the same sequence has used last. Each page is in one extent.
  struct Extent {
    std::size_t first_page_index;
    std::vector<PageKey> keys;
    /// Those of the blocks that end in these pages.
    BlockTags tags;

    /// How many of its first pages are pages of `sequence_keys`.
    [[nodiscard]] std::size_t count_matches(std::span<const PageKey> sequence_keys) const;
  };

  /// Calls `visit(extent, page_count)` for each extent whose first pages are among `keys`, in
  /// order.
  template <typename Visitor>
  void visit_extents(std::span<const PageKey> keys, Visitor visit) const;
  /// How many tags of `extent` belong to its first `page_count` pages.
  [[nodiscard]] std::size_t count_tags(const Extent& extent, std::size_t page_count) const;
  void remove_pages(std::span<const PageKey> keys);
  void evict_pages();

  std::size_t max_page_count_;
  ModelOptions model_;
  std::size_t page_count_ = 0;
  /// The least recent is first. An extent precedes those that hold its prefix.
  std::list<Extent> extents_;
  std::unordered_map<PageKey, std::list<Extent>::iterator> extents_by_first_key_;
};

}  // namespace kvhandoff::model
