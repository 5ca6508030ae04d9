#include "tools/cluster/fault.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/json.hpp>
#include <stdexcept>

namespace kvhandoff::cluster {
namespace {

namespace json = boost::json;
using Kind = Target::Kind;

/// In the order of `FaultAction`.
constexpr std::array<std::string_view, 16> kActionNames{"kill",
                                                        "restart",
                                                        "pause",
                                                        "partition",
                                                        "freeze_data",
                                                        "throttle_data",
                                                        "corrupt_data",
                                                        "drain",
                                                        "graceful_restart",
                                                        "heal",
                                                        "move",
                                                        "replace",
                                                        "throttle_compute",
                                                        "reset_connections",
                                                        "delay_lookups",
                                                        "drop_large_packets"};

constexpr std::uint64_t kMaxDurationMs = std::uint64_t{30} * 24 * 3600 * 1000;
constexpr std::uint64_t kMaxBytesPerSecond = std::uint64_t{1} << 40;
constexpr double kMaxSlowdown = 1000;

std::string_view get_string(const json::key_value_pair& entry) {
  if (entry.value().is_string()) return entry.value().get_string();
  throw std::invalid_argument(fmt::format("{} must be a string, not {}", entry.key_c_str(),
                                          json::serialize(entry.value())));
}

std::uint64_t get_integer(const json::key_value_pair& entry, std::uint64_t max) {
  json::error_code error;
  const auto number = entry.value().to_number<std::uint64_t>(error);
  if (!error && number >= 1 && number <= max) return number;
  throw std::invalid_argument(fmt::format("{} must be an integer from 1 to {}, not {}",
                                          entry.key_c_str(), max, json::serialize(entry.value())));
}

double get_slowdown(const json::key_value_pair& entry) {
  json::error_code error;
  const auto slowdown = entry.value().to_number<double>(error);
  if (!error && slowdown >= 1 && slowdown <= kMaxSlowdown) return slowdown;
  throw std::invalid_argument(fmt::format("slowdown must be a number from 1 to {}, not {}",
                                          kMaxSlowdown, json::serialize(entry.value())));
}

FaultAction parse_action(std::string_view name) {
  const auto* match = std::find(kActionNames.begin(), kActionNames.end(), name);
  if (match != kActionNames.end()) return static_cast<FaultAction>(match - kActionNames.begin());
  throw std::invalid_argument(
      fmt::format("unknown action {:?}; the actions are {}", name, fmt::join(kActionNames, ", ")));
}

bool is_valid_target(FaultAction action, Kind kind) {
  const bool has_ranks = kind == Kind::kHost || kind == Kind::kPod || kind == Kind::kRank;
  switch (action) {
    case FaultAction::kThrottleData:
    case FaultAction::kCorruptData:
    case FaultAction::kDropLargePackets:
      return has_ranks || kind == Kind::kDecode;
    case FaultAction::kFreezeData:
      return has_ranks || kind == Kind::kDecode || kind == Kind::kTracker;
    case FaultAction::kThrottleCompute:
      return has_ranks || kind == Kind::kDecode || kind == Kind::kAll;
    case FaultAction::kResetConnections:
    case FaultAction::kDelayLookups:
      return kind != Kind::kSupervisor;
    case FaultAction::kPartition:
      return kind != Kind::kAll && kind != Kind::kSupervisor;
    default:
      return true;
  }
}

}  // namespace

std::string_view to_string(FaultAction action) {
  return kActionNames.at(static_cast<std::size_t>(action));
}

std::span<const std::string_view> list_action_names() {
  return kActionNames;
}

bool is_cooperative(FaultAction action) {
  return action == FaultAction::kPartition || action == FaultAction::kFreezeData ||
         action == FaultAction::kThrottleData || action == FaultAction::kCorruptData ||
         action == FaultAction::kThrottleCompute || action == FaultAction::kDelayLookups ||
         action == FaultAction::kDropLargePackets;
}

bool is_terminating(FaultAction action) {
  return action == FaultAction::kKill || action == FaultAction::kDrain;
}

bool is_restart(FaultAction action) {
  return action == FaultAction::kRestart || action == FaultAction::kGracefulRestart ||
         action == FaultAction::kMove || action == FaultAction::kReplace;
}

bool is_instantaneous(FaultAction action) {
  return is_restart(action) || action == FaultAction::kResetConnections ||
         action == FaultAction::kHeal;
}

Fault Fault::from_json(const json::object& object) {
  Fault fault;
  for (const auto& entry : object) {
    const std::string_view key = entry.key();
    if (key == "action") {
      fault.action = parse_action(get_string(entry));
    } else if (key == "target") {
      fault.target = Target::parse(get_string(entry));
    } else if (key == "peer") {
      fault.peer = Target::parse(get_string(entry));
    } else if (key == "duration_ms") {
      fault.duration = std::chrono::milliseconds(get_integer(entry, kMaxDurationMs));
    } else if (key == "bytes_per_second") {
      fault.bytes_per_second = get_integer(entry, kMaxBytesPerSecond);
    } else if (key == "slowdown") {
      fault.slowdown = get_slowdown(entry);
    } else {
      throw std::invalid_argument(fmt::format("unknown fault key {:?}", key));
    }
  }
  for (const char* key : {"action", "target"}) {
    if (!object.contains(key)) throw std::invalid_argument(fmt::format("a fault requires {}", key));
  }
  return fault;
}

json::object Fault::to_json() const {
  json::object object{{"action", cluster::to_string(action)}, {"target", target.to_string()}};
  if (duration) object["duration_ms"] = duration->count();
  if (peer) object["peer"] = peer->to_string();
  if (bytes_per_second) object["bytes_per_second"] = *bytes_per_second;
  if (slowdown) object["slowdown"] = *slowdown;
  return object;
}

std::string Fault::to_string() const {
  std::string text = fmt::format("{} {}", cluster::to_string(action), target.to_string());
  if (peer) text += " from " + peer->to_string();
  if (bytes_per_second) text += fmt::format(" to {} bytes/s", *bytes_per_second);
  if (slowdown) text += fmt::format(" by a factor of {}", *slowdown);
  if (duration) text += fmt::format(" for {} ms", duration->count());
  return text;
}

void Fault::validate(const Settings& settings) const {
  const auto require = [&](bool condition, std::string_view message) {
    if (!condition)
      throw std::invalid_argument(fmt::format("{} {}", cluster::to_string(action), message));
  };
  const NodeRange range = get_node_range(settings, target);
  require(is_valid_target(action, target.kind), "does not apply to " + target.to_string());
  require(!duration || !is_instantaneous(action), "takes no duration_ms");
  if (action == FaultAction::kThrottleData) {
    require(bytes_per_second.value_or(0) > 0, "requires bytes_per_second");
  } else {
    require(!bytes_per_second, "takes no bytes_per_second");
  }
  if (action == FaultAction::kThrottleCompute) {
    require(slowdown.has_value(), "requires slowdown");
  } else {
    require(!slowdown, "takes no slowdown");
  }
  if (peer) {
    require(action == FaultAction::kPartition, "takes no peer");
    require(is_valid_target(action, peer->kind), "does not apply to peer " + peer->to_string());
    require(!range.overlaps(get_node_range(settings, *peer)), "requires a peer outside its target");
  }
}

}  // namespace kvhandoff::cluster
