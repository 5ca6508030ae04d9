#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "kvhandoff/liveness.pb.h"
#include "library/net/persistent_client.h"

namespace kvhandoff::liveness {

/// A rank's or watcher's connection to one entry of its tracker list.
///
/// Two entries can lead to one tracker, for example when a name still resolves to an old address
/// that another tracker has taken. That tracker must not count twice towards a majority. So the
/// older connection is closed, which also makes its entry look the name up again.
class TrackerClient : public net::PersistentClient<proto::TrackerMessage> {
 public:
  using PersistentClient::PersistentClient;

  [[nodiscard]] bool has_tracker_id(std::uint64_t tracker_id) const {
    return tracker_id_ == tracker_id;
  }

 protected:
  /// `clients` are the connections to all entries, this one included.
  template <typename Client>
  void record_tracker_id(std::uint64_t tracker_id,
                         const std::vector<std::unique_ptr<Client>>& clients) {
    for (const std::unique_ptr<Client>& client : clients) {
      TrackerClient& other = *client;
      if (&other == this || other.tracker_id_ != tracker_id) continue;
      other.tracker_id_.reset();
      if (other.is_connected()) {
        other.handle_close({net::CloseCause::kRejected,
                            "another address in the list of trackers leads to the same tracker"});
      }
      other.discard_answers();
    }
    tracker_id_ = tracker_id;
  }

  /// What the tracker said on earlier connections of this entry must no longer count.
  virtual void discard_answers() = 0;

 private:
  /// The tracker process that answered last. Its answers can outlast the connection.
  std::optional<std::uint64_t> tracker_id_;
};

}  // namespace kvhandoff::liveness
