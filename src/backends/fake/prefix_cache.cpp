#include "backends/fake/prefix_cache.h"

#include <xxhash.h>

#include <algorithm>

namespace kvhandoff::model {

std::vector<Digest> PrefixCache::compute_keys(std::span<const Token> prompt) const {
  std::vector<Digest> keys(std::min(prompt.size() / kPageTokens, max_page_count_));
  for (std::size_t index = 0; index < keys.size(); ++index) {
    keys[index] = XXH3_64bits_withSeed(&prompt[index * kPageTokens], kPageTokens * sizeof(Token),
                                       index == 0 ? 0 : keys[index - 1]);
  }
  return keys;
}

std::size_t PrefixCache::count_cached_tokens(std::span<const Token> prompt) const {
  const std::vector<Digest> keys = compute_keys(prompt.first(prompt.size() - 1));
  const auto miss =
      std::ranges::find_if(keys, [this](Digest key) { return !pages_.contains(key); });
  return (miss - keys.begin()) * kPageTokens;
}

void PrefixCache::add_prompt(std::span<const Token> prompt) {
  for (std::vector<Digest> keys = compute_keys(prompt); !keys.empty(); keys.pop_back()) {
    const auto [page, is_new] = pages_.try_emplace(keys.back());
    if (!is_new) eviction_order_.erase(page->second);
    page->second = eviction_order_.insert(eviction_order_.end(), keys.back());
  }
  for (; pages_.size() > max_page_count_; eviction_order_.pop_front()) {
    pages_.erase(eviction_order_.front());
  }
}

}  // namespace kvhandoff::model
