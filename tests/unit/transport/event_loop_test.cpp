#include <netinet/in.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <csignal>
#include <thread>

#include "os/file_descriptor.h"
#include "unit/transport/stream_test_support.h"

namespace kvhandoff::transport {
namespace {

using namespace std::chrono_literals;

class EventLoopTest : public testing::Test {
 protected:
  void SetUp() override {
    runtime_->run_and_wait([this] { timer_ = runtime_->create_timer(); });
  }
  void TearDown() override {
    runtime_->run_and_wait([this] { timer_.reset(); });
  }

  /// Returns after every timer that was due within `delay` has had its turn.
  void wait_on_loop(Duration delay) {
    const Signal expired;
    std::unique_ptr<Timer> timer;
    runtime_->run_and_wait([&] {
      timer = runtime_->create_timer();
      timer->start(delay, expired.make_task());
    });
    EXPECT_TRUE(expired.wait_for());
    runtime_->run_and_wait([&] { timer.reset(); });
  }

  std::unique_ptr<Runtime> runtime_ = start_event_loop();
  std::unique_ptr<Timer> timer_;
};

TEST_F(EventLoopTest, RunsTheTasksOfEachThreadInOrder) {
  constexpr int kTaskCount = 20'000;
  std::array<int, 4> next_indices{};
  {
    std::vector<std::jthread> threads;
    threads.reserve(next_indices.size());
    for (int& next_index : next_indices) {
      threads.emplace_back([&] {
        for (int index = 0; index < kTaskCount; ++index) {
          runtime_->post([&next_index, index] { next_index += next_index == index ? 1 : 0; });
        }
      });
    }
  }
  runtime_->run_and_wait([] {});
  for (const int next_index : next_indices) EXPECT_EQ(next_index, kTaskCount);
}

TEST_F(EventLoopTest, PostsLaterButRunsAndWaitsInlineOnItsOwnThread) {
  std::string order;
  runtime_->run_and_wait([&] {
    runtime_->post([&] { order += "posted"; });
    runtime_->run_and_wait([&] { order += "inline,"; });
  });
  runtime_->run_and_wait([] {});
  EXPECT_EQ(order, "inline,posted");
}

TEST_F(EventLoopTest, RethrowsTheExceptionOfATask) {
  EXPECT_THROW(runtime_->run_and_wait([] { throw std::domain_error("task"); }), std::domain_error);
}

TEST_F(EventLoopTest, RunsPostedTasksBeforeItIsDestroyed) {
  int run_count = 0;
  auto runtime = start_event_loop();
  for (int index = 0; index < 1000; ++index) runtime->post([&] { ++run_count; });
  runtime.reset();
  EXPECT_EQ(run_count, 1000);
}

TEST_F(EventLoopTest, TimerOvertakesABacklogOfTasks) {
  constexpr int kTaskCount = 200;
  int run_count = 0;
  int run_count_at_expiry = kTaskCount;
  runtime_->run_and_wait([&] {
    for (int index = 0; index < kTaskCount; ++index) {
      runtime_->post([&, index] {
        if (index == 0) timer_->start(1us, [&] { run_count_at_expiry = run_count; });
        std::this_thread::sleep_for(1ms);
        run_count += run_count == index ? 1 : 0;
      });
    }
  });
  runtime_->run_and_wait([] {});
  EXPECT_EQ(run_count, kTaskCount);
  EXPECT_LT(run_count_at_expiry, kTaskCount);
}

TEST_F(EventLoopTest, StreamReportsItsUnreadInput) {
  Connection connection(*runtime_, *runtime_);
  const std::vector<std::byte> bytes = make_pattern(1000);
  ASSERT_EQ(connection.client->write(bytes, WriteMode::kMessage).byte_count, bytes.size());
  UnreadInput input;
  EXPECT_TRUE(wait_until([&] {
    runtime_->run_and_wait([&] { input = connection.server->get_stream()->get_unread_input(); });
    return input.age >= 50ms;
  }));
  EXPECT_EQ(input.byte_count, bytes.size());
}

TEST_F(EventLoopTest, RepostingTaskStarvesNeitherTimersNorSockets) {
  bool should_stop = false;
  const Signal stopped;
  const Task repost = [&] { runtime_->post(should_stop ? stopped.make_task() : repost); };
  runtime_->post(repost);
  wait_on_loop(5ms);
  Connection connection(*runtime_, *runtime_);
  runtime_->post([&] { should_stop = true; });
  EXPECT_TRUE(stopped.wait_for());
}

TEST_F(EventLoopTest, CancelledTimerDoesNotRunEvenIfItIsDue) {
  for (const Duration delay : {0ms, 1ms}) {
    runtime_->run_and_wait([&] {
      timer_->start(delay, [] { ADD_FAILURE() << "a cancelled task ran"; });
      std::this_thread::sleep_for(2ms);
      timer_->cancel();
    });
    wait_on_loop(2ms);
  }
}

TEST_F(EventLoopTest, RestartedTimerRunsOnlyItsLastTaskAfterItsFullDelay) {
  const TimePoint start = runtime_->get_time();
  const Signal expired;
  runtime_->run_and_wait([&] {
    timer_->start(0ms, [] { ADD_FAILURE() << "a replaced task ran"; });
    timer_->start(1ms, [] { ADD_FAILURE() << "a replaced task ran"; });
    timer_->start(30ms, [&, signal = expired.make_task()] {
      timer_.reset();
      signal();
    });
  });
  EXPECT_TRUE(expired.wait_for());
  EXPECT_GE(runtime_->get_time() - start, 30ms);
}

TEST_F(EventLoopTest, BlocksAsynchronousSignals) {
  sigset_t blocked;
  runtime_->run_and_wait([&] { pthread_sigmask(SIG_BLOCK, nullptr, &blocked); });
  EXPECT_TRUE(sigismember(&blocked, SIGPIPE));
  EXPECT_TRUE(sigismember(&blocked, SIGTERM));
  EXPECT_FALSE(sigismember(&blocked, SIGSEGV));
}

TEST_F(EventLoopTest, ListenThrowsIfTheAddressIsInUse) {
  const Task listen_twice = [&] {
    const auto listener = runtime_->listen({}, Traffic::kControl, nullptr);
    std::ignore = runtime_->listen(listener->get_address(), Traffic::kControl, nullptr);
  };
  EXPECT_THROW(runtime_->run_and_wait(listen_twice), std::system_error);
}

TEST_F(EventLoopTest, ListenerAcceptsMoreConnectionsThanOneBatch) {
  // 128 are two full batches, so that no failed accept reveals the end of the queue.
  for (const int connection_count : {100, 128}) {
    const Signal accepted_all;
    std::unique_ptr<Listener> listener;
    std::vector<std::unique_ptr<Stream>> clients;
    int accepted_count = 0;
    runtime_->run_and_wait([&] {
      listener = runtime_->listen({}, Traffic::kControl, [&](auto) {
        if (++accepted_count == connection_count) accepted_all.make_task()();
      });
      for (int index = 0; index < connection_count; ++index) {
        clients.push_back(runtime_->connect(listener->get_address(), Traffic::kControl));
      }
    });
    EXPECT_TRUE(accepted_all.wait_for());
    runtime_->run_and_wait([&] {
      clients.clear();
      listener.reset();
    });
  }
}

TEST_F(EventLoopTest, ListenerEmptiesItsBacklogWithinOneRoundOverReadySockets) {
  constexpr int kReadySocketCount = 512;
  constexpr std::size_t kConnectionCount = 192;
  const Signal accepted_all;
  std::unique_ptr<Listener> listener;
  std::vector<std::unique_ptr<Stream>> streams;
  int wakeup_count = 0;
  std::vector<int> wakeup_counts_at_accept;
  std::function<void(Stream&)> count_wakeups = [&](Stream& stream) {
    ++wakeup_count;
    stream.wait_readable([&] { count_wakeups(stream); });
  };
  runtime_->run_and_wait([&] {
    for (int index = 0; index < kReadySocketCount / 2; ++index) {
      std::array<int, 2> sockets{};
      ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
      for (const int socket : sockets) {
        ASSERT_EQ(::write(socket, "x", 1), 1);
        count_wakeups(*streams.emplace_back(runtime_->adopt_socket(socket)));
      }
    }
    listener = runtime_->listen({}, Traffic::kControl, [&](auto) {
      wakeup_counts_at_accept.push_back(wakeup_count);
      if (wakeup_counts_at_accept.size() == kConnectionCount) accepted_all.make_task()();
    });
    for (std::size_t index = 0; index < kConnectionCount; ++index) {
      streams.push_back(runtime_->connect(listener->get_address(), Traffic::kControl));
    }
  });
  EXPECT_TRUE(accepted_all.wait_for());
  runtime_->run_and_wait([&] {
    streams.clear();
    listener.reset();
  });
  ASSERT_EQ(wakeup_counts_at_accept.size(), kConnectionCount);
  EXPECT_LT(wakeup_counts_at_accept.back() - wakeup_counts_at_accept.front(), kReadySocketCount);
}

TEST_F(EventLoopTest, AcceptsAgainAfterDescriptorsRanOut) {
  const Signal accepted;
  std::unique_ptr<Listener> listener;
  runtime_->run_and_wait([&] {
    listener = runtime_->listen({}, Traffic::kControl, [&](auto) { accepted.make_task()(); });
  });
  const os::FileDescriptor client(::socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in address{.sin_family = AF_INET,
                            .sin_port = htons(listener->get_address().port),
                            .sin_addr = {htonl(INADDR_LOOPBACK)}};
  rlimit original{};
  ::getrlimit(RLIMIT_NOFILE, &original);
  const rlimit exhausted{0, original.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &exhausted);
  const int connect_result =
      ::connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  const bool was_accepted_early = accepted.wait_for(100ms);
  ::setrlimit(RLIMIT_NOFILE, &original);

  EXPECT_EQ(connect_result, 0);
  EXPECT_FALSE(was_accepted_early);
  EXPECT_TRUE(accepted.wait_for());
  runtime_->run_and_wait([&] { listener.reset(); });
}

}  // namespace
}  // namespace kvhandoff::transport
