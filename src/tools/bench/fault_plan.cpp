#include "tools/bench/fault_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <limits>
#include <random>
#include <set>
#include <stdexcept>

namespace kvhandoff::bench {
namespace {

using cluster::Fault;
using cluster::FaultAction;
using cluster::Target;
using Kind = Target::Kind;

constexpr Range kRepeatCountRange{1, 100'000};
/// Clients return to a gateway this long after its fault, so that a restart can finish.
constexpr double kGatewayStartupMs = 2000;
constexpr std::uint64_t kRandomThrottleBytesPerSecond = 100'000;
constexpr double kRandomSlowdown = 5;
constexpr std::string_view kSilentKill = "silent_kill";
constexpr std::string_view kScaleDown = "scale_down";

/// Pauses the supervisor and the other ranks before rank 0 dies, so that nothing closes the
/// siblings' sockets. The restart that ends the kill also ends the pauses.
FaultPlan expand_silent_kill(const PlannedFault& kill, const cluster::Settings& settings) {
  const Target pod = kill.fault.target;
  if (pod.kind != Kind::kPod) {
    throw std::invalid_argument("the target of silent_kill must be a pod, got " + pod.to_string());
  }
  FaultPlan steps;
  const auto add_step = [&](FaultAction action, Target target) {
    steps.push_back({kill.at_ms, {.action = action, .target = target}});
  };
  add_step(FaultAction::kPause, {Kind::kSupervisor, pod.index});
  for (std::uint32_t rank = 1; rank < settings.ranks_per_pod; ++rank) {
    add_step(FaultAction::kPause, {Kind::kRank, pod.index, rank});
  }
  add_step(FaultAction::kKill, {Kind::kRank, pod.index, 0});
  if (kill.fault.duration) {
    steps.push_back({kill.at_ms + static_cast<double>(kill.fault.duration->count()),
                     {.action = FaultAction::kRestart, .target = pod}});
  }
  return steps;
}

/// `description` has the keys of `Fault::from_json`.
void append_fault(boost::json::object description, double at_ms, const cluster::Settings& settings,
                  FaultPlan& plan) {
  const bool is_silent_kill = description["action"] == boost::json::value(kSilentKill);
  if (is_silent_kill) description["action"] = "kill";
  const PlannedFault planned{at_ms, Fault::from_json(description)};
  planned.fault.validate(settings);
  const FaultPlan steps =
      is_silent_kill ? expand_silent_kill(planned, settings) : FaultPlan{planned};
  plan.insert(plan.end(), steps.begin(), steps.end());
}

/// The number of pods, hosts, decode workers, trackers or gateways, and 0 for any other `role`.
std::uint32_t get_role_size(std::string_view role, const cluster::Settings& settings) {
  if (role == "pod") return settings.pods;
  if (role == "host") return settings.get_host_count();
  if (role == "decode") return settings.decode_workers;
  if (role == "tracker") return settings.trackers;
  return role == "gateway" ? settings.gateways : 0;
}

/// Replaces a `*` in the second segment, as in "pod/*/rank/0", with each index in turn.
std::vector<std::string> expand_targets(const std::vector<std::string>& patterns,
                                        const cluster::Settings& settings) {
  std::vector<std::string> targets;
  for (const std::string& pattern : patterns) {
    const std::size_t position = pattern.find("/*");
    const std::string role = pattern.substr(0, position);
    const std::uint32_t count = position == std::string::npos ? 0 : get_role_size(role, settings);
    if (count == 0) targets.push_back(pattern);
    for (std::uint32_t index = 0; index < count; ++index) {
      targets.push_back(fmt::format("{}/{}{}", role, index, pattern.substr(position + 2)));
    }
  }
  return targets;
}

void append_repeated_fault(JsonFields& entry, std::size_t entry_index,
                           const cluster::Settings& settings, FaultPlan& plan) {
  const double at_ms = entry.get_number("at_ms", kTimeRangeMs);
  const std::vector<std::string> targets = expand_targets(entry.find_strings("target"), settings);
  if (targets.empty()) entry.throw_error("target", "is missing");
  const std::size_t count =
      entry.find_integer("repeat_count", kRepeatCountRange).value_or(targets.size());
  const std::optional<double> interval_ms = entry.find_number("repeat_interval_ms", kTimeRangeMs);
  if (count > targets.size() && !interval_ms) {
    entry.throw_error("repeat_interval_ms", "is missing, and repeat_count requires it");
  }
  boost::json::object description = entry.get_unread_fields();
  description["action"] = entry.get_string("action");
  try {
    for (std::size_t index = 0; index < count; ++index) {
      description["target"] = targets[index % targets.size()];
      append_fault(description, at_ms + static_cast<double>(index) * interval_ms.value_or(0),
                   settings, plan);
    }
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(fmt::format("faults[{}]: {}", entry_index, error.what()));
  }
}

/// One kind of fault that `random_faults` can draw.
struct RandomFaultKind {
  std::string_view action;
  std::string_view role;
};

constexpr std::array<RandomFaultKind, 37> kRandomFaultKinds{{
    {"kill", "pod"},
    {"pause", "pod"},
    {"partition", "pod"},
    {kSilentKill, "pod"},
    {"kill", "rank"},
    {"pause", "rank"},
    {"freeze_data", "rank"},
    {"throttle_data", "rank"},
    {"corrupt_data", "rank"},
    {"kill", "host"},
    {"partition", "host"},
    {"kill", "decode"},
    {"pause", "decode"},
    {"partition", "decode"},
    {"kill", "tracker"},
    {"pause", "tracker"},
    {"partition", "tracker"},
    {"kill", "gateway"},
    {"move", "pod"},
    {"move", "decode"},
    {"move", "tracker"},
    {"move", "gateway"},
    {"replace", "pod"},
    {"replace", "host"},
    {"replace", "decode"},
    {"replace", "tracker"},
    {"replace", "gateway"},
    {kScaleDown, "pod"},
    {kScaleDown, "decode"},
    {"reset_connections", "pod"},
    {"reset_connections", "decode"},
    {"reset_connections", "tracker"},
    {"delay_lookups", "pod"},
    {"delay_lookups", "decode"},
    {"delay_lookups", "gateway"},
    {"throttle_compute", "pod"},
    {"throttle_compute", "decode"},
}};

/// Keeps the kinds whose `member` is listed under `key`, or all of them if there is no such list.
void filter_kinds(JsonFields& options, std::string_view key,
                  std::string_view RandomFaultKind::*member, std::vector<RandomFaultKind>& kinds) {
  const std::vector<std::string> names = options.find_strings(key);
  std::set<std::string_view> known_names;
  for (const RandomFaultKind& kind : kRandomFaultKinds) known_names.insert(kind.*member);
  for (const std::string& name : names) {
    if (known_names.contains(name)) continue;
    options.throw_error(
        key, fmt::format("has {:?}; the values are {}", name, fmt::join(known_names, ", ")));
  }
  if (names.empty()) return;
  std::erase_if(kinds, [&](const RandomFaultKind& kind) {
    return std::find(names.begin(), names.end(), kind.*member) == names.end();
  });
  if (kinds.empty()) options.throw_error(key, "leaves no fault that applies to this cluster");
}

std::string draw_target(std::string_view role, const cluster::Settings& settings,
                        std::mt19937_64& random) {
  if (role == "rank") {
    const std::uint64_t pod_index = random() % settings.pods;
    return fmt::format("pod/{}/rank/{}", pod_index, random() % settings.ranks_per_pod);
  }
  return fmt::format("{}/{}", role, random() % get_role_size(role, settings));
}

/// Appends the steps of one drawn fault, the last of which is over at `at_ms` + `duration_ms`.
void append_random_fault(std::string_view action, const std::string& target, double at_ms,
                         std::uint64_t duration_ms, const cluster::Settings& settings,
                         std::mt19937_64& random, FaultPlan& plan) {
  const auto append_step = [&](std::string_view step_action, double step_ms,
                               boost::json::object description = {}) {
    description["action"] = step_action;
    description["target"] = target;
    append_fault(std::move(description), step_ms, settings, plan);
  };
  const double end_ms = at_ms + static_cast<double>(duration_ms);
  boost::json::object parameters{{"duration_ms", duration_ms}};
  if (action == "move" || action == "replace") {
    // Peers collect evidence against the old process, which must not harm the new one.
    const bool is_killed = random() % 2 == 0 || target.starts_with("gateway/");
    append_step(is_killed ? "kill" : "pause", at_ms);
    append_step(action, end_ms);
  } else if (action == kScaleDown) {
    append_step("drain", at_ms);
    append_step("replace", end_ms);
  } else if (action == "reset_connections") {
    append_step(action, at_ms);
  } else {
    if (action == "throttle_data") parameters["bytes_per_second"] = kRandomThrottleBytesPerSecond;
    if (action == "throttle_compute") parameters["slowdown"] = kRandomSlowdown;
    append_step(action, at_ms, parameters);
    // Only a new connection needs a lookup.
    if (action == "delay_lookups") append_step("reset_connections", at_ms);
  }
}

/// Whether applying `later` ends `earlier`, which still affects `node_indices`. Removes the nodes
/// that `later` restarts from them.
bool is_ended_by(const Fault& earlier, const Fault& later, const cluster::Settings& settings,
                 std::set<std::uint32_t>& node_indices) {
  if (later.action == FaultAction::kHeal) {
    const cluster::NodeRange healed = cluster::get_node_range(settings, later.target);
    return !cluster::is_terminating(earlier.action) &&
           (healed.overlaps(cluster::get_node_range(settings, earlier.target)) ||
            (earlier.peer && healed.overlaps(cluster::get_node_range(settings, *earlier.peer))));
  }
  if (!cluster::is_restart(later.action) || cluster::is_cooperative(earlier.action)) return false;
  const cluster::NodeRange restarted =
      cluster::get_node_range(settings, later.target.widen_to_pod());
  node_indices.erase(node_indices.lower_bound(restarted.begin),
                     node_indices.lower_bound(restarted.end));
  return node_indices.empty();
}

}  // namespace

FaultPlan read_faults(JsonFields& scenario, const cluster::Settings& settings) {
  FaultPlan plan;
  std::vector<JsonFields> entries = scenario.find_objects("faults");
  for (std::size_t index = 0; index < entries.size(); ++index) {
    append_repeated_fault(entries[index], index, settings, plan);
  }
  return plan;
}

FaultPlan draw_random_faults(JsonFields& options, const cluster::Settings& settings,
                             double default_end_ms) {
  std::mt19937_64 random(options.find_integer("seed", kSeedRange).value_or(1));
  double at_ms = options.find_number("start_ms", kTimeRangeMs).value_or(2000);
  const double end_ms = options.find_number("end_ms", kTimeRangeMs).value_or(default_end_ms);
  const double mean_gap_ms =
      options.find_number("mean_gap_ms", kPositiveTimeRangeMs).value_or(3000);
  const double max_duration_ms =
      options.find_number("max_duration_ms", kPositiveTimeRangeMs).value_or(3000);
  std::vector<RandomFaultKind> kinds(kRandomFaultKinds.begin(), kRandomFaultKinds.end());
  std::erase_if(kinds, [&](const RandomFaultKind& kind) {
    return get_role_size(kind.role == "rank" ? "pod" : kind.role, settings) == 0;
  });
  filter_kinds(options, "actions", &RandomFaultKind::action, kinds);
  filter_kinds(options, "roles", &RandomFaultKind::role, kinds);
  options.reject_unread_fields();

  FaultPlan plan;
  std::uniform_real_distribution<double> unit;
  while (true) {
    const auto duration_ms = 1 + static_cast<std::uint64_t>(unit(random) * max_duration_ms);
    if (at_ms + static_cast<double>(duration_ms) > end_ms) return plan;
    const RandomFaultKind& kind = kinds[random() % kinds.size()];
    append_random_fault(kind.action, draw_target(kind.role, settings, random), at_ms, duration_ms,
                        settings, random, plan);
    at_ms += static_cast<double>(duration_ms) + mean_gap_ms * (0.5 + unit(random));
  }
}

std::optional<double> find_fault_end_ms(std::span<const AppliedFault> faults, std::size_t index,
                                        const cluster::Settings& settings) {
  const AppliedFault& applied = faults[index];
  if (cluster::is_instantaneous(applied.fault.action) || !applied.error.empty()) {
    return applied.applied_ms;
  }
  std::optional<double> end_ms;
  if (applied.fault.duration) {
    end_ms = applied.applied_ms + static_cast<double>(applied.fault.duration->count());
  }
  std::set<std::uint32_t> node_indices;
  const cluster::NodeRange target = cluster::get_node_range(settings, applied.fault.target);
  for (auto node = target.begin; node < target.end; ++node) node_indices.insert(node);
  for (const AppliedFault& later : faults.subspan(index + 1)) {
    if (end_ms && later.applied_ms >= *end_ms) break;
    if (later.error.empty() && is_ended_by(applied.fault, later.fault, settings, node_indices)) {
      return later.applied_ms;
    }
  }
  return end_ms;
}

std::vector<GatewayOutage> list_gateway_outages(const FaultPlan& plan,
                                                const cluster::Settings& settings) {
  std::vector<AppliedFault> faults;
  for (const PlannedFault& planned : plan) {
    faults.push_back({planned.fault, planned.at_ms, planned.at_ms});
  }
  std::vector<GatewayOutage> outages;
  for (std::size_t index = 0; index < plan.size(); ++index) {
    const Fault& fault = plan[index].fault;
    if (fault.target.kind != Kind::kGateway || fault.peer) continue;
    double end_ms =
        find_fault_end_ms(faults, index, settings).value_or(std::numeric_limits<double>::max());
    if (fault.action == FaultAction::kDrain || fault.action == FaultAction::kGracefulRestart) {
      // The successor starts only after the gateway has exited.
      end_ms = std::max(end_ms, plan[index].at_ms + settings.shutdown_delay_ms);
    }
    outages.push_back({fault.target.index, plan[index].at_ms, end_ms + kGatewayStartupMs});
  }
  return outages;
}

}  // namespace kvhandoff::bench
