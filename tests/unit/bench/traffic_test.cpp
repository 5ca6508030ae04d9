#include "tools/bench/traffic.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace kvhandoff::bench {
namespace {

double count_requests(const Trace& trace, double begin_ms, double end_ms) {
  return static_cast<double>(std::count_if(trace.begin(), trace.end(), [&](const auto& request) {
    return begin_ms <= request.timestamp_ms && request.timestamp_ms < end_ms;
  }));
}

TEST(TrafficTest, TheSeedDeterminesTheTrace) {
  TrafficOptions options{.phases = {{1000, 100}}};
  const Trace trace = generate_trace(options, {});
  EXPECT_EQ(generate_trace(options, {}), trace);
  options.seed = 2;
  EXPECT_NE(generate_trace(options, {}), trace);
}

TEST(TrafficTest, PhasesAndBurstsSetTheRate) {
  const Trace trace = generate_trace({.phases = {{10'000, 1000}, {5000, 0}, {5000, 200}},
                                      .bursts = TrafficBursts{10'000, 2000, 3}},
                                     {});
  EXPECT_NEAR(count_requests(trace, 0, 8000), 8000, 400);
  EXPECT_NEAR(count_requests(trace, 8000, 10'000), 6000, 300);
  EXPECT_EQ(count_requests(trace, 10'000, 15'000), 0);
  EXPECT_NEAR(count_requests(trace, 15'000, 18'000), 600, 100);
}

TEST(TrafficTest, LengthsAreHeavyTailedAndKeepTheirMeanUnderALowMaximum) {
  const Trace trace =
      generate_trace({.phases = {{50'000, 1000}}, .input_length = {2400, 8000, 1}}, {});
  std::vector<std::uint32_t> lengths;
  double sum = 0;
  for (const TraceRequest& request : trace) sum += lengths.emplace_back(request.input_length);
  std::sort(lengths.begin(), lengths.end());
  EXPECT_NEAR(sum / static_cast<double>(trace.size()), 2400, 40);
  EXPECT_LT(lengths[lengths.size() / 2], 1800);
  EXPECT_EQ(lengths.back(), 8000);
}

TEST(TrafficTest, SomeConversationsAreHotAndSomeClientsCancel) {
  const Trace trace = generate_trace(
      {.phases = {{10'000, 1000}}, .input_length = {600, 600, 0}, .cancel_fraction = 0.1}, {});
  std::map<std::uint64_t, int> counts_by_prefix;
  int cancel_count = 0;
  for (const TraceRequest& request : trace) {
    ASSERT_EQ(request.input_length, 600);
    ++counts_by_prefix[request.hash_ids.at(0)];
    if (request.cancel_after_ms) ++cancel_count;
  }
  EXPECT_GT(counts_by_prefix.size(), 500);
  EXPECT_GT(counts_by_prefix.begin()->second, 1000);
  EXPECT_NEAR(cancel_count, 1000, 120);
}

}  // namespace
}  // namespace kvhandoff::bench
