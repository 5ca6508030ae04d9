// The open bugs that the failover check finds. The README's known issues describe them.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace kvhandoff::simulation {

/// While a switch is true, its causes are expected failures, and `KnownIssueOfFailover` requires a
/// seed for each of them. The fix sets it to false, which makes each such failure a violation.
inline constexpr bool kHasMoveBugs = false;

/// A cause is defined by what happened to the request, and by the recovery that was in time.
struct FailureCause {
  std::string_view name;
  bool is_expected = false;
};

inline constexpr FailureCause kUnclassified{"unclassified", false};
inline constexpr FailureCause kStayedDespiteHandoff{"stayed_despite_handoff", kHasMoveBugs};
inline constexpr FailureCause kStayedDespiteCache{"stayed_despite_cache", kHasMoveBugs};
inline constexpr FailureCause kStayedDespiteLocalPrefill{"stayed_despite_local_prefill",
                                                         kHasMoveBugs};
inline constexpr FailureCause kLeftForSlowerWorker{"left_for_slower_worker", kHasMoveBugs};
inline constexpr FailureCause kLeftLocalPrefill{"left_local_prefill", kHasMoveBugs};
inline constexpr FailureCause kLeftPrefixHit{"left_prefix_hit", kHasMoveBugs};
inline constexpr FailureCause kRefusedLocalPrefill{"refused_local_prefill", kHasMoveBugs};
inline constexpr FailureCause kRefusedForRoom{"refused_for_room", kHasMoveBugs};
inline constexpr FailureCause kDisplacedByLateResponse{"displaced_by_late_response", kHasMoveBugs};
inline constexpr FailureCause kReturnedToDrain{"returned_to_drain", kHasMoveBugs};
/// These three occur only with the vLLM profile.
inline constexpr FailureCause kLeftPauseWithoutSpeed{"left_pause_without_speed", kHasMoveBugs};
inline constexpr FailureCause kStayedOnDrainWithoutSpeed{"stayed_on_drain_without_speed",
                                                         kHasMoveBugs};
inline constexpr FailureCause kDeclinedHandoff{"declined_handoff", kHasMoveBugs};

/// An accepted request that failed, although staying or restarting would have been in time.
struct AvoidableFailure {
  FailureCause cause;
  std::string description;
};

struct FailoverResult {
  /// The accepted requests whose decode worker had a fault, and whose client did not leave.
  std::size_t affected_count = 0;
  /// Of those, the ones that failed, avoidably or not.
  std::size_t failed_count = 0;
  std::vector<AvoidableFailure> avoidable_failures;
};

}  // namespace kvhandoff::simulation
