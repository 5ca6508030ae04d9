// The default of each duration in the library's options. The options' own comments explain them.
#pragma once

#include <chrono>

#include "kvhandoff/types.h"

namespace kvhandoff::defaults {

// `SourceOptions`.
inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(150);
inline constexpr Duration kProgressTimeout = std::chrono::milliseconds(1700);
inline constexpr Duration kOfferTimeout = std::chrono::milliseconds(1700);
inline constexpr Duration kClaimTimeout = std::chrono::seconds(30);
inline constexpr Duration kConsumerTimeout = std::chrono::seconds(2);

// `LoaderOptions` and `LoadOptions`.
inline constexpr Duration kSilenceTimeout = std::chrono::milliseconds(300);
inline constexpr Duration kStallTimeout = std::chrono::milliseconds(1700);
inline constexpr Duration kIdleTimeout = std::chrono::seconds(5);
inline constexpr Duration kLoadTimeout = std::chrono::seconds(30);

// `TrackerOptions`.
inline constexpr Duration kHeartbeatTimeout = std::chrono::milliseconds(550);
inline constexpr Duration kProbeTimeout = std::chrono::milliseconds(350);
inline constexpr Duration kIdleProbeInterval = std::chrono::seconds(3);

}  // namespace kvhandoff::defaults
