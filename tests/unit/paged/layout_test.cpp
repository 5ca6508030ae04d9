#include <gmock/gmock.h>

#include "kvhandoff/paged/rank_cache.h"
#include "paged/transfers.h"

namespace kvhandoff::paged {
namespace {

using testing::ElementsAre;

Layout create_hybrid_layout() {
  const std::vector<Section> sections{{8, 64, 2}};
  return {2,
          8,
          {{16, Retention::kAll, 0, sections},
           {16, Retention::kWindow, 127, sections},
           {16, Retention::kChunk, 512, sections},
           {64, Retention::kState, 0, sections}}};
}

TEST(Layout, HasOnlyTheRetainedPagesOfEachGroup) {
  EXPECT_THAT(create_hybrid_layout().split_prompt(1000),
              ElementsAre(Part{0, 0, 32}, Part{0, 32, 63}, Part{1, 54, 63}, Part{2, 32, 63},
                          Part{3, 15, 16}));
  EXPECT_THAT(create_hybrid_layout().split_prompt(512),
              ElementsAre(Part{0, 0, 32}, Part{1, 24, 32}, Part{3, 7, 8}));
  EXPECT_THAT(create_hybrid_layout().split_prompt(0), ElementsAre());
  EXPECT_THAT(create_hybrid_layout().count_peak_pages(1000), ElementsAre(63, 9, 33, 2));
}

TEST(Layout, KeepsThePartIndicesAfterAPrefixHit) {
  EXPECT_THAT(create_hybrid_layout().split_prompt(1000, 896),
              ElementsAre(Part{0, 32, 32}, Part{0, 56, 63}, Part{1, 56, 63}, Part{2, 56, 63},
                          Part{3, 15, 16}));
}

TEST(Layout, StartsThePartsOfARangeAtItsFirstPage) {
  Layout layout = create_hybrid_layout();
  layout.groups.resize(1);
  EXPECT_THAT(layout.split_prompt(1000, 0, 160), ElementsAre(Part{0, 10, 42}, Part{0, 42, 63}));
  EXPECT_THAT(layout.split_prompt(1000, 800, 160), ElementsAre(Part{0, 42, 42}, Part{0, 50, 63}));
  EXPECT_THAT(layout.split_prompt(160, 0, 160), ElementsAre());
}

TEST(Layout, ParsesOnlyValidDescriptions) {
  Layout layout = create_hybrid_layout();
  EXPECT_EQ(Layout::from_description(layout.to_description()), layout);
  EXPECT_THROW(Layout::from_description(""), std::invalid_argument);
  EXPECT_THROW(Layout::from_description("2 ranks"), std::invalid_argument);
  layout.rank_count = 3;
  EXPECT_THROW(Layout::from_description(layout.to_description()), std::invalid_argument);
  layout = create_hybrid_layout();
  layout.groups[2].retention_tokens = 0;
  EXPECT_THROW(Layout::from_description(layout.to_description()), std::invalid_argument);
  layout.groups.assign(1000, create_hybrid_layout().groups[0]);
  EXPECT_THROW(Layout::from_description(layout.to_description()), std::invalid_argument);
}

TEST(Layout, ComparesThePageSizeOfEveryGroupButARecurrentOne) {
  for (std::size_t index = 0; index < 4; ++index) {
    Layout layout = create_hybrid_layout();
    layout.groups[index].page_tokens *= 2;
    EXPECT_EQ(layout.describe_state() == create_hybrid_layout().describe_state(), index == 3);
  }
}

TEST(Shards, AreAsFewAsThePermittedRankCountsAllow) {
  EXPECT_EQ(count_shards({1, 8}, {3}), 3);
  EXPECT_EQ(count_shards({1, 8}, {12}), 12);
  EXPECT_EQ(count_shards({1, 8}, {64}), 8);
  EXPECT_EQ(count_shards({16, 8}, {64}), 16);
  EXPECT_EQ(count_shards({2, 1}, {8}), 2);
  EXPECT_EQ(count_shards({8, 1}, {2}), 2);
}

TEST(RankCache, RejectsSegmentsThatOverlapOrAreNotContiguous) {
  std::vector<std::byte> memory(256);
  const std::vector<CacheLayer> layers{{memory.data(), 1, {2, 64}, {64, 1}},
                                       {&memory[128], 1, {2, 64}, {64, 1}}};
  const auto create_cache = [&](std::vector<Segment> segments) {
    const GroupOptions group{.page_tokens = 16, .segments = std::move(segments)};
    return RankCache(PagedCache(layers), {&group, 1}, 1, 2, 8);
  };
  EXPECT_THROW(create_cache({{0, 4, 16}, {16, 4, 16}}), std::invalid_argument);
  EXPECT_THROW(create_cache({{48, 4, 16}}), std::invalid_argument);
  EXPECT_THROW(create_cache({{112, 4, 16}}), std::invalid_argument);
  const RankCache cache = create_cache({{96, 4, 16}});
  const std::array<std::int64_t, 1> pages{1};
  EXPECT_EQ(cache.select_blocks({0, 0, 3, 1}, pages).get_block(0).data(), &memory[240]);
  EXPECT_THROW(std::ignore = cache.select_blocks({0, 0, 1, 1}, pages), std::invalid_argument);
}

}  // namespace
}  // namespace kvhandoff::paged
