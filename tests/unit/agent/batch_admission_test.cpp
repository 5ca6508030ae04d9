// Each sequence of a request counts against `max_stream_count`, which is 4 here.
#include "unit/agent/decode_fixture.h"

namespace kvhandoff::agent {
namespace {

class BatchAdmission : public Decode {
 protected:
  RequestId add_batch(std::size_t sequence_count) {
    return agent_->add_request(
        {.dispatch = create_dispatch(), .prompt_tokens = 10, .sequence_count = sequence_count});
  }
  /// An engine adds it `sequence_count` times.
  DecodeArrival create_sequence(std::size_t sequence_count, std::size_t cache_tokens,
                                bool is_accepted = false) {
    proto::Dispatch dispatch;
    dispatch.set_is_accepted(is_accepted);
    return {.dispatch = create_dispatch(dispatch),
            .prompt_tokens = 10,
            .required_memory = {.cache_tokens = cache_tokens},
            .sibling_count = sequence_count - 1,
            .sibling_cache_tokens = (sequence_count - 1) * cache_tokens};
  }
};

TEST_F(BatchAdmission, BatchTakesOneStreamForEachPrompt) {
  const RequestId id = add_batch(3);
  EXPECT_TRUE(get_last_report().has_arrived());
  add_batch(2);
  EXPECT_TRUE(get_last_report().has_refused());
  add_batch(1);
  EXPECT_TRUE(get_last_report().has_arrived());
  EXPECT_TRUE(poll_load().is_full());
  agent_->remove_request(id, /*is_completed=*/false);
  EXPECT_EQ(poll_load().stream_count(), 1);
}

TEST_F(BatchAdmission, IdleWorkerTakesABatchBeyondItsLimit) {
  add_batch(128);
  EXPECT_TRUE(get_last_report().has_arrived());
  add_batch(1);
  EXPECT_TRUE(get_last_report().has_refused());
}

TEST_F(BatchAdmission, FirstSequenceIsRefusedUnlessItsSiblingsFit) {
  add_request({.cache_tokens = 400});
  std::ignore = agent_->add_request(create_sequence(4, 10));
  EXPECT_EQ(get_last_report().refused().reason(), "streams");
  std::ignore = agent_->add_request(create_sequence(3, 201));
  EXPECT_EQ(get_last_report().refused().reason(), "memory");
  std::ignore = agent_->add_request(create_sequence(3, 200));
  EXPECT_TRUE(get_last_report().has_arrived());
}

TEST_F(BatchAdmission, SiblingsCountOnceBeforeAndAfterTheirArrival) {
  const DecodeArrival sequence = create_sequence(3, 200);
  for (int index = 0; index < 3; ++index) {
    std::ignore = agent_->add_request(sequence);
    EXPECT_EQ(poll_load().stream_count(), 3);
    EXPECT_EQ(poll_load().free_tokens(), 400);
  }
}

TEST_F(BatchAdmission, SiblingsThatNeverArriveAreReleasedWithTheFirstSequence) {
  const RequestId id = agent_->add_request(create_sequence(128, 200));
  ASSERT_TRUE(get_last_report().has_arrived());
  EXPECT_TRUE(poll_load().is_full());
  agent_->remove_request(id, /*is_completed=*/false);
  EXPECT_EQ(poll_load().stream_count(), 0);
  EXPECT_EQ(poll_load().free_tokens(), 1000);
}

TEST_F(BatchAdmission, MovedStreamWaitsUntilAllOfItsSequencesFit) {
  const RequestId running_id = add_batch(2);
  const DecodeArrival first = create_sequence(3, 10, /*is_accepted=*/true);
  const DecodeArrival second = create_sequence(2, 10, /*is_accepted=*/true);
  for (const DecodeArrival* sequence : {&first, &second, &first, &second, &first}) {
    std::ignore = agent_->add_request(*sequence);
  }
  EXPECT_THAT(take_commands(), IsEmpty());
  agent_->remove_request(running_id, /*is_completed=*/true);
  EXPECT_THAT(take_commands(), ElementsAre(kPrefill, kPrefill));
  EXPECT_TRUE(poll_dispatch(2).has_running());
  EXPECT_TRUE(poll_dispatch(3).has_queued());
}

}  // namespace
}  // namespace kvhandoff::agent
