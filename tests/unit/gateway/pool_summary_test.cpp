#include "gateway/pool_summary.h"

#include <gmock/gmock.h>

namespace kvhandoff::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

TEST(PoolSummary, KeyLastsUntilItsLastEntryIsRemoved) {
  PoolSummary::Entry first;
  first.pod = "pod/0";
  first.host = "host/0";
  first.is_usable = true;
  first.adapters = {"shared", "own"};
  PoolSummary::Entry second = first;
  second.adapters = {"shared"};
  PoolSummary::Entry lost = second;
  lost.is_usable = false;
  lost.is_lost = true;

  PoolSummary summary;
  for (const auto& entry : {first, second, lost}) summary.add_entry(entry);
  EXPECT_THAT(summary.host_sizes, ElementsAre(Pair(2, 1)));
  EXPECT_EQ(summary.lost_pods.size(), 1);
  summary.remove_entry(first);
  EXPECT_THAT(summary.host_sizes, ElementsAre(Pair(1, 1)));
  EXPECT_THAT(summary.adapters, ElementsAre(Pair("shared", 2)));
  summary.remove_entry(second);
  EXPECT_THAT(summary.host_sizes, IsEmpty());
  EXPECT_THAT(summary.fingerprints, IsEmpty());
  EXPECT_EQ(summary.missing_event_id_count, 0);
  EXPECT_EQ(summary.pods.size(), 1);
  summary.remove_entry(lost);
  EXPECT_THAT(summary.pods, IsEmpty());
  EXPECT_THAT(summary.lost_pods, IsEmpty());
}

}  // namespace
}  // namespace kvhandoff::gateway
