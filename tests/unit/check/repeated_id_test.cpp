// Other clients may repeat a request id, and each of their requests starts at the same attempt.
#include "unit/check/record_fixture.h"

namespace kvhandoff::check {
namespace {

constexpr const char* kAbandonedStateUsed = "buffer_safety: abandoned_state_used";

/// The id "request" has a fallback and then a transfer. One more request follows.
class RepeatedIdTest : public RecordFixture {
 protected:
  RepeatedIdTest() {
    add_fallback(3000, 3400);
    add_transfer(6000);
    add_transfer(9000, "own");
  }

  void remove_early_events(std::string_view name) {
    std::erase_if(record_.events, [&](const EventRecord& event) {
      return event.event == name && event.time_ms < 5000;
    });
  }

  void keep_last_requests(std::size_t request_count) {
    record_.requests.erase(record_.requests.begin(),
                           record_.requests.end() - static_cast<std::ptrdiff_t>(request_count));
    record_.run.request_count = request_count;
  }
};

TEST_F(RepeatedIdTest, EventsOfAnotherClientsRequestsAreNotPaired) {
  keep_last_requests(1);
  EXPECT_THAT(list_violations(), IsEmpty());
  EXPECT_THAT(format_result(run_check(), 1), HasSubstr("not judged: 1 request ids"));
}

TEST_F(RepeatedIdTest, IdOfTheRunIsStillJudged) {
  keep_last_requests(2);
  EXPECT_THAT(list_violations(), Contains(kAbandonedStateUsed));
}

TEST_F(RepeatedIdTest, TwoAdmissionsShowARepetitionWhoseFirstArrivalWasLost) {
  keep_last_requests(1);
  remove_early_events("request");
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(RepeatedIdTest, AnotherClientsSingleRequestIsStillJudged) {
  keep_last_requests(1);
  remove_early_events("request");
  remove_early_events("admit");
  EXPECT_THAT(list_violations(), Contains(kAbandonedStateUsed));
}

}  // namespace
}  // namespace kvhandoff::check
