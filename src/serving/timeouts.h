// The timeouts of the serving roles, and the relations between them.
#pragma once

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
/// A gateway gives up on a worker that has its streams and has sent nothing for this long.
inline constexpr Duration kWorkerSilenceTimeout = std::chrono::milliseconds(500);
/// A gateway pings an idle worker this often. It gives up on any worker that leaves a ping
/// unanswered for as long, even if tokens still arrive.
inline constexpr Duration kWorkerPingTimeout = std::chrono::seconds(1);

// A ping goes out up to one poll late, and must survive one TCP retransmission, which takes 200 ms.
static_assert(kBusyPingDelay + kGatewayPollInterval + std::chrono::milliseconds(200) <
              kWorkerSilenceTimeout);
static_assert(kWorkerSilenceTimeout < kWorkerPingTimeout);
// A request has time to move to another worker, even if the first one never receives it.
static_assert(2 * (kBusyPingDelay + kWorkerPingTimeout) < kDefaultFirstTokenTimeout);

}  // namespace kvhandoff::serving
