#include "tools/transfer_bench/pair_processes.h"

#include <fmt/format.h>

#include <future>
#include <stdexcept>
#include <thread>
#include <utility>

#include "kvhandoff/source.h"
#include "os/cpu_time.h"
#include "tools/transfer_bench/bench_loader.h"

namespace kvhandoff::transfer_bench {
namespace {

/// A producer publishes about this much at a time, while it is still in cache.
constexpr std::size_t kPublishBytes = std::size_t{512} << 10;
/// Lets the background loads fill their windows before the first measured load starts.
constexpr auto kBackgroundRampTime = std::chrono::milliseconds(50);

class SourceProcess {
 public:
  SourceProcess(const Settings& settings, const SharedState& shared_state, std::size_t pair_index,
                std::size_t rank)
      : settings_(settings),
        shared_state_(shared_state),
        pair_index_(pair_index),
        rank_(rank),
        memory_(settings, get_stripe(settings.handoff_bytes)),
        runtime_(start_runtime()),
        source_(*runtime_, make_options()) {
    memory_.register_pool(*runtime_);
  }

  void run_round(std::size_t round_index) {
    const Duration publish_start = os::get_cpu_time(CLOCK_PROCESS_CPUTIME_ID);
    Duration fill_time{};
    for (std::size_t index = 0; index < settings_.handoffs_per_round; ++index) {
      Offer offer = create_offer(round_index, index, memory_.allocate_handoff(index));
      fill_time += produce_blocks(offer, round_index, index);
    }
    const Duration publish_time =
        os::get_cpu_time(CLOCK_PROCESS_CPUTIME_ID) - publish_start - fill_time;
    for (std::size_t index = 0; index < settings_.background_count; ++index) {
      const BlockLayout layout = get_stripe(settings_.background_bytes);
      create_offer(round_index, settings_.handoffs_per_round + index,
                   memory_.allocate_background(layout))
          .publish(layout.total_bytes);
    }
    const Duration transfer_start = os::get_cpu_time(CLOCK_PROCESS_CPUTIME_ID);
    shared_state_.wait_at_barrier();
    for (const std::future<void>& release : std::exchange(releases_, {})) release.wait();
    shared_state_.wait_at_barrier();
    shared_state_.add_usage(
        round_index,
        {.transfer_cpu_time = os::get_cpu_time(CLOCK_PROCESS_CPUTIME_ID) - transfer_start,
         .publish_cpu_time = publish_time});
  }

 private:
  [[nodiscard]] BlockLayout get_stripe(std::size_t total_bytes) const {
    return BlockLayout{settings_.block_bytes, total_bytes}.get_stripe(rank_, settings_.rank_count);
  }

  [[nodiscard]] std::unique_ptr<Runtime> start_runtime() const {
    EventLoopOptions options = settings_.event_loop;
    options.rdma.rank = rank_ + 1;
    return start_event_loop(options);
  }

  [[nodiscard]] SourceOptions make_options() const {
    SourceOptions options = create_source_options(settings_);
    options.rank = static_cast<std::uint32_t>(rank_);
    return options;
  }

  Offer create_offer(std::size_t round_index, std::size_t offer_index, BlockList blocks) {
    const auto release = std::make_shared<std::promise<void>>();
    releases_.push_back(release->get_future());
    Offer offer = source_.create_offer(
        fmt::format("{}-{}-{}", pair_index_, round_index, offer_index), 1, blocks.get_layout(),
        {.on_released = [release](bool /*delivered*/) { release->set_value(); }});
    offer.attach(std::move(blocks));
    shared_state_.store_ticket(pair_index_, offer_index, rank_, offer.get_ticket());
    return offer;
  }

  /// Returns the CPU time that writing the bytes took.
  Duration produce_blocks(Offer& offer, std::size_t round_index, std::size_t handoff_index) const {
    const BlockList& blocks = offer.get_blocks();
    const std::size_t block_count = blocks.get_layout().get_block_count();
    Duration fill_time{};
    std::size_t filled_bytes = 0;
    for (std::size_t block_index = 0; block_index < block_count;) {
      const Duration fill_start = os::get_cpu_time(CLOCK_THREAD_CPUTIME_ID);
      const std::size_t publish_at = filled_bytes + kPublishBytes;
      for (; block_index < block_count && filled_bytes < publish_at; ++block_index) {
        const MutableBytes block = blocks.get_block(block_index);
        fill_block(block, shared_state_.get_block_seed(round_index, pair_index_, handoff_index,
                                                       block_index * settings_.rank_count + rank_));
        filled_bytes += block.size();
      }
      fill_time += os::get_cpu_time(CLOCK_THREAD_CPUTIME_ID) - fill_start;
      offer.publish(filled_bytes);
    }
    return fill_time;
  }

  const Settings& settings_;
  const SharedState& shared_state_;
  std::size_t pair_index_;
  std::size_t rank_;
  HandoffMemory memory_;
  std::unique_ptr<Runtime> runtime_;
  Source source_;
  std::vector<std::future<void>> releases_;
};

class LoaderProcess {
 public:
  LoaderProcess(const Settings& settings, const SharedState& shared_state, std::size_t pair_index)
      : settings_(settings),
        shared_state_(shared_state),
        pair_index_(pair_index),
        memory_(settings, {settings.block_bytes, settings.handoff_bytes}),
        loader_(settings, memory_) {}

  void run_round(std::size_t round_index) {
    const Duration transfer_start = os::get_cpu_time(CLOCK_PROCESS_CPUTIME_ID);
    shared_state_.wait_at_barrier();
    std::vector<Load> background_loads = start_background_loads();
    const std::vector<BlockList> handoffs = loader_.load_handoffs(
        [this](std::size_t index) { return shared_state_.load_ticket(pair_index_, index); },
        shared_state_.get_intervals(round_index)
            .subspan(pair_index_ * settings_.handoffs_per_round));
    round_index == 0 ? loader_.wait_for_transport() : loader_.require_transport();
    cancel_background_loads(background_loads);
    shared_state_.wait_at_barrier();
    Result usage{.transfer_cpu_time = os::get_cpu_time(CLOCK_PROCESS_CPUTIME_ID) - transfer_start};
    for (std::size_t index = 0; index < handoffs.size(); ++index) {
      usage.verified_bytes += verify_handoff(
          handoffs[index], shared_state_.get_block_seed(round_index, pair_index_, index, 0));
    }
    shared_state_.add_usage(round_index, usage);
  }

 private:
  using Load = BenchLoader::Load;

  std::vector<Load> start_background_loads() {
    std::vector<Load> loads;
    loads.reserve(settings_.background_count);
    for (std::size_t index = 0; index < settings_.background_count; ++index) {
      loads.push_back(loader_.start_load(
          shared_state_.load_ticket(pair_index_, settings_.handoffs_per_round + index),
          memory_.allocate_background({settings_.block_bytes, settings_.background_bytes}),
          background_interval_));
    }
    if (!loads.empty()) std::this_thread::sleep_for(kBackgroundRampTime);
    return loads;
  }

  void cancel_background_loads(std::vector<Load>& loads) {
    for (Load& load : loads) {
      loader_.cancel_load(load.id);
      if (load.result.get().fallback_reason != FallbackReason::kCancelled) {
        throw std::runtime_error(
            "a background load ended before the round did: raise --background-bytes or lower "
            "--handoffs-per-round");
      }
    }
  }

  const Settings& settings_;
  const SharedState& shared_state_;
  std::size_t pair_index_;
  HandoffMemory memory_;
  LoadInterval background_interval_;
  BenchLoader loader_;
};

template <typename Process>
void run_rounds(Process process, std::size_t round_count) {
  for (std::size_t round_index = 0; round_index <= round_count; ++round_index) {
    process.run_round(round_index);
  }
}

}  // namespace

void run_source_process(const Settings& settings, const SharedState& shared_state,
                        std::size_t pair_index, std::size_t rank) {
  run_rounds(SourceProcess(settings, shared_state, pair_index, rank), settings.round_count);
}

void run_loader_process(const Settings& settings, const SharedState& shared_state,
                        std::size_t pair_index) {
  run_rounds(LoaderProcess(settings, shared_state, pair_index), settings.round_count);
}

}  // namespace kvhandoff::transfer_bench
