#include "tools/cluster/fault_runtime.h"

#include <array>
#include <deque>

#include "simulation/world/world.h"
#include "unit/test_support.h"

namespace kvhandoff::cluster {
namespace {

using namespace std::chrono_literals;

constexpr NodeRange kServerNode{0, 1};
constexpr NodeRange kClientNode{1, 2};
constexpr NodeRange kOtherNode{2, 3};
constexpr std::uint16_t kControlPort = 1000;
constexpr std::uint16_t kDataPort = 1001;

/// One end of a connection, which reads all that arrives and writes as fast as it may.
class Endpoint {
 public:
  explicit Endpoint(std::unique_ptr<Stream> stream) : stream_(std::move(stream)) { read_input(); }

  void send_text(const std::string& text, WriteMode mode = WriteMode::kMessage) {
    output_ = text;
    mode_ = mode;
    write_output();
  }
  void close() { stream_.reset(); }

  std::string input;
  bool has_ended = false;
  std::size_t max_write_bytes = 0;

 private:
  void read_input() {
    std::array<char, 4096> buffer{};
    const MutableBytes bytes = std::as_writable_bytes(std::span(buffer));
    IoResult result;
    while ((result = stream_->read_some({&bytes, 1})).byte_count > 0) {
      input.append(buffer.data(), result.byte_count);
    }
    has_ended = static_cast<bool>(result.error);
    if (!has_ended) stream_->wait_readable([this] { read_input(); });
  }

  void write_output() {
    while (!output_.empty()) {
      const ConstBytes bytes = std::as_bytes(std::span(output_));
      const IoResult result = stream_->write_some({&bytes, 1}, mode_);
      if (result.error) return;
      if (result.byte_count == 0) return stream_->wait_writable([this] { write_output(); });
      max_write_bytes = std::max(max_write_bytes, result.byte_count);
      output_.erase(0, result.byte_count);
    }
  }

  std::unique_ptr<Stream> stream_;
  std::string output_;
  WriteMode mode_ = WriteMode::kMessage;
};

class FaultRuntimeTest : public testing::Test {
 protected:
  FaultRuntimeTest() {
    for (const Traffic traffic : {Traffic::kControl, Traffic::kData}) {
      table_.set_port_owner(get_address(traffic).port, kServerNode.begin);
      listeners_.push_back(server_->listen(
          get_address(traffic), traffic,
          [this](std::unique_ptr<Stream> stream) { accepted_.emplace_back(std::move(stream)); }));
    }
  }

  static Address get_address(Traffic traffic) {
    return {.port = traffic == Traffic::kData ? kDataPort : kControlPort};
  }
  std::unique_ptr<Runtime> start_node(const std::string& name, NodeRange node) {
    return create_fault_runtime(world_.start_process(name), FaultTable::open_file(path_),
                                node.begin);
  }
  Endpoint& connect_from(Runtime& runtime, Traffic traffic) {
    Endpoint& endpoint = connected_.emplace_back(runtime.connect(get_address(traffic), traffic));
    world_.run_for(1ms);
    return endpoint;
  }
  void set_rules(const std::vector<FaultRule>& rules) { table_.write_rules(rules); }
  void heal_faults() {
    set_rules({});
    world_.run_for(20ms);
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "table";
  FaultTable table_ = FaultTable::create_file(path_);
  simulation::World world_;
  std::unique_ptr<Runtime> server_ = start_node("server", kServerNode);
  std::unique_ptr<Runtime> client_ = start_node("client", kClientNode);
  std::unique_ptr<Runtime> other_ = start_node("other", kOtherNode);
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::deque<Endpoint> accepted_;
  std::deque<Endpoint> connected_;
};

TEST_F(FaultRuntimeTest, PartitionHoldsBothDirectionsOfOnePairUntilHealed) {
  Endpoint& client = connect_from(*client_, Traffic::kControl);
  Endpoint& other = connect_from(*other_, Traffic::kControl);
  set_rules({{FaultAction::kPartition, kServerNode, kClientNode}});
  client.send_text("request");
  accepted_.at(0).send_text("reply");
  other.send_text("unaffected");
  world_.run_for(1s);
  EXPECT_EQ(accepted_[0].input, "");
  EXPECT_EQ(client.input, "");
  EXPECT_EQ(accepted_.at(1).input, "unaffected");

  heal_faults();
  EXPECT_EQ(accepted_[0].input, "request");
  EXPECT_EQ(client.input, "reply");
}

TEST_F(FaultRuntimeTest, ALargePacketHoldsItsDataConnectionUntilHealed) {
  Endpoint& client = connect_from(*client_, Traffic::kData);
  set_rules({{FaultAction::kDropLargePackets, kServerNode}});
  accepted_.at(0).send_text(std::string(9000, 'a'));
  world_.run_for(1s);
  accepted_[0].send_text(std::string(9001, 'b'));
  world_.run_for(1s);
  EXPECT_EQ(client.input.size(), 9000);
  heal_faults();
  EXPECT_EQ(client.input.size(), 18001);
}

TEST_F(FaultRuntimeTest, PartitionHoldsConnectsAndCloses) {
  Endpoint& closing = connect_from(*client_, Traffic::kControl);
  set_rules({{FaultAction::kPartition, kClientNode}});
  closing.close();
  connect_from(*client_, Traffic::kControl).send_text("late");
  connect_from(*client_, Traffic::kControl).close();
  world_.run_for(1s);
  ASSERT_EQ(accepted_.size(), 1);
  EXPECT_FALSE(accepted_[0].has_ended);

  heal_faults();
  ASSERT_EQ(accepted_.size(), 2);
  EXPECT_TRUE(accepted_[0].has_ended);
  EXPECT_EQ(accepted_[1].input, "late");
}

TEST_F(FaultRuntimeTest, IsolatedNodeHoldsClientsOutsideTheCluster) {
  set_rules({{FaultAction::kPartition, kServerNode}});
  connect_from(world_.start_process("http-client"), Traffic::kControl).send_text("GET");
  world_.run_for(1s);
  EXPECT_EQ(accepted_.at(0).input, "");
  heal_faults();
  EXPECT_EQ(accepted_[0].input, "GET");
}

TEST_F(FaultRuntimeTest, FreezeHoldsOnlyDataTraffic) {
  set_rules({{FaultAction::kFreezeData, kServerNode}});
  Endpoint& data = connect_from(*client_, Traffic::kData);
  Endpoint& control = connect_from(*client_, Traffic::kControl);
  data.send_text("claim");
  accepted_.at(0).send_text("block", WriteMode::kCopyPayload);
  accepted_.at(1).send_text("heartbeat");
  world_.run_for(1s);
  EXPECT_EQ(accepted_[0].input, "");
  EXPECT_EQ(data.input, "");
  EXPECT_EQ(control.input, "heartbeat");

  heal_faults();
  EXPECT_EQ(accepted_[0].input, "claim");
  EXPECT_EQ(data.input, "block");
}

TEST_F(FaultRuntimeTest, OverlappingFaultsHoldUntilTheLastEnds) {
  Endpoint& client = connect_from(*client_, Traffic::kData);
  const FaultRule freeze{FaultAction::kFreezeData, kServerNode};
  set_rules({{FaultAction::kPartition, kServerNode}, freeze});
  accepted_.at(0).send_text("block");
  world_.run_for(100ms);
  set_rules({freeze});
  world_.run_for(100ms);
  EXPECT_EQ(client.input, "");
  heal_faults();
  EXPECT_EQ(client.input, "block");
}

class ThrottleTest : public FaultRuntimeTest, public testing::WithParamInterface<std::uint64_t> {};

TEST_P(ThrottleTest, SharesTheRateEquallyInSmallWrites) {
  constexpr std::size_t kConnectionCount = 4;
  const std::uint64_t bytes_per_second = GetParam();
  set_rules({{FaultAction::kThrottleData, kServerNode, {}, bytes_per_second}});
  for (std::size_t index = 0; index < kConnectionCount; ++index)
    connect_from(*client_, Traffic::kData);
  for (Endpoint& sender : accepted_) {
    sender.send_text(std::string(bytes_per_second, 'x'), WriteMode::kCopyPayload);
  }
  world_.run_for(2s);
  const double fair_share = 2.0 * static_cast<double>(bytes_per_second) / kConnectionCount;
  for (std::size_t index = 0; index < kConnectionCount; ++index) {
    EXPECT_NEAR(static_cast<double>(connected_[index].input.size()), fair_share, fair_share / 25);
    EXPECT_LE(accepted_.at(index).max_write_bytes, bytes_per_second / 100);
  }
  heal_faults();
  for (const Endpoint& receiver : connected_) EXPECT_EQ(receiver.input.size(), bytes_per_second);
}

INSTANTIATE_TEST_SUITE_P(Rates, ThrottleTest, testing::Values(100, 1'000'000));

TEST_F(FaultRuntimeTest, CorruptionChangesPayloadOnly) {
  Endpoint& client = connect_from(*client_, Traffic::kData);
  set_rules({{FaultAction::kCorruptData, kServerNode}});
  accepted_.at(0).send_text("header", WriteMode::kMessageBeforePayload);
  // The world reports a violation if borrowed memory changes, so this also shows that it is copied.
  accepted_[0].send_text("block", WriteMode::kBorrowPayload);
  world_.run_for(1ms);
  EXPECT_EQ(client.input, "header\x9dlock");
  EXPECT_THAT(world_.get_network().get_reuse_violations(), testing::IsEmpty());
}

TEST_F(FaultRuntimeTest, NothingIsPolledOnceTheFaultsHaveEnded) {
  Endpoint& client = connect_from(*client_, Traffic::kControl);
  set_rules({{FaultAction::kPartition, kClientNode}});
  client.send_text("request");
  heal_faults();
  const std::uint64_t step_count = world_.get_step_count();
  world_.run_for(10s);
  EXPECT_EQ(world_.get_step_count(), step_count);
}

}  // namespace
}  // namespace kvhandoff::cluster
