#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "kvhandoff/event.h"
#include "kvhandoff/runtime.h"
#include "library/net/channel.h"

namespace kvhandoff::net {

/// Further connections to one port are closed at once.
inline constexpr std::size_t kMaxConnectionCount = 16'384;

using ConnectionId = std::uint64_t;

/// Throws std::invalid_argument if `secret` is invalid, or is empty although `address` is not a
/// loopback address.
void require_secret(const Address& address, const std::string& secret);

/// The address that peers use to reach a listener. Throws std::invalid_argument if that would be a
/// wildcard address.
[[nodiscard]] Address get_advertised_address(Address bound_address,
                                             const std::string& advertised_host);

/// Emits `connection_rejected` if that is why a connection closed.
void report_rejection(const EventSink& on_event, TimePoint now, const CloseReason& reason);

/// Listens on one address and owns the accepted connections.
template <typename Connection>
class Server {
 public:
  using Factory = std::function<std::unique_ptr<Connection>(ConnectionId, std::unique_ptr<Stream>)>;

  /// For a connection that is constructed from its owner, its id and its stream.
  template <typename Owner>
  [[nodiscard]] static Factory create_factory(Owner& owner) {
    return [&owner](ConnectionId connection_id, std::unique_ptr<Stream> stream) {
      return std::make_unique<Connection>(owner, connection_id, std::move(stream));
    };
  }

  Server(Runtime& runtime, Address address, Traffic traffic, const std::string& secret,
         Factory create_connection)
      : create_connection_(std::move(create_connection)) {
    address.host = Address::parse_host(address.host);
    require_secret(address, secret);
    listener_ = runtime.listen(address, traffic, [this](std::unique_ptr<Stream> stream) {
      if (connections_.size() >= kMaxConnectionCount) return;
      const ConnectionId connection_id = ++last_connection_id_;
      connections_.emplace(connection_id, create_connection_(connection_id, std::move(stream)));
    });
  }
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  [[nodiscard]] Address get_address() const { return listener_->get_address(); }

  /// Returns null if the connection was removed.
  [[nodiscard]] Connection* find_connection(ConnectionId connection_id) const {
    const auto entry = connections_.find(connection_id);
    return entry == connections_.end() ? nullptr : entry->second.get();
  }

  [[nodiscard]] const auto& get_connections() const { return connections_; }
  void remove_connection(ConnectionId connection_id) { connections_.erase(connection_id); }

 private:
  Factory create_connection_;
  std::map<ConnectionId, std::unique_ptr<Connection>> connections_;
  ConnectionId last_connection_id_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace kvhandoff::net
