#pragma once

#include <boost/asio/ip/address.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "kvhandoff/event.h"
#include "kvhandoff/runtime.h"

namespace kvhandoff::transport {

using IpAddress = boost::asio::ip::address;

/// Resolves host names for one event loop, on whose thread it is used. Each lookup blocks a thread
/// of its own, so none delays another, and a name's last addresses stay usable during a lookup and
/// after a failed one. See journal/name-lookups.md.
class HostResolver {
 public:
  /// `on_event` outlives the resolver, and receives `lookup_failed`.
  HostResolver(Runtime& runtime, const EventSink& on_event);
  /// Does not wait for pending lookups.
  ~HostResolver();

  /// The addresses of the last successful lookup of `host`, the preferred one first.
  [[nodiscard]] std::vector<IpAddress> get_addresses(const std::string& host) const;
  /// Starts a lookup of `host`, unless one is pending or has just ended. Returns whether one is
  /// pending now. If so, `on_done` runs at its end, provided that it still exists.
  bool refresh_addresses(const std::string& host, std::weak_ptr<Task> on_done);
  /// Moves `address`, which accepted a connection, to the front of the addresses of `host`.
  void prefer_address(const std::string& host, const IpAddress& address);

 private:
  struct Entry {
    std::vector<IpAddress> addresses;
    std::vector<std::weak_ptr<Task>> waiters;
    bool is_lookup_pending = false;
    TimePoint next_lookup_time;
    TimePoint next_report_time;
  };
  struct LookupResult {
    std::vector<IpAddress> addresses;
    std::string error;
  };
  /// What the lookup threads share with the resolver, which they may outlive.
  struct Mailbox;

  static LookupResult look_up_host(const std::string& host);
  void start_lookup(const std::string& host);
  void finish_lookup(const std::string& host, LookupResult result);

  Runtime& runtime_;
  const EventSink& on_event_;
  std::shared_ptr<Mailbox> mailbox_;
  std::map<std::string, Entry> entries_;
};

}  // namespace kvhandoff::transport
