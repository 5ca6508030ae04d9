// The speed of a LoRA adapter does not decide whether a request for the base model is refused.
#include "kvhandoff/agent/prefill_agent.h"
#include "unit/agent/agent_fixture.h"

namespace kvhandoff::agent {
namespace {

class SlowAdapter : public AgentFixture<PrefillAgent> {
 protected:
  /// The instance has only computed prompts of an adapter, at 5 ms for each token.
  SlowAdapter() {
    AgentOptions options = create_options();
    options.initial_unit_time.reset();
    start_agent(PrefillAgentOptions{options, create_endpoints("host")});
    for (int index = 0; index < 16; ++index) compute_prompt(/*has_adapter=*/true, 1s);
  }

  std::optional<AcceptedPrefill> add_prompt(bool has_adapter, std::size_t token_count) {
    proto::Dispatch message;
    message.set_key("key");
    message.set_max_wait_us(to_microseconds(3s));
    poll_load();
    return agent_->add_request({.dispatch = create_dispatch(message),
                                .prompt_tokens = token_count,
                                .has_adapter = has_adapter});
  }
  void compute_prompt(bool has_adapter, Duration time) {
    const RequestId request_id = add_prompt(has_adapter, 200).value().request_id;
    run_step({request_id, 0, 200}, time);
    agent_->remove_request(request_id, /*is_completed=*/true);
  }
  /// Adds up to 5 prompts of 700 tokens at once.
  int count_accepted_prompts(bool has_adapter) {
    int count = 0;
    while (count < 5 && add_prompt(has_adapter, 700)) ++count;
    return count;
  }
};

TEST_F(SlowAdapter, GetsNoRequestForAnUnmeasuredBaseModelRefused) {
  EXPECT_EQ(count_accepted_prompts(/*has_adapter=*/false), 5);
}

TEST_F(SlowAdapter, QueueOfTheBaseModelIsLimitedByItsOwnSpeed) {
  compute_prompt(/*has_adapter=*/false, 200ms);
  compute_prompt(/*has_adapter=*/true, 1s);
  EXPECT_EQ(count_accepted_prompts(/*has_adapter=*/false), 4);
}

TEST_F(SlowAdapter, ItsOwnQueueIsStillLimited) {
  EXPECT_EQ(count_accepted_prompts(/*has_adapter=*/true), 1);
}

}  // namespace
}  // namespace kvhandoff::agent
