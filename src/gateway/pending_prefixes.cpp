#include "gateway/pending_prefixes.h"

#include <algorithm>

namespace kvhandoff::gateway {
namespace {

/// The caching of a smaller part of a prompt would hardly change its admission.
constexpr float kMinSharedShare = 0.25;

}  // namespace

std::shared_ptr<PendingPrefixes::Prefix> PendingPrefixes::add_prompt(const PromptKeys& keys,
                                                                     double cached_share) {
  if (1 - cached_share < kMinSharedShare) return nullptr;
  const auto first = std::ranges::lower_bound(keys.shares, (1 + cached_share) / 2);
  const auto key =
      std::find_first_of(keys.keys.begin() + (first - keys.shares.begin()), keys.keys.end(),
                         keys.prefill_keys.begin(), keys.prefill_keys.end());
  if (key == keys.keys.end()) return nullptr;
  std::weak_ptr<Prefix>& entry = prefixes_[*key];
  if (std::shared_ptr<Prefix> prefix = entry.lock()) return prefix;
  std::shared_ptr<Prefix> prefix(new Prefix, [this, key = *key](const Prefix* expired) {
    prefixes_.erase(key);
    std::default_delete<const Prefix>()(expired);
  });
  entry = prefix;
  return prefix;
}

std::weak_ptr<const PendingPrefixes::Prefix> PendingPrefixes::find_prefix(
    const PromptKeys& keys) const {
  for (std::size_t index = keys.keys.size(); index-- > 0;) {
    if (keys.shares[index] < kMinSharedShare) break;
    const auto entry = prefixes_.find(keys.keys[index]);
    if (entry != prefixes_.end() && is_pending(entry->second)) return entry->second;
  }
  return {};
}

bool PendingPrefixes::is_pending(const std::weak_ptr<const Prefix>& prefix) {
  const std::shared_ptr<const Prefix> live_prefix = prefix.lock();
  return live_prefix && !live_prefix->is_computed;
}

}  // namespace kvhandoff::gateway
