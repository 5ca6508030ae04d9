#include "kvhandoff/paged/receiver.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "kvhandoff/event_loop.h"
#include "library/net/call.h"
#include "library/net/callback.h"
#include "paged/load_reporter.h"
#include "paged/relay.h"
#include "paged/transfers.h"

namespace kvhandoff::paged {
namespace {

/// A load may wait for a long prefill queue. Stall detection and the agent bound that wait.
constexpr std::chrono::hours kLoadTimeout(1);
/// A loader updates `LoadProgress` at this interval.
constexpr std::chrono::milliseconds kReportInterval(25);
constexpr std::chrono::milliseconds kHoldCheckInterval(100);
constexpr std::chrono::milliseconds kMinLayerReportInterval(100);

bool has_replicas(const Layout& layout) {
  return std::ranges::any_of(layout.groups, [&](const Group& group) {
    return std::ranges::min(group.sections, {}, &Section::head_count).head_count <
           layout.rank_count;
  });
}

RankCache register_cache(Runtime& runtime, const LoaderOptions& options, RankCache cache) {
  register_memory(runtime, cache.get_pages());
  for (Runtime* receive_runtime : options.receive_runtimes) {
    if (receive_runtime != nullptr) register_memory(*receive_runtime, cache.get_pages());
  }
  return cache;
}

}  // namespace

Receiver::Receiver(Runtime& runtime, ReceiverOptions options, RankCache cache)
    : runtime_(runtime),
      options_(std::move(options)),
      cache_(register_cache(runtime, options_.loader, std::move(cache))),
      loader_(std::make_unique<Loader>(runtime, options_.loader)),
      relay_(has_replicas(cache_.get_layout())
                 ? std::make_unique<Relay>(runtime, options_, cache_,
                                           std::bind_front(&Receiver::report_outcome, this))
                 : nullptr) {}

Receiver::~Receiver() {
  runtime_.run_and_wait([this] {
    loader_.reset();
    relay_.reset();
    reporter_.reset();
    report_timer_.reset();
    hold_timer_.reset();
    layer_timer_.reset();
  });
}

std::optional<SourceEndpoint> Receiver::get_relay_endpoint() const {
  return relay_ ? std::optional(relay_->get_endpoint()) : std::nullopt;
}

void Receiver::open_load(agent::RequestId request_id, const Prompt& prompt,
                         const std::vector<SourceEndpoint>& relay_endpoints) {
  if (relay_ && relay_endpoints.size() != cache_.get_layout().rank_count) {
    throw std::invalid_argument("relay_endpoints must have one entry for each rank");
  }
  const agent::Handoff& handoff = prompt.handoff;
  runtime_.run_and_wait([&] {
    if (loads_.contains(request_id)) throw std::invalid_argument("request_id already has a load");
    Load& load = loads_[request_id] = {prompt.token_count, prompt.first_token};
    try {
      // Two requests can carry the same handoff, so `request_id` is a part of the relay's key.
      load.shards = list_shard_loads(
          prompt, {handoff.request_id, handoff.attempt,
                   fmt::format("{}/{}", handoff.key, request_id), relay_endpoints});
    } catch (const std::invalid_argument& error) {
      net::run_callback(runtime_, options_.loader.on_event,
                        Event{.name = "mismatch",
                              .time = runtime_.get_time(),
                              .request_id = handoff.request_id,
                              .attempt = handoff.attempt,
                              .reason = to_string(FallbackReason::kFingerprintMismatch),
                              .detail = error.what()});
      load.failure = FallbackReason::kFingerprintMismatch;
    }
    for (ShardLoad& shard : load.shards) {
      if (!shard.is_relayed) shard.hold = loader_->hold_offer(shard.ticket);
    }
    report_progress();
    if (options_.hold_timeout && !is_checking_holds_) schedule_hold_check({});
  });
}

void Receiver::report_progress() {
  has_progress_ = true;
}

void Receiver::report_layer() {
  report_progress();
  if (!has_recent_layer_.exchange(true)) runtime_.post([this] { send_layer(); });
}

void Receiver::set_collector(const Address& collector_address) {
  runtime_.run_and_wait([&] { collector_address_ = collector_address; });
}

void Receiver::send_layer() {
  if (collector_address_.port != 0) get_reporter().send_layer();
  if (!layer_timer_) layer_timer_ = runtime_.create_timer();
  layer_timer_->start(kMinLayerReportInterval, [this] { has_recent_layer_ = false; });
}

LoadReporter& Receiver::get_reporter() {
  if (!reporter_ || reporter_->is_closed()) {
    reporter_ =
        std::make_unique<LoadReporter>(runtime_, collector_address_, options_.loader.secret);
  }
  return *reporter_;
}

void Receiver::schedule_hold_check(Duration idle_time) {
  if (!hold_timer_) hold_timer_ = runtime_.create_timer();
  is_checking_holds_ = true;
  hold_timer_->start(kHoldCheckInterval, [this, idle_time] { check_holds(idle_time); });
}

void Receiver::check_holds(Duration idle_time) {
  // Counting the checks leaves out a pause of the whole process.
  idle_time = has_progress_.exchange(false) ? Duration{} : idle_time + kHoldCheckInterval;
  bool has_holds = false;
  for (auto& [request_id, load] : loads_) {
    if (load.is_started) continue;
    if (idle_time >= options_.hold_timeout) fail_load(load, FallbackReason::kCancelled);
    has_holds |= !load.failure;
  }
  is_checking_holds_ = false;
  if (has_holds) schedule_hold_check(idle_time);
}

std::vector<Receiver::ShardLoad> Receiver::list_shard_loads(const Prompt& prompt,
                                                            const agent::Handoff& relay_handoff) {
  const Layout& layout = cache_.get_layout();
  const Layout prefill_layout = Layout::from_description(prompt.handoff.layout_description);
  if (prompt.handoff.endpoints.size() != prefill_layout.rank_count) {
    throw std::invalid_argument("the handoff does not have one endpoint for each prefill rank");
  }
  const std::vector<Transfer> transfers = list_transfers(prefill_layout, prompt);
  try {
    require_compatible_layouts(prefill_layout, layout);
  } catch (const std::invalid_argument&) {
    for (std::size_t index = cache_.get_rank_index(); index < transfers.size();
         index += layout.rank_count) {
      loader_->release_offer(create_ticket(prefill_layout, prompt, transfers[index]));
    }
    throw;
  }
  std::vector<ShardLoad> shards;
  for (std::size_t index = 0; index < transfers.size(); ++index) {
    const Transfer& transfer = transfers[index];
    const std::vector<std::size_t> ranks = list_replicas(layout, prompt, transfer);
    const std::size_t position = std::ranges::find(ranks, cache_.get_rank_index()) - ranks.begin();
    if (position == ranks.size()) continue;
    const Ticket ticket = create_ticket(prefill_layout, prompt, transfer);
    // `ranks` is a binary heap, in which each rank loads from its parent.
    const auto create_relay_ticket = [&](std::size_t child) {
      return relay_handoff.create_ticket(ranks[(child - 1) / 2], ticket.layout,
                                         ticket.content_digest, index * layout.rank_count + child);
    };
    const bool is_relayed = position > 0;
    ShardLoad shard{transfer.part_index, transfer.shard,
                    is_relayed ? create_relay_ticket(position) : ticket, is_relayed};
    for (const std::size_t child : {2 * position + 1, 2 * position + 2}) {
      if (child < ranks.size()) shard.relay_tickets.push_back(create_relay_ticket(child));
    }
    shards.push_back(std::move(shard));
  }
  return shards;
}

void Receiver::start_load(agent::RequestId request_id, std::size_t cached_tokens,
                          std::span<const std::int64_t> host_pages,
                          std::optional<Duration> recompute_time) {
  cache_.get_pages().get_layout(host_pages).validate();
  runtime_.run_and_wait([&] {
    Load& load = loads_.at(request_id);
    const Layout& layout = cache_.get_layout();
    if (load.is_started ||
        host_pages.size() != layout.count_pages(load.token_count, cached_tokens)) {
      throw std::invalid_argument("the load has started, or host_pages does not have its size");
    }
    if (cached_tokens < load.first_token)
      throw std::invalid_argument("cached_tokens is below first_token");
    load.is_started = true;
    if (load.failure) return;
    std::size_t begin = 0;
    for (const Part& part :
         layout.split_prompt(load.token_count, cached_tokens, load.first_token)) {
      load.parts.push_back({begin, begin + part.count_pages()});
      begin += part.count_pages();
    }
    for (std::size_t index = 0; index < load.shards.size(); ++index) {
      const ShardLoad& shard = load.shards[index];
      PartLoad& part = load.parts[shard.part_index];
      if (part.begin < part.end) {
        start_shard_load(request_id, index, host_pages.first(part.end).subspan(part.begin),
                         recompute_time);
        part.shard_indices.push_back(index);
        ++load.pending_count;
      } else if (!shard.is_relayed) {
        loader_->release_offer(shard.ticket);
      }
    }
  });
}

void Receiver::start_shard_load(agent::RequestId request_id, std::size_t shard_index,
                                std::span<const std::int64_t> host_pages,
                                std::optional<Duration> recompute_time) {
  ShardLoad& shard = loads_.at(request_id).shards[shard_index];
  BlockList blocks = cache_.select_blocks(shard.shard, host_pages);
  const ColumnOrder& column_order = cache_.get_column_order(shard.shard);
  shard.verified_layer_count = cache_.count_layers(shard.shard, 0);
  // The ranks have the same prefix hit, so they offer each other only the pages that they lack.
  for (Ticket& ticket : shard.relay_tickets) {
    ticket.layout = blocks.get_layout();
    relay_->create_offer({request_id, shard_index}, ticket,
                         cache_.select_blocks(shard.shard, host_pages), column_order);
  }
  if (shard.is_relayed) shard.ticket.layout = blocks.get_layout();
  LoadOptions options{.timeout = kLoadTimeout,
                      .recompute_time = recompute_time,
                      .first_block_index = shard.ticket.layout.get_block_count() -
                                           blocks.get_layout().get_block_count(),
                      .column_order = column_order};
  if (options_.on_staged || !shard.relay_tickets.empty()) {
    options.on_columns = std::bind_front(&Receiver::handle_columns, this, request_id, shard_index);
  }
  shard.load_id = get_loader(shard).start_load(
      shard.ticket, std::move(blocks), options,
      std::bind_front(&Receiver::handle_result, this, request_id, shard_index));
}

void Receiver::handle_result(agent::RequestId request_id, std::size_t shard_index,
                             const LoadResult& result) {
  if (!loader_) return;  // The destructor is ending the loads.
  Load& load = loads_.at(request_id);
  ShardLoad& shard = load.shards[shard_index];
  shard.load_id.reset();
  --load.pending_count;
  if (result.fallback_reason) fail_load(load, *result.fallback_reason);
  if (load.failure) return report_outcome(request_id);
  if (!shard.is_relayed) load.loaded_bytes += result.blocks.get_layout().total_bytes;
  handle_columns(request_id, shard_index, cache_.get_column_order(shard.shard).size());
  report_outcome(request_id);
}

void Receiver::handle_columns(agent::RequestId request_id, std::size_t shard_index,
                              std::size_t column_count) {
  Load& load = loads_.at(request_id);
  ShardLoad& shard = load.shards[shard_index];
  if (relay_) relay_->publish_offers({request_id, shard_index}, column_count);
  shard.verified_layer_count = cache_.count_layers(shard.shard, column_count);
  PartLoad& part = load.parts[shard.part_index];
  part.verified_layer_count = kAllLayers;
  for (const std::size_t index : part.shard_indices) {
    part.verified_layer_count =
        std::min(part.verified_layer_count, load.shards[index].verified_layer_count);
  }
  if (part.staged_layer_count < part.verified_layer_count) start_copy(request_id);
}

void Receiver::start_copy(agent::RequestId request_id) {
  Load& load = loads_.at(request_id);
  if (!options_.on_staged || load.is_copying || load.failure) return;
  std::vector<StagedLayers> copies;
  for (PartLoad& part : load.parts) {
    const std::size_t first_layer =
        std::exchange(part.staged_layer_count, part.verified_layer_count);
    if (first_layer == part.verified_layer_count) continue;
    std::vector<Shard> shards;
    shards.reserve(part.shard_indices.size());
    for (const std::size_t index : part.shard_indices) shards.push_back(load.shards[index].shard);
    StagedLayers copy{part.begin, part.end,
                      cache_.list_ranges(shards, first_layer, part.verified_layer_count)};
    if (!copy.ranges.empty()) copies.push_back(std::move(copy));
  }
  load.is_copying = !copies.empty();
  if (load.is_copying)
    net::run_callback(runtime_, options_.on_staged, request_id, std::move(copies));
}

void Receiver::fail_load(Load& load, FallbackReason reason) {
  if (load.failure) return;
  load.failure = reason;
  for (const ShardLoad& shard : load.shards) {
    if (shard.load_id) get_loader(shard).cancel_load(*shard.load_id, reason);
    if (!load.is_started && !shard.is_relayed) loader_->release_offer(shard.ticket);
  }
}

Loader& Receiver::get_loader(const ShardLoad& shard) {
  return shard.is_relayed ? relay_->get_loader() : *loader_;
}

void Receiver::cancel_load(agent::RequestId request_id, FallbackReason reason) {
  runtime_.run_and_wait([&] {
    const auto entry = loads_.find(request_id);
    if (entry == loads_.end()) return;
    fail_load(entry->second, reason);
    // If `fail_load` did this, another rank could report the effect of a failure before its cause.
    if (relay_) relay_->cancel_offers(request_id);
    if (!entry->second.is_started) loads_.erase(entry);
  });
}

void Receiver::finish_copy(agent::RequestId request_id) {
  runtime_.run_and_wait([&] {
    loads_.at(request_id).is_copying = false;
    start_copy(request_id);
    report_outcome(request_id);
  });
}

std::vector<LoadStatus> Receiver::poll_loads() {
  return net::call_on(runtime_, [this] {
    std::vector<LoadStatus> statuses;
    for (const auto& [request_id, load] : loads_) {
      if (load.is_started) statuses.push_back(get_status(request_id, load));
    }
    for (const LoadStatus& status : statuses) {
      if (status.is_done) loads_.erase(status.request_id);
    }
    return statuses;
  });
}

void Receiver::report_load(agent::RequestId request_id, const Address& collector_address,
                           ReportId report_id) {
  runtime_.run_and_wait([&] {
    Load& load = loads_.at(request_id);
    if (!load.is_started) throw std::invalid_argument("the load of request_id has not started");
    load.report_id = report_id;
    collector_address_ = collector_address;
    if (!report_timer_) report_timer_ = runtime_.create_timer();
    report_timer_->start({}, [this] { send_reports(); });
  });
}

void Receiver::report_outcome(agent::RequestId request_id) {
  const Load& load = loads_.at(request_id);
  if (load.report_id && (load.failure || is_done(request_id, load))) {
    report_timer_->start({}, [this] { send_reports(); });
  }
}

void Receiver::send_reports() {
  for (auto& [request_id, load] : loads_) {
    if (!load.report_id) continue;
    const LoadStatus status = get_status(request_id, load);
    get_reporter().send_status(*load.report_id, cache_.get_rank_index(), status);
    if (status.failure || status.is_done) load.report_id.reset();
    report_timer_->start(kReportInterval, [this] { send_reports(); });
  }
}

bool Receiver::is_done(agent::RequestId request_id, const Load& load) const {
  return load.pending_count == 0 && !load.is_copying && !(relay_ && relay_->has_offers(request_id));
}

LoadStatus Receiver::get_status(agent::RequestId request_id, const Load& load) {
  return {request_id, sum_progress(load), load.failure, is_done(request_id, load)};
}

LoadProgress Receiver::sum_progress(const Load& load) {
  using Seconds = std::chrono::duration<double>;
  LoadProgress sum{load.loaded_bytes, load.loaded_bytes, load.loaded_bytes};
  double link_bytes_per_second = 0;
  for (const ShardLoad& shard : load.shards) {
    if (shard.is_relayed || !shard.load_id) continue;
    const std::optional<LoadProgress> progress = loader_->get_progress(*shard.load_id);
    if (!progress) continue;
    sum.received_bytes += progress->received_bytes;
    sum.published_bytes += progress->published_bytes;
    sum.total_bytes += progress->total_bytes;
    sum.silence = std::max(sum.silence, progress->silence);
    if (const Seconds time = progress->remaining_time.value_or(Duration{}); time.count() > 0) {
      link_bytes_per_second +=
          static_cast<double>(progress->total_bytes - progress->received_bytes) / time.count();
    }
  }
  // The parts that are not published yet will have to use the same link.
  if (link_bytes_per_second > 0) {
    const Seconds time(static_cast<double>(sum.total_bytes - sum.received_bytes) /
                       link_bytes_per_second);
    sum.remaining_time = std::chrono::ceil<Duration>(std::min<Seconds>(time, kLoadTimeout));
  }
  return sum;
}

}  // namespace kvhandoff::paged
