#include "library/transport/host_resolver.h"

#include <fmt/format.h>
#include <netdb.h>

#include <algorithm>
#include <boost/asio/ip/tcp.hpp>
#include <cstring>
#include <mutex>
#include <thread>

#include "library/timeouts.h"

namespace kvhandoff::transport {
namespace {

/// Beyond this many names, those that have not been used recently are removed.
constexpr std::size_t kMaxRetainedEntryCount = 4096;

void move_to_front(std::vector<IpAddress>& addresses, const IpAddress& address) {
  const auto position = std::find(addresses.begin(), addresses.end(), address);
  if (position != addresses.end()) std::rotate(addresses.begin(), position, position + 1);
}

}  // namespace

struct HostResolver::Mailbox {
  std::mutex mutex;
  /// Null once the resolver is destroyed.
  HostResolver* resolver = nullptr;
};

HostResolver::HostResolver(Runtime& runtime, const EventSink& on_event)
    : runtime_(runtime), on_event_(on_event), mailbox_(std::make_shared<Mailbox>()) {
  mailbox_->resolver = this;
}

HostResolver::~HostResolver() {
  const std::lock_guard lock(mailbox_->mutex);
  mailbox_->resolver = nullptr;
}

std::vector<IpAddress> HostResolver::get_addresses(const std::string& host) const {
  const auto entry = entries_.find(host);
  return entry == entries_.end() ? std::vector<IpAddress>{} : entry->second.addresses;
}

bool HostResolver::refresh_addresses(const std::string& host, std::weak_ptr<Task> on_done) {
  const TimePoint now = runtime_.get_time();
  if (entries_.size() >= kMaxRetainedEntryCount && !entries_.contains(host)) {
    std::erase_if(entries_, [now](const auto& entry) {
      return !entry.second.is_lookup_pending &&
             now - entry.second.next_lookup_time > timeouts::kUnusedNameLifetime;
    });
  }
  Entry& entry = entries_[host];
  if (!entry.is_lookup_pending) {
    if (now < entry.next_lookup_time) return false;
    start_lookup(host);
    entry.is_lookup_pending = true;
  }
  std::erase_if(entry.waiters, std::mem_fn(&std::weak_ptr<Task>::expired));
  entry.waiters.push_back(std::move(on_done));
  return true;
}

void HostResolver::prefer_address(const std::string& host, const IpAddress& address) {
  const auto entry = entries_.find(host);
  if (entry != entries_.end()) move_to_front(entry->second.addresses, address);
}

HostResolver::LookupResult HostResolver::look_up_host(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (const int status = ::getaddrinfo(host.c_str(), nullptr, &hints, &list); status != 0) {
    return {.error = ::gai_strerror(status)};
  }
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> list_owner(list, ::freeaddrinfo);
  LookupResult result;
  for (const addrinfo* info = list; info != nullptr; info = info->ai_next) {
    boost::asio::ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), info->ai_addr, info->ai_addrlen);
    result.addresses.push_back(endpoint.address());
  }
  return result;
}

void HostResolver::start_lookup(const std::string& host) {
  // The resolver is destroyed after its event loop has stopped, so no posted task outlives it.
  const auto post_result = [mailbox = mailbox_, host](const LookupResult& result) {
    const std::lock_guard lock(mailbox->mutex);
    if (HostResolver* const resolver = mailbox->resolver) {
      resolver->runtime_.post([resolver, host, result] { resolver->finish_lookup(host, result); });
    }
  };
  try {
    std::thread([post_result, host] { post_result(look_up_host(host)); }).detach();
  } catch (const std::system_error& error) {
    post_result({.error = fmt::format("cannot start a thread: {}", error.what())});
  }
}

void HostResolver::finish_lookup(const std::string& host, LookupResult result) {
  const TimePoint now = runtime_.get_time();
  Entry& entry = entries_.at(host);
  entry.is_lookup_pending = false;
  entry.next_lookup_time = now + timeouts::kMinLookupInterval;
  if (result.error.empty()) {
    if (!entry.addresses.empty()) move_to_front(result.addresses, entry.addresses.front());
    entry.addresses = std::move(result.addresses);
  } else if (now >= entry.next_report_time) {
    entry.next_report_time = now + timeouts::kMinLookupErrorInterval;
    on_event_({.name = "lookup_failed",
               .time = now,
               .reason = entry.addresses.empty() ? "no_address" : "using_cached_address",
               .detail = fmt::format("cannot resolve {}: {}", host, result.error),
               .peer = host});
  }
  for (const std::weak_ptr<Task>& waiter : std::exchange(entry.waiters, {})) {
    if (const std::shared_ptr<Task> on_done = waiter.lock()) (*on_done)();
  }
}

}  // namespace kvhandoff::transport
