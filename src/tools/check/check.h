// Tests a run's record against the promises of docs/guarantees.md. It shares no decision code or
// constant with the system under test.
#pragma once

#include <array>
#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "tools/check/record.h"

namespace kvhandoff::check {

/// The five promises, and two conditions without which they mean little.
enum class Promise {
  kExactlyOnce,
  kDeadPodExclusion,
  kStallBound,
  kBufferSafety,
  kOverloadRefusal,
  /// Pools are full after the drain, and recovered pods serve transfers again.
  kRecovery,
  /// No request or event is missing from the record.
  kCompleteRecord,
};

inline constexpr std::array kAllPromises = {Promise::kExactlyOnce,     Promise::kDeadPodExclusion,
                                            Promise::kStallBound,      Promise::kBufferSafety,
                                            Promise::kOverloadRefusal, Promise::kRecovery,
                                            Promise::kCompleteRecord};

/// The name in snake case without the prefix, such as "stall_bound".
[[nodiscard]] std::string_view to_string(Promise promise);

struct Violation {
  Promise promise;
  /// The rule that failed, such as "late_transfer_start". docs/guarantees.md lists the rules.
  std::string_view rule;
  double time_ms = 0;
  std::string message;
};

/// What a promise's rules left unjudged for one cause.
struct Exemption {
  /// Such as "requests whose gateway was paused".
  std::string_view description;
  std::size_t count = 0;
};

/// What a run did to test one promise.
struct Coverage {
  Promise promise;
  /// False if the situation that the promise is about never arose.
  bool is_exercised = false;
  /// Counts and worst cases, such as "3 dead verdicts".
  std::string summary;
  std::vector<Exemption> exemptions{};
};

/// A `dead` or `quarantined` verdict that no fault justifies. It breaks no promise.
struct FalseVerdict {
  double time_ms = 0;
  std::string pod;
  std::uint64_t incarnation = 0;
  std::string verdict;
  std::string evidence;
};

struct CheckResult {
  /// Sorted by promise, rule and time.
  std::vector<Violation> violations;
  /// One for each promise, in the order of `kAllPromises`.
  std::vector<Coverage> coverage;
  /// One for each distinct pod, incarnation and verdict.
  std::vector<FalseVerdict> false_verdicts;
};

[[nodiscard]] CheckResult check_record(const Record& record);

/// The report for a terminal: a line for each promise and exemption, and the first violations of
/// each rule.
[[nodiscard]] std::string format_result(const CheckResult& result,
                                        std::size_t max_violations_per_rule = 3);

}  // namespace kvhandoff::check
