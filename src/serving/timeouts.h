// The timeouts of the serving roles, and the relations between them.
#pragma once

#include <algorithm>
#include <chrono>

#include "kvhandoff/types.h"

namespace kvhandoff::serving {

/// A request without a timeout has this long, plus its predicted generation time.
inline constexpr Duration kDefaultFirstTokenTimeout = std::chrono::seconds(10);
/// A gateway checks its workers, its held requests and those without a worker this often. It also
/// ends a request this long before its deadline, so that the response reaches the client in time.
inline constexpr Duration kGatewayPollInterval = std::chrono::milliseconds(50);
/// A gateway pings a worker that has left a dispatch unanswered, or its streams without a token,
/// for this long.
inline constexpr Duration kBusyPingDelay = std::chrono::milliseconds(100);
/// A gateway pings an idle worker this often.
inline constexpr Duration kIdlePingInterval = std::chrono::seconds(1);

/// A gateway gives up on a worker that has its streams and has sent nothing for this long. It gives
/// up on any worker that leaves a ping unanswered for twice as long, even if tokens still arrive.
/// `silence_timeout` is the setting that operators raise for a slow or lossy network.
constexpr Duration get_worker_timeout(Duration silence_timeout) {
  return 2 * kBusyPingDelay + std::max(silence_timeout, Duration(std::chrono::milliseconds(300)));
}

// A ping goes out up to one poll late, and must survive one TCP retransmission, which takes 200 ms.
static_assert(kBusyPingDelay + kGatewayPollInterval + std::chrono::milliseconds(200) <
              get_worker_timeout({}));
// At the highest `silence_timeout`, a request that a worker never receives can still move twice.
static_assert(2 * (kBusyPingDelay + 2 * get_worker_timeout(std::chrono::seconds(2))) <
              kDefaultFirstTokenTimeout);

/// What a fault may add to a request's time to first token, and a rescue to that of a bystander.
inline constexpr Duration kAddedDelayBudget = std::chrono::milliseconds(500);
/// A decode worker checks its handoffs this often, and a rank with jobs checks its own speed.
inline constexpr Duration kHandoffCheckInterval = std::chrono::milliseconds(50);
/// A decode worker is stalled when its device has work and finishes none for this long. It also
/// measures an idle device this often.
inline constexpr Duration kDeviceTimeout = std::chrono::seconds(1);
/// A decode worker closes an idle connection to a rank after this time, and claims a ticket sooner.
inline constexpr Duration kPrefillIdleTimeout = std::chrono::seconds(5);
/// The first write to a page of memory is a page fault, and in a virtual machine possibly one of
/// the host too. This slowest rate is assumed where none was measured, and by the default timeout.
inline constexpr std::chrono::duration<double> kMaxFirstTouchTimePerByte{3.0 / (1 << 30)};

// A second attempt that goes unanswered for two checks is replaced, twice within the budget.
static_assert(4 * kHandoffCheckInterval < kAddedDelayBudget);
// A request has time to move away from a stalled worker.
static_assert(2 * kDeviceTimeout < kDefaultFirstTokenTimeout);

}  // namespace kvhandoff::serving
