#include "serving/admission.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace kvhandoff::serving {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr TimePoint kNow{1h};
constexpr std::string_view kLocal;

/// A prefill of 800 ms, which is 1 s with its slack.
Commitment create_commitment(std::uint64_t index, std::string_view host, Duration timeout,
                             Duration expected_time = 0s) {
  return {index, 800ms, kNow + timeout, host, kNow + expected_time};
}

CommitmentSchedule create_schedule(std::vector<Commitment> commitments) {
  return {kNow, 500ms, std::move(commitments)};
}

TEST(Admission, LocalRequestNeedsItsPrefillTime) {
  EXPECT_TRUE(create_schedule({}).can_admit(create_commitment(1, kLocal, 1s)));
  EXPECT_FALSE(create_schedule({}).can_admit(create_commitment(1, kLocal, 1s - 1ns)));
}

TEST(Admission, HandoffNeedsTimeToFailAtItsEndAndStartOver) {
  EXPECT_TRUE(create_schedule({}).can_admit(create_commitment(1, "a", 3500ms, 2s)));
  EXPECT_FALSE(create_schedule({}).can_admit(create_commitment(1, "a", 3500ms - 1ns, 2s)));
}

TEST(Admission, OnlyHandoffsOfOneHostShareTheReserve) {
  const auto schedule = create_schedule({create_commitment(1, "a", 2s)});
  EXPECT_FALSE(schedule.can_admit(create_commitment(2, "a", 2s)));
  EXPECT_TRUE(schedule.can_admit(create_commitment(2, "b", 2s)));
}

TEST(Admission, LocalWorkMustNotUseTheReserveOfAnyHost) {
  const auto schedule = create_schedule({create_commitment(1, "a", 2s)});
  EXPECT_FALSE(schedule.can_admit(create_commitment(2, kLocal, 1500ms)));
  EXPECT_TRUE(schedule.can_admit(create_commitment(2, kLocal, 3s)));
}

TEST(Admission, LostDeadlineDoesNotBlockLaterRequests) {
  EXPECT_TRUE(create_schedule({create_commitment(1, kLocal, 100ms)})
                  .can_admit(create_commitment(2, kLocal, 5s)));
}

TEST(LocalPrefillOrder, EarliestEndComesFirstUnlessADeadlineIsClose) {
  const Commitment short_request{1, 10ms, kNow + 9s, kLocal, kNow + 10ms};
  EXPECT_EQ(create_schedule({short_request, create_commitment(2, kLocal, 5s, 800ms)})
                .select_local_request(),
            1);
  EXPECT_EQ(create_schedule({short_request, create_commitment(2, kLocal, 1100ms, 800ms)})
                .select_local_request(),
            2);
  EXPECT_EQ(create_schedule({create_commitment(1, "a", 1s)}).select_local_request(), std::nullopt);
}

TEST(LateHandoffs, OverdueHandoffFallsBackAtItsLastChance) {
  const auto select_for = [](Duration timeout, Duration expected_time) {
    return create_schedule({create_commitment(1, "a", timeout, expected_time)})
        .select_late_handoffs();
  };
  EXPECT_THAT(select_for(1100ms, -1ms), ElementsAre(1));
  EXPECT_THAT(select_for(5s, -1ms), IsEmpty()) << "there is time to wait";
  EXPECT_THAT(select_for(1100ms, 10ms), IsEmpty()) << "it is on schedule";
  EXPECT_THAT(select_for(900ms, -1ms), IsEmpty()) << "local prefill would be late too";
}

TEST(LateHandoffs, HandoffContinuesWhileTheDeviceWorksOnAnEarlierDeadline) {
  const Commitment handoff = create_commitment(2, "a", 2100ms, -1ms);
  EXPECT_THAT(create_schedule({create_commitment(1, kLocal, 2s), handoff}).select_late_handoffs(),
              IsEmpty());
}

TEST(StalledHandoffs, FallBackUnlessThatUsesTheReserveOfAnotherHost) {
  const auto select_beside = [](Duration other_timeout) {
    Commitment stalled = create_commitment(1, "a", 1600ms);
    stalled.has_stalled_rank = true;
    return create_schedule({stalled, create_commitment(2, "b", other_timeout)})
        .select_stalled_handoffs();
  };
  EXPECT_THAT(select_beside(2500ms), ElementsAre(1));
  EXPECT_THAT(select_beside(2499ms), IsEmpty());
}

TEST(StalledHandoffs, DoNotOvercommitTheDevice) {
  std::vector<Commitment> commitments{create_commitment(1, "a", 2600ms),
                                      create_commitment(2, "b", 2700ms),
                                      create_commitment(3, "c", 2800ms)};
  for (Commitment& commitment : commitments) commitment.has_stalled_rank = true;
  EXPECT_THAT(create_schedule(commitments).select_stalled_handoffs(), ElementsAre(1));
}

TEST(LateHandoffs, FallbacksOfSeveralHostsDoNotOvercommitTheDevice) {
  EXPECT_THAT(create_schedule({create_commitment(1, "a", 1100ms, -1ms),
                               create_commitment(2, "b", 1200ms, -1ms)})
                  .select_late_handoffs(),
              ElementsAre(1));
}

}  // namespace
}  // namespace kvhandoff::serving
