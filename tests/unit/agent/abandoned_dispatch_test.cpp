// A gateway ends, on a new connection, a stream whose own connections are lost.
#include "unit/agent/decode_fixture.h"

namespace kvhandoff::agent {
namespace {

class AbandonedDispatch : public Decode, public testing::WithParamInterface<bool> {};

TEST_P(AbandonedDispatch, AbortsOnlyThatStream) {
  const RequestId abandoned_id = start_stream();
  const RequestId other_id = start_stream();
  if (GetParam()) disconnect_gateways();
  gateway_ = &connect_gateway();
  EXPECT_THAT(take_commands(), IsEmpty());
  proto::GatewayMessage message;
  message.add_abandoned_ids(abandoned_id);
  message.add_retained_ids(other_id);
  send_message(message);
  EXPECT_THAT(take_commands(), ElementsAre(kAbort));
  EXPECT_EQ(last_command_.request_id, abandoned_id);
  EXPECT_EQ(poll_load().stream_count(), 1);
}

INSTANTIATE_TEST_SUITE_P(IsOldConnectionClosed, AbandonedDispatch, testing::Bool());

}  // namespace
}  // namespace kvhandoff::agent
