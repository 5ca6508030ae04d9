// Where a pod's handoffs go after some decode instances have failed to load from it.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class FailedLink : public ScriptedFleet {
 protected:
  /// Sends a request that decoders_[2] fails and any other instance completes. Returns the first
  /// instance that got it.
  const ScriptedInstance* run_request(bool fails_load = false) {
    start_request();
    const ScriptedInstance* first = &get_decode_call().instance;
    if (first == &decoders_[2]) get_decode_call().send_response(500);
    get_prefill_call().send_report(kArrived);
    get_decode_call().send_report(kArrived);
    get_prefill_call().send_report("computed {}");
    if (fails_load) fail_load(FallbackReason::kConnectionFailed, /*is_local=*/true);
    get_decode_call().send_report(fmt::format("first_token {{used_transfer: {} attempt: {}}}",
                                              !fails_load, get_assignment().attempt()));
    get_decode_call().send_response(200);
    world_.run_for(20ms);
    return first;
  }
};

TEST_F(FailedLink, SendsNoTrafficToADegradedInstance) {
  start_fleet(1, 3);
  // Busy instances make the selector try decoders_[2].
  for (const int index : {0, 1}) publish_wait(decoders_[index], 500ms);
  for (int index = 0; index < 100; ++index) run_request();
  ASSERT_GT(events_.count_events("worker_degraded"), 0);
  std::set<const ScriptedInstance*> failed_instances;
  for (int index = 0; index < 4; ++index) failed_instances.insert(run_request(/*fails_load=*/true));
  ASSERT_THAT(failed_instances, testing::IsSupersetOf({&decoders_[0], &decoders_[1]}));
  int degraded_count = 0;
  for (int index = 0; index < 40; ++index) degraded_count += run_request() == &decoders_[2] ? 1 : 0;
  EXPECT_LE(degraded_count, 2);
}

}  // namespace
}  // namespace kvhandoff::gateway
