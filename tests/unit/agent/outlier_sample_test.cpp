// An engine without a probe, such as vLLM, recovers from a pause in its only speed sample.
#include "unit/agent/decode_fixture.h"

namespace kvhandoff::agent {
namespace {

class OutlierSample : public Decode {
 protected:
  OutlierSample() {
    AgentOptions options = create_options();
    options.initial_unit_time.reset();
    start_agent(DecodeAgentOptions{options});
    // The warm-up is no sample.
    run_step({.end_token = 100}, 100ms);
  }

  /// The request takes 1 s at the fleet's speed, and has a timeout of 10 s.
  bool try_admit_request() {
    proto::Dispatch message;
    message.set_unit_seconds(0.001);
    const RequestId id =
        agent_->add_request({.dispatch = create_dispatch(message), .prompt_tokens = 1000});
    assign_request(id);
    const bool is_admitted = take_commands() == std::vector{kLoad};
    agent_->remove_request(id, /*is_completed=*/false);
    return is_admitted;
  }
};

TEST_F(OutlierSample, StopsCausingRefusalsUnlessASecondOneConfirmsIt) {
  run_step({.end_token = 100}, 3s);
  EXPECT_FALSE(try_admit_request());
  world_.run_for(2s);
  EXPECT_TRUE(try_admit_request());
  run_step({.end_token = 100}, 3s);
  world_.run_for(2s);
  EXPECT_FALSE(try_admit_request());
}

}  // namespace
}  // namespace kvhandoff::agent
