// The timeouts and intervals of the library, and the relations between them. The relations
// include the defaults of the public options, whose values are in kvhandoff/default_timeouts.h.
#pragma once

#include <chrono>

#include "kvhandoff/default_timeouts.h"
#include "kvhandoff/types.h"

namespace kvhandoff::timeouts {

using std::chrono::milliseconds;
using std::chrono::seconds;

/// A dead pod is excluded, and a load without progress is abandoned, within this time.
inline constexpr Duration kPromisedBound = seconds(2);

/// The shortest time after which Linux repeats a lost packet by default.
inline constexpr Duration kRetransmissionTimeout = milliseconds(200);

// Connections.

inline constexpr Duration kHandshakeTimeout = seconds(5);
/// The kernel repeats a lost SYN only after `kKernelSynTimeout`, long past the silence timeout. So
/// a connect starts over after this delay, which doubles until the kernel is the faster one.
inline constexpr Duration kFirstConnectRestartDelay = milliseconds(80);
inline constexpr Duration kKernelSynTimeout = seconds(1);
/// The delay between the first attempts on two addresses of a name.
inline constexpr Duration kNextAddressDelay = milliseconds(20);
/// A name that has moved costs no failed connection if its lookup takes less than this.
inline constexpr Duration kMaxLookupWait = milliseconds(50);
/// Bounds the queries that a storm of reconnects sends for one name.
inline constexpr Duration kMinLookupInterval = milliseconds(100);
/// The shortest time between two `lookup_failed` events for one name.
inline constexpr Duration kMinLookupErrorInterval = seconds(10);
/// A full cache of names drops those that were not used for this long.
inline constexpr Duration kUnusedNameLifetime = std::chrono::minutes(10);

static_assert(3 * kFirstConnectRestartDelay < defaults::kSilenceTimeout,
              "a load outlasts two lost SYNs");
static_assert(kMaxLookupWait + kNextAddressDelay < defaults::kSilenceTimeout / 2);

// Loads.

/// How often a connection with reads checks them for silence and stalls.
inline constexpr Duration kReadCheckInterval = milliseconds(25);
/// Pings repeat while unanswered, so that TCP repairs a lost one without a retransmission timeout.
inline constexpr Duration kPingInterval = milliseconds(50);
/// Shows the source that its consumer is alive, even while a chunk trickles in.
inline constexpr Duration kMaxAcknowledgeInterval = milliseconds(200);
/// How often a consumer renews its hold on an offer that it has not claimed yet.
inline constexpr Duration kHoldInterval = milliseconds(250);
/// How long the destructor of a loader waits for its sources to receive its declines.
inline constexpr Duration kDeclineFlushTimeout = milliseconds(200);
/// A fallback costs the decode worker compute, so a transfer that loses less than this continues.
inline constexpr Duration kSlowMargin = milliseconds(100);
/// The limits of the interval over which a load measures its rate.
inline constexpr Duration kMinRateWindow = milliseconds(75);
inline constexpr Duration kMaxRateWindow = milliseconds(600);
/// A probe fails after this time even if its bytes still arrive.
inline constexpr Duration kMaxProbeTime = seconds(2);
/// The shortest time between two reports of one pod's silence to the trackers.
inline constexpr Duration kMinFailureReportInterval = milliseconds(10);
/// The delay between a consumer's probes of a suspected pod doubles between these two.
inline constexpr Duration kMinSuspicionProbeDelay = milliseconds(25);
inline constexpr Duration kMaxSuspicionProbeDelay = milliseconds(400);
/// A suspected domain that nobody asks about for this long has probably left the fleet.
inline constexpr Duration kUnusedSuspicionTimeout = seconds(60);
/// Without trackers, only a ticket tells a consumer that a pod has a new address, and a caller asks
/// a suspected pod for none. So evidence expires when its address refuses connections or stays
/// silent for this long. If the pod is still broken, the next load renews the evidence.
inline constexpr Duration kRefusedAddressTimeout = seconds(1);
inline constexpr Duration kSilentAddressTimeout = seconds(10);

static_assert(defaults::kStallTimeout + 4 * kReadCheckInterval < kPromisedBound);
static_assert(defaults::kSilenceTimeout < defaults::kStallTimeout);
static_assert(kPingInterval + kReadCheckInterval + kRetransmissionTimeout <
                  defaults::kSilenceTimeout,
              "a load outlasts one lost packet");
static_assert(kMinRateWindow >= 3 * kReadCheckInterval && kMaxRateWindow < defaults::kStallTimeout);
static_assert(kMaxSuspicionProbeDelay + defaults::kSilenceTimeout < kPromisedBound,
              "a consumer uses a pod again within 2 s of its recovery");

// Offers.

/// How often a source with pending work checks its engine's progress.
inline constexpr Duration kProgressCheckInterval = milliseconds(25);
/// How often a source checks the reads that have arrived before their offers.
inline constexpr Duration kEarlyReadCheckInterval = milliseconds(50);
/// How often a source checks a consumer with reads for silence.
inline constexpr Duration kConsumerCheckInterval = milliseconds(100);
/// A source closes a connection without reads after this time, in case its consumer has vanished.
inline constexpr Duration kSourceIdleTimeout = seconds(60);
/// How long one read may occupy a slow link while the others wait.
inline constexpr Duration kTargetChunkTime = milliseconds(10);
/// The read with the fewest bytes left goes first, until another has waited this long.
inline constexpr Duration kMaxPreemptionTime = milliseconds(20);
/// The delay between the checks for a proof of release doubles between these two.
inline constexpr Duration kMinProofPollDelay = milliseconds(1);
inline constexpr Duration kMaxProofPollDelay = milliseconds(100);

static_assert(defaults::kProgressTimeout + kProgressCheckInterval + kPingInterval +
                      kReadCheckInterval <
                  kPromisedBound,
              "a load that waits for a hung engine ends in time");
static_assert(4 * kMaxAcknowledgeInterval < defaults::kConsumerTimeout &&
              4 * kHoldInterval < defaults::kConsumerTimeout);
static_assert(defaults::kIdleTimeout < kSourceIdleTimeout &&
                  2 * defaults::kIdleProbeInterval < kSourceIdleTimeout,
              "clients close their idle connections before the source does");

// RDMA links.

/// Loads use TCP during the setup of a link, so it only bounds how long a queue pair is held.
inline constexpr Duration kRdmaSetupTimeout = seconds(10);
/// After a link fails, the delay before the next one to that source doubles between these two.
inline constexpr Duration kMinRdmaRetryDelay = seconds(1);
inline constexpr Duration kMaxRdmaRetryDelay = seconds(64);
/// A link costs milliseconds to set up, so its connection stays open at least this long when idle.
inline constexpr Duration kMinRdmaIdleTimeout = seconds(45);

static_assert(kMinRdmaIdleTimeout < kSourceIdleTimeout);
static_assert(defaults::kSilenceTimeout / 3 + kReadCheckInterval < defaults::kSilenceTimeout / 2,
              "a failed link is replaced by TCP before its silence is reported to the trackers");

// Leases.

/// How long a tracker's answer counts, from the time that the request was sent.
inline constexpr Duration kLeaseDuration = milliseconds(1500);
inline constexpr Duration kConsumerRenewInterval = milliseconds(450);
/// A router's renewals also confirm consumers, and can fetch the ranks' backlogs.
inline constexpr Duration kRouterRenewInterval = milliseconds(100);
inline constexpr Duration kPeerRenewInterval = milliseconds(100);
/// A tracker stops listing a consumer that has sent nothing for this long.
inline constexpr Duration kConsumerListingTimeout = seconds(1);
/// A write to a watcher takes about 10 us. So these shares of the interval between two batches of
/// reports that only grant leases, and between two sweeps over the watchers of decode pods, bound
/// the tracker's time for each to 10% and 5%.
inline constexpr Duration kBatchIntervalPerWatcher = std::chrono::microseconds(100);
inline constexpr Duration kBackgroundSweepIntervalPerWatcher = std::chrono::microseconds(200);
/// Between two batches of reports that differ only in their incarnations.
inline constexpr Duration kIncarnationReportInterval = milliseconds(250);

static_assert(kLeaseDuration < kPromisedBound);
static_assert(3 * kConsumerRenewInterval < kLeaseDuration, "a lease outlasts two late renewals");
static_assert(2 * kConsumerRenewInterval < kConsumerListingTimeout,
              "a listing outlasts one late renewal");

// Connections to trackers.

/// The shortest time between two attempts to connect to one server.
inline constexpr Duration kReconnectInterval = milliseconds(200);
/// The same after a tracker of an older version has refused a decode pod.
inline constexpr Duration kOldTrackerRetryDelay = seconds(5);
/// How often a rank asks for a reply to a heartbeat. Replies only show that the connection works.
inline constexpr Duration kHeartbeatReplyInterval = milliseconds(800);
/// A rank replaces a connection without replies. After a partition, a new connection recovers
/// sooner than TCP's retransmission back-off.
inline constexpr Duration kTrackerSilenceTimeout = milliseconds(1900);
/// A tracker closes the connection of a rank or watcher that has sent nothing for this long.
inline constexpr Duration kClientSilenceTimeout = seconds(30);
/// A new tracker has heard from every live rank and watcher after this time.
inline constexpr Duration kMinCatchUpTime = milliseconds(700);
/// A consumer that was registered before any router ran stays so for this long without the
/// confirmation of the routers that have started since.
inline constexpr Duration kConfirmationTimeout = seconds(3);
/// A consumer logs a missing confirmation after this time. Its API may start long after its agent.
inline constexpr Duration kConfirmationErrorDelay = seconds(30);

static_assert(2 * kHeartbeatReplyInterval < kTrackerSilenceTimeout);
static_assert(kReconnectInterval + kConsumerRenewInterval < kMinCatchUpTime);

// Votes.

inline constexpr Duration kTrackerTickInterval = milliseconds(25);
/// The lower limit of `TrackerOptions::heartbeat_timeout` and `probe_timeout`.
inline constexpr Duration kMinTrackerTimeout = milliseconds(200);
/// A heartbeat is overdue no sooner than this long after it was due.
inline constexpr Duration kMinOverdueDelay = milliseconds(100);
/// A shorter pause of a tracker makes no rank or watcher replace its connection.
inline constexpr Duration kMinTrackerPause = milliseconds(700);
/// A tracker without input for this long counts as cut off from the network.
inline constexpr Duration kMinIsolation = milliseconds(160);
/// After its own pause or isolation, a tracker gives the ranks up to this long to reconnect.
inline constexpr Duration kMaxGracePeriod = seconds(2);
/// A refusal of a rank's data port counts if a rank or watcher reaches the tracker within this
/// time.
inline constexpr Duration kMaxRefusalAge = milliseconds(150);
/// Bounds the probes that a storm of failure reports can cause.
inline constexpr Duration kMinProbeInterval = milliseconds(100);
/// The same for large probes, after one that refuted a report.
inline constexpr Duration kMinLargeProbeInterval = milliseconds(500);
/// A tracker has sent its part of a probe after this time. The probe's silence is evidence only if
/// another node answers a message that the tracker has sent later.
inline constexpr Duration kProbeSetupTime = milliseconds(50);
/// A failure report counts for this long towards a congestion of the whole network.
inline constexpr Duration kCongestionReportAge = seconds(2);
/// Passed probes postpone a rank's heartbeat timeout until at most this long after its heartbeat.
inline constexpr Duration kMaxHeartbeatSilence = milliseconds(1500);
/// A rank is lost when it has neither sent a heartbeat nor passed a probe for this long, or for
/// `TrackerOptions::heartbeat_timeout` if that is longer.
inline constexpr Duration kRankLossTimeout = milliseconds(1500);
/// The shortest time between two liveness probes of an overdue rank.
inline constexpr Duration kLivenessProbeInterval = milliseconds(150);
/// Between the probes of an overdue rank, or of a pod that is out of service.
inline constexpr Duration kProbeRetryDelay = milliseconds(200);
/// A probe counts towards an admission only once the pod is complete, so a rank's first probe waits
/// for that this long.
inline constexpr Duration kSiblingWaitTime = milliseconds(200);
/// A failure this soon after a readmission is a flap.
inline constexpr Duration kFlapWindow = seconds(5);
/// The delay of the readmission after the first flap. It doubles with each further one.
inline constexpr Duration kFirstReadmitDelay = milliseconds(250);
/// With `FailureScope::kHost`, a pod that has lost a rank excludes its host for at most this long.
inline constexpr Duration kMaxHostExclusion = seconds(5);
/// How long a pod without heartbeats stays listed as dead, so that operators see its evidence.
inline constexpr Duration kDeadPodRetention = std::chrono::minutes(10);
/// The same for a pod that died during a drain, and so was about to leave.
inline constexpr Duration kDrainedPodRetention = seconds(3);

static_assert(4 * kTrackerTickInterval <= kMinTrackerTimeout / 2,
              "a tracker reads its sockets several times before it doubts a rank or itself");
static_assert(kMinTrackerPause + kHeartbeatReplyInterval < kTrackerSilenceTimeout);
static_assert(kMinTrackerPause + kConsumerRenewInterval < kLeaseDuration);
static_assert(kMaxGracePeriod > kTrackerSilenceTimeout);
static_assert(kDrainedPodRetention > kLeaseDuration, "every lease ends before the vote is removed");
static_assert(2 * defaults::kHeartbeatInterval + kRetransmissionTimeout <
                  defaults::kHeartbeatTimeout,
              "a rank outlasts one lost heartbeat");
static_assert(defaults::kHeartbeatInterval + kMinOverdueDelay < defaults::kHeartbeatTimeout / 2);
static_assert(kReconnectInterval + kRetransmissionTimeout < defaults::kHeartbeatTimeout,
              "a rank replaces a connection that was reset before it is lost");
static_assert(defaults::kHeartbeatTimeout < kMaxHeartbeatSilence &&
              kMaxHeartbeatSilence + kTrackerTickInterval < kPromisedBound);
static_assert(kRankLossTimeout + 2 * (kMinIsolation + kTrackerTickInterval) < kPromisedBound,
              "a silent pod is dead in time, even after a brief isolation of the tracker");
static_assert(defaults::kHeartbeatInterval + kMinIsolation + kTrackerTickInterval +
                      kRetransmissionTimeout <
                  defaults::kHeartbeatTimeout,
              "a rank outlasts a partition that is too short for the tracker to notice");
static_assert(kRetransmissionTimeout < defaults::kProbeTimeout);
static_assert(defaults::kSilenceTimeout + kMinLargeProbeInterval + 2 * defaults::kProbeTimeout <
                  kPromisedBound,
              "a frozen data path that a load has met is quarantined in time");
static_assert(kMaxHostExclusion > kPromisedBound);

}  // namespace kvhandoff::timeouts
