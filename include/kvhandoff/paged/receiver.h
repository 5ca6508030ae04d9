// One decode rank of an engine with a paged KV cache.
#pragma once

#include <atomic>
#include <map>
#include <optional>

#include "kvhandoff/loader.h"
#include "kvhandoff/paged/load_collector.h"
#include "kvhandoff/paged/rank_cache.h"

namespace kvhandoff::paged {

/// Verified layers of one part.
struct StagedLayers {
  /// The part's range of the load's `host_pages`.
  std::size_t begin = 0;
  std::size_t end = 0;
  std::vector<BlockRange> ranges;
};

struct ReceiverOptions {
  LoaderOptions loader;
  /// State that several ranks hold is loaded by one of them, which relays it to the others. If the
  /// layout has such state, the rank listens here. Only the instance's other ranks connect.
  Address relay_address{};
  /// As `SourceOptions::advertised_host`.
  std::string relay_advertised_host{};
  /// For a cache on a device. The engine copies the layers and then calls `finish_copy`. The load's
  /// next call follows that, with all that was verified meanwhile. It runs on the runtime's thread,
  /// and must not block.
  std::function<void(agent::RequestId, std::vector<StagedLayers>)> on_staged{};
  /// The loads that have not started fail, and release their offers, when `report_progress` is not
  /// called for this long. Otherwise a hung engine would keep the prefill instances' pages.
  std::optional<Duration> hold_timeout{};
};

struct LoadStatus {
  agent::RequestId request_id = 0;
  /// Of the bytes that come from the prefill instance.
  LoadProgress progress{};
  /// Set as soon as one part has failed. None of the pages may then be used, and the engine calls
  /// `cancel_load` on every rank, including this one.
  std::optional<FallbackReason> failure{};
  /// No socket and no device copy accesses the pages any more.
  bool is_done = false;
};

class LoadReporter;
class Relay;

/// Owns the rank's loads. A request has one at a time. Thread-safe.
class Receiver {
 public:
  /// The memory of `cache` outlives the receiver. Throws as `Loader` and `Source` do.
  Receiver(Runtime& runtime, ReceiverOptions options, RankCache cache);
  ~Receiver();

  /// Empty unless several ranks hold the same state.
  [[nodiscard]] std::optional<SourceEndpoint> get_relay_endpoint() const;
  /// Keeps the offers of `prompt` while the request waits for its pages. `relay_endpoints` has
  /// those of all ranks, in order. Throws std::invalid_argument if one is missing, or the request
  /// already has a load.
  void open_load(agent::RequestId request_id, const Prompt& prompt,
                 const std::vector<SourceEndpoint>& relay_endpoints);
  /// Loads the parts of `Layout::split_prompt` into `host_pages`, in order, and releases the offers
  /// of the empty ones. Throws std::invalid_argument if `host_pages` is invalid or has another
  /// size, or `cached_tokens` is below `Prompt::first_token`.
  void start_load(agent::RequestId request_id, std::size_t cached_tokens,
                  std::span<const std::int64_t> host_pages, std::optional<Duration> recompute_time);
  /// Sends the started load's status to the instance's `LoadCollector` too, until it is done.
  void report_load(agent::RequestId request_id, const Address& collector_address,
                   ReportId report_id);
  /// A load that was not started is removed at once, without a status. Ignores an unknown request.
  void cancel_load(agent::RequestId request_id, FallbackReason reason);
  /// The engine has begun a step. It does not wait for the runtime's thread.
  void report_progress();
  /// The same for a finished layer, of which the collector of `set_collector` learns too.
  void report_layer();
  void set_collector(const Address& collector_address);
  /// Answers one call of `on_staged`.
  void finish_copy(agent::RequestId request_id);
  /// The status of each started load. A load is removed when it is reported as done.
  [[nodiscard]] std::vector<LoadStatus> poll_loads();

 private:
  /// One shard of one part that this rank holds.
  struct ShardLoad {
    std::size_t part_index = 0;
    Shard shard;
    Ticket ticket;
    /// Whether `ticket` names another rank of this instance.
    bool is_relayed = false;
    /// The offers with which this rank passes the shard on.
    std::vector<Ticket> relay_tickets{};
    OfferHold hold{};
    /// Set while a loader has the shard.
    std::optional<LoadId> load_id{};
    std::size_t verified_layer_count = 0;
  };
  struct PartLoad {
    /// Its range of `host_pages`.
    std::size_t begin = 0;
    std::size_t end = 0;
    /// Indices of `Load::shards`.
    std::vector<std::size_t> shard_indices{};
    /// Of all its shards, and as far as `on_staged` has received them.
    std::size_t verified_layer_count = 0;
    std::size_t staged_layer_count = 0;
  };
  struct Load {
    std::size_t token_count = 0;
    std::size_t first_token = 0;
    std::vector<ShardLoad> shards{};
    std::vector<PartLoad> parts{};
    bool is_started = false;
    /// The running shard loads.
    std::size_t pending_count = 0;
    /// From `on_staged` until `finish_copy`.
    bool is_copying = false;
    std::size_t loaded_bytes = 0;
    std::optional<FallbackReason> failure{};
    /// Set while the collector needs the status.
    std::optional<ReportId> report_id{};
  };

  /// Throws std::invalid_argument if the layouts are incompatible, after releasing the offers.
  [[nodiscard]] std::vector<ShardLoad> list_shard_loads(const Prompt& prompt,
                                                        const agent::Handoff& relay_handoff);
  void start_shard_load(agent::RequestId request_id, std::size_t shard_index,
                        std::span<const std::int64_t> host_pages,
                        std::optional<Duration> recompute_time);
  void handle_result(agent::RequestId request_id, std::size_t shard_index,
                     const LoadResult& result);
  void handle_columns(agent::RequestId request_id, std::size_t shard_index,
                      std::size_t column_count);
  void start_copy(agent::RequestId request_id);
  /// `idle_time` is how long the engine had made no progress at the previous check.
  void schedule_hold_check(Duration idle_time);
  void check_holds(Duration idle_time);
  void fail_load(Load& load, FallbackReason reason);
  [[nodiscard]] Loader& get_loader(const ShardLoad& shard);
  [[nodiscard]] LoadProgress sum_progress(const Load& load);
  [[nodiscard]] bool is_done(agent::RequestId request_id, const Load& load) const;
  [[nodiscard]] LoadStatus get_status(agent::RequestId request_id, const Load& load);
  /// Tells the collector now if the load has failed or is done.
  void report_outcome(agent::RequestId request_id);
  void send_reports();
  void send_layer();
  [[nodiscard]] LoadReporter& get_reporter();

  Runtime& runtime_;
  ReceiverOptions options_;
  RankCache cache_;
  /// Accessed on the runtime's thread only.
  std::map<agent::RequestId, Load> loads_;
  std::unique_ptr<Loader> loader_;
  /// Null unless several ranks hold the same state.
  std::unique_ptr<Relay> relay_;
  /// Its port is 0 until it is known.
  Address collector_address_;
  std::unique_ptr<LoadReporter> reporter_;
  std::unique_ptr<Timer> report_timer_;
  std::unique_ptr<Timer> hold_timer_;
  bool is_checking_holds_ = false;
  std::atomic<bool> has_progress_ = false;
  std::unique_ptr<Timer> layer_timer_;
  /// Set from a layer until the next one may be reported.
  std::atomic<bool> has_recent_layer_ = false;
};

}  // namespace kvhandoff::paged
