// Value types that every other header uses.
#pragma once

#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

namespace kvhandoff {

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::steady_clock::time_point;
using Task = std::function<void()>;
using ConstBytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

/// Identifies one period of a pod's life. It grows with each restart and each vote against the pod.
using Incarnation = std::uint64_t;

/// A host name or IP address, and a port.
struct Address {
  std::string host = "127.0.0.1";
  std::uint16_t port = 0;
  /// Only in a list of trackers, where 0 is none. Each group watches a share of the pods, and
  /// majorities are counted within it.
  std::uint16_t tracker_group = 0;

  /// Parses "host:port" or "[ipv6]:port", and after it an optional "/tracker_group". Throws
  /// std::invalid_argument on any other text.
  static Address parse(std::string_view text);
  /// Parses a host without a port. An IPv6 address may have brackets, which the result and the
  /// member `host` lack. Throws std::invalid_argument on any other text.
  static std::string parse_host(std::string_view text);
  [[nodiscard]] std::string to_string() const;
  /// Whether `host` is "localhost" or a loopback IP address. It resolves no name.
  [[nodiscard]] bool is_loopback() const;
  auto operator<=>(const Address&) const = default;
};

/// The processes that share a fate. `pod` is unique in the fleet.
struct FailureDomain {
  std::string host;
  std::string pod;

  auto operator<=>(const FailureDomain&) const = default;
};

/// What one piece of failure evidence excludes.
enum class FailureScope {
  kPod,
  kHost,
  /// Only the rank whose connection broke. This is the comparison baseline.
  kConnection,
};

}  // namespace kvhandoff
