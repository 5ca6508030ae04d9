#include "unit/library/testbed.h"

#include <fmt/format.h>

namespace kvhandoff::simulation {

void fill_blocks(const BlockList& blocks, std::uint64_t seed) {
  Random random(seed);
  for (std::size_t index = 0; index < blocks.get_layout().get_block_count(); ++index) {
    for (std::byte& byte : blocks.get_block(index))
      byte = static_cast<std::byte>(random.draw_bits());
  }
}

std::string copy_bytes(const BlockList& blocks) {
  std::string bytes;
  for (std::size_t index = 0; index < blocks.get_layout().get_block_count(); ++index) {
    const MutableBytes block = blocks.get_block(index);
    bytes.append(reinterpret_cast<const char*>(block.data()), block.size());
  }
  return bytes;
}

TestOffer& Rank::create_offer(const BlockLayout& layout, std::optional<BlockList> blocks) {
  TestOffer& offer = offers.emplace_back();
  if (!blocks) blocks = pool.allocate(layout.total_bytes).value();
  fill_blocks(*blocks, offers.size() * kMaxRankCount + options.rank);
  offer.content = copy_bytes(*blocks);
  offer.offer = source->create_offer(
      fmt::format("request-{}", offers.size()), 1, layout,
      {.on_cancelled = [&offer] { ++offer.cancel_count; },
       .on_released = [&offer](bool delivered) { offer.releases.push_back(delivered); }});
  offer.offer->attach(std::move(*blocks));
  offer.ticket = offer.offer->get_ticket();
  return offer;
}

TestOffer& Rank::publish_offer(const BlockLayout& layout, std::optional<BlockList> blocks) {
  TestOffer& offer = create_offer(layout, std::move(blocks));
  offer.offer->publish(layout.total_bytes);
  offer.offer.reset();
  return offer;
}

void Rank::reuse_free_blocks() {
  fill_blocks(pool.allocate(pool.get_free_block_count() * kBlockBytes).value(), 0);
}

void Rank::report_progress_for(Duration duration) {
  if (!source || duration < 0ms) return;
  source->report_progress();
  if (!progress_timer) progress_timer = process.create_timer();
  progress_timer->start(100ms, [this, duration] { report_progress_for(duration - 100ms); });
}

TestLoad& Consumer::start_load(const Ticket& ticket, const LoadOptions& options) {
  const std::size_t byte_count =
      ticket.layout.total_bytes - options.first_block_index * kBlockBytes;
  TestLoad& load = loads.emplace_back();
  load.id = loader->start_load(ticket, pool.allocate(byte_count).value(), options,
                               [this, &load](LoadResult result) {
                                 EXPECT_FALSE(load.end_time) << "on_done ran twice";
                                 load.end_time = process.get_time();
                                 load.fallback_reason = result.fallback_reason;
                                 load.content = copy_bytes(result.blocks);
                               });
  EXPECT_FALSE(load.end_time) << "on_done ran inline";
  return load;
}

void Testbed::TearDown() {
  for (Rank& rank : ranks_) {
    for (TestOffer& offer : rank.offers) offer.offer.reset();
  }
  world_.kill_processes();
  EXPECT_THAT(world_.get_network().get_reuse_violations(), ::testing::IsEmpty());
}

void Testbed::start_trackers(std::size_t tracker_count, FailureScope scope,
                             std::size_t group_count) {
  tracker_options_.failure_scope = scope;
  trackers_.resize(tracker_count * group_count);
  for (std::size_t index = 0; index < trackers_.size(); ++index) {
    const std::size_t group = group_count == 1 ? 0 : 1 + index / tracker_count;
    tracker_options_.trackers.push_back({.port = static_cast<std::uint16_t>(index + 1),
                                         .tracker_group = static_cast<std::uint16_t>(group)});
  }
  for (std::size_t index = 0; index < trackers_.size(); ++index) restart_tracker(index);
}

void Testbed::restart_tracker(std::size_t tracker_index) {
  std::optional<TrackerNode>& node = trackers_.at(tracker_index);
  if (node) node->process.kill();
  Process& process = world_.start_process(fmt::format("tracker/{}", tracker_index));
  TrackerOptions options = tracker_options_;
  options.listen_address = {.port = options.trackers.at(tracker_index).port};
  options.group = options.trackers.at(tracker_index).tracker_group;
  options.on_event = events_.create_sink(process);
  node.emplace(TrackerNode{process, std::make_unique<Tracker>(process, std::move(options))});
}

Rank& Testbed::start_rank(SourceOptions options) {
  if (options.domain == FailureDomain{}) options.domain = {"host/0", "pod/0"};
  if (options.rank == kUnsetRank) options.rank = 0;
  Process& process =
      world_.start_process(fmt::format("{}/rank/{}", options.domain.pod, options.rank));
  options.trackers = tracker_options_.trackers;
  options.on_event = events_.create_sink(process);
  Rank& rank = ranks_.emplace_back(Rank{process, options});
  rank.source = std::make_unique<Source>(process, std::move(options));
  rank.options.listen_address = rank.source->get_address();
  return rank;
}

std::vector<Rank*> Testbed::start_pod(const FailureDomain& domain, std::uint32_t rank_count) {
  std::vector<Rank*> ranks;
  ranks.reserve(rank_count);
  for (std::uint32_t rank = 0; rank < rank_count; ++rank) {
    ranks.push_back(&start_rank({.domain = domain, .rank = rank, .rank_count = rank_count}));
  }
  return ranks;
}

Consumer& Testbed::start_consumer(LoaderOptions options, FleetWatcherOptions watcher_options) {
  Process& process = world_.start_process(fmt::format("consumer/{}", consumers_.size()));
  Consumer& consumer = consumers_.emplace_back(Consumer{process});
  options.on_event = events_.create_sink(process);
  if (!trackers_.empty()) {
    watcher_options.trackers = tracker_options_.trackers;
    watcher_options.on_event = options.on_event;
    consumer.watcher = std::make_unique<FleetWatcher>(process, std::move(watcher_options));
    options.fleet_watcher = consumer.watcher.get();
  }
  consumer.loader = std::make_unique<Loader>(process, std::move(options));
  return consumer;
}

Duration Testbed::wait_for_load(const TestLoad& load) {
  const TimePoint start_time = world_.get_time();
  EXPECT_TRUE(world_.run_until([&] { return load.end_time.has_value(); }, 60s));
  return world_.get_time() - start_time;
}

std::optional<FallbackReason> Testbed::transfer_request(Rank& rank, Consumer& consumer) {
  const TestOffer& offer = rank.publish_offer();
  const TestLoad& load = consumer.start_load(offer.ticket);
  wait_for_load(load);
  EXPECT_TRUE(load.fallback_reason || load.content == offer.content);
  return load.fallback_reason;
}

bool Testbed::wait_for_verdict(const Consumer& consumer, const std::string& pod, Verdict verdict,
                               Duration timeout) {
  return world_.run_until([&] { return consumer.watcher->get_verdict(pod) == verdict; }, timeout);
}

bool Testbed::wait_for_silent_death(const Consumer& consumer, const std::string& pod,
                                    Duration quarantine_timeout) {
  if (!wait_for_verdict(consumer, pod, Verdict::kQuarantined, quarantine_timeout)) return false;
  const FleetWatcher& watcher = *consumer.watcher;
  const auto is_dead = [&] { return watcher.get_verdict(pod) == Verdict::kDead; };
  return world_.run_until([&] { return is_dead() || watcher.has_lease(pod); }, 1s) && is_dead();
}

void Testbed::set_data_conditions(const Rank& rank, const DataConditions& conditions) {
  world_.get_network().set_data_conditions(rank.process.get_node(), conditions);
}

void Testbed::set_partitioned(bool is_partitioned, const Process& process, const Process* peer) {
  const Node* const peer_node = peer != nullptr ? &peer->get_node() : nullptr;
  const auto change_link = is_partitioned ? &Network::block_link : &Network::unblock_link;
  (world_.get_network().*change_link)(&process.get_node(), peer_node);
  (world_.get_network().*change_link)(peer_node, &process.get_node());
}

}  // namespace kvhandoff::simulation
