// The part of `Placement` that chooses among the fingerprints of one model.
#include "gateway/load_balance.h"
#include "gateway/placement.h"

namespace kvhandoff::gateway {

std::optional<Route> Placement::select_version(bool is_transferable) const {
  const InstancePool& pool = context_.decode_pool;
  std::vector<Route> routes;
  std::vector<GroupLoad> loads;
  Placement version = *this;
  for (const auto& [candidate, instance_count] : pool.get_fingerprints()) {
    version.fingerprint = candidate;
    const std::optional<Route> route = version.select_version_route(is_transferable);
    if (!route) continue;
    const Instance& decode = pool.get_instance(route->decode.instance_id);
    const policy::Choice& prefill = route->prefill.value_or(route->decode);
    const double cached_share = std::max(route->decode.cached_share, prefill.cached_share);
    routes.push_back(*route);
    // Local prefill delays the other streams, so a handoff wins a tie.
    loads.push_back(
        {.is_available = route->decode.has_room && !exceeds_limits(decode) &&
                         is_decode_available(decode.get_id()) &&
                         !pool.get_selector().is_limited(decode.get_listing().domain),
         .stream_count =
             static_cast<double>(decode.count_streams()) + (route->prefill ? 0 : 1 - cached_share),
         .cached_share = cached_share,
         .excess_wait = std::max(
             prefill.wait - prefill.saved_time - context_.options.max_queue_wait / 4, Duration{})});
  }
  if (routes.empty()) return std::nullopt;
  return routes[select_group(loads)];
}

}  // namespace kvhandoff::gateway
