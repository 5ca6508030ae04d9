// The readiness of a gateway, and of decode instances that advertise the same address.
#include <gtest/gtest-spi.h>

#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class SharedAddress : public ScriptedFleet {
 protected:
  SharedAddress() {
    start_fleet(0, 1);
    FleetWatcher router(world_.start_process("router"),
                        {.trackers = {tracker_address_}, .is_router = true});
    const auto subscription =
        router.subscribe({.on_consumer = [this](const ConsumerInfo& consumer, bool /*is_listed*/) {
          name_ = consumer.name;
          address_ = consumer.service_address;
        }});
    world_.run_for(1s);
  }

  /// Advertises the address of decode/0.
  std::unique_ptr<FleetWatcher> start_duplicate(const std::string& name = "duplicate") {
    simulation::Process& process = world_.start_process("duplicate");
    return std::make_unique<FleetWatcher>(
        process, FleetWatcherOptions{.trackers = {tracker_address_},
                                     .advertisement = ConsumerInfo{name, address_},
                                     .on_event = events_.create_sink(process)});
  }

  std::string name_;
  std::string address_;
};

TEST_F(SharedAddress, ConsumerWithTheAddressOfAnotherIsNotRegistered) {
  const auto duplicate = start_duplicate();
  EXPECT_FALSE(world_.run_until([&] { return duplicate->is_registered(); }, 60s));
  EXPECT_EQ(events_.find_events("registration_error", "address").size(), 1);
  EXPECT_TRUE(decoders_[0].watcher->is_registered());
  EXPECT_EQ(gateway_->get_decode_instance_count(), 1);
}

TEST_F(SharedAddress, SuccessorIsRegisteredOnceItsPredecessorIsUnlisted) {
  const auto successor = start_duplicate();
  world_.run_for(1s);
  decoders_[0].watcher.reset();
  EXPECT_TRUE(world_.run_until([&] { return successor->is_registered(); }, 1s));
}

TEST_F(SharedAddress, InstanceStaysListedAfterTheRemovalOfADuplicate) {
  auto duplicate = start_duplicate();
  world_.run_for(2s);
  duplicate.reset();
  const auto& instance_node = decoders_[0].process.get_node();
  world_.get_network().block_link(&gateway_process_.get_node(), &instance_node);
  world_.run_for(30s);
  ASSERT_EQ(gateway_->get_decode_instance_count(), 0);
  world_.get_network().unblock_link(&gateway_process_.get_node(), &instance_node);
  EXPECT_TRUE(world_.run_until([&] { return gateway_->get_decode_instance_count() == 1; }, 30s));
}

using KnownIssueOfReadiness = SharedAddress;

TEST_F(KnownIssueOfReadiness, ConsumerWithTheAddressAndNameOfAnotherIsRegistered) {
  const auto duplicate = start_duplicate(name_);
  const bool is_registered = world_.run_until([&] { return duplicate->is_registered(); }, 60s);
  EXPECT_TRUE(decoders_[0].watcher->is_registered());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_registered), "is_registered");
}

using GatewayReadiness = ScriptedFleet;

TEST_F(GatewayReadiness, WaitsForAMajorityOfTheTrackersAndOutlastsItsLoss) {
  const Address second_address{.port = 7001};
  options_.trackers = {tracker_address_, second_address, {.port = 7002}};
  start_fleet(0, 1);
  ASSERT_EQ(gateway_->get_decode_instance_count(), 1);
  EXPECT_FALSE(world_.run_until([&] { return gateway_->is_ready(); }, 30s));
  {
    const Tracker second_tracker(world_.start_process("tracker/1"),
                                 {.listen_address = second_address, .trackers = {second_address}});
    EXPECT_TRUE(world_.run_until([&] { return gateway_->is_ready(); }, 10s));
  }
  EXPECT_FALSE(world_.run_until([&] { return !gateway_->is_ready(); }, 30s));
}

}  // namespace
}  // namespace kvhandoff::gateway
