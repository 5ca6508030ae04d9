// The decode side of a handoff.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "kvhandoff/blocks.h"
#include "kvhandoff/default_timeouts.h"
#include "kvhandoff/event.h"
#include "kvhandoff/fleet_watcher.h"
#include "kvhandoff/runtime.h"
#include "kvhandoff/ticket.h"

namespace kvhandoff {

/// Why the caller has to compute the state itself.
enum class FallbackReason {
  kPodDead,           ///< A majority of the trackers voted against the ticket's incarnation.
  kPodQuarantined,    ///< A majority of the trackers' data probes failed.
  kPodSuspected,      ///< This loader saw the pod fail, and no probe has passed since.
  kNoLease,           ///< No majority of the trackers granted a lease on the pod recently.
  kConnectionFailed,  ///< The data connection was refused, reset or spoke another protocol.
  kSilent,            ///< The data connection delivered nothing for `silence_timeout`.
  kStalled,           ///< No payload came for `stall_timeout`, or the source's engine is stalled.
  kSlow,              ///< Payload arrives, but recomputing it would finish sooner.
  kChecksumMismatch,  ///< A block differs from what the source published.
  kOfferUnavailable,  ///< The source withdrew the offer or does not know it.
  kTimeout,           ///< The load's own `timeout` passed.
  kCancelled,         ///< The caller cancelled the load or destroyed the loader.
  kDeadline,          ///< The caller abandoned the load to meet a deadline of its own.
  kFingerprintMismatch,  ///< The source's `fingerprint` differs from the loader's.
  kContentMismatch,      ///< The offer's `content_digest` differs from the expected one.
  kConsumerStalled,      ///< The loader's own thread or device paused. The source may be healthy.
};

/// The name in snake case without the prefix, such as "pod_dead".
[[nodiscard]] std::string_view to_string(FallbackReason reason);

inline constexpr Duration kMinSilenceTimeout = std::chrono::milliseconds(100);
inline constexpr Duration kMaxStallTimeout = std::chrono::minutes(10);

struct LoaderOptions {
  /// Applies the trackers' verdicts and leases. It outlives the loader. Give it the loader's
  /// runtime, which saves a thread. Without a watcher, the loader works from its own evidence, as
  /// it does for a pod before any verdict. With one, it connects only to addresses that the
  /// trackers list, and a ticket with any other falls back with `kNoLease`.
  FleetWatcher* fleet_watcher = nullptr;
  std::string secret;
  /// A ticket whose source has another `SourceOptions::fingerprint` is not loaded.
  std::string fingerprint{};
  /// `kConnection` also turns off stall detection, which leaves only each load's `timeout`.
  FailureScope failure_scope = FailureScope::kPod;
  /// From kMinSilenceTimeout to `stall_timeout`.
  Duration silence_timeout = defaults::kSilenceTimeout;
  /// The longest time without payload for one load. Before the load's first byte is published, the
  /// time does not count while the source answers that its engine makes progress. The default is
  /// below 2 s by enough that a late timer still keeps that bound. At most kMaxStallTimeout.
  Duration stall_timeout = defaults::kStallTimeout;
  /// A connection without loads is closed after this time.
  Duration idle_timeout = defaults::kIdleTimeout;
  /// If not empty, connections are spread over these runtimes, so that several cores receive.
  std::vector<Runtime*> receive_runtimes;
  /// The loads from one source are spread over this many of `receive_runtimes`, each with its own
  /// connection. A load takes the one with the fewest bytes in running loads. At least 1.
  std::size_t connections_per_source = 1;
  EventSink on_event = ignore_event;
};

struct LoadOptions {
  /// Bounds the whole load, including the wait for prefill to start.
  Duration timeout = defaults::kLoadTimeout;
  /// How long the caller would take to compute the state. If set, a slower transfer is abandoned.
  std::optional<Duration> recompute_time;
  /// The caller already has the blocks before this one, for example from its prefix cache. The
  /// destination holds only the others. It is below the ticket's block count.
  std::size_t first_block_index = 0;
  /// If set, the load falls back unless the offer has this `content_digest`.
  std::optional<std::string> content_digest{};
  /// Runs on the runtime's thread each time that a connection of the load has been silent for half
  /// of `silence_timeout`, and never after `on_done`. May be empty.
  Task on_silence{};
  /// See `Source::create_offer`. It needs a ticket with one stripe, and a `first_block_index` at
  /// the start of a row.
  ColumnOrder column_order{};
  /// The first `column_count` columns of `column_order` are verified, and others remain. It runs on
  /// the runtime's thread, and never after `on_done`. A source that sends by row causes no call.
  std::function<void(std::size_t column_count)> on_columns{};
};

/// The state of a running load, at most 25 ms old. The byte counts are those of its destination.
struct LoadProgress {
  std::size_t received_bytes = 0;
  /// As far as the source has told. The difference to `received_bytes` waits for the link.
  std::size_t published_bytes = 0;
  std::size_t total_bytes = 0;
  /// The longest time for which one of its connections has now delivered nothing, or no news of
  /// the load. A healthy one
  /// reaches 75 ms plus a round trip while it waits for the engine.
  Duration silence{};
  /// The time until the load ends at the recent rate. It is set only while the link limits the
  /// load, and not while the load only waits for the engine.
  std::optional<Duration> remaining_time{};

  /// The state of two concurrent loads.
  [[nodiscard]] LoadProgress operator+(const LoadProgress& other) const {
    return {received_bytes + other.received_bytes, published_bytes + other.published_bytes,
            total_bytes + other.total_bytes, std::max(silence, other.silence),
            std::max(remaining_time, other.remaining_time)};
  }
};

struct LoadResult {
  /// Empty if every block arrived and was verified. Otherwise no block may be used.
  std::optional<FallbackReason> fallback_reason;
  /// The destination. No I/O targets it any more.
  BlockList blocks;
  /// Explains `fallback_reason` for a log. May be empty.
  std::string detail{};
};

using LoadId = std::uint64_t;
using LoadCallback = std::function<void(LoadResult)>;
/// Ends a hold when it is destroyed, on any thread. It may outlive the loader.
using OfferHold = std::shared_ptr<void>;

/// Loads tickets into the caller's memory. Thread-safe. Callbacks run on the runtime's thread and
/// may call the loader, but not destroy it.
class Loader {
 public:
  /// Throws std::invalid_argument on bad options.
  explicit Loader(Runtime& runtime, LoaderOptions options = {});
  /// Ends the remaining loads with `kCancelled`, and runs their callbacks before it returns. In
  /// such a callback, `start_load` throws std::logic_error. Outside the runtime's thread, it first
  /// waits up to 200 ms until the sources have received each `release_offer`.
  ~Loader();

  /// Runs `on_done` exactly once, never inline. Throws std::invalid_argument, and then never runs
  /// `on_done`, if `ticket` is invalid or `destination` has another layout. A fingerprint or
  /// content mismatch also releases the offer.
  LoadId start_load(const Ticket& ticket, BlockList destination, const LoadOptions& options,
                    LoadCallback on_done);
  /// Abandons the load with `reason`. Does nothing if it has ended.
  void cancel_load(LoadId load_id, FallbackReason reason = FallbackReason::kCancelled);
  /// Empty if the load has ended.
  [[nodiscard]] std::optional<LoadProgress> get_progress(LoadId load_id);
  /// Replaces `LoadOptions::recompute_time`. Does nothing if the load has ended.
  void set_recompute_time(LoadId load_id, std::optional<Duration> recompute_time);

  /// Keeps the offer while the caller cannot load it yet, for example for lack of memory. The
  /// source cancels it `consumer_timeout` after this process is lost or the result is destroyed,
  /// unless a load has started. `start_load` and `release_offer` also end the hold. Any loader may
  /// load a held offer. Throws std::invalid_argument if `ticket` is invalid.
  [[nodiscard]] OfferHold hold_offer(const Ticket& ticket);
  /// Tells the source that nobody will load `ticket`, so that it frees the blocks now. It does not
  /// wait for an answer, and does not affect a load that has started. Throws std::invalid_argument
  /// if `ticket` is invalid.
  void release_offer(const Ticket& ticket);

  /// Returns why a load from `domain` would be refused now, so the caller can skip remote prefill.
  [[nodiscard]] std::optional<FallbackReason> check_domain(const FailureDomain& domain);
  /// Returns why a load of `ticket` would be refused now. Unlike `check_domain`, it also checks the
  /// fingerprint and the incarnation. Throws std::invalid_argument if `ticket` is invalid.
  [[nodiscard]] std::optional<FallbackReason> check_ticket(const Ticket& ticket);
  /// Adds the caller's own evidence, such as an unanswered prefill RPC: no load starts from
  /// `domain` until a probe of `data_address` passes, and the trackers are told.
  void report_failure(const FailureDomain& domain, const Address& data_address,
                      FallbackReason reason);

 private:
  class Impl;
  Runtime& runtime_;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvhandoff
