// How many decode instances get a request that one has refused.
#include "unit/gateway/failover_fixture.h"

namespace kvhandoff::gateway {
namespace {

class Redirects : public FailoverFixture {
 protected:
  /// Up to `max_count` instances refuse a new request, and the next one serves it. Returns its
  /// status.
  unsigned send_refused_request(int max_count) {
    start_request();
    for (int count = 0; count < max_count && get_status() == 0; ++count) {
      get_decode_call().send_report("refused {}");
    }
    EXPECT_TRUE(get_status() != 0 || finish_attempt(&get_decode_call()));
    return get_status();
  }
};

TEST_F(Redirects, StopWhileEveryInstanceRefuses) {
  start_fleet(0, 6);
  for (int index = 0; index < 100; ++index) ASSERT_EQ(send_refused_request(4), 429);
  EXPECT_EQ(decode_calls_.size(), 100 + 32);
}

TEST_F(Redirects, GoOnPastSeveralSlowInstances) {
  start_fleet(0, 8);
  // The slow instances have no queue, so they are asked first.
  const auto is_slow = [this](const ScriptedInstance& instance) {
    return &instance == &decoders_[0] || &instance == &decoders_[1] || &instance == &decoders_[2];
  };
  for (ScriptedInstance& instance : decoders_) {
    instance.load.set_unit_seconds(is_slow(instance) ? 8e-6 : 1e-6);
    instance.load.set_stream_count(is_slow(instance) ? 0 : 20);
    instance.send_message();
  }
  world_.run_for(2s);
  std::size_t refusal_count = 0;
  for (int index = 0; index < 60; ++index) {
    start_request();
    for (; get_status() == 0 && is_slow(get_decode_call().instance); ++refusal_count) {
      get_decode_call().send_report("refused {}");
    }
    ASSERT_EQ(get_status(), 0) << index << " " << refusal_count;
    ASSERT_TRUE(finish_attempt(&get_decode_call()));
  }
  EXPECT_GT(refusal_count, 32 + 60);
}

TEST_F(Redirects, GoOnWhileTheNextInstanceServesTheRequest) {
  start_fleet(0, 6);
  for (int index = 0; index < 200; ++index) ASSERT_EQ(send_refused_request(1), 200) << index;
}

}  // namespace
}  // namespace kvhandoff::gateway
