#include "tools/cluster/resources.h"

#include <gtest/gtest-spi.h>

#include "os/limits.h"
#include "unit/test_support.h"

namespace kvhandoff::cluster {
namespace {

constexpr std::uint64_t kMebibyte = std::uint64_t{1} << 20;
constexpr std::uint64_t kGibibyte = std::uint64_t{1} << 30;
constexpr MachineResources kSmallMachine{.cpu_count = 2, .memory_bytes = 24 * kGibibyte};

Settings get_fleet_settings(std::uint64_t kv_bytes_per_token) {
  return {.pods = 64,
          .ranks_per_pod = 8,
          .decode_workers = 200,
          .kv_bytes_per_token = kv_bytes_per_token,
          .block_bytes = 65536};
}

TEST(ResourcesTest, BlocksSmallerThanAPageDoNotExceedPoolBytes) {
  Settings settings{.block_bytes = 1024};
  settings.pool_bytes = 1 << 20;
  BlockPool pool(get_pool_options(settings, PoolOwner::kDecodeWorker, kSmallMachine));
  const BlockList blocks = pool.allocate(1 << 20).value();
  EXPECT_LT(blocks.get_block(1023).data() - blocks.get_block(0).data(), 1 << 20);
}

TEST(ResourcesTest, DefaultClusterPrefaultsOneTypicalHandoffWithinItsMemoryShare) {
  const BlockPoolOptions rank = get_pool_options({}, PoolOwner::kRank, kSmallMachine);
  const BlockPoolOptions worker = get_pool_options({}, PoolOwner::kDecodeWorker, kSmallMachine);
  EXPECT_GE(worker.prefault_bytes, 300 * kMebibyte);
  EXPECT_GE(rank.prefault_bytes, 32 * kMebibyte);
  EXPECT_EQ(worker.capacity_bytes, 2 * rank.capacity_bytes);
  EXPECT_LE(4 * rank.capacity_bytes + 2 * worker.capacity_bytes, 15 * kGibibyte);
}

TEST(ResourcesTest, WorkerThatServesMoreRanksPrefaultsMoreWithinOneBudget) {
  const auto get_prefault_bytes = [](std::uint32_t worker_count) {
    return get_pool_options({.pods = 4, .ranks_per_pod = 4, .decode_workers = worker_count},
                            PoolOwner::kDecodeWorker,
                            {.cpu_count = 32, .memory_bytes = 128 * kGibibyte})
        .prefault_bytes;
  };
  EXPECT_EQ(get_prefault_bytes(8), 3 * kGibibyte);
  EXPECT_EQ(get_prefault_bytes(2), 4 * kGibibyte);
  EXPECT_LE(40 * get_prefault_bytes(40), 32 * kGibibyte);
}

TEST(ResourcesTest, RankThatOutrunsItsTransfersAlsoPrefaultsATypicalPrompt) {
  const auto get_prefault_bytes = [](double prefill_us_per_token) {
    return get_pool_options({.prefill_us_per_token = prefill_us_per_token}, PoolOwner::kRank,
                            {.cpu_count = 32, .memory_bytes = 128 * kGibibyte})
        .prefault_bytes;
  };
  EXPECT_EQ(get_prefault_bytes(110), 128 * kMebibyte);
  EXPECT_EQ(get_prefault_bytes(0), (128 + 300) * kMebibyte);
}

TEST(ResourcesTest, RankThatLoadsHistoriesPrefaultsALongPrompt) {
  const auto get_prefault_bytes = [](bool history_transfer) {
    return get_pool_options({.prefix_cache_tokens = 100'000, .history_transfer = history_transfer},
                            PoolOwner::kRank, {.cpu_count = 32, .memory_bytes = 128 * kGibibyte})
        .prefault_bytes;
  };
  EXPECT_EQ(get_prefault_bytes(true), kGibibyte);
  EXPECT_EQ(get_prefault_bytes(false), 128 * kMebibyte);
}

TEST(ResourcesTest, PoolFitsTheLongestPromptUpToTwoGibibytes) {
  const auto get_pool = [](std::uint64_t kv_bytes_per_token) {
    return get_pool_options(get_fleet_settings(kv_bytes_per_token), PoolOwner::kRank,
                            kSmallMachine);
  };
  EXPECT_EQ(get_pool(16384).capacity_bytes, 2 * kGibibyte);
  EXPECT_LT(get_pool(16384).resident_bytes, 20 * kMebibyte);
  EXPECT_EQ(get_pool(131072).capacity_bytes, kMebibyte * 4 * 300);
}

TEST(ResourcesTest, RoleInItsOwnContainerSharesTheLimitWithNoOtherRole) {
  const Settings settings{.pods = 1, .ranks_per_pod = 8, .decode_workers = 1};
  const MachineResources container{
      .memory_bytes = 2 * kGibibyte, .has_memory_limit = true, .has_one_role = true};
  EXPECT_THAT(get_pool_options(settings, PoolOwner::kDecodeWorker, container).capacity_bytes,
              testing::AllOf(testing::Ge(1200 * kMebibyte), testing::Le(1700 * kMebibyte)));
  EXPECT_THAT([&] { return get_pool_options(settings, PoolOwner::kRank, container); },
              throws_invalid_argument("8 ranks and 0 decode workers need 2400 MiB"));
}

// Each pool has room for the longest prompt, and no budget spans the processes.
TEST(KnownIssue, DefaultPoolsTogetherExceedTheMemoryLimit) {
  const Settings settings{
      .pods = 2, .ranks_per_pod = 8, .decode_workers = 2, .kv_bytes_per_token = 4096};
  const MachineResources container{
      .cpu_count = 2, .memory_bytes = 8 * kGibibyte, .has_memory_limit = true};
  const std::uint64_t total_capacity_bytes =
      16 * get_pool_options(settings, PoolOwner::kRank, container).capacity_bytes +
      2 * get_pool_options(settings, PoolOwner::kDecodeWorker, container).capacity_bytes;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(total_capacity_bytes, container.memory_bytes),
                          "total_capacity_bytes");
}

TEST(ResourcesTest, ExplicitSizesWinAndBoundThePrefault) {
  const Settings settings{.pool_bytes = 8 * kMebibyte, .decode_pool_bytes = 16 * kMebibyte};
  const BlockPoolOptions rank = get_pool_options(settings, PoolOwner::kRank, kSmallMachine);
  EXPECT_EQ(rank.capacity_bytes, 8 * kMebibyte);
  EXPECT_EQ(rank.prefault_bytes, 8 * kMebibyte);
  EXPECT_EQ(get_pool_options(settings, PoolOwner::kDecodeWorker, kSmallMachine).capacity_bytes,
            16 * kMebibyte);
}

TEST(ResourcesTest, ReceiveThreadsRequireConcurrentTransfersAndSpareCores) {
  const MachineResources large_machine{.cpu_count = 32};
  const Settings striped{.ranks_per_pod = 8, .sharding = Sharding::kStriped};
  EXPECT_EQ(get_receive_thread_count(striped, large_machine), 4);
  EXPECT_EQ(get_receive_thread_count(striped, kSmallMachine), 0);
  EXPECT_EQ(get_receive_thread_count({.pods = 1, .ranks_per_pod = 8, .kv_bytes_per_token = 1024},
                                     large_machine),
            3);
  EXPECT_EQ(get_receive_thread_count({.pods = 1, .ranks_per_pod = 2, .kv_bytes_per_token = 1024},
                                     large_machine),
            0);
  EXPECT_EQ(get_receive_thread_count({.decode_workers = 20}, large_machine), 4) << "large handoffs";
}

TEST(ResourcesTest, GatewayThreadsFollowTheCpusThatTheGatewayHas) {
  for (const auto& [cpu_count, expected] : {std::pair{1U, 1U}, {2, 2}, {3, 2}, {8, 7}, {128, 16}}) {
    EXPECT_EQ(get_gateway_thread_count({}, {.cpu_count = cpu_count}, /*shares_machine=*/false),
              expected);
  }
  EXPECT_EQ(get_gateway_thread_count({.gateways = 2}, {.cpu_count = 32}, /*shares_machine=*/true),
            4);
  EXPECT_EQ(get_gateway_thread_count({.gateways = 12}, {.cpu_count = 32}, /*shares_machine=*/true),
            1);
  EXPECT_EQ(
      get_gateway_thread_count({.gateway_threads = 3}, {.cpu_count = 1}, /*shares_machine=*/true),
      3);
}

TEST(ResourcesTest, UnreachableFileLimitIsExplained) {
  EXPECT_THAT([] { os::raise_descriptor_limit(std::uint64_t{1} << 40); },
              throws_error("RLIMIT_NOFILE"));
}

}  // namespace
}  // namespace kvhandoff::cluster
