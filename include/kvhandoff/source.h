// The prefill side of a handoff.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "kvhandoff/blocks.h"
#include "kvhandoff/default_timeouts.h"
#include "kvhandoff/event.h"
#include "kvhandoff/runtime.h"
#include "kvhandoff/ticket.h"

namespace kvhandoff {

inline constexpr std::uint32_t kUnsetRank = UINT32_MAX;

struct SourceOptions {
  /// Any address other than loopback requires `secret`.
  Address listen_address;
  /// The host that tickets and trackers name. Empty means the host of `listen_address`.
  std::string advertised_host;
  /// Required. Each label is 1 to 253 visible ASCII characters.
  FailureDomain domain{};
  /// Required unless `rank_count` is 1.
  std::uint32_t rank = kUnsetRank;
  std::uint32_t rank_count = 1;
  /// Passed through the trackers to `FleetWatcher`, for example the engine's RPC address.
  std::string service_address;
  /// May be empty. Then consumers work from their own evidence.
  std::vector<Address> trackers;
  /// Authenticates every connection. The same on all nodes.
  std::string secret;
  /// Identifies whatever defines the state, such as the model and its KV layout. Only nodes with
  /// equal fingerprints work together.
  std::string fingerprint{};
  Duration heartbeat_interval = defaults::kHeartbeatInterval;
  /// The engine is stalled when it has pending work and reports no progress for this long. Loads
  /// that wait for it then fall back, and routers see `RankStatus::is_stalled`. The default keeps
  /// both within 2 s. See `Source::report_progress`.
  Duration progress_timeout = defaults::kProgressTimeout;
  /// A load of a ticket from `Ticket::create` waits at most this long for `create_offer`, and only
  /// while the engine is making progress. The source cannot tell a queued request from a lost one,
  /// so a larger value delays the fallback of a lost one. Prefer to create the offer of a queued
  /// request at once: it needs no memory until `Offer::attach`.
  Duration offer_timeout = defaults::kOfferTimeout;
  /// An offer is cancelled if no consumer claims or holds it within this time after it was fully
  /// published, or within this time after its creation if the engine is then stalled.
  Duration claim_timeout = defaults::kClaimTimeout;
  /// The offers that a consumer reads or holds are cancelled when it is silent for this long.
  Duration consumer_timeout = defaults::kConsumerTimeout;
  /// The most payload that one connection sends ahead of the consumer's acknowledgement. It bounds
  /// what a small load waits behind, and throughput is at most this much for each round trip.
  std::size_t window_bytes = std::size_t{8} << 20;
  /// Returns each pooled block as soon as the consumer has acknowledged all of it. With
  /// `BlockPool::reserve`, an offer then touches about one window of memory, whatever its size. It
  /// is off by default because the producer must not access a block that it has wholly published.
  /// Turn it on if the pool only stages copies of device memory. See journal/pool-sizing.md.
  bool recycle_delivered_blocks = false;
  /// The source belongs to a decode instance. Only watchers with `watches_decode_pods` list its
  /// pod, and it shares no verdict with its host. A prefill pod with the same name takes
  /// precedence. Trackers of version 0.3 grant it no lease, so do not make readiness depend on
  /// `is_registered`.
  bool is_decode_pod = false;
  EventSink on_event = ignore_event;
};

/// Both run on the runtime's thread, and either may be empty.
struct OfferCallbacks {
  /// Nobody will read the rest of the offer, so the producer can stop. At most once.
  Task on_cancelled;
  /// The `Offer` was destroyed and no consumer can read its blocks: the memory may be reused.
  /// Exactly once. `delivered` says whether a consumer received every byte.
  std::function<void(bool delivered)> on_released;
};

struct OfferState;

/// The producer's handle to one request's blocks. One thread at a time uses it, and it does not
/// outlive its `Source`. Destroy it when the producer is done: a fully published offer stays
/// readable, and any other is withdrawn.
class Offer {
 public:
  Offer(Offer&& other) noexcept;
  Offer& operator=(Offer&& other) noexcept;
  ~Offer();

  /// Valid for as long as this handle exists. It may be sent before any byte is published.
  [[nodiscard]] const Ticket& get_ticket() const;
  /// Supplies the memory, once, before the first `publish`. A queued request needs none until then.
  /// Throws std::invalid_argument if the layout differs from the offer's.
  void attach(BlockList blocks);
  /// Empty before `attach`. The producer may write only the bytes that are not final.
  [[nodiscard]] const BlockList& get_blocks() const;
  /// Declares the first `byte_count` bytes final. It checksums the new ones on the calling thread,
  /// while they are in its cache. It implies `Source::report_progress`. After the first call,
  /// publish more bytes within each `LoaderOptions::stall_timeout` until all are published, or the
  /// load falls back. Throws std::invalid_argument if `byte_count` shrinks or is too large.
  void publish(std::size_t byte_count);
  /// The same without implying progress. Use it for state that the engine had cached, if the engine
  /// can publish that while its compute hangs.
  void publish_cached(std::size_t byte_count);
  /// Declares the first `byte_count` bytes final and checksums the new ones, but sends nothing. A
  /// producer that publishes more than its L2 cache holds at a time can call it in between.
  /// Throws as `publish` does, whose next `byte_count` must not be smaller.
  void compute_checksums(std::size_t byte_count);
  /// Withdraws the offer even if it is fully published. This one is safe from any thread.
  void cancel();

 private:
  friend class Source;
  explicit Offer(std::shared_ptr<OfferState> state);

  std::shared_ptr<OfferState> state_;
};

/// Serves one rank's offers and sends its heartbeats. Thread-safe. Do not destroy it inside one of
/// its callbacks.
class Source {
 public:
  /// Throws std::invalid_argument on bad options and std::system_error if it cannot listen.
  Source(Runtime& runtime, SourceOptions options);
  /// Cancels and releases the remaining offers. Memory that the kernel still references, as in the
  /// queue of a stuck network device, is never released.
  ~Source();

  /// `content_digest` goes into the ticket, and a load that expects another one falls back. Throws
  /// std::invalid_argument if `layout` is invalid or a string is too long.
  [[nodiscard]] Offer create_offer(std::string request_id, std::uint32_t attempt,
                                   BlockLayout layout, OfferCallbacks callbacks = {},
                                   std::string content_digest = {});
  /// Creates the offer that `ticket` names. Throws std::invalid_argument unless `ticket` comes from
  /// `Ticket::create` with this source's endpoint, and no open offer has its capability. If the
  /// endpoint is that of the same pod and rank before a restart, the offer is cancelled at once.
  /// `claim_timeout` replaces that of the options for this offer.
  ///
  /// With `column_order`, `Offer::publish` counts the bytes column by column, and the blocks are
  /// not from a pool. A load with the same `LoadOptions::column_order` receives each whole column
  /// at once, and stalls unless the next follows within its `stall_timeout`. Any other load waits
  /// for all.
  [[nodiscard]] Offer create_offer(const Ticket& ticket, OfferCallbacks callbacks = {},
                                   std::optional<Duration> claim_timeout = std::nullopt,
                                   ColumnOrder column_order = {});
  /// Like `Offer::cancel`, for an offer whose handle may be gone. Ignores a released offer.
  void cancel_offer(const Ticket& ticket);
  /// Says that the engine's compute has advanced, on any request. Loads that wait for their first
  /// byte continue to wait while it does. It takes no lock and does not wait for the I/O thread, so
  /// call it after each layer or step.
  void report_progress();
  /// Says whether the engine has work that has no offer, so that a hang is detected then too. An
  /// offer that is neither fully published nor cancelled counts as pending work by itself. It does
  /// not wait for the I/O thread.
  void set_pending_work(bool has_pending_work);
  /// Replaces `SourceOptions::progress_timeout` and restarts it, for a phase in which the engine
  /// reports progress less often. Throws std::invalid_argument unless `timeout` is positive.
  void set_progress_timeout(Duration timeout);
  /// Sets the figure that `FleetWatcher` reports for this rank: how long new work would wait.
  void set_backlog(Duration backlog);
  /// Tells the trackers to stop routing new work to the pod. Transfers continue, and destroying the
  /// source afterwards is not a failure.
  void start_drain();

  /// The address that tickets name: the advertised host and the bound port.
  [[nodiscard]] Address get_address() const;
  /// For `Ticket::create`. It never changes, and differs from that of every other `Source`.
  [[nodiscard]] SourceEndpoint get_endpoint() const;
  /// Whether `progress_timeout` passed without progress. The next progress ends a stall, and so
  /// does a further `progress_timeout` without pending work.
  [[nodiscard]] bool is_stalled() const;
  /// The number of offers that are not released yet.
  [[nodiscard]] std::size_t get_offer_count() const;
  /// True from when a majority of the trackers has reached this rank until a majority refuses it. A
  /// loss of trackers does not change it. Always true without trackers.
  [[nodiscard]] bool is_registered() const;
  /// Why a majority of the trackers refuses this rank. Empty otherwise.
  [[nodiscard]] std::string get_registration_error() const;

 private:
  class Impl;
  Runtime& runtime_;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvhandoff
