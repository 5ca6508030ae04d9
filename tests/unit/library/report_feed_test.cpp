// What a tracker sends to its watchers, in each format and to many of them.
#include "library/tracker/report_feed.h"

#include <fmt/format.h>

#include "library/liveness/message_batch.h"
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

using proto::PodReport;
using proto::TrackerMessage;

/// Keeps the messages from a tracker as they are on the wire.
class RawWatcher final : public net::MessageChannel<TrackerMessage> {
 public:
  RawWatcher(Runtime& runtime, const Address& tracker, const proto::ClientMessage::Watch& watch)
      : MessageChannel(runtime, runtime.connect(tracker, Traffic::kControl), net::Side::kClient,
                       "") {
    proto::ClientMessage message;
    *message.mutable_watch() = watch;
    send(message);
  }

  void request_lease(bool omits_backlogs = false) {
    proto::ClientMessage message;
    message.mutable_renew()->set_omits_backlogs(omits_backlogs);
    send(message);
  }
  [[nodiscard]] std::size_t count_bytes() const {
    std::size_t byte_count = 0;
    for (const TrackerMessage& message : messages) byte_count += message.ByteSizeLong();
    return byte_count;
  }

  std::vector<TrackerMessage> messages;

 private:
  void handle_message(const TrackerMessage& message) override { messages.push_back(message); }
  void handle_close(const net::CloseReason& /*reason*/) override {}
};

class ReportFeedTest : public Testbed {
 protected:
  static constexpr int kPodCount = 20;

  ReportFeedTest() {
    start_trackers(3);
    for (int index = 0; index < kPodCount; ++index) {
      start_pod({"host/0", fmt::format("pod/{}", index)}, 8);
    }
    world_.run_for(1s);
  }

  RawWatcher& start_watcher(const proto::ClientMessage::Watch& watch) {
    return watchers_.emplace_back(process_, tracker_options_.trackers[0], watch);
  }

  Process& process_ = world_.start_process("watchers");
  std::deque<RawWatcher> watchers_;
};

TEST_F(ReportFeedTest, OldWatcherGetsWholeReportsAndANewOneAFractionOfTheBytes) {
  proto::ClientMessage::Watch watch;
  const RawWatcher& old_watcher = start_watcher(watch);
  watch.set_accepts_batches(true);
  const RawWatcher& new_watcher = start_watcher(watch);
  world_.run_for(100ms);
  // This raises the incarnation of every pod.
  restart_tracker(1);
  world_.run_for(1s);

  ASSERT_GE(old_watcher.messages.size(), 1 + 2 * kPodCount);
  for (const TrackerMessage& message : std::span(old_watcher.messages).subspan(1)) {
    if (message.has_ping()) continue;
    EXPECT_EQ(message.pod_report().ranks_size(), 8);
  }
  EXPECT_LT(2 * new_watcher.count_bytes(), old_watcher.count_bytes());
  EXPECT_TRUE(new_watcher.messages.at(1).has_batch());
}

TEST_F(ReportFeedTest, RestartOfATrackerCostsAPrefillRankOneReportForEachPod) {
  proto::ClientMessage::Watch watch;
  watch.set_watches_decode_pods(true);
  RawWatcher& survivors_watcher = start_watcher(watch);
  world_.run_for(100ms);
  survivors_watcher.messages.clear();
  restart_tracker(1);
  const RawWatcher& watcher = watchers_.emplace_back(process_, tracker_options_.trackers[1], watch);
  world_.run_for(1s);

  const auto count_reports = [](const RawWatcher& raw_watcher) {
    return std::ranges::count_if(raw_watcher.messages, &TrackerMessage::has_pod_report);
  };
  EXPECT_EQ(count_reports(survivors_watcher), 0);
  EXPECT_EQ(count_reports(watcher), kPodCount);

  // A snapshot still has the new incarnations.
  const RawWatcher& late_watcher = start_watcher(watch);
  world_.run_for(100ms);
  EXPECT_EQ(late_watcher.messages.at(1).pod_report().incarnation(),
            ranks_[0].create_offer().ticket.stripes[0].incarnation);
}

TEST_F(ReportFeedTest, RouterGetsBacklogsUnlessItOmitsThem) {
  proto::ClientMessage::Watch watch;
  watch.set_is_router(true);
  RawWatcher& router = start_watcher(watch);
  for (const bool omits_backlogs : {false, true}) {
    router.request_lease(omits_backlogs);
    world_.run_for(10ms);
    ASSERT_TRUE(router.messages.back().has_lease());
    EXPECT_EQ(router.messages.back().lease().backlogs_size(), omits_backlogs ? 0 : kPodCount);
  }
}

TEST_F(ReportFeedTest, VotePrecedesTheNextLeaseOfAWatcherThatNoSweepHasReached) {
  proto::ClientMessage::Watch watch;
  watch.set_watches_decode_pods(true);
  // With so many, their sweeps are 100 ms apart.
  for (int index = 0; index < 500; ++index) start_watcher(watch);
  start_consumer();
  world_.run_for(1s);
  const auto has_vote = [](const RawWatcher& watcher, const std::string& pod) {
    return std::ranges::any_of(watcher.messages, [&](const TrackerMessage& message) {
      return message.pod_report().pod() == pod && message.pod_report().state() == PodReport::DEAD;
    });
  };
  ranks_[0].process.kill();
  world_.run_for(20ms);
  ranks_[8].process.kill();
  world_.run_for(20ms);
  RawWatcher& watcher = watchers_.back();
  ASSERT_EQ(events_.count_events("vote"), 6);
  ASSERT_TRUE(has_vote(watcher, "pod/0"));
  ASSERT_FALSE(has_vote(watcher, "pod/1"));

  watcher.request_lease();
  ASSERT_TRUE(world_.run_until([&] { return watcher.messages.back().has_lease(); }, 10ms));
  EXPECT_TRUE(has_vote(watcher, "pod/1"));
  world_.run_for(100ms);
  for (const RawWatcher& other : watchers_) ASSERT_TRUE(has_vote(other, "pod/1"));
}

TEST_F(ReportFeedTest, ViewFromDifferencesEqualsANewSnapshot) {
  const Consumer& consumer = start_consumer();
  world_.run_for(100ms);
  restart_tracker(1);
  ranks_[0].process.kill();
  ranks_[8].process.kill();
  start_rank(ranks_[8].options);
  world_.run_for(3s);
  const Consumer& late_consumer = start_consumer();
  world_.run_for(100ms);
  EXPECT_EQ(consumer.watcher->get_pods().size(), kPodCount);
  EXPECT_EQ(consumer.watcher->get_pods(), late_consumer.watcher->get_pods());
}

/// Splits `frames` into their messages, and those into the entries of their batches.
std::vector<std::string> decode_pod_names(std::string_view frames) {
  std::vector<std::string> names;
  while (!frames.empty()) {
    std::uint32_t byte_count = 0;
    std::memcpy(&byte_count, frames.data(), sizeof(byte_count));
    EXPECT_LE(byte_count, net::kMaxMessageBytes);
    TrackerMessage message;
    EXPECT_TRUE(message.ParseFromString(std::string(frames.substr(8, byte_count))));
    frames.remove_prefix(8 + byte_count);
    const auto add_name = [&](const TrackerMessage& entry) {
      names.push_back(entry.pod_report().pod());
    };
    message.has_batch() ? liveness::decompress_batch(message.batch(), add_name) : add_name(message);
  }
  return names;
}

TEST(MessageBatch, KeepsTheOrderOfMessagesOfEverySize) {
  std::vector<std::string> names;
  std::vector<std::string> messages;
  for (const std::size_t size : {10, 2000, 300'000, 300'000, 900'000, 10, 10}) {
    TrackerMessage message;
    message.mutable_pod_report()->set_pod(
        names.emplace_back(size, static_cast<char>('a' + messages.size())));
    messages.push_back(message.SerializeAsString());
  }
  std::string frames;
  liveness::append_frames(std::vector<std::string_view>(messages.begin(), messages.end()),
                          /*may_compress=*/true, frames);
  EXPECT_LT(frames.size(), 950'000);
  EXPECT_TRUE(decode_pod_names(frames) == names);
}

TEST(MessageBatch, RefusesAWrongSizeAndCorruptBytes) {
  TrackerMessage message;
  message.mutable_pod_report()->set_pod(std::string(2000, 'a'));
  const std::string bytes = message.SerializeAsString();
  std::string frames;
  liveness::append_frames(std::vector<std::string_view>{bytes}, /*may_compress=*/true, frames);
  ASSERT_TRUE(message.ParseFromString(frames.substr(8)));
  const auto expect_error = [](const TrackerMessage::CompressedBatch& batch) {
    EXPECT_THROW(liveness::decompress_batch(batch, [](const TrackerMessage& /*entry*/) {}),
                 std::invalid_argument);
  };
  TrackerMessage::CompressedBatch batch = message.batch();
  for (const std::uint32_t byte_count :
       {0U, batch.byte_count() - 1, batch.byte_count() + 1, UINT32_MAX}) {
    batch.set_byte_count(byte_count);
    expect_error(batch);
  }
  batch = message.batch();
  batch.mutable_deflated_list()->resize(batch.deflated_list().size() / 2);
  expect_error(batch);
}

}  // namespace
}  // namespace kvhandoff::simulation
