#pragma once

#include <fmt/format.h>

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
/// older connection is closed, which also makes its entry look the name up again. The same goes for
/// a connection to a tracker of another group.
class TrackerClient : public net::PersistentClient<proto::TrackerMessage> {
 public:
  TrackerClient(Runtime& runtime, const net::PersistentClientOptions& options)
      : PersistentClient(runtime, adapt_options(options)), group_(options.address.tracker_group) {}

 protected:
  void send_first_message(proto::ClientMessage& message) {
    message.set_tracker_group(group_);
    send(message);
  }

  /// `clients` are the connections to all entries of the group, this one included. It may close
  /// this connection.
  template <typename Client>
  void handle_greeting(const proto::TrackerMessage& greeting,
                       const std::vector<std::unique_ptr<Client>>& clients) {
    if (greeting.tracker_group() != group_) {
      return handle_close(
          {net::CloseCause::kRejected,
           fmt::format("the tracker has group {}, but the list of trackers gives it group {}",
                       greeting.tracker_group(), group_)});
    }
    const std::uint64_t tracker_id = greeting.tracker_id();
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
  static net::PersistentClientOptions adapt_options(net::PersistentClientOptions options) {
    options.address.tracker_group = 0;
    options.first_message_timeout = timeouts::kHandshakeTimeout;
    return options;
  }

  std::uint16_t group_;
  /// The tracker process that answered last. Its answers can outlast the connection.
  std::optional<std::uint64_t> tracker_id_;
};

}  // namespace kvhandoff::liveness
