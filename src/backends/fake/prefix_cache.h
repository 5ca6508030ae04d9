#pragma once

#include <list>
#include <span>
#include <unordered_map>
#include <vector>

#include "backends/fake/fake_model.h"

namespace kvhandoff::model {

/// Remembers which prompt prefixes an instance has computed most recently. It holds no state bytes.
class PrefixCache {
 public:
  /// The unit of a hit, as in vLLM.
  static constexpr std::size_t kPageTokens = 16;

  explicit PrefixCache(std::size_t capacity_tokens)
      : max_page_count_(capacity_tokens / kPageTokens) {}

  /// The length of the cached prefix. It never includes the last token, whose logits are needed.
  [[nodiscard]] std::size_t count_cached_tokens(std::span<const Token> prompt) const;
  /// Evicts the least recently added pages, and those of one prompt from its end.
  void add_prompt(std::span<const Token> prompt);

 private:
  /// The key of each whole page that fits. It covers every token up to the page's end.
  [[nodiscard]] std::vector<Digest> compute_keys(std::span<const Token> prompt) const;

  std::size_t max_page_count_;
  /// The next page to evict is first.
  std::list<Digest> eviction_order_;
  std::unordered_map<Digest, std::list<Digest>::iterator> pages_;
};

}  // namespace kvhandoff::model
