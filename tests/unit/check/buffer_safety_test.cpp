#include "unit/check/record_fixture.h"

namespace kvhandoff::check {
namespace {

class BufferSafetyTest : public RecordFixture {
 protected:
  void set_release(std::string_view proof, std::uint64_t unacknowledged_bytes) {
    get_event("release").reason = proof;
    get_event("release").bytes = unacknowledged_bytes;
  }
};

TEST_F(BufferSafetyTest, AcceptsEachProofForBytesInFlight) {
  add_fallback(1000, 1500);
  EXPECT_FALSE(is_exercised(Promise::kBufferSafety));
  for (const char* proof : {"copied", "detached", "consumer_closed"}) {
    set_release(proof, 4096);
    EXPECT_THAT(list_violations(), IsEmpty()) << proof;
  }
  EXPECT_TRUE(is_exercised(Promise::kBufferSafety));
}

TEST_F(BufferSafetyTest, RejectsEveryOtherReasonForBytesInFlight) {
  add_fallback(1000, 1500);
  for (const char* reason : {"timeout", "", "unread", "acknowledged"}) {
    set_release(reason, 4096);
    EXPECT_THAT(list_violations(), ElementsAre("buffer_safety: release_without_proof")) << reason;
  }
}

TEST_F(BufferSafetyTest, RejectsUnreadForStateThatWasLoaded) {
  add_transfer(1000);
  set_release("unread", 0);
  EXPECT_THAT(list_violations(), ElementsAre("buffer_safety: release_without_proof"));
}

TEST_F(BufferSafetyTest, AcceptsUnreadForPartThatWasNotLoaded) {
  add_transfer(1000);
  for (const char* name : {"offer", "release"}) add_event(get_event(name));
  set_release("unread", 0);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(BufferSafetyTest, RejectsDecodeBeforeTheLastPart) {
  add_transfer(1000);
  add_part(1070);
  EXPECT_THAT(list_violations(), ElementsAre("buffer_safety: unverified_state_used"));
}

TEST_F(BufferSafetyTest, RejectsCloseByConsumerThatWasPaused) {
  add_fallback(1000, 6000);
  add_fault("pause", "decode/0", 1030, 5990);
  set_release("consumer_closed", 4096);
  get_event("release").time_ms = 3100;
  EXPECT_THAT(list_violations(), ElementsAre("buffer_safety: release_without_proof"));
  add_fault("kill", "decode/0", 3050);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(BufferSafetyTest, RejectsSecondRelease) {
  add_transfer(1000);
  add_event(get_event("release"));
  EXPECT_THAT(list_violations(), ElementsAre("buffer_safety: released_twice"));
}

TEST_F(BufferSafetyTest, RejectsChecksumMismatchUnlessThatPodCorruptedDataThen) {
  add_fallback(1000, 1500);
  get_event("abandon").reason = "checksum_mismatch";
  add_fault("corrupt_data", "pod/1", 0);
  add_fault("corrupt_data", "pod/0", 0, 900);
  EXPECT_THAT(list_violations(), ElementsAre("buffer_safety: unexplained_checksum_mismatch"));
  add_fault("corrupt_data", "pod/0/rank/0", 1010, 1020);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(BufferSafetyTest, RejectsDecodeFromAbandonedLoad) {
  add_fallback(1000, 1500);
  get_event("first_token").reason = "transfer";
  EXPECT_THAT(list_violations(), ElementsAre("buffer_safety: abandoned_state_used"));
}

TEST_F(BufferSafetyTest, RejectsDecodeBeforeVerification) {
  add_transfer(1000);
  get_event("transfer_end").time_ms = 1070;
  EXPECT_THAT(list_violations(), ElementsAre("buffer_safety: unverified_state_used"));
}

}  // namespace
}  // namespace kvhandoff::check
