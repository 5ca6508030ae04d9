// The senders of one instance and the receivers of another, on a simulated network.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>
#include <numeric>
#include <stdexcept>

#include "kvhandoff/paged/receiver.h"
#include "kvhandoff/paged/sender.h"
#include "simulation/world/world.h"

namespace kvhandoff::paged {
namespace {

using namespace std::chrono_literals;

constexpr agent::RequestId kRequestId = 7;
constexpr std::size_t kPageTokens = 128;
constexpr std::size_t kPageCount = 10;
constexpr std::size_t kPartCount = 3;
constexpr std::size_t kHeadValueCount = 64;
constexpr std::size_t kHeadBytes = kHeadValueCount * sizeof(std::size_t);
/// Of each layer.
constexpr std::array<std::size_t, 4> kHeadCounts{16, 1, 2, 16};
constexpr std::size_t kStateBytesPerPage = 35 * kHeadBytes;

/// Each value names its page, its layer and its head. Pages before `first_page` are 0.
std::vector<std::size_t> compute_state(std::size_t rank_index, std::size_t rank_count,
                                       std::size_t first_page) {
  std::vector<std::size_t> values;
  for (std::size_t page = 0; page < kPageCount; ++page) {
    for (std::size_t layer = 0; layer < kHeadCounts.size(); ++layer) {
      for (std::size_t head = 0; head < kHeadCounts[layer]; ++head) {
        const bool is_held = rank_count <= kHeadCounts[layer]
                                 ? head / (kHeadCounts[layer] / rank_count) == rank_index
                                 : rank_index / (rank_count / kHeadCounts[layer]) == head;
        const std::size_t value = page < first_page ? 0 : 1 + head + 100 * layer + 1000 * page;
        if (is_held) values.insert(values.end(), kHeadValueCount, value);
      }
    }
  }
  return values;
}

RankCache create_cache(std::vector<std::size_t>& memory, std::size_t rank_index,
                       std::size_t rank_count, std::size_t max_decode_ranks) {
  GroupOptions group{kPageTokens};
  std::size_t offset = 0;
  for (const std::size_t head_count : kHeadCounts) {
    // The last segment is computed first.
    const std::size_t layer_index = kHeadCounts.size() - 1 - group.segments.size();
    group.segments.push_back({offset, head_count, kHeadBytes, layer_index});
    offset += std::max<std::size_t>(head_count / rank_count, 1) * kHeadBytes;
  }
  const auto page_bytes = static_cast<std::int64_t>(offset);
  const CacheLayer layer{std::as_writable_bytes(std::span(memory)).data(),
                         1,
                         {kPageCount, page_bytes},
                         {page_bytes, 1}};
  return {PagedCache({&layer, 1}), {&group, 1}, rank_index, rank_count, max_decode_ranks};
}

std::vector<std::int64_t> list_pages(std::size_t begin, std::size_t end) {
  std::vector<std::int64_t> pages(end - begin);
  std::iota(pages.begin(), pages.end(), begin);
  return pages;
}

class PagedHandoff : public testing::Test {
 protected:
  struct Rank {
    simulation::Process& process;
    std::vector<std::size_t> memory;
    std::unique_ptr<Sender> sender{};
    std::unique_ptr<Receiver> receiver{};
    LoadStatus status{};
    std::size_t released_part_count = 0;
  };

  void TearDown() override {
    EXPECT_THAT(world_.get_network().get_reuse_violations(), testing::IsEmpty());
  }

  void start_senders(std::uint32_t rank_count, std::size_t max_decode_ranks = 8) {
    for (std::uint32_t index = 0; index < rank_count; ++index) {
      Rank& rank =
          senders_.emplace_back(Rank{world_.start_process(fmt::format("prefill/{}", index)),
                                     compute_state(index, rank_count, 0)});
      const RankCache cache = create_cache(rank.memory, index, rank_count, max_decode_ranks);
      const SourceOptions options{
          .domain = {"host", "pod"}, .rank = index, .rank_count = rank_count};
      rank.sender = std::make_unique<Sender>(rank.process, options, cache);
      prompt_.handoff.endpoints.push_back(rank.sender->get_source().get_endpoint());
      prompt_.handoff.layout_description = cache.get_layout().to_description();
    }
    for (Rank& rank : senders_) rank.sender->create_offers(kRequestId, prompt_, 1h);
  }

  void publish_parts(std::size_t part_count = kPartCount) {
    const std::vector<Part> parts = Layout::from_description(prompt_.handoff.layout_description)
                                        .split_prompt(prompt_.token_count, 0, prompt_.first_token);
    for (Rank& rank : senders_) {
      for (std::size_t index = 0; index < part_count; ++index) {
        rank.sender->start_part({kRequestId, index});
        rank.sender->publish_part({kRequestId, index},
                                  list_pages(parts[index].begin, parts[index].end));
      }
    }
  }

  void start_receivers(std::size_t rank_count, std::size_t first_page = 0) {
    std::vector<SourceEndpoint> endpoints;
    for (std::size_t index = 0; index < rank_count; ++index) {
      Rank& rank =
          receivers_.emplace_back(Rank{world_.start_process(fmt::format("decode/{}", index)),
                                       compute_state(index, rank_count, kPageCount)});
      rank.receiver = std::make_unique<Receiver>(rank.process, receiver_options_,
                                                 create_cache(rank.memory, index, rank_count, 1));
      if (const auto endpoint = rank.receiver->get_relay_endpoint()) endpoints.push_back(*endpoint);
    }
    for (Rank& rank : receivers_) {
      rank.receiver->open_load(kRequestId, prompt_, endpoints);
      rank.receiver->start_load(kRequestId, first_page * kPageTokens,
                                list_pages(first_page, kPageCount), std::nullopt);
    }
  }

  /// Returns the number of ranks whose load is done.
  std::size_t run_for(Duration duration) {
    world_.run_for(duration);
    for (Rank& rank : senders_)
      rank.released_part_count += rank.sender->take_released_parts().size();
    for (Rank& rank : receivers_) {
      for (const LoadStatus& status : rank.receiver->poll_loads()) rank.status = status;
    }
    return std::ranges::count_if(receivers_, [](const Rank& rank) { return rank.status.is_done; });
  }

  void expect_released_parts(std::size_t part_count) {
    for (const Rank& rank : senders_) EXPECT_EQ(rank.released_part_count, part_count);
  }

  simulation::World world_{1, {}};
  Prompt prompt_{{"request", 1, "key"}, kPageCount* kPageTokens, "digest"};
  ReceiverOptions receiver_options_;
  std::deque<Rank> senders_;
  std::deque<Rank> receivers_;
};

class RankCounts : public PagedHandoff,
                   public testing::WithParamInterface<std::tuple<int, int, int>> {};

TEST_P(RankCounts, EachRankGetsItsHeadsAndEachHeadIsSentOnce) {
  const auto [sender_count, receiver_count, first_page] = GetParam();
  start_senders(sender_count);
  start_receivers(receiver_count, first_page);
  EXPECT_EQ(run_for(1s), 0);
  expect_released_parts(0);
  publish_parts();
  ASSERT_EQ(run_for(50ms), receiver_count);
  expect_released_parts(kPartCount);
  std::size_t byte_count = 0;
  for (std::size_t index = 0; index < receivers_.size(); ++index) {
    EXPECT_FALSE(receivers_[index].status.failure);
    EXPECT_EQ(receivers_[index].memory, compute_state(index, receiver_count, first_page));
    byte_count += receivers_[index].status.progress.received_bytes;
  }
  EXPECT_EQ(byte_count, (kPageCount - first_page) * kStateBytesPerPage);
}

INSTANTIATE_TEST_SUITE_P(Paged, RankCounts,
                         testing::Combine(testing::Values(1, 2, 8), testing::Values(1, 4, 8),
                                          testing::Values(0, 5)));

TEST_P(RankCounts, LayersReachEveryRankBeforeThePartIsComplete) {
  const auto [sender_count, receiver_count, first_page] = GetParam();
  std::size_t staged_bytes = 0;
  std::size_t copy_count = 0;
  receiver_options_.on_staged = [&](agent::RequestId, const std::vector<StagedLayers>& copies) {
    ++copy_count;
    for (const auto& [begin, end, ranges] : copies) {
      for (const BlockRange& range : ranges) {
        staged_bytes += (end - begin) * range.block_bytes * range.block_count;
      }
    }
  };
  start_senders(sender_count);
  start_receivers(receiver_count, first_page);
  const auto finish_copies = [&] {
    for (int round = 0; round < 4; ++round) {
      world_.run_for(20ms);
      for (Rank& rank : receivers_) rank.receiver->finish_copy(kRequestId);
    }
  };
  const std::vector<Part> parts = Layout::from_description(prompt_.handoff.layout_description)
                                      .split_prompt(prompt_.token_count);
  const auto publish_layers = [&](std::size_t layer_count) {
    for (Rank& rank : senders_) {
      for (std::size_t index = 0; index < kPartCount; ++index) {
        if (layer_count == 1) rank.sender->start_part({kRequestId, index});
        rank.sender->publish_layers({kRequestId, index},
                                    list_pages(parts[index].begin, parts[index].end), layer_count);
      }
    }
  };
  std::size_t head_count = 0;
  for (std::size_t layer_count = 1; layer_count < kHeadCounts.size(); ++layer_count) {
    publish_layers(layer_count);
    finish_copies();
    head_count += std::max<std::size_t>(kHeadCounts.rbegin()[layer_count - 1], receiver_count);
    EXPECT_EQ(staged_bytes, (kPageCount - first_page) * head_count * kHeadBytes);
  }
  copy_count = 0;
  publish_layers(kAllLayers);
  EXPECT_EQ(run_for(50ms), 0);
  EXPECT_EQ(copy_count, receiver_count);
  finish_copies();
  ASSERT_EQ(run_for(50ms), receiver_count);
  expect_released_parts(kPartCount);
  for (std::size_t index = 0; index < receivers_.size(); ++index) {
    EXPECT_FALSE(receivers_[index].status.failure);
    EXPECT_EQ(receivers_[index].memory, compute_state(index, receiver_count, first_page));
  }
}

TEST_F(PagedHandoff, MovesOnlyThePagesOfATokenRange) {
  prompt_.first_token = 3 * kPageTokens;
  start_senders(4);
  publish_parts(2);
  start_receivers(2, /*first_page=*/3);
  ASSERT_EQ(run_for(50ms), 2);
  expect_released_parts(2);
  for (std::size_t index = 0; index < receivers_.size(); ++index) {
    EXPECT_FALSE(receivers_[index].status.failure);
    EXPECT_EQ(receivers_[index].memory, compute_state(index, 2, 3));
  }
}

TEST_F(PagedHandoff, RefusesTheOffersOfAnotherTokenRange) {
  prompt_.first_token = 2 * kPageTokens;
  start_senders(1);
  publish_parts(1);
  prompt_.first_token = 3 * kPageTokens;
  start_receivers(1, /*first_page=*/3);
  ASSERT_EQ(run_for(50ms), 1);
  EXPECT_TRUE(receivers_[0].status.failure);
  EXPECT_EQ(receivers_[0].memory, compute_state(0, 1, kPageCount));
}

TEST_F(PagedHandoff, MoreRanksThanPermittedReleaseEveryOffer) {
  start_senders(2, /*max_decode_ranks=*/2);
  publish_parts();
  start_receivers(4);
  EXPECT_EQ(run_for(50ms), 4);
  for (const Rank& rank : receivers_)
    EXPECT_EQ(rank.status.failure, FallbackReason::kFingerprintMismatch);
  expect_released_parts(kPartCount);
}

TEST_F(PagedHandoff, ThrowingEventSinkDoesNotHideAMismatch) {
  receiver_options_.loader.on_event = [](const Event& /*event*/) {
    throw std::runtime_error("from on_event");
  };
  start_senders(2, /*max_decode_ranks=*/2);
  ASSERT_NO_THROW(start_receivers(4));
  for (const Rank& rank : receivers_) {
    const std::vector<LoadStatus> statuses = rank.receiver->poll_loads();
    ASSERT_EQ(statuses.size(), 1);
    EXPECT_EQ(statuses.front().failure, FallbackReason::kFingerprintMismatch);
  }
}

TEST_F(PagedHandoff, RelayOutlastsALongPrefillQueue) {
  start_senders(1);
  start_receivers(4);
  for (int second = 0; second < 100; ++second) {
    senders_[0].sender->get_source().report_progress();
    ASSERT_EQ(run_for(1s), 0);
  }
  publish_parts();
  EXPECT_EQ(run_for(50ms), 4);
  for (const Rank& rank : receivers_) EXPECT_FALSE(rank.status.failure);
}

TEST_F(PagedHandoff, RankIsNotDoneWhileAnotherHasToReadItsPages) {
  start_senders(1);
  start_receivers(2);
  run_for(50ms);
  // Only the relay between the two ranks is interrupted.
  const simulation::Node* first = &receivers_[0].process.get_node();
  const simulation::Node* second = &receivers_[1].process.get_node();
  world_.get_network().block_link(first, second);
  publish_parts();
  EXPECT_EQ(run_for(50ms), 0);
  world_.get_network().unblock_link(first, second);
  EXPECT_EQ(run_for(50ms), 2);
  EXPECT_EQ(receivers_[1].memory, compute_state(1, 2, 0));
}

TEST_F(PagedHandoff, FailureHasThePrefillInstancesReasonOnEveryRank) {
  start_senders(1);
  start_receivers(8);
  publish_parts(1);
  run_for(50ms);
  senders_[0].process.pause();
  run_for(400ms);
  for (Rank& rank : receivers_) {
    EXPECT_EQ(rank.status.failure, FallbackReason::kSilent);
    rank.receiver->cancel_load(kRequestId, FallbackReason::kCancelled);
  }
  EXPECT_EQ(run_for(10ms), 8);
  senders_[0].process.resume();
  senders_[0].sender->cancel_offers(kRequestId);
  run_for(50ms);
  expect_released_parts(kPartCount);
}

TEST_F(PagedHandoff, RanksCanBeDestroyedDuringALoad) {
  start_senders(2);
  start_receivers(4);
  publish_parts(1);
  EXPECT_EQ(run_for(50ms), 0);
  receivers_.clear();
  for (Rank& rank : senders_) rank.sender->cancel_offers(kRequestId);
  run_for(50ms);
  expect_released_parts(kPartCount);
}

TEST_F(PagedHandoff, CallsOutOfOrderThrowAndReturnNoReadablePart) {
  start_senders(1);
  start_receivers(1);
  run_for(10ms);
  receivers_.front().process.pause();
  Sender& sender = *senders_.front().sender;
  const Part part = Layout::from_description(prompt_.handoff.layout_description)
                        .split_prompt(prompt_.token_count)
                        .front();
  const std::vector<std::int64_t> pages = list_pages(part.begin, part.end);

  EXPECT_THROW(sender.publish_part({kRequestId, 0}, pages), std::invalid_argument);
  EXPECT_THROW(sender.publish_layers({kRequestId, 0}, pages, 1), std::invalid_argument);
  publish_parts(1);
  run_for(10ms);
  EXPECT_THROW(sender.publish_part({kRequestId, 0}, pages), std::invalid_argument);
  run_for(10ms);
  EXPECT_EQ(senders_.front().released_part_count, 0);
  receivers_.front().process.resume();
  run_for(10ms);
  EXPECT_EQ(senders_.front().released_part_count, 1);
}

}  // namespace
}  // namespace kvhandoff::paged
