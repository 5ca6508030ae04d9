// Lets a request wait for a prefix that another one is computing, instead of being refused.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "gateway/openai/prefix_hasher.h"

namespace kvhandoff::gateway {

/// The uncached prefixes of one gateway's requests that have no first token. Parallel requests with
/// one new context each need its whole prefill time and memory, until one of them has cached it.
class PendingPrefixes {
 public:
  /// The requests that compute one prefix share it, and it expires with the last of them.
  struct Prefix {
    bool is_computed = false;
  };

  /// Returns the prefix that ends in the second half of what `keys` has beyond `cached_share`, or
  /// null if that part is small. The caller holds it until its first token, and then sets
  /// `is_computed`. It must not outlive this object.
  [[nodiscard]] std::shared_ptr<Prefix> add_prompt(const PromptKeys& keys, double cached_share);
  /// The longest pending prefix that covers a large part of `keys`, or an expired pointer.
  [[nodiscard]] std::weak_ptr<const Prefix> find_prefix(const PromptKeys& keys) const;
  [[nodiscard]] static bool is_pending(const std::weak_ptr<const Prefix>& prefix);

 private:
  boost::unordered_flat_map<std::uint64_t, std::weak_ptr<Prefix>> prefixes_;
};

}  // namespace kvhandoff::gateway
