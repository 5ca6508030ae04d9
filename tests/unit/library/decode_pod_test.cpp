// The sources of decode instances get leases without being prefill pods.
#include "kvhandoff/liveness.pb.h"
#include "library/net/server.h"
#include "library/timeouts.h"
#include "simulation/world/node.h"
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::vector<std::string> get_names(const std::vector<PodStatus>& pods) {
  std::vector<std::string> names;
  names.reserve(pods.size());
  for (const PodStatus& pod : pods) names.push_back(pod.domain.pod);
  return names;
}

class DecodePod : public Testbed {
 protected:
  DecodePod() {
    start_trackers(3, FailureScope::kHost);
    prefill_rank_ = &start_rank({.domain = {"host/0", "pod/0"}});
    decode_rank_ = &start_rank({.domain = {"host/0", "decode/0"}, .is_decode_pod = true});
    router_ = &start_consumer({}, {.is_router = true});
    history_loader_ = &start_consumer({}, {.watches_decode_pods = true});
    world_.run_for(2s);
  }

  Rank* prefill_rank_;
  Rank* decode_rank_;
  Consumer* router_;
  Consumer* history_loader_;
};

TEST_F(DecodePod, IsListedOnlyForWatchersThatAsk) {
  EXPECT_THAT(get_names(history_loader_->watcher->get_pods()), ElementsAre("decode/0", "pod/0"));
  EXPECT_THAT(get_names(router_->watcher->get_pods()), ElementsAre("pod/0"));
  EXPECT_THAT(get_names(trackers_[0]->tracker->get_pods()), ElementsAre("pod/0"));
  EXPECT_EQ(transfer_request(*decode_rank_, *history_loader_), std::nullopt);
  EXPECT_EQ(transfer_request(*decode_rank_, *router_), FallbackReason::kNoLease);
}

TEST_F(DecodePod, WatcherRenewsWithAMajorityInTurn) {
  const WriteCounts& writes = history_loader_->process.get_node().control_writes;
  const std::uint64_t start_count = writes.sent_count;
  world_.run_for(30 * timeouts::kConsumerRenewInterval);
  EXPECT_NEAR(writes.sent_count - start_count, 60, 2);
}

TEST_F(DecodePod, LeaseOutlastsTheSilenceOfAnyTrackerAtAnyTime) {
  for (int round = 0; round < 30; ++round) {
    Process& tracker = trackers_[round % 3]->process;
    tracker.pause();
    const auto has_no_lease = [this] { return !history_loader_->watcher->has_lease("decode/0"); };
    EXPECT_FALSE(world_.run_until(has_no_lease, 3s)) << round;
    tracker.resume();
    world_.run_for(4s + round * 70ms);
  }
}

TEST_F(DecodePod, DeathEndsItsLeaseAndExcludesNoPrefillPod) {
  decode_rank_->process.cut_power();
  history_loader_->watcher->report_pod("decode/0");
  EXPECT_TRUE(wait_for_verdict(*history_loader_, "decode/0", Verdict::kDead, 2s));
  EXPECT_FALSE(history_loader_->watcher->has_lease("decode/0"));
  world_.run_for(2s);
  EXPECT_EQ(events_.count_events("decode_verdict", "dead"), 3);
  EXPECT_EQ(events_.count_events("vote") + events_.count_events("verdict"), 0);
  EXPECT_TRUE(router_->watcher->has_lease("pod/0"));
}

TEST_F(DecodePod, KeepsItsLeaseWhenAPrefillPodOfItsHostDies) {
  prefill_rank_->process.kill();
  world_.run_for(2s);
  EXPECT_EQ(history_loader_->watcher->get_verdict("pod/0"), Verdict::kDead);
  EXPECT_EQ(events_.count_events("decode_vote"), 0);
  EXPECT_TRUE(history_loader_->watcher->has_lease("decode/0"));
}

TEST_F(DecodePod, LosesItsNameToAPrefillPod) {
  start_rank({.domain = {"host/1", "decode/0"}});
  EXPECT_TRUE(wait_for_verdict(*router_, "decode/0", Verdict::kHealthy, 2s));
  world_.run_for(3s);
  EXPECT_THAT(decode_rank_->source->get_registration_error(), HasSubstr("a prefill pod has"));
  EXPECT_EQ(events_.count_events("vote"), 0);
  EXPECT_EQ(router_->watcher->find_pod("decode/0").value_or(PodStatus{}).domain.host, "host/1");
}

TEST_F(Testbed, WatcherOfDecodePodsIsNoPeerForFingerprints) {
  start_trackers();
  const Rank& rank = start_rank({.fingerprint = "old"});
  start_consumer({}, {.fingerprint = "old", .watches_decode_pods = true});
  start_consumer({}, {.fingerprint = "new"});
  world_.run_for(2s);
  EXPECT_THAT(rank.source->get_registration_error(), HasSubstr("no consumer has"));
}

/// Answers a first message as a tracker of protocol version 0 does, and keeps no state.
class OldTrackerConnection final : public net::MessageChannel<proto::ClientMessage> {
 public:
  OldTrackerConnection(Runtime& runtime, std::unique_ptr<Stream> stream,
                       std::vector<proto::ClientMessage>& first_messages)
      : MessageChannel(runtime, std::move(stream), net::Side::kServer, ""),
        first_messages_(first_messages) {}

 private:
  void handle_message(const proto::ClientMessage& message) override {
    first_messages_.push_back(message);
    proto::TrackerMessage greeting;
    greeting.set_tracker_id(1);
    send(greeting);
    reject("the first message is neither a registration nor a watch");
  }
  void handle_close(const net::CloseReason& /*reason*/) override {}

  std::vector<proto::ClientMessage>& first_messages_;
};

TEST_F(Testbed, DecodePodNeverRegistersWithAnOldTrackerAndRetriesSlowly) {
  Process& process = world_.start_process("tracker/0");
  tracker_options_.trackers = {{.port = 1}};
  std::vector<proto::ClientMessage> first_messages;
  const net::Server<OldTrackerConnection> server(
      process, {.port = 1}, Traffic::kControl, "",
      [&](net::ConnectionId /*connection_id*/, std::unique_ptr<Stream> stream) {
        return std::make_unique<OldTrackerConnection>(process, std::move(stream), first_messages);
      });
  const Rank& rank = start_rank({.is_decode_pod = true});
  world_.run_for(12s);
  EXPECT_FALSE(rank.source->is_registered());
  EXPECT_EQ(first_messages.size(), 3);
  for (const proto::ClientMessage& message : first_messages) {
    EXPECT_FALSE(message.has_registration());
  }
}

}  // namespace
}  // namespace kvhandoff::simulation
