#include "tools/cluster/target.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <stdexcept>

namespace kvhandoff::cluster {
namespace {

using Kind = Target::Kind;

constexpr std::array kIndexedKinds{Kind::kHost,   Kind::kPod,     Kind::kSupervisor, Kind::kRank,
                                   Kind::kDecode, Kind::kGateway, Kind::kTracker};

/// The number at the start of `text`, or 0.
std::uint32_t parse_leading_number(std::string_view text) {
  std::uint32_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

void check_index(const Target& target, std::uint32_t index, std::uint32_t count,
                 std::string_view noun) {
  if (index < count) return;
  throw std::invalid_argument(
      fmt::format("{} does not exist: the {} count is {}, and indices start at 0",
                  target.to_string(), noun, count));
}

}  // namespace

Target Target::parse(std::string_view text) {
  if (text == "all") return {};
  // Formatting each candidate keeps `to_string` the only definition of the syntax.
  const std::uint32_t first_number = parse_leading_number(text.substr(text.find('/') + 1));
  const std::uint32_t last_number = parse_leading_number(text.substr(text.rfind('/') + 1));
  for (const Kind candidate_kind : kIndexedKinds) {
    const Target candidate{candidate_kind, first_number,
                           candidate_kind == Kind::kRank ? last_number : 0};
    if (candidate.to_string() == text) return candidate;
  }
  throw std::invalid_argument(
      fmt::format("invalid target {:?}; expected host/N, pod/N, pod/N/rank/N, pod/N/supervisor, "
                  "decode/N, gateway/N, tracker/N or all",
                  text));
}

std::string Target::to_string() const {
  switch (kind) {
    case Kind::kHost:
      return fmt::format("host/{}", index);
    case Kind::kPod:
      return fmt::format("pod/{}", index);
    case Kind::kSupervisor:
      return fmt::format("pod/{}/supervisor", index);
    case Kind::kRank:
      return fmt::format("pod/{}/rank/{}", index, rank);
    case Kind::kDecode:
      return fmt::format("decode/{}", index);
    case Kind::kGateway:
      return fmt::format("gateway/{}", index);
    case Kind::kTracker:
      return fmt::format("tracker/{}", index);
    case Kind::kAll:
      break;
  }
  return "all";
}

Target Target::widen_to_pod() const {
  return kind == Kind::kRank || kind == Kind::kSupervisor ? Target{Kind::kPod, index} : *this;
}

std::vector<Target> list_nodes(const Settings& settings) {
  std::vector<Target> nodes;
  const auto append_nodes = [&](Kind kind, std::uint32_t count) {
    for (std::uint32_t index = 0; index < count; ++index) nodes.push_back({kind, index});
  };
  append_nodes(Kind::kTracker, settings.trackers);
  for (std::uint32_t pod_index = 0; pod_index < settings.pods; ++pod_index) {
    nodes.push_back({Kind::kSupervisor, pod_index});
    for (std::uint32_t rank = 0; rank < settings.ranks_per_pod; ++rank) {
      nodes.push_back({Kind::kRank, pod_index, rank});
    }
  }
  append_nodes(Kind::kDecode, settings.decode_workers);
  append_nodes(Kind::kGateway, settings.gateways);
  return nodes;
}

NodeRange get_node_range(const Settings& settings, const Target& target) {
  const auto get_pod_begin = [&](std::uint32_t pod_index) {
    return settings.trackers + std::min(pod_index, settings.pods) * (settings.ranks_per_pod + 1);
  };
  const auto select_node = [&](std::uint32_t begin, std::uint32_t index, std::uint32_t count,
                               std::string_view noun) {
    check_index(target, index, count, noun);
    return NodeRange{begin + index, begin + index + 1};
  };
  const std::uint32_t decode_begin = get_pod_begin(settings.pods);
  const std::uint32_t gateway_begin = decode_begin + settings.decode_workers;
  const std::uint32_t index = target.index;
  switch (target.kind) {
    case Kind::kHost:
      check_index(target, index, settings.get_host_count(), "host");
      return {get_pod_begin(index * settings.pods_per_host),
              get_pod_begin((index + 1) * settings.pods_per_host)};
    case Kind::kPod:
      check_index(target, index, settings.pods, "pod");
      return {get_pod_begin(index), get_pod_begin(index + 1)};
    case Kind::kSupervisor:
      check_index(target, index, settings.pods, "pod");
      return {get_pod_begin(index), get_pod_begin(index) + 1};
    case Kind::kRank:
      check_index(target, index, settings.pods, "pod");
      return select_node(get_pod_begin(index) + 1, target.rank, settings.ranks_per_pod, "rank");
    case Kind::kDecode:
      return select_node(decode_begin, index, settings.decode_workers, "decode worker");
    case Kind::kGateway:
      return select_node(gateway_begin, index, settings.gateways, "gateway");
    case Kind::kTracker:
      return select_node(0, index, settings.trackers, "tracker");
    case Kind::kAll:
      break;
  }
  return {0, gateway_begin + settings.gateways};
}

std::vector<std::uint32_t> get_pod_indices(const Settings& settings, const Target& target) {
  const NodeRange range = get_node_range(settings, target);
  std::vector<std::uint32_t> pod_indices;
  for (std::uint32_t index = 0; index < settings.pods; ++index) {
    if (range.overlaps(get_node_range(settings, {Kind::kPod, index}))) pod_indices.push_back(index);
  }
  return pod_indices;
}

FailureDomain get_pod_domain(const Settings& settings, std::uint32_t pod_index) {
  return {.host = Target{Kind::kHost, pod_index / settings.pods_per_host}.to_string(),
          .pod = Target{Kind::kPod, pod_index}.to_string()};
}

}  // namespace kvhandoff::cluster
