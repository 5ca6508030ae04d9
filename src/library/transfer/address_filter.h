#pragma once

#include <map>

#include "kvhandoff/fleet_watcher.h"

namespace kvhandoff::transfer {

/// Decides which data addresses a loader may connect to. A ticket may come from a client, so its
/// addresses count only if the trackers list them.
class AddressFilter {
 public:
  /// Without `watcher`, every address is allowed.
  AddressFilter(Runtime& runtime, const FleetWatcher* watcher)
      : runtime_(runtime), watcher_(watcher) {}

  /// Whether the trackers list `address` for a rank of `pod`, or an earlier call found it listed
  /// within `timeouts::kDeadPodRetention`. So holds and declines continue without trackers.
  [[nodiscard]] bool is_allowed(const std::string& pod, const Address& address);

 private:
  Runtime& runtime_;
  const FleetWatcher* watcher_;
  /// When each address was last found listed.
  std::map<Address, TimePoint> listed_times_;
};

}  // namespace kvhandoff::transfer
