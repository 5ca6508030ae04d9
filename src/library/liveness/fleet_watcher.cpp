// Moves each call of the public interface to the runtime's thread. Those that a loader makes on its
// own thread do not wait for this one, whose callbacks may be waiting for that loader.
#include "kvhandoff/fleet_watcher.h"

#include <array>

#include "library/liveness/grouped_view_client.h"
#include "library/net/call.h"
#include "library/net/callback.h"
#include "library/net/lifetime.h"

namespace kvhandoff {

std::string_view to_string(Verdict verdict) {
  constexpr std::array kNames{"unknown",     "healthy", "draining",
                              "quarantined", "dead",    "incompatible"};
  return kNames.at(static_cast<std::size_t>(verdict));
}

class FleetWatcher::Impl : public liveness::GroupedViewClient {
 public:
  using GroupedViewClient::GroupedViewClient;

  net::Lifetime lifetime;
};

FleetWatcher::FleetWatcher(Runtime& runtime, FleetWatcherOptions options) : runtime_(runtime) {
  options = net::guard_event_sink(runtime, std::move(options));
  liveness::ViewClient::VerdictHandler on_verdict;
  // The events of a watcher of decode pods would grow with the square of the fleet.
  if (!options.watches_decode_pods) {
    on_verdict = [&runtime, on_event = options.on_event](const PodStatus& status) {
      on_event(liveness::create_status_event("view", runtime.get_time(), status));
    };
  }
  runtime_.run_and_wait([&] {
    impl_ =
        std::make_unique<Impl>(runtime, options, liveness::ViewClient::Owner::kWatcher, on_verdict);
  });
}

FleetWatcher::~FleetWatcher() {
  runtime_.run_and_wait([&] { impl_.reset(); });
}

FleetWatcher::Subscription FleetWatcher::subscribe(FleetCallbacks callbacks) {
  return net::call_on(runtime_, [&] { return impl_->subscribe(std::move(callbacks)); });
}

std::vector<PodStatus> FleetWatcher::get_pods() const {
  return net::call_on(runtime_, [&] { return impl_->get_pods(); });
}

std::optional<PodStatus> FleetWatcher::find_pod(const std::string& pod) const {
  PodStatus status = impl_->get_group(pod).read_view(
      [&](const liveness::FleetView& view) { return view.compute_status(pod); });
  return status.ranks.empty() ? std::nullopt : std::optional(std::move(status));
}

Verdict FleetWatcher::get_verdict(const std::string& pod) const {
  return find_pod(pod).value_or(PodStatus{}).verdict;
}

bool FleetWatcher::has_lease(const std::string& pod, std::optional<Incarnation> incarnation) const {
  return impl_->get_group(pod).read_view([&](const liveness::FleetView& view) {
    return view.has_lease(runtime_.get_time(), pod, incarnation);
  });
}

bool FleetWatcher::has_quorum() const {
  return impl_->has_quorum(runtime_.get_time());
}

bool FleetWatcher::has_all_quorums() const {
  return impl_->has_all_quorums(runtime_.get_time());
}

bool FleetWatcher::is_registered() const {
  return net::call_on(runtime_, [&] { return impl_->get_home_group().is_registered(); });
}

std::string FleetWatcher::get_registration_error() const {
  return net::call_on(runtime_, [&] { return impl_->get_home_group().get_registration_error(); });
}

void FleetWatcher::set_advertised(bool is_advertised) {
  runtime_.run_and_wait([&] { impl_->get_home_group().set_advertised(is_advertised); });
}

void FleetWatcher::report_pod(const std::string& pod) {
  runtime_.run_or_post(
      impl_->lifetime.guard([impl = impl_.get(), pod] { impl->get_group(pod).report_pod(pod); }));
}

}  // namespace kvhandoff
