#include "backends/fake/prefix_cache.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

namespace kvhandoff::model {
namespace {

/// The id of an extent that starts with this page.
std::uint64_t create_extent_id(std::size_t page_index, PageKey key) {
  return std::uint64_t{page_index} << 32U | key;
}

}  // namespace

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
  prefix_hash_ = XXH3_64bits_withSeed(page.data(), page.size_bytes(), prefix_hash_);
  keys_.push_back(static_cast<PageKey>(prefix_hash_));
}

std::uint64_t PrefixCache::Extent::get_id() const {
  return create_extent_id(first_page_index, keys.front());
}

std::size_t PrefixCache::Extent::count_matches(std::span<const PageKey> sequence_keys) const {
  return std::ranges::mismatch(keys, sequence_keys.subspan(first_page_index)).in1 - keys.begin();
}

PageKeys PrefixCache::compute_keys(std::span<const Token> tokens) const {
  PageKeys keys;
  if (is_enabled()) keys.append_tokens(tokens);
  return keys;
}

std::size_t PrefixCache::count_cached_tokens(const PageKeys& prompt) const {
  const std::span<const PageKey> keys =
      prompt.get_keys(std::max<std::size_t>(prompt.get_token_count(), 1) - 1);
  std::size_t page_index = 0;
  while (page_index < keys.size()) {
    const auto entry = extents_by_id_.find(create_extent_id(page_index, keys[page_index]));
    if (entry == extents_by_id_.end()) break;
    page_index += entry->second->count_matches(keys);
  }
  return page_index * kPageTokens;
}

void PrefixCache::add_prefix(const PageKeys& sequence, std::size_t token_count) {
  const std::span<const PageKey> keys =
      sequence.get_keys(std::min(token_count, max_page_count_ * kPageTokens));
  if (keys.empty()) return;
  remove_pages(keys);
  const auto extent = extents_.insert(extents_.end(), {0, {keys.begin(), keys.end()}});
  extents_by_id_.emplace(extent->get_id(), extent);
  page_count_ += keys.size();
  evict_pages();
}

// The rest of an extent keeps its position in the eviction order.
void PrefixCache::remove_pages(std::span<const PageKey> keys) {
  for (std::size_t page_index = 0; page_index < keys.size();) {
    const auto entry = extents_by_id_.extract(create_extent_id(page_index, keys[page_index]));
    if (entry.empty()) return;
    const auto extent = entry.mapped();
    const std::size_t match_count = extent->count_matches(keys);
    page_index += match_count;
    page_count_ -= match_count;
    const std::span<const PageKey> rest = std::span(extent->keys).subspan(match_count);
    *extent = {page_index, {rest.begin(), rest.end()}};
    // The id is in use only if two keys collide.
    if (extent->keys.empty() || !extents_by_id_.emplace(extent->get_id(), extent).second) {
      page_count_ -= extent->keys.size();
      extents_.erase(extent);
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
    } else {
      extents_by_id_.erase(extent.get_id());
      extents_.pop_front();
    }
  }
}

}  // namespace kvhandoff::model
