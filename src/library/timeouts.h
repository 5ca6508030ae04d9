// The timeouts and intervals of the library, and the relations between them. The defaults of the
// public options stand in the public headers.
#pragma once

#include <chrono>

#include "kvhandoff/types.h"

namespace kvhandoff::timeouts {

using std::chrono::milliseconds;
using std::chrono::seconds;

/// A dead pod is excluded, and a load without progress is abandoned, within this time.
inline constexpr Duration kPromisedBound = seconds(2);

// Leases.

/// How long a tracker's answer counts, from the time that the request was sent.
inline constexpr Duration kLeaseDuration = milliseconds(1500);
inline constexpr Duration kConsumerRenewInterval = milliseconds(450);
/// A router's renewals also fetch the ranks' backlogs, which change faster than a lease expires.
inline constexpr Duration kRouterRenewInterval = milliseconds(100);
inline constexpr Duration kPeerRenewInterval = milliseconds(100);
/// A tracker stops listing a consumer that has sent nothing for this long.
inline constexpr Duration kConsumerListingTimeout = seconds(1);

static_assert(kLeaseDuration < kPromisedBound);
static_assert(3 * kConsumerRenewInterval < kLeaseDuration, "a lease outlasts two late renewals");
static_assert(2 * kConsumerRenewInterval < kConsumerListingTimeout,
              "a listing outlasts one late renewal");

// Connections to trackers.

/// The shortest time between two attempts to connect to one server.
inline constexpr Duration kReconnectInterval = milliseconds(200);
/// How often a rank asks for a reply to a heartbeat. Replies only show that the connection works.
inline constexpr Duration kHeartbeatReplyInterval = milliseconds(800);
/// A rank replaces a connection without replies. After a partition, a new connection recovers
/// sooner than TCP's retransmission back-off.
inline constexpr Duration kTrackerSilenceTimeout = milliseconds(1900);
/// A tracker closes the connection of a rank or watcher that has sent nothing for this long.
inline constexpr Duration kClientSilenceTimeout = seconds(30);
/// A new tracker has heard from every live rank and watcher after this time.
inline constexpr Duration kMinCatchUpTime = milliseconds(700);
inline constexpr Duration kMaxCatchUpTime = seconds(3);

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
/// After its own pause or isolation, a tracker gives the ranks up to this long to reconnect.
inline constexpr Duration kMaxGracePeriod = seconds(2);
/// A refusal of a rank's data port counts if a rank or watcher reaches the tracker within this
/// time.
inline constexpr Duration kMaxRefusalAge = milliseconds(150);
/// Bounds the probes that a storm of failure reports can cause.
inline constexpr Duration kMinProbeInterval = milliseconds(100);
/// The same for large probes, after one that refuted a report.
inline constexpr Duration kMinLargeProbeInterval = milliseconds(500);
/// Passed probes postpone a rank's heartbeat timeout until at most this long after its heartbeat.
inline constexpr Duration kMaxHeartbeatSilence = milliseconds(1500);
/// Between the probes of an overdue rank, or of a pod that is out of service.
inline constexpr Duration kProbeRetryDelay = milliseconds(200);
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
static_assert(kMaxHeartbeatSilence < kPromisedBound);
static_assert(kMaxHostExclusion > kPromisedBound);

}  // namespace kvhandoff::timeouts
