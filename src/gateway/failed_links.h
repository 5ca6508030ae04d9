#pragma once

#include <map>
#include <string>
#include <vector>

#include "kvhandoff/policy/instance_selector.h"

namespace kvhandoff::gateway {

/// The decode instances whose loads from a pod have lately failed. The cause may be the link
/// between the two, so the pod's next handoffs go to other decode instances, whose results then
/// judge it.
class FailedLinks {
 public:
  void record_failure(TimePoint now, const std::string& pod, policy::InstanceId decode_id) {
    std::erase_if(expiries_, [&](const auto& entry) { return entry.second <= now; });
    expiries_[{pod, decode_id}] = now + kRetention;
  }
  [[nodiscard]] std::vector<policy::InstanceId> find_decode_ids(TimePoint now,
                                                                const std::string& pod) const {
    std::vector<policy::InstanceId> decode_ids;
    if (expiries_.empty()) return decode_ids;
    for (auto entry = expiries_.lower_bound({pod, 0});
         entry != expiries_.end() && entry->first.first == pod; ++entry) {
      if (now < entry->second) decode_ids.push_back(entry->first.second);
    }
    return decode_ids;
  }

 private:
  static constexpr Duration kRetention = std::chrono::seconds(10);

  std::map<std::pair<std::string, policy::InstanceId>, TimePoint> expiries_;
};

}  // namespace kvhandoff::gateway
