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

}  // namespace
}  // namespace kvhandoff::agent
