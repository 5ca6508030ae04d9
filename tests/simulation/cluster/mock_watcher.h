#pragma once

#include <bit>
#include <deque>
#include <map>
#include <utility>

#include "kvhandoff/liveness.pb.h"
#include "library/liveness/quorum.h"
#include "library/net/periodic_timer.h"
#include "library/net/persistent_client.h"

namespace kvhandoff::simulation {

/// Loads the trackers as a decode worker's `FleetWatcher` does, but keeps no view of the fleet.
/// 3,200 real views of 1,024 pods would not fit one process.
class MockWatcher {
 public:
  /// `on_event` receives a `view` event when a majority first gives a pod a verdict.
  MockWatcher(Runtime& runtime, const std::vector<Address>& trackers, EventSink on_event)
      : on_event_(std::move(on_event)), timer_(runtime, kRenewInterval, [this] {
          for (TrackerClient& client : clients_) client.renew_lease();
        }) {
    for (const Address& address : trackers) clients_.emplace_back(*this, runtime, address);
    timer_.start();
  }

 private:
  static constexpr Duration kRenewInterval = std::chrono::milliseconds(450);
  static inline const std::map<proto::PodReport::State, std::string_view> kVerdicts{
      {proto::PodReport::HEALTHY, "healthy"},
      {proto::PodReport::QUARANTINED, "quarantined"},
      {proto::PodReport::DEAD, "dead"}};

  class TrackerClient final : public net::PersistentClient<proto::TrackerMessage> {
   public:
    TrackerClient(MockWatcher& owner, Runtime& runtime, const Address& address)
        : PersistentClient(runtime, {.address = address, .poll_interval = kRenewInterval}),
          owner_(owner),
          tracker_bit_(1U << owner.clients_.size()) {}

    void renew_lease() {
      poll(timeouts::kLeaseDuration);
      proto::ClientMessage message;
      message.mutable_renew();
      send(message);
    }

   private:
    void handle_connect() override {
      proto::ClientMessage message;
      message.mutable_watch();
      send(message);
    }
    void handle_message(const proto::TrackerMessage& message) override {
      owner_.count_report(tracker_bit_, message.pod_report());
    }
    void handle_disconnect(const std::string& /*description*/) override {}

    MockWatcher& owner_;
    const unsigned tracker_bit_;
  };

  void count_report(unsigned tracker_bit, const proto::PodReport& report) {
    const auto verdict = kVerdicts.find(report.state());
    if (verdict == kVerdicts.end()) return;
    unsigned& tracker_bits = tracker_bits_[{report.pod(), report.state()}];
    if ((tracker_bits & tracker_bit) != 0) return;
    tracker_bits |= tracker_bit;
    if (std::cmp_not_equal(std::popcount(tracker_bits), liveness::get_majority(clients_.size())))
      return;
    on_event_(
        {.name = "view", .domain = {report.host(), report.pod()}, .verdict = verdict->second});
  }

  EventSink on_event_;
  std::deque<TrackerClient> clients_;
  /// Which trackers have reported each state of each pod.
  std::map<std::pair<std::string, proto::PodReport::State>, unsigned> tracker_bits_;
  net::PeriodicTimer timer_;
};

}  // namespace kvhandoff::simulation
