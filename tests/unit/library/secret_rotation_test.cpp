// A node that shares no secret with a running node of another role does not become registered.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

constexpr const char* kOldSecret = "the old cluster secret";
constexpr const char* kNewSecret = "the new cluster secret";
constexpr const char* kBothSecrets = "the old cluster secret\nthe new cluster secret";

enum class Role { kRank, kConsumer, kRouter };

class SecretRotation : public Testbed {
 protected:
  struct FleetNode {
    [[nodiscard]] bool is_registered() const {
      return source != nullptr ? source->is_registered() : watcher->is_registered();
    }

    Process& process;
    const Source* source = nullptr;
    std::unique_ptr<FleetWatcher> watcher{};
  };

  SecretRotation() {
    tracker_options_.secret = kBothSecrets;
    start_trackers();
  }

  /// Returns once the node is registered, or after 5 s.
  FleetNode& start_node(Role role, const std::string& secret,
                        const std::string& fingerprint = "model") {
    const std::string name = "node/" + std::to_string(nodes_.size());
    if (role == Role::kRank) {
      const Rank& rank =
          start_rank({.domain = {name, name}, .secret = secret, .fingerprint = fingerprint});
      nodes_.push_back({rank.process, rank.source.get()});
    } else {
      Process& process = world_.start_process(name);
      FleetWatcherOptions options{.trackers = tracker_options_.trackers,
                                  .secret = secret,
                                  .fingerprint = fingerprint,
                                  .is_router = role == Role::kRouter,
                                  .on_event = events_.create_sink(process)};
      if (role == Role::kConsumer) options.advertisement = {name, "worker:1"};
      nodes_.push_back({process, nullptr, std::make_unique<FleetWatcher>(process, options)});
    }
    std::ignore = wait_for_registration(nodes_.back(), true, 5s);
    return nodes_.back();
  }
  [[nodiscard]] bool wait_for_registration(const FleetNode& node, bool is_registered,
                                           Duration timeout) {
    return world_.run_until([&] { return node.is_registered() == is_registered; }, timeout);
  }

  std::deque<FleetNode> nodes_;
};

/// The parameters are the role that the first step has missed, and the role in the second step.
class MissedRole : public SecretRotation,
                   public ::testing::WithParamInterface<std::tuple<Role, Role>> {};

TEST_P(MissedRole, StopsTheSecondStepOfAnotherRoleUntilItHasBothSecrets) {
  const auto [missed_role, rolled_role] = GetParam();
  const FleetNode& missed_node = start_node(missed_role, kOldSecret);
  const FleetNode& rolled_node = start_node(rolled_role, kNewSecret);
  // Nodes of one role do not connect to each other.
  EXPECT_EQ(rolled_node.is_registered(), missed_role == rolled_role);
  EXPECT_EQ(events_.count_events("registration_error", "secret"), missed_role != rolled_role);
  EXPECT_TRUE(missed_node.is_registered());

  EXPECT_TRUE(start_node(missed_role, kBothSecrets).is_registered());
  missed_node.process.cut_power();
  EXPECT_TRUE(wait_for_registration(rolled_node, true, 3s));
}

const auto kRoles = ::testing::Values(Role::kRank, Role::kConsumer, Role::kRouter);
INSTANTIATE_TEST_SUITE_P(Roles, MissedRole, ::testing::Combine(kRoles, kRoles));

TEST_F(SecretRotation, RefusedNodeAffectsNoOtherEvenIfAllTrackersRestart) {
  const FleetNode& router = start_node(Role::kRouter, kOldSecret);
  const FleetNode& rank = start_node(Role::kRank, kNewSecret);
  EXPECT_TRUE(start_node(Role::kRouter, kOldSecret).is_registered());
  for (std::size_t index = 0; index < trackers_.size(); ++index) restart_tracker(index);
  EXPECT_FALSE(wait_for_registration(router, false, 10s));
  EXPECT_FALSE(rank.is_registered());
}

TEST_F(SecretRotation, ModelsMayHaveDifferentSecrets) {
  for (const Role role : {Role::kRouter, Role::kConsumer, Role::kRank}) {
    start_node(role, kOldSecret, "first model");
    start_node(role, kNewSecret, "second model");
  }
  world_.run_for(2s);
  for (const FleetNode& node : nodes_) EXPECT_TRUE(node.is_registered());
}

}  // namespace
}  // namespace kvhandoff::simulation
