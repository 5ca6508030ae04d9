// A decode instance runs requests of only a few LoRA adapters at a time.
#pragma once

#include "gateway/instance_pool.h"

namespace kvhandoff::gateway {

/// Whether the instance runs `adapter` already, or can run a further one.
[[nodiscard]] bool has_adapter_slot(const Instance& instance, const std::string& adapter);

/// Keeps busy adapters from holding every slot. Their requests overlap, so without it no slot would
/// become free, and another adapter would be refused at each retry.
class AdapterShortages {
 public:
  /// Call it when a request for `adapter` is refused. Returns whether it has no slot anywhere.
  bool record_refusal(TimePoint now, const InstancePool& pool, const std::string& adapter);
  /// The instances that a request for `adapter` should leave to the recently refused adapters.
  [[nodiscard]] std::vector<policy::InstanceId> find_yielded_ids(TimePoint now,
                                                                 const InstancePool& pool,
                                                                 const std::string& adapter);

 private:
  std::map<std::string, TimePoint> expiries_;
};

}  // namespace kvhandoff::gateway
