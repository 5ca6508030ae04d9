// A decode agent whose event sink throws.
#include <stdexcept>

#include "unit/agent/decode_fixture.h"

namespace kvhandoff::agent {
namespace {

TEST_F(Decode, ThrowingEventSinkLosesNoRequest) {
  AgentOptions options = create_options();
  options.on_event = [](const Event& /*event*/) { throw std::runtime_error("from on_event"); };
  start_agent(DecodeAgentOptions{std::move(options), /*max_stream_count=*/4, 20ms});
  agent_->set_free_memory({1000, 1000});
  const RequestId id = add_request();
  // The simulated runtime passes the exception of a task to the test, where an event loop reports
  // it.
  EXPECT_THROW(assign_request(id), std::runtime_error);
  EXPECT_THAT(take_commands(), ElementsAre(kLoad));
}

}  // namespace
}  // namespace kvhandoff::agent
