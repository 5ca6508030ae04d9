// Whether the end of a dispatch leaves its local port in TIME_WAIT.
#include "library/net/forwarding_runtime.h"
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class AbortCountingStream final : public Stream {
 public:
  AbortCountingStream(std::unique_ptr<Stream> inner, int& abort_count)
      : inner_(std::move(inner)), abort_count_(abort_count) {}

  IoResult read_some(std::span<const MutableBytes> buffers) override {
    return inner_->read_some(buffers);
  }
  IoResult write_some(std::span<const ConstBytes> buffers, WriteMode mode) override {
    return inner_->write_some(buffers, mode);
  }
  void wait_readable(Task task) override { inner_->wait_readable(std::move(task)); }
  void wait_writable(Task task) override { inner_->wait_writable(std::move(task)); }
  [[nodiscard]] bool is_one_sided() const override { return false; }
  void abort_connection() override { ++abort_count_; }

 private:
  std::unique_ptr<Stream> inner_;
  int& abort_count_;
};

class AbortCountingRuntime final : public net::ForwardingRuntime {
 public:
  explicit AbortCountingRuntime(Runtime& inner) : ForwardingRuntime(inner) {}

  std::unique_ptr<Stream> connect(const Address& address, Traffic traffic) override {
    return std::make_unique<AbortCountingStream>(get_inner().connect(address, traffic),
                                                 abort_count);
  }

  std::unique_ptr<Listener> listen(const Address& address, Traffic traffic,
                                   AcceptHandler on_accept) override {
    return get_inner().listen(address, traffic, std::move(on_accept));
  }

  int abort_count = 0;
};

class AbortedConnection : public ScriptedFleet {
 protected:
  AbortedConnection() {
    gateway_runtime_ = std::make_unique<AbortCountingRuntime>(gateway_process_);
  }

  int get_abort_count() {
    return static_cast<AbortCountingRuntime&>(*gateway_runtime_).abort_count;
  }
};

TEST_F(AbortedConnection, FollowsARejectionOnBothInstances) {
  start_fleet(1, 1);
  start_request({.headers = {{"X-Request-Timeout-Ms", "1000"}}});
  get_decode_call().send_report("arrived {prompt_tokens: 100 min_response_us: 5000000}");
  ASSERT_EQ(get_status(), 400);
  EXPECT_EQ(get_abort_count(), 2);
}

// Only its API connection tells the engine, and a lost reset is not sent again.
TEST_F(AbortedConnection, DoesNotFollowTheCancellationOfARunningRequest) {
  start_fleet(1, 1);
  start_generation();
  exchanges_.clear();
  world_.run_for(100ms);
  ASSERT_FALSE(get_decode_call().is_open());
  EXPECT_EQ(get_abort_count(), 0);
}

// Its first token can precede the cancellation, which the agent then ignores.
TEST_F(AbortedConnection, DoesNotFollowTheCancellationOfAnAssignedRequest) {
  start_fleet(0, 1);
  start_request();
  get_decode_call().send_report(kArrived);
  ASSERT_EQ(describe_assignment(), "local after no_pod");
  exchanges_.clear();
  world_.run_for(100ms);
  ASSERT_FALSE(get_decode_call().is_open());
  EXPECT_EQ(get_abort_count(), 0);
}

TEST_F(AbortedConnection, FollowsTheRefusalOfAnAssignedRequest) {
  start_fleet(0, 1);
  start_request();
  get_decode_call().send_report(kArrived);
  get_decode_call().send_report("refused {}");
  ASSERT_EQ(get_status(), 429);
  EXPECT_EQ(get_abort_count(), 1);
}

}  // namespace
}  // namespace kvhandoff::gateway
