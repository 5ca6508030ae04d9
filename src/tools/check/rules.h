// What the rules of every promise share. docs/guarantees.md describes each rule.
#pragma once

#include <fmt/format.h>

#include <map>
#include <set>

#include "tools/check/check.h"
#include "tools/check/fault_timeline.h"
#include "tools/check/request_index.h"

namespace kvhandoff::check {

/// The bound in the promises on exclusion and stalls, and in the definition of a false verdict.
inline constexpr double kPromiseBoundMs = 2000;

struct Evidence {
  explicit Evidence(const Record& source);

  /// Whether the node of `event` ran on for at least `duration_ms` within the record, so that an
  /// event that was due by then must be there.
  [[nodiscard]] bool has_outlived(const EventRecord& event, double duration_ms) const;
  /// Whether the run waited for the node of `event` to end its work, and no fault prevented that.
  [[nodiscard]] bool was_drained_after(const EventRecord& event) const;
  /// For how long the node of `event` certainly ran from then until `later_time_ms` on its clock.
  [[nodiscard]] double get_running_ms(const EventRecord& event, double later_time_ms) const;
  /// Whether the node of `event` had a fault shortly before, so that it may report stale state.
  [[nodiscard]] bool may_be_outdated(const EventRecord& event) const;
  /// The gateway that received `request`, or all that may have if the record does not show it.
  [[nodiscard]] std::vector<std::string> list_gateways(const RequestHistory& request) const;
  /// Whether the client may have been unable to reach the gateway of `request`, or to stay
  /// connected to it, while `request` was open or shortly before.
  [[nodiscard]] bool has_gateway_outage(const RequestRecord& request) const;
  /// For how much of `interval` the gateway of `request` may have been paused.
  [[nodiscard]] double get_gateway_paused_ms(const RequestRecord& request, Interval interval) const;
  /// The exemption under which `request` may end without an answer, or empty.
  [[nodiscard]] std::string_view find_connection_exemption(const RequestRecord& request) const;
  /// The ranks, decode workers, gateways and trackers that the settings imply.
  [[nodiscard]] std::vector<std::string> list_nodes() const;

  const Record& record;
  RequestIndex index;
  FaultTimeline faults;
  /// For each value of `RequestRecord::gateway`, the nodes that received such requests.
  std::map<std::uint32_t, std::set<std::string_view>> gateways_by_url_index;
};

inline constexpr std::string_view kGatewayOutage = "requests whose gateway was down or cut off";
inline constexpr std::string_view kNodeEnded =
    "requests that were open on a node when it or the record ended";
inline constexpr std::string_view kLostEvent = "requests whose events a killed node may have lost";
inline constexpr std::string_view kGatewayPause = "requests whose gateway was paused";

/// Collects the violations and the exemptions of one promise.
class Findings {
 public:
  Findings(Promise promise, std::vector<Violation>& violations)
      : promise_(promise), violations_(violations) {}

  // `rule` is a literal. The last two put the request, attempt and node before `problem`.
  void add_violation(std::string_view rule, double time_ms, std::string message);
  void add_violation(std::string_view rule, const EventRecord& event, std::string_view problem);
  void add_violation(std::string_view rule, const RequestRecord& request, std::string_view problem);
  /// A rule was not applied to `subject`, such as a request id, or it would have failed.
  /// `exemption` is a literal that names the subjects and the cause.
  void add_exemption(std::string_view exemption, std::string_view subject) {
    exempt_subjects_[exemption].emplace(subject);
  }
  /// Adds the violation unless there is an `exemption`.
  template <typename Subject>
  void add_violation_unless(std::string_view exemption, std::string_view rule,
                            const Subject& subject, std::string_view problem) {
    exemption.empty() ? add_violation(rule, subject, problem)
                      : add_exemption(exemption, subject.request_id);
  }
  [[nodiscard]] std::vector<Exemption> list_exemptions() const;

 private:
  std::map<std::string_view, std::set<std::string>> exempt_subjects_;
  Promise promise_;
  std::vector<Violation>& violations_;
};

/// "PREFIX/0" to "PREFIX/N", where N is `count` - 1.
[[nodiscard]] std::vector<std::string> list_node_names(std::string_view prefix,
                                                       std::uint32_t count);
/// The node that offers the blocks of the load of `event`, or its pod if several ranks do.
[[nodiscard]] std::string get_source_name(const EventRecord& event);
/// How many ranks of a striped handoff offer only blocks that the decode worker has cached.
[[nodiscard]] std::size_t count_skipped_stripes(const Evidence& evidence, const EventList& attempt);
/// The `verdict`, `decode_verdict` and `view` events that show a majority for `dead` or
/// `quarantined`, by time.
[[nodiscard]] std::vector<const EventRecord*> list_verdict_events(const Evidence& evidence);
[[nodiscard]] std::vector<FalseVerdict> find_false_verdicts(const Evidence& evidence);

// Each returns its coverage without the members `promise` and `exemptions`.
Coverage check_exactly_once(const Evidence& evidence, Findings& findings);
Coverage check_dead_pod_exclusion(const Evidence& evidence, Findings& findings);
Coverage check_stall_bound(const Evidence& evidence, Findings& findings);
Coverage check_buffer_safety(const Evidence& evidence, Findings& findings);
Coverage check_overload_refusal(const Evidence& evidence, Findings& findings);
Coverage check_recovery(const Evidence& evidence, Findings& findings);
Coverage check_complete_record(const Evidence& evidence, Findings& findings);

}  // namespace kvhandoff::check
