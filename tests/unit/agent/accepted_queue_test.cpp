// A decode agent queues the requests that another instance has admitted, and never refuses them.
#include "unit/agent/decode_fixture.h"

namespace kvhandoff::agent {
namespace {

class AcceptedQueue : public Decode {
 protected:
  std::string create_accepted_dispatch() {
    proto::Dispatch dispatch;
    dispatch.set_is_accepted(true);
    return create_dispatch(dispatch);
  }
  /// Its local prefill takes 1 s.
  RequestId add_accepted_request(std::size_t cache_tokens = 0) {
    return agent_->add_request({.dispatch = create_accepted_dispatch(),
                                .prompt_tokens = 1000,
                                .required_memory = {.cache_tokens = cache_tokens}});
  }
  /// Three small requests leave 400 tokens free, and a new one that needs 700 may wait for 1 s.
  RequestId add_large_new_request() {
    for (int index = 0; index < 3; ++index) {
      std::ignore = agent_->add_request(
          {.dispatch = create_dispatch(), .prompt_tokens = 200, .required_memory = {200}});
    }
    proto::Dispatch dispatch;
    dispatch.set_max_room_wait_us(1'000'000);
    return agent_->add_request(
        {.dispatch = create_dispatch(dispatch), .prompt_tokens = 700, .required_memory = {700}});
  }
  bool is_queued(RequestId request_id) { return poll_dispatch(request_id).has_queued(); }
};

TEST_F(AcceptedQueue, ReleasesRequestsInTheirOrderAsFarAsTheyFit) {
  const RequestId running_id = add_request({.cache_tokens = 800});
  const RequestId first_id = add_accepted_request(600);
  EXPECT_EQ(get_last_report().queued().required_tokens(), 600);
  const RequestId small_id = add_accepted_request(100);
  const RequestId last_id = add_accepted_request(600);
  EXPECT_TRUE(is_queued(small_id));
  EXPECT_EQ(poll_load().free_tokens(), 200);
  EXPECT_THAT(take_commands(), IsEmpty());

  agent_->remove_request(running_id, /*is_completed=*/true);
  EXPECT_TRUE(get_last_report().has_arrived());
  EXPECT_FALSE(is_queued(first_id));
  EXPECT_FALSE(is_queued(small_id));
  EXPECT_TRUE(is_queued(last_id));
  EXPECT_EQ(events_.count_events("refuse"), 0);
}

TEST_F(AcceptedQueue, KeepsNewRequestsOutUntilItIsEmpty) {
  add_request({.cache_tokens = 800});
  const RequestId queued_id = add_accepted_request(600);
  EXPECT_TRUE(poll_load().is_full());
  add_request({.cache_tokens = 10});
  EXPECT_TRUE(get_last_report().has_refused());
  cancel_dispatch(queued_id);
  EXPECT_FALSE(poll_load().is_full());
  add_request({.cache_tokens = 10});
  EXPECT_TRUE(get_last_report().has_arrived());
}

TEST_F(AcceptedQueue, LosesARequestWithItsConnection) {
  start_stream();
  add_accepted_request(2000);
  disconnect_gateways();
  EXPECT_THAT(take_commands(), ElementsAre(kAbort));
  gateway_ = &connect_gateway();
  EXPECT_FALSE(poll_load().is_full());
}

// With n > 1, the further sequences would otherwise take the slots that the first one waits for.
TEST_F(AcceptedQueue, HoldsAllSequencesOfADispatchTogether) {
  const RequestId running_id = add_request({.cache_tokens = 800});
  const std::string dispatch = create_accepted_dispatch();
  for (int index = 0; index < 6; ++index) {
    std::ignore = agent_->add_request(
        {.dispatch = dispatch, .prompt_tokens = 10, .required_memory = {.cache_tokens = 300}});
  }
  EXPECT_THAT(take_commands(), IsEmpty());
  agent_->remove_request(running_id, /*is_completed=*/true);
  EXPECT_TRUE(get_last_report().has_arrived());
  EXPECT_EQ(take_commands(), std::vector(5, kPrefill));
}

TEST_F(AcceptedQueue, DeadlineCountsFromTheEndOfTheWait) {
  const RequestId running_id = add_request({.cache_tokens = 800});
  const RequestId queued_id = add_accepted_request(600);
  world_.run_for(3s);
  agent_->remove_request(running_id, /*is_completed=*/true);
  assign_request(queued_id, {.timeout = 5s});
  EXPECT_EQ(events_.find_events("admit").at(0).event.deadline, process_.get_time() + 5s);
}

TEST_F(AcceptedQueue, LocalPrefillNeedsNoAdmissionMargin) {
  assign_request(add_request(), {.host = std::nullopt, .timeout = 1100ms});
  EXPECT_THAT(take_commands(), ElementsAre(kAbort));
  assign_request(add_accepted_request(), {.host = std::nullopt, .timeout = 1100ms});
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
}

TEST_F(AcceptedQueue, RequestWithoutTimeDelaysNoAdmittedOne) {
  const RequestId admitted_id =
      assign_request(add_request(), {.host = std::nullopt, .timeout = 2s});
  const RequestId late_id =
      assign_request(add_accepted_request(), {.host = std::nullopt, .timeout = 1s});
  EXPECT_THAT(agent_->get_prefill_order(2), ElementsAre(admitted_id, late_id));
}

TEST_F(AcceptedQueue, RequestWithoutTimeForBothPathsTakesTheFasterOne) {
  assign_request(add_accepted_request(), {.timeout = 800ms, .service_time = 500ms});
  EXPECT_THAT(take_commands(), ElementsAre(kLoad));
  assign_request(add_accepted_request(), {.timeout = 1500ms, .wait = 2s, .service_time = 500ms});
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill));
}

TEST_F(AcceptedQueue, LargeNewRequestGivesWayToAnAcceptedOne) {
  const RequestId large = add_large_new_request();
  ASSERT_TRUE(is_queued(large));
  const RequestId accepted = add_accepted_request(500);
  EXPECT_TRUE(poll_dispatch(large).has_absent());
  EXPECT_TRUE(is_queued(accepted));
}

TEST_F(AcceptedQueue, LargeNewRequestDoesNotDelayAnAcceptedOneThatFits) {
  const RequestId large = add_large_new_request();
  EXPECT_FALSE(is_queued(add_accepted_request(100)));
  EXPECT_TRUE(is_queued(large));
}

TEST_F(AcceptedQueue, LargeNewRequestIsRefusedAtTheEndOfItsWait) {
  const RequestId large = add_large_new_request();
  world_.run_for(900ms);
  ASSERT_TRUE(is_queued(large));
  world_.run_for(200ms);
  EXPECT_THAT(take_commands(), ElementsAre(kAbort));
}

}  // namespace
}  // namespace kvhandoff::agent
