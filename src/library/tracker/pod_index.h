#pragma once

#include <map>
#include <string>
#include <vector>

#include "library/tracker/pod_record.h"

namespace kvhandoff::tracker {

/// Finds a tracker's pods by a key that several can share, without visiting the others.
template <typename Key>
class PodIndex {
 public:
  /// `pod` stays valid until `remove_pod`.
  void add_pod(const Key& key, PodRecord& pod) { pods_[key][pod.domain.pod] = &pod; }
  /// Ignores a pod that does not have `key`.
  void remove_pod(const Key& key, const PodRecord& pod) {
    const auto entry = pods_.find(key);
    if (entry == pods_.end()) return;
    entry->second.erase(pod.domain.pod);
    if (entry->second.empty()) pods_.erase(entry);
  }

  /// Sorted by name.
  [[nodiscard]] std::vector<PodRecord*> find_pods(const Key& key) const {
    std::vector<PodRecord*> pods;
    if (const auto entry = pods_.find(key); entry != pods_.end()) {
      for (const auto& [name, pod] : entry->second) pods.push_back(pod);
    }
    return pods;
  }

 private:
  std::map<Key, std::map<std::string, PodRecord*>> pods_;
};

}  // namespace kvhandoff::tracker
