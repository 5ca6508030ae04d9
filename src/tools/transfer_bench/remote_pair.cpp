#include "tools/transfer_bench/remote_pair.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <stdexcept>
#include <thread>

#include "kvhandoff/paged_cache.h"
#include "kvhandoff/source.h"
#include "os/cpu_time.h"
#include "tools/transfer_bench/bench_loader.h"
#include "tools/transfer_bench/handoff_memory.h"

namespace kvhandoff::transfer_bench {
namespace {

/// How long each host waits for the other to start.
constexpr auto kStartTimeout = std::chrono::minutes(5);
constexpr auto kConnectRetryDelay = std::chrono::milliseconds(200);

void validate_remote_settings(const Settings& settings) {
  validate_settings(settings);
  if (settings.pair_count > 1 || settings.rank_count > 1 || settings.background_count > 0) {
    throw std::invalid_argument("--serve and --connect exclude --pairs, --ranks and --background");
  }
  if (settings.handoff_bytes % settings.block_bytes != 0) {
    throw std::invalid_argument(
        "with --serve or --connect, --block-bytes must divide --handoff-bytes");
  }
}

Ticket create_ticket(const Settings& settings, const Address& address, std::size_t round_index,
                     std::size_t handoff_index) {
  return Ticket::create({{"host", "pod"}, address},
                        fmt::format("{}-{}", round_index, handoff_index), 1,
                        {settings.block_bytes, settings.handoff_bytes}, {}, "bench-transfer key");
}

/// The source has one spare block, and odd rounds start one block later. So no destination already
/// holds the bytes that it is about to receive. The seed of a block is its index at the source.
std::size_t get_first_block(const Settings& settings, std::size_t round_index,
                            std::size_t handoff_index) {
  return handoff_index * (settings.handoff_bytes / settings.block_bytes) + round_index % 2;
}

/// The source creates the offers of the warm-up round last, so no later load waits for a checksum.
void run_warm_up_round(const Settings& settings, const Address& address, BenchLoader& loader,
                       HandoffMemory& memory) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kStartTimeout;
  LoadInterval interval;
  for (std::size_t index = 0; index < settings.handoffs_per_round;) {
    const Ticket ticket = create_ticket(settings, address, 0, index);
    LoadResult result =
        loader.start_load(ticket, memory.allocate_handoff(index), interval).result.get();
    if (result.fallback_reason == FallbackReason::kConnectionFailed && interval.end < deadline &&
        result.detail == std::make_error_code(std::errc::connection_refused).message()) {
      std::this_thread::sleep_for(kConnectRetryDelay);
      continue;
    }
    std::ignore =
        verify_handoff(take_blocks(std::move(result)), get_first_block(settings, 0, index++));
  }
  loader.wait_for_transport();
}

}  // namespace

void serve_handoffs(const Settings& settings, const Address& address, const std::string& secret) {
  validate_remote_settings(settings);
  const std::unique_ptr<Runtime> runtime = start_event_loop(settings.event_loop);
  const BlockLayout layout{settings.block_bytes, settings.handoff_bytes};
  // Every round offers the same memory, which a cache registers only once.
  const auto block_bytes = static_cast<std::int64_t>(layout.block_bytes);
  const auto block_count = static_cast<std::int64_t>(layout.get_block_count());
  const auto page_count = block_count * static_cast<std::int64_t>(settings.handoffs_per_round) + 1;
  const auto memory = map_caller_memory(page_count * block_bytes, settings.use_small_pages);
  const CacheLayer layer{memory.get(), 1, {page_count, block_bytes}, {block_bytes, 1}};
  const PagedCache cache({&layer, 1});
  register_memory(*runtime, cache);
  for (std::int64_t index = 0; index < page_count; ++index) {
    fill_block({memory.get() + index * block_bytes, layout.block_bytes}, index);
  }

  SourceOptions options = create_source_options(settings);
  options.listen_address = address;
  options.secret = secret;
  options.offer_timeout = options.claim_timeout = kStartTimeout;
  Source source(*runtime, options);
  std::vector<std::future<bool>> releases;
  std::vector<std::int64_t> pages(block_count);
  // A last untimed round keeps the connection open until the loader has checked its transport.
  for (std::size_t round_index = settings.round_count + 2; round_index-- > 0;) {
    for (std::size_t index = 0; index < settings.handoffs_per_round; ++index) {
      const auto release = std::make_shared<std::promise<bool>>();
      releases.push_back(release->get_future());
      Offer offer = source.create_offer(
          create_ticket(settings, address, round_index, index),
          {.on_released = [release](bool delivered) { release->set_value(delivered); }});
      std::iota(pages.begin(), pages.end(), get_first_block(settings, round_index, index));
      offer.attach(cache.select_pages(pages));
      offer.publish(layout.total_bytes);
    }
  }
  std::ranges::reverse(releases);
  for (std::future<bool>& release : releases) {
    if (release.get()) continue;
    throw std::runtime_error("a handoff was not loaded; give both hosts the same sizes and counts");
  }
}

Result load_handoffs(const Settings& settings, const Address& address, const std::string& secret) {
  validate_remote_settings(settings);
  HandoffMemory memory(settings, {settings.block_bytes, settings.handoff_bytes});
  BenchLoader loader(settings, memory, secret);
  run_warm_up_round(settings, address, loader, memory);

  Result result;
  std::vector<LoadInterval> intervals(settings.round_count * settings.handoffs_per_round);
  for (std::size_t round_index = 1; round_index <= settings.round_count; ++round_index) {
    const Duration start_cpu_time = os::get_cpu_time(CLOCK_PROCESS_CPUTIME_ID);
    const std::vector<BlockList> handoffs = loader.load_handoffs(
        [&](std::size_t index) { return create_ticket(settings, address, round_index, index); },
        std::span(intervals).subspan((round_index - 1) * settings.handoffs_per_round));
    result.transfer_cpu_time += os::get_cpu_time(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_time;
    for (std::size_t index = 0; index < handoffs.size(); ++index) {
      result.verified_bytes +=
          verify_handoff(handoffs[index], get_first_block(settings, round_index, index));
    }
  }
  loader.require_transport();
  add_load_times(intervals, settings.handoffs_per_round, result);
  std::ignore = loader.load_handoffs(
      [&](std::size_t index) {
        return create_ticket(settings, address, settings.round_count + 1, index);
      },
      intervals);
  return result;
}

}  // namespace kvhandoff::transfer_bench
