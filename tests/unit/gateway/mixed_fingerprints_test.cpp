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

}  // namespace
}  // namespace kvhandoff::gateway
