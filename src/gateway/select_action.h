// Decides when a request starts, cancels and gives up its decode attempts. The functions are pure.
// journal/decode-hedging.md has the alternatives and the measurements.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "gateway/classify_response.h"
#include "kvhandoff/types.h"

namespace kvhandoff::gateway {

/// How many attempts of one request can be live. They are on different instances.
inline constexpr std::size_t kMaxLiveAttemptCount = 2;
/// The longest that the output of a working instance waits for a successor.
inline constexpr Duration kMaxHandoverTime = std::chrono::milliseconds(750);

/// Every value but `kWorking` makes an attempt *suspect*. With the last three its instance does no
/// work for it, and the last two make it *hung*.
enum class AttemptHealth {
  kWorking,
  /// The engine is slow to take the request in, or its local prefill will miss the deadline.
  kSlow,
  /// A handoff would end much sooner than its local prefill.
  kBacklogged,
  /// It streams from a draining instance, which may exit before the stream ends.
  kRetiring,
  /// Its instance drains, and the attempt has no output, so the exit would discard all its work.
  kDraining,
  /// It waits for memory or a stream slot of its instance.
  kQueued,
  kSilent,
  kStalled,
};

[[nodiscard]] constexpr bool is_hung(AttemptHealth health) {
  return health >= AttemptHealth::kSilent;
}
/// The `reason` of a `hedge` event.
[[nodiscard]] std::string_view to_string(AttemptHealth health);

struct AttemptStatus {
  AttemptState state = AttemptState::kDispatched;
  AttemptHealth health = AttemptHealth::kWorking;
  /// Bounds on the time for which the attempt has generated tokens. They are 0 before its first
  /// token.
  Duration min_run_time{};
  Duration max_run_time{};
  /// The time since its start, plus the predicted rest of its prefill.
  Duration output_delay{};
};

/// The best instance on which another attempt could start now, in ascending order.
enum class Alternative {
  kNone,
  /// It drains or is stalled.
  kLastResort,
  /// The attempt may have to wait there.
  kBusy,
  /// It has room, and the prefill would start soon.
  kReady,
  /// It is ready, and the first token would come soon.
  kFast,
};

struct RequestStatus {
  /// The live attempts, oldest first.
  boost::container::static_vector<AttemptStatus, kMaxLiveAttemptCount> attempts{};
  /// The client has output, or the request has no timeout and has had a first token.
  bool has_begun = false;
  /// After `has_begun`, only the client's own timeout counts.
  bool is_deadline_due = false;
  /// How long no engine has had the request, unless it was hung or queued there.
  Duration idle_time{};
  /// False if the request is to be refused when no instance can take it.
  bool can_wait = true;
  /// The request has used its budget of failed attempts.
  bool is_exhausted = false;
  /// An attempt that has yet to start its prefill cannot give the client any output in time.
  bool is_start_too_late = false;
  Alternative alternative = Alternative::kNone;
};

struct Action {
  enum class Kind {
    kWait,
    /// Cancel the attempt at `index`.
    kCancel,
    /// Start an attempt on the alternative. If `index` is set, cancel that attempt first.
    kStart,
    /// End the request, because it has had no output in time.
    kTimeOut,
    /// End the request, because it `is_exhausted`.
    kFail,
    /// End the request, because it has no instance and cannot wait for one.
    kRefuse,
  };

  bool operator==(const Action&) const = default;

  Kind kind = Kind::kWait;
  std::optional<std::size_t> index{};
};

/// Returns the worst alternative that `select_action` would use, or nothing if it would use none.
/// It does not read `status.alternative`, so the caller can omit the search for one.
[[nodiscard]] std::optional<Alternative> find_required_alternative(const RequestStatus& status);

/// Suspicion starts a second attempt and cancels nothing. It cancels an attempt only if the other
/// one is certainly ahead of it, if both are suspect and it is the less advanced, or if it delays
/// the other one's stream by more than `kMaxHandoverTime`.
[[nodiscard]] Action select_action(const RequestStatus& status);

}  // namespace kvhandoff::gateway
