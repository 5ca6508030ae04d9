#include "tools/check/rules.h"

#include <algorithm>

namespace kvhandoff::check {

Evidence::Evidence(const Record& source) : record(source), index(source), faults(source) {
  for (const EventRecord* arrival : index.get_events("request")) {
    if (const RequestRecord* request = index.get_history(arrival->request_id).client) {
      gateways_by_url_index[request->gateway].insert(arrival->node);
    }
  }
}

bool Evidence::has_outlived(const EventRecord& event, double duration_ms) const {
  const Interval time = get_possible_interval(event);
  // Pauses delay the node's events, so they extend the interval in which a kill exempts it.
  const double paused_ms = faults.get_paused_ms(event.node, {time.begin_ms, record.run.end_ms});
  const Interval interval = time.widen(0, duration_ms + paused_ms);
  return interval.end_ms <= record.run.end_ms && !faults.was_terminated(event.node, interval);
}

bool Evidence::was_drained_after(const EventRecord& event) const {
  return record.final_state && !faults.was_terminated(event.node, {event.time_ms, kForever}) &&
         !faults.has_node_fault(event.node, {record.final_state->time_ms, kForever});
}

double Evidence::get_running_ms(const EventRecord& event, double later_time_ms) const {
  const Interval interval{event.time_ms, later_time_ms};
  return interval.get_length_ms() -
         faults.get_paused_ms(event.node,
                              interval.widen(event.uncertainty_ms, event.uncertainty_ms));
}

bool Evidence::may_be_outdated(const EventRecord& event) const {
  return faults.has_node_fault(event.node, get_possible_interval(event).widen(kPromiseBoundMs, 0));
}

std::vector<std::string> Evidence::list_gateways(const RequestHistory& request) const {
  if (const EventRecord* arrival = request.events.find_event("request")) {
    return {std::string(arrival->node)};
  }
  if (request.client != nullptr) {
    // Only in a cluster that `bench` started is the index of a URL that of its node.
    if (record.final_state) return {fmt::format("gateway/{}", request.client->gateway)};
    if (const auto entry = gateways_by_url_index.find(request.client->gateway);
        entry != gateways_by_url_index.end()) {
      return {entry->second.begin(), entry->second.end()};
    }
  }
  std::vector<std::string> gateways;
  for (const EventRecord* start : index.get_events("node_start")) {
    if (start->node.starts_with("gateway/")) gateways.emplace_back(start->node);
  }
  return gateways;
}

bool Evidence::has_gateway_outage(const RequestRecord& request) const {
  const Interval exposure{request.sent_ms - kPromiseBoundMs, request.end_ms};
  return std::ranges::any_of(
      list_gateways(index.get_history(request.request_id)), [&](const std::string& gateway) {
        return faults.was_terminated(gateway, exposure) ||
               faults.has_fault(exposure, [&](const TimedFault& fault) {
                 // A partition with a peer leaves the clients' connections alone.
                 return fault.peer.empty() && faults.affects_node(fault, gateway) &&
                        has_action(fault, {"drain", "graceful_restart", "partition",
                                           "reset_connections", "drop_large_packets"});
               });
      });
}

double Evidence::get_gateway_paused_ms(const RequestRecord& request, Interval interval) const {
  double paused_ms = 0;
  for (const std::string& gateway : list_gateways(index.get_history(request.request_id))) {
    paused_ms = std::max(paused_ms, faults.get_paused_ms(gateway, interval));
  }
  return paused_ms;
}

std::string_view Evidence::find_connection_exemption(const RequestRecord& request) const {
  if (has_gateway_outage(request)) return kGatewayOutage;
  // A client times out only after its deadline.
  const Interval silence{std::min(request.deadline_ms, request.end_ms), request.end_ms};
  return request.outcome == "timed_out" && get_gateway_paused_ms(request, silence) > 0
             ? kGatewayPause
             : "";
}

std::vector<std::string> list_node_names(std::string_view prefix, std::uint32_t count) {
  std::vector<std::string> names;
  names.reserve(count);
  for (std::uint32_t node_index = 0; node_index < count; ++node_index) {
    names.push_back(fmt::format("{}/{}", prefix, node_index));
  }
  return names;
}

std::string get_source_name(const EventRecord& event) {
  return event.rank && !event.pod.starts_with("decode/")
             ? fmt::format("{}/rank/{}", event.pod, *event.rank)
             : std::string(event.pod);
}

std::size_t count_skipped_stripes(const Evidence& evidence, const EventList& attempt) {
  const RunSettings& settings = evidence.record.run.settings;
  const EventRecord* start = attempt.find_event("transfer_start");
  if (start == nullptr || start->rank || !start->bytes || settings.block_bytes == 0 ||
      settings.prefix_cache_tokens == 0) {
    return 0;
  }
  const std::size_t block_count = (*start->bytes + settings.block_bytes - 1) / settings.block_bytes;
  return std::max(attempt.select_events("offer").size(), block_count) - block_count;
}

std::vector<std::string> Evidence::list_nodes() const {
  const RunSettings& settings = record.run.settings;
  std::vector<std::string> nodes;
  const auto add_nodes = [&](std::string_view prefix, std::uint32_t count) {
    std::ranges::copy(list_node_names(prefix, count), std::back_inserter(nodes));
  };
  for (std::uint32_t pod_index = 0; pod_index < settings.pods; ++pod_index) {
    add_nodes(fmt::format("pod/{}/rank", pod_index), settings.ranks_per_pod);
  }
  add_nodes("decode", settings.decode_workers);
  add_nodes("gateway", settings.gateways);
  add_nodes("tracker", settings.trackers);
  return nodes;
}

void Findings::add_violation(std::string_view rule, double time_ms, std::string message) {
  violations_.push_back({promise_, rule, time_ms, std::move(message)});
}

void Findings::add_violation(std::string_view rule, const EventRecord& event,
                             std::string_view problem) {
  const std::string attempt = event.attempt == 0 ? "" : fmt::format(" attempt {}", event.attempt);
  add_violation(
      rule, event.time_ms,
      fmt::format("request {}{} on {}: {}", event.request_id, attempt, event.node, problem));
}

void Findings::add_violation(std::string_view rule, const RequestRecord& request,
                             std::string_view problem) {
  add_violation(rule, request.end_ms, fmt::format("request {}: {}", request.request_id, problem));
}

std::vector<Exemption> Findings::list_exemptions() const {
  std::vector<Exemption> exemptions;
  exemptions.reserve(exempt_subjects_.size());
  for (const auto& [description, subjects] : exempt_subjects_) {
    exemptions.push_back({description, subjects.size()});
  }
  return exemptions;
}

}  // namespace kvhandoff::check
