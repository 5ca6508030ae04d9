// The decode side of a handoff.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "kvhandoff/blocks.h"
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
  kNoLease,           ///< No majority of the trackers vouched for the pod recently.
  kConnectionFailed,  ///< The data connection was refused, reset or spoke another protocol.
  kSilent,            ///< The data connection delivered nothing for `silence_timeout`.
  kStalled,           ///< No payload arrived for this load for `stall_timeout`.
  kSlow,              ///< Payload arrives, but recomputing it would finish sooner.
  kChecksumMismatch,  ///< A block differs from what the source published.
  kOfferUnavailable,  ///< The source withdrew the offer or does not know it.
  kTimeout,           ///< The load's own `timeout` passed.
  kCancelled,         ///< The caller cancelled the load or destroyed the loader.
};

/// The name in snake case without the prefix, such as "pod_dead".
[[nodiscard]] std::string_view to_string(FallbackReason reason);

inline constexpr Duration kMinSilenceTimeout = std::chrono::milliseconds(100);

struct LoaderOptions {
  /// Applies the trackers' verdicts and leases. It runs on the loader's runtime and outlives the
  /// loader. Without it, the loader works from its own evidence.
  FleetWatcher* fleet_watcher = nullptr;
  std::string secret;
  /// `kConnection` also turns off stall detection, which leaves only each load's `timeout`.
  FailureScope failure_scope = FailureScope::kPod;
  /// From kMinSilenceTimeout to `stall_timeout`.
  Duration silence_timeout = std::chrono::milliseconds(300);
  /// Below 2 s by enough that a late timer still keeps that bound.
  Duration stall_timeout = std::chrono::milliseconds(1700);
  /// A connection without loads is closed after this time.
  Duration idle_timeout = std::chrono::seconds(5);
  /// If not empty, connections are spread over these runtimes, so that several cores receive.
  std::vector<Runtime*> receive_runtimes;
  EventSink on_event = ignore_event;
};

struct LoadOptions {
  /// Bounds the whole load, including the wait for prefill to start.
  Duration timeout = std::chrono::seconds(30);
  /// How long the caller would take to compute the state. If set, a slower transfer is abandoned.
  std::optional<Duration> recompute_time;
};

struct LoadResult {
  /// Empty if every block arrived and was verified. Otherwise no block may be used.
  std::optional<FallbackReason> fallback_reason;
  /// The destination. No I/O targets it any more.
  BlockList blocks;
};

using LoadId = std::uint64_t;
using LoadCallback = std::function<void(LoadResult)>;

/// Loads tickets into the caller's memory. Thread-safe. Callbacks run on the runtime's thread and
/// may call the loader, but not destroy it.
class Loader {
 public:
  /// Throws std::invalid_argument on bad options.
  explicit Loader(Runtime& runtime, LoaderOptions options = {});
  /// Ends the remaining loads with `kCancelled`, and runs their callbacks before it returns.
  ~Loader();

  /// Runs `on_done` exactly once, never inline. Throws std::invalid_argument, and then never runs
  /// `on_done`, if `ticket` is invalid or `destination` has another layout.
  LoadId start_load(const Ticket& ticket, BlockList destination, const LoadOptions& options,
                    LoadCallback on_done);
  /// Abandons the load with `reason`. Does nothing if it has ended.
  void cancel_load(LoadId load_id, FallbackReason reason = FallbackReason::kCancelled);
  /// Starts the stall clock of one stripe, for a caller that hears of the first block on a channel
  /// of its own. Otherwise the first payload starts it. Does nothing if the load has ended. Throws
  /// std::invalid_argument if the ticket has no such stripe.
  void announce_first_block(LoadId load_id, std::size_t stripe_index);

  /// Returns why a load from `domain` would be refused now, so the caller can skip remote prefill.
  [[nodiscard]] std::optional<FallbackReason> check_domain(const FailureDomain& domain);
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
