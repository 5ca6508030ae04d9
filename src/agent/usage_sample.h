#pragma once

#include <map>
#include <string_view>

#include "agent/decode_capacity.h"

namespace kvhandoff::agent {

/// One sample of the share of a decode instance that its requests need: that of its scarcest
/// resource. A request that waits for lack of prefill instances holds a claim, but does not count.
class UsageSample {
 public:
  /// Call one of these two for each request without a first token.
  void add_queued_prefill() { ++queued_count_; }
  /// `reserve_share` is its local prefill time over the time until its deadline. `host` is that of
  /// its handoff, or empty for local prefill, and must outlive the sample.
  void add_pending_request(std::string_view host, double reserve_share);

  [[nodiscard]] double get_share(const DecodeCapacity& capacity) const;

 private:
  std::size_t queued_count_ = 0;
  std::size_t pending_count_ = 0;
  double local_share_ = 0;
  std::map<std::string_view, double> shares_by_host_;
};

}  // namespace kvhandoff::agent
