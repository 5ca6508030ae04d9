// A fleet in an upgrade that changes the KV state.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class MixedFingerprints : public ScriptedFleet {
 protected:
  /// Only the first decode instance has the fingerprint of the prefill instance.
  MixedFingerprints() {
    start_fleet(1, 2);
    decoders_[1].hello.set_fingerprint("new");
    reconnect_instance(decoders_[1]);
  }
  void expect_local_prefill_on_the_new_instance() {
    ASSERT_EQ(&get_decode_call().instance, &decoders_[1]);
    get_decode_call().send_report(kArrived);
    EXPECT_EQ(describe_assignment(), "local after no_pod");
  }
};

TEST_F(MixedFingerprints, RequestAvoidsAFingerprintWithoutRoom) {
  decoders_[0].load.set_free_tokens(0);
  decoders_[0].send_message();
  start_request();
  expect_local_prefill_on_the_new_instance();
  EXPECT_EQ(decode_calls_.size() + prefill_calls_.size(), 1);
}

TEST_F(MixedFingerprints, RequestIsRefusedOnlyAfterBothFingerprintsHaveRefusedIt) {
  start_request();
  ASSERT_EQ(&get_decode_call().instance, &decoders_[0]);
  get_decode_call().send_report("refused {}");
  EXPECT_FALSE(get_prefill_call().is_open());
  expect_local_prefill_on_the_new_instance();
  get_decode_call().send_report("refused {}");
  EXPECT_EQ(get_status(), 429);
}

/// One of four decode instances has the new fingerprint, as do `GetParam()` of two prefill ones.
class RollingUpdate : public ScriptedFleet, public testing::WithParamInterface<std::size_t> {
 protected:
  RollingUpdate() {
    start_fleet(2, 4);
    upgrade_instance(decoders_[0]);
    for (std::size_t index = 0; index < GetParam(); ++index) upgrade_instance(pods_[index]);
  }
  void upgrade_instance(ScriptedInstance& instance) {
    instance.hello.set_fingerprint("new");
    reconnect_instance(instance);
  }
  /// Returns how many of the streams the new decode instance has got.
  std::size_t start_streams(int stream_count) {
    for (int index = 0; index < stream_count; ++index) {
      const std::size_t prefill_count = prefill_calls_.size();
      start_request({.is_streaming = true});
      EngineCall& call = get_decode_call();
      call.instance.load.set_stream_count(call.instance.load.stream_count() + 1);
      if (prefill_calls_.size() > prefill_count) {
        EXPECT_EQ(get_prefill_call().instance.hello.fingerprint(),
                  call.instance.hello.fingerprint());
        get_prefill_call().send_report(kArrived);
        get_prefill_call().send_report("computed {}");
      }
      call.send_report(kArrived);
      call.send_report("first_token {attempt: 1}");
    }
    return decoders_[0].load.stream_count();
  }
};

INSTANTIATE_TEST_SUITE_P(, RollingUpdate, testing::Values(0, 1, 2));

TEST_P(RollingUpdate, EachDecodeInstanceGetsItsShareOfTheStreams) {
  EXPECT_THAT(start_streams(40), testing::AllOf(testing::Ge(7), testing::Le(13)));
}

TEST_F(MixedFingerprints, VersionWithALongPrefillQueueGetsNoRequest) {
  decoders_[1].load.set_stream_count(20);
  decoders_[1].send_message();
  publish_wait(pods_[0], 900ms);
  start_request();
  expect_local_prefill_on_the_new_instance();
}

}  // namespace
}  // namespace kvhandoff::gateway
