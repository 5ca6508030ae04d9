#include "backends/fake/prefix_cache.h"

// A call into the shared library costs as much as the hash of a page.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <utility>

namespace kvhandoff::model {

void PageKeys::append_tokens(std::span<const Token> tokens) {
  keys_.reserve((get_token_count() + tokens.size()) / kPageTokens);
  while (!tokens.empty()) {
    const std::span<const Token> part =
        tokens.first(std::min(kPageTokens - partial_page_.size(), tokens.size()));
    tokens = tokens.subspan(part.size());
    if (part.size() == kPageTokens) {
      append_page(part);
      continue;
    }
    partial_page_.insert(partial_page_.end(), part.begin(), part.end());
    if (partial_page_.size() == kPageTokens) append_page(std::exchange(partial_page_, {}));
  }
}

void PageKeys::append_page(std::span<const Token> page) {
  keys_.push_back(XXH3_64bits_withSeed(page.data(), kPageTokens * sizeof(Token),
                                       keys_.empty() ? 0 : keys_.back()));
}

// A key covers all earlier pages, so no match follows a mismatch.
std::size_t PrefixCache::Extent::count_matches(std::span<const PageKey> sequence_keys) const {
  const std::span<const PageKey> others = sequence_keys.subspan(first_page_index);
  const auto is_match = [&](const PageKey& key) { return key == others[&key - keys.data()]; };
  const auto candidates = std::span(keys).first(std::min(keys.size(), others.size()));
  return std::ranges::partition_point(candidates, is_match) - candidates.begin();
}

PageKeys PrefixCache::compute_keys(std::span<const Token> tokens) const {
  PageKeys keys;
  if (is_enabled()) keys.append_tokens(tokens);
  return keys;
}

template <typename Visitor>
void PrefixCache::visit_extents(std::span<const PageKey> keys, Visitor visit) const {
  for (std::size_t page_index = 0; page_index < keys.size();) {
    const auto entry = extents_by_first_key_.find(keys[page_index]);
    if (entry == extents_by_first_key_.end()) return;
    const std::size_t match_count = entry->second->count_matches(keys);
    visit(*entry->second, match_count);
    page_index += match_count;
  }
}

std::size_t PrefixCache::count_cached_tokens(const PageKeys& prompt) const {
  std::size_t token_count = 0;
  visit_extents(prompt.get_keys(std::max<std::size_t>(prompt.get_token_count(), 1) - 1),
                [&](const Extent&, std::size_t count) { token_count += count * kPageTokens; });
  return token_count;
}

std::size_t PrefixCache::count_tags(const Extent& extent, std::size_t page_count) const {
  const std::size_t begin_token = extent.first_page_index * kPageTokens;
  return std::min(extent.tags.size(),
                  model_.count_whole_blocks(begin_token + page_count * kPageTokens) -
                      model_.count_whole_blocks(begin_token));
}

BlockTags PrefixCache::find_tags(const PageKeys& sequence, std::size_t token_count) const {
  BlockTags tags;
  visit_extents(sequence.get_keys(token_count), [&](const Extent& extent, std::size_t page_count) {
    const auto matches = std::span(extent.tags).first(count_tags(extent, page_count));
    if (matches.empty()) return;
    tags.resize(model_.count_whole_blocks(extent.first_page_index * kPageTokens));
    tags.insert(tags.end(), matches.begin(), matches.end());
  });
  return tags;
}

void PrefixCache::add_prefix(const PageKeys& sequence, std::size_t token_count,
                             const BlockTags& tags) {
  const std::span<const PageKey> keys =
      sequence.get_keys(std::min(token_count, max_page_count_ * kPageTokens));
  if (keys.empty()) return;
  Extent extent{0, {keys.begin(), keys.end()}, find_tags(sequence, keys.size() * kPageTokens)};
  const std::size_t new_tag_count =
      std::min(tags.size(), model_.count_whole_blocks(keys.size() * kPageTokens));
  extent.tags.resize(std::max(extent.tags.size(), new_tag_count));
  extent.tags.shrink_to_fit();
  for (std::size_t index = 0; index < new_tag_count; ++index) {
    if (extent.tags[index] == 0) extent.tags[index] = tags[index];
  }
  remove_pages(keys);
  extents_by_first_key_.emplace(keys.front(), extents_.insert(extents_.end(), std::move(extent)));
  page_count_ += keys.size();
  evict_pages();
}

// The rest of an extent keeps its position in the eviction order.
void PrefixCache::remove_pages(std::span<const PageKey> keys) {
  for (std::size_t page_index = 0; page_index < keys.size();) {
    const auto entry = extents_by_first_key_.extract(keys[page_index]);
    if (entry.empty()) return;
    const auto extent = entry.mapped();
    const std::size_t match_count = extent->count_matches(keys);
    page_index += match_count;
    page_count_ -= match_count;
    const auto other_keys = std::span(extent->keys).subspan(match_count);
    const auto other_tags = std::span(extent->tags).subspan(count_tags(*extent, match_count));
    *extent = {
        page_index, {other_keys.begin(), other_keys.end()}, {other_tags.begin(), other_tags.end()}};
    if (extent->keys.empty()) {
      extents_.erase(extent);
    } else {
      extents_by_first_key_.emplace(extent->keys.front(), extent);
    }
  }
}

void PrefixCache::evict_pages() {
  while (page_count_ > max_page_count_) {
    Extent& extent = extents_.front();
    const std::size_t evicted_count = std::min(page_count_ - max_page_count_, extent.keys.size());
    page_count_ -= evicted_count;
    if (evicted_count < extent.keys.size()) {
      extent.keys.resize(extent.keys.size() - evicted_count);
      extent.tags.resize(count_tags(extent, extent.keys.size()));
    } else {
      extents_by_first_key_.erase(extent.keys.front());
      extents_.pop_front();
    }
  }
}

}  // namespace kvhandoff::model
